package keydir

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// copies lets a gateway fail without any read having to ask every region.
const copies = 2

// Holders lists, for each partition, the gateways that keep it. Gateways that
// disagree about it ask the wrong one and are refused, which costs only time.
type Holders [partitions][]transport.Addr

// assign ranks the gateways afresh for each partition, so that when one comes or
// goes every partition keeps a holder that it had.
func assign(gateways []transport.Addr) *Holders {
	var h Holders
	for p := range h {
		rank := func(addr transport.Addr) uint64 {
			return schema.Key{Int: int64(xxhash.Sum64String(string(addr))) + int64(p)}.Hash()
		}
		ranked := slices.SortedFunc(slices.Values(gateways), func(a, b transport.Addr) int { return cmp.Compare(rank(a), rank(b)) })
		h[p] = ranked[:min(copies, len(ranked))]
	}
	return &h
}

func (h *Holders) heldBy(gateway transport.Addr) (held protocol.Partitions) {
	for p, holders := range h {
		if slices.Contains(holders, gateway) {
			held |= 1 << p
		}
	}
	return held
}
