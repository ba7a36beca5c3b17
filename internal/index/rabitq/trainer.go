package rabitq

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// An index offers its trainer one row in offerEvery.
	offerEvery = 8
	// The sample has up to sampleSize residuals, and the first axes are trained from firstSample.
	// One in heldOutShare is held out.
	sampleSize, firstSample, heldOutShare = 5120, 2560, 5
	// The sample is of all the rows offered, or of about the last sampleMemory, which is a million rows added.
	sampleMemory = 1 << 17
	// New axes must lower the error by this factor, since every index is then encoded again. The
	// error of the present ones must rise by as much before new ones are sought.
	worthRetraining = 1.04
)

// Trainer learns the principal axes of one collection's residuals from the rows that its indexes
// are given, and learns them again when the rows drift. Axes are never stored or sent.
//
// Query nodes do not use a Trainer; only test/searchbench does. Its axes halve the reranks at 128
// dimensions, and save a third to two thirds of the bits at 768. But a search loses the neighbours that
// resemble its query mainly off those axes. Use it once a search can notice that, and widen its bounds.
// See journal/search/principal-axes.md.
//
// The zero value is ready for use. It is safe for concurrent use, but only one Train may run at a time.
type Trainer struct {
	current atomic.Pointer[axes] // nil until the first training
	// trainedError is the error of the current axes at the last training. It belongs to Train.
	trainedError float32

	mu      sync.Mutex // guards the fields below
	sample  [][]int8   // residuals, at any scale; each is immutable
	offered int
	checked int // what offered was when Train last began
	random  rand.PCG
}

// axesFor returns the axes that new codes should use. The trainer may be nil.
func (t *Trainer) axesFor(width int) *axes {
	if t != nil {
		if a := t.current.Load(); a != nil {
			return a
		}
	}
	return plainAxes(width)
}

// offer does reservoir sampling, with a floor on the chance of being taken.
func (t *Trainer) offer(residual []int8) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offered++
	if len(t.sample) < sampleSize {
		t.sample = append(t.sample, slices.Clone(residual))
	} else if i := t.random.Uint64() % uint64(min(t.offered, sampleMemory)); i < sampleSize {
		t.sample[i] = slices.Clone(residual)
	}
}

// Due reports whether enough rows have been added since the last Train to call it again.
func (t *Trainer) Due() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.offered >= max(firstSample, min(4*t.checked, t.checked+sampleMemory/4))
}

// Train looks at the recent rows, and adopts new axes if those suit them better. That takes up to half
// a second at 768 dimensions, or a few milliseconds in a large collection whose rows have not drifted.
// It reports whether the axes have changed, which makes the indexes Outdated.
func (t *Trainer) Train(ctx context.Context) (changed bool) {
	t.mu.Lock()
	sample, young := slices.Clone(t.sample), t.checked < sampleMemory/4
	t.checked = t.offered
	t.mu.Unlock()
	if len(sample) < firstSample {
		return false
	}
	var training, heldOut [][]int8
	for some := range slices.Chunk(sample, heldOutShare) {
		heldOut, training = append(heldOut, some[0]), append(training, some[1:]...)
	}
	test := unitVectors(heldOut)
	old := t.axesFor(len(sample[0]))
	oldError := old.errorOn(test)
	// The error of the plain axes is the same for all rows, so it cannot show a drift.
	if !young && old.matrix != nil && oldError < worthRetraining*t.trainedError {
		return false
	}
	trained := trainAxes(ctx, unitVectors(training), test)
	if trained == nil {
		return false
	}
	t.trainedError = oldError
	if trained.beats(old, test) {
		t.current.Store(trained)
		t.trainedError, changed = trained.errorOn(test), true
	}
	if !young && t.axesFor(old.width).matrix == nil {
		t.mu.Lock()
		t.checked += 8 * sampleMemory // These rows have no principal axes, and seldom come to have any.
		t.mu.Unlock()
	}
	return changed
}

func unitVectors(codes [][]int8) [][]float32 {
	vectors := make([][]float32, len(codes))
	for i, code := range codes {
		vectors[i] = make([]float32, len(code))
		kernel.AddCode(vectors[i], code, 1)
		vector.Normalize(vectors[i], vectors[i])
	}
	return vectors
}

// Bytes returns the memory that the trainer holds.
func (t *Trainer) Bytes() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.sample) == 0 {
		return 0
	}
	return int64(len(t.sample) * len(t.sample[0]))
}

// SetTrainer makes an empty index use a trainer's axes, and offer it some of its rows. All the
// indexes of one trainer must have the same dimension.
func (x *Index) SetTrainer(t *Trainer) {
	x.trainer, x.axes = t, t.axesFor(x.width)
	x.blockBytes = kernel.BlockBytes(x.axes.bits)
}

// Outdated reports whether the index's trainer has better axes, to which Repack would move it.
func (x *Index) Outdated() bool { return x.axes != x.trainer.axesFor(x.width) }
