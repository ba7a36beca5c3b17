package catalog

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
)

func TestNewShardsSpanAsManyZonesAsTheyCan(t *testing.T) {
	type addrs = []transport.Addr
	zones := zone.Map{"a1": "a", "a2": "a", "a3": "a", "a4": "a", "b1": "b", "b2": "b", "c1": "c"}
	for name, c := range map[string]struct {
		alive, dead addrs
		together    int
	}{
		"unequal zones":           {addrs{"a1", "a2", "a3", "a4", "b1", "b2", "c1"}, nil, 1},
		"a zone is down":          {addrs{"a1", "a2", "a3", "a4", "b1"}, addrs{"c1"}, 2},
		"a dead node must be one": {addrs{"a1", "b1"}, addrs{"a2", "b2", "c1"}, 1},
	} {
		holds := map[transport.Addr]int{}
		for _, shard := range new(Catalog).PlaceShards(8, 3, c.alive, c.dead, zones) {
			if _, together := zones.Fullest(shard.Members); len(shard.Members) != 3 || together != c.together {
				t.Errorf("%s: a shard is on %v", name, shard.Members)
			}
			for _, m := range shard.Members {
				holds[m]++
			}
		}
		if len(c.alive) > 3 && holds["a1"] != holds["a4"] {
			t.Errorf("%s: the replicas are uneven within a zone: %v", name, holds)
		}
	}
}
