package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/transport"
)

func TestReplicasAreReplacedOnlyAfterAWaitAndWithAMajority(t *testing.T) {
	founders := []transport.Addr{"a", "b", "c"}
	c := &catalog.Catalog{Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Founders: founders, Members: founders}}}}}
	var replicas Replicas
	review := func(at time.Duration, alive ...transport.Addr) []Replacement {
		var members []meta.Member
		for _, addr := range alive {
			members = append(members, meta.Member{Addr: addr, Roles: []string{"stream"}, Alive: true})
		}
		due, _ := replicas.Review(time.Unix(1e9, 0).Add(at), c, members)
		return due
	}
	switch {
	case review(0, "a", "b", "d") != nil:
		t.Fatal("c was given no time")
	case review(time.Second, "a", "b", "c", "d") != nil, review(replaceAfter, "a", "b", "d") != nil:
		t.Fatal("c came back, so its time starts again")
	case review(2*replaceAfter, "a", "b") != nil:
		t.Fatal("there is no spare")
	case review(3*replaceAfter, "a", "d") != nil:
		t.Fatal("there is no majority")
	}
	for _, r := range review(4*replaceAfter, "a", "b", "d") {
		r.Apply(c)
	}
	if shard := c.Collections[0].Shards[0]; !slices.Equal(shard.Members, []transport.Addr{"a", "b", "d"}) || shard.Founders[2] != "c" {
		t.Fatalf("got %+v", shard)
	}
}
