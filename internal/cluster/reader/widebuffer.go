package reader

import (
	"sync"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/ivf"
)

// wideCells is more than most second rounds have in a collection of a million cells.
const wideCells = 4096

// wideBuffer is a probeBuffer for a second round that outgrows one. At 300M rows a tenth of the searches have such
// a round, and their garbage was a fifth of a gateway's. It has its own pool, since it is too large for every search to hold.
type wideBuffer struct {
	probes    [wideCells]ivf.Probe
	distances [wideCells]float32
	parts     [wideCells / 4]fanout.Part
	cells     [wideCells]uint32
	tags      [wideCells]schema.Tag
	states    [2 * wideCells]cellSlot
}

var wideBuffers = sync.Pool{New: func() any { return new(wideBuffer) }}

// roomForRound returns empty slices for a later round of about n cells. The search moves to a wideBuffer if that would help.
func (p *prober) roomForRound(n int) (probes []ivf.Probe, parts []fanout.Part, cells []uint32) {
	if 2*n <= usualCellSlots || p.buffer.wide != nil {
		return p.lastRing[:0], nil, nil
	}
	wide := wideBuffers.Get().(*wideBuffer)
	p.buffer.wide = wide
	p.distances, p.cells = append(wide.distances[:0], p.distances...), append(wide.tags[:0], p.cells...)
	return wide.probes[:0], wide.parts[:0], wide.cells[:0]
}

// cellSlots returns empty slots for the states of a search's cells.
func (b *probeBuffer) cellSlots() []cellSlot {
	slots := b.states[:]
	if b.wide != nil {
		slots = b.wide.states[:]
	}
	clear(slots)
	return slots
}
