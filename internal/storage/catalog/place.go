package catalog

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
)

// PlaceShards chooses the replicas of n new shards, spreading each over the zones, then the
// replicas over the nodes, and then the first leaders. It uses dead nodes only to make up the number.
func (c *Catalog) PlaceShards(n, replicas int, alive, dead []transport.Addr, zones zone.Map) []Shard {
	holds, leads := map[transport.Addr]int{}, map[transport.Addr]int{}
	count := func(s Shard) {
		leads[s.Founders[0]]++
		for _, addr := range s.Members {
			holds[addr]++
		}
	}
	for _, collection := range c.Collections {
		for _, s := range collection.Shards {
			count(s)
		}
	}
	fewest := func(addrs []transport.Addr, load map[transport.Addr]int) []transport.Addr {
		return slices.SortedStableFunc(slices.Values(addrs), func(a, b transport.Addr) int { return load[a] - load[b] })
	}
	shards := make([]Shard, n)
	for i := range shards {
		chosen := fewest(zones.Interleave(fewest(alive, holds))[:min(replicas, len(alive))], leads)
		chosen = append(chosen, without(zones.Interleave(slices.Concat(chosen, dead)), chosen)[:replicas-len(chosen)]...)
		shards[i] = Shard{Founders: chosen, Members: slices.Clone(chosen)}
		count(shards[i])
	}
	return shards
}

func without(addrs, unwanted []transport.Addr) []transport.Addr {
	return slices.DeleteFunc(addrs, func(addr transport.Addr) bool { return slices.Contains(unwanted, addr) })
}
