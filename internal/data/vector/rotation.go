package vector

import (
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Rotation is a fixed pseudo-random orthogonal map. It keeps distances, and
// makes the coordinates of any vector look like draws from one Gaussian, which
// is what lets a code with no training suit all data.
type Rotation struct {
	width   int
	weights []float32 // width for each pass
}

var rotations sync.Map // by width, so that all users keep one copy in the cache

// RotationOf returns the rotation of a width that is a multiple of 16.
func RotationOf(width int) *Rotation {
	r, ok := rotations.Load(width)
	if !ok {
		r, _ = rotations.LoadOrStore(width, newRotation(width))
	}
	return r.(*Rotation)
}

func newRotation(width int) *Rotation {
	// One pass spreads a coordinate over 16 and each further pass over twice
	// as many. Two more even out the result, and Apply wants them in pairs.
	passes := bits.Len(uint(width-1)) - 3 + 2
	passes += passes % 2
	r := &Rotation{width, make([]float32, passes*width)}
	random := rand.NewPCG(uint64(width), 0)
	for i := range r.weights {
		r.weights[i] = 0.25 - 0.5*float32(random.Uint64()>>63)
	}
	return r
}

// Apply rotates v in place, and overwrites scratch. Both have the rotation's width.
func (r *Rotation) Apply(v, scratch []float32) {
	for w := r.weights; len(w) > 0; w = w[2*r.width:] {
		kernel.Mix(scratch, v, w)
		kernel.Mix(v, scratch, w[r.width:])
	}
}
