package reader

import (
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/ivf"
)

// A buffer keeps its memory for the next search unless it has room for more cells than these. At 300M rows a first round has
// up to 4,000 cells, and a second a few times as many. Buffers of fixed sizes left over half of a gateway's garbage to the rest.
const keptCells, keptWideCells = 1 << 13, 1 << 15

// roundBuffer is memory for one round, which no answer refers to.
type roundBuffer struct {
	probes    []ivf.Probe
	parts     []fanout.Part
	cells     []uint32
	distances []float32
	tags      []schema.Tag
}

// group makes the parts of a ring, and keeps the ring's memory.
func (b *roundBuffer) group(v *Routes, ring []ivf.Probe) []fanout.Part {
	b.probes, b.cells = ring, slices.Grow(b.cells[:0], len(ring))
	b.parts = v.partsIn(b.parts[:0], b.cells, ring)
	return b.parts
}

// adopt moves the cells that a search has routed to into the buffer, with room for some more.
func (b *roundBuffer) adopt(p *prober, more int) {
	// A merge of the distances needs room for the new ones twice.
	b.distances = append(slices.Grow(b.distances[:0], len(p.distances)+2*more), p.distances...)
	b.tags = append(slices.Grow(b.tags[:0], len(p.cells)+more), p.cells...)
	p.distances, p.cells = b.distances, b.tags
}

// probeBuffer is the memory of one search.
type probeBuffer struct {
	first   roundBuffer
	second  *secondBuffer // or nil
	best    []read.Hit    // of the first round
	outcome [1]read.Result
}

// secondBuffer has its own pool, since it is too large for every search to hold, and few have a second round.
type secondBuffer struct {
	roundBuffer
	states []cellSlot
}

var secondBuffers = sync.Pool{New: func() any { return new(secondBuffer) }}

// reset lets go of the replies that the buffer refers to.
func (b *probeBuffer) reset() {
	clear(b.best)
	b.best, b.outcome[0] = b.best[:0], read.Result{}
	if cap(b.first.probes) > keptCells {
		b.first = roundBuffer{}
	}
	if b.second != nil && cap(b.second.probes) <= keptWideCells && cap(b.second.tags) <= keptWideCells {
		secondBuffers.Put(b.second)
	}
	b.second = nil
}

// laterRound returns memory for a round after the first. A third cannot have the second's, whose cells it has yet to note.
func (b *probeBuffer) laterRound() *roundBuffer {
	if b.second != nil {
		return new(roundBuffer)
	}
	b.second = secondBuffers.Get().(*secondBuffer)
	return &b.second.roundBuffer
}

// cellSlots returns empty slots for the states of the cells of about so many regions.
func (b *probeBuffer) cellSlots(regions int) []cellSlot {
	n := slotsFor(regions)
	if b.second == nil {
		return make([]cellSlot, n)
	}
	b.second.states = slices.Grow(b.second.states[:0], n)[:n]
	clear(b.second.states)
	return b.second.states
}
