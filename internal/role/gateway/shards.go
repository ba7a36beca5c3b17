package gateway

import (
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Each shard costs rounds and messages whatever it carries, and a strong read or a write waits for the slowest leader. So a
// collection gets the fewest whose leaders could send the full load. journal/log/fewest-shards.md has the budget and the trials.
const (
	// The full load is fullRowRate rows a second, or fullByteRate bytes if that is less: 30,000 rows of 768 dimensions.
	fullRowRate, fullByteRate = 60_000, 94e6
	// rowOverhead allows for a row's key, a few fields, and its share of the deletes.
	rowOverhead = 28
	// leastDim is the narrowest that a row is taken to be, since its fields may outweigh a short vector.
	leastDim = 128
	// leadBytes is what one lead may send in a second. Two must fit the slowest link that we have met, of 130 MB/s,
	// since a node inherits a second when another fails.
	leadBytes = 65e6
)

// defaultShards returns the shard count of a collection whose creator named none. It is never so many that a stream node holds two replicas.
func defaultShards(s *schema.Schema, streamNodes, logReplicas, readReplicas int) int {
	dim := s.Dim
	for _, field := range s.Attrs {
		dim += field.Dim
	}
	copies := logReplicas - 1 + max(readReplicas, cluster.MaxEmbeddedReplicas) // More gateways may join later.
	sent := min(fullRowRate*(4*max(dim, leastDim)+rowOverhead), fullByteRate) * copies
	needed := (sent + leadBytes - 1) / leadBytes
	return max(min(needed, streamNodes/logReplicas, maxShards), 1)
}
