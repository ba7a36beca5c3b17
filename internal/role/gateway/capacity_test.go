package gateway

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 69: only each collection's shards were limited, and not their sum.
func TestACollectionIsRefusedIfSomeNodeWouldHaveTooManyShards(t *testing.T) {
	on := func(addr transport.Addr, shards int) *catalog.Collection {
		c := &catalog.Collection{}
		for range shards {
			c.Shards = append(c.Shards, catalog.Shard{Members: []transport.Addr{addr}})
		}
		return c
	}
	members := []meta.Member{
		{Addr: "small", Roles: []string{meta.StreamRole}, Cores: 2, Alive: true},
		{Addr: "large", Roles: []string{meta.StreamRole}, Cores: 64, Alive: true},
		{Addr: "gateway", Roles: []string{meta.GatewayRole}, Cores: 2, Alive: true},
		{Addr: "dead gateway", Roles: []string{meta.GatewayRole}, Cores: 1},
	}
	for _, c := range []struct {
		name       string
		old, added *catalog.Collection
		refused    bool
	}{
		{"a stream node at its limit", on("small", 2*maxReplicasPerCore-1), on("small", 1), false},
		{"a stream node over it", on("small", 2*maxReplicasPerCore), on("small", 1), true},
		{"another node is over it", on("small", 3*maxReplicasPerCore), on("large", 1), false},
		{"a gateway at its limit", on("large", 2*maxFollowedPerCore-1), on("large", 1), false},
		{"a gateway over it", on("large", 2*maxFollowedPerCore), on("large", 1), true},
	} {
		err := checkCapacity(&catalog.Catalog{Collections: []*catalog.Collection{c.old, c.added}}, c.added, members)
		if (err != nil) != c.refused {
			t.Errorf("%s: the error is %v", c.name, err)
		}
	}
}
