package vector

import (
	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/codec"
)

// Hash returns a hash of a vector's bits.
func Hash(v []float32) uint64 { return xxhash.Sum64(codec.FloatBytes(v)) }
