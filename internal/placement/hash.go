package placement

import (
	"math"

	"github.com/cespare/xxhash/v2"
)

// byHash ranks the nodes for a region, by rendezvous hashing.
func byHash(r *region, n *node) float64 {
	digest := xxhash.NewWithSeed(uint64(r.ID))
	_, _ = digest.WriteString(string(n.addr)) // it cannot fail
	return float64(digest.Sum64()) / math.MaxUint64
}

// ByHash makes l ignore where regions lie, for comparison.
func (l *Layout) ByHash() { l.cost = byHash }
