package ivf

import (
	"math/bits"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// routeMerger adds cells to a route. Under churn most searches need that, and a map and two comparison
// sorts took a third of their routing; see journal/search/cost-of-lineages.md. The zero value is ready for use.
type routeMerger struct {
	slots     []int32 // a hash table of positions in merged, plus one
	merged    []Probe
	unsorted  []Probe
	distances []float32
	order     []uint32
}

// merge returns the cells of a route and at most limit of some others, nearest first. A cell that is
// listed more than once has the least of its distances. Where distances tie, the route's cells come
// first, in their order. The result is valid until the next call.
func (m *routeMerger) merge(route, others []Probe, limit int) []Probe {
	slotBits := bits.Len(uint(2 * (len(route) + len(others))))
	m.slots, m.merged = vector.Resize(m.slots, 1<<slotBits), m.merged[:0]
	clear(m.slots)
	m.add(route, slotBits)
	routed := len(m.merged)
	m.add(others, slotBits)
	if len(m.merged) > routed+limit {
		m.sort(m.merged[routed:])
		m.merged = m.merged[:routed+limit]
	}
	m.sort(m.merged)
	return m.merged
}

func (m *routeMerger) add(cells []Probe, slotBits int) {
	for _, cell := range cells {
		slot := (uint64(cell.Region)<<32 | uint64(cell.Cell)) * 0x9e3779b97f4a7c15 >> (64 - slotBits)
		for m.slots[slot] != 0 && !sameCell(m.merged[m.slots[slot]-1], cell) {
			slot = (slot + 1) & (1<<slotBits - 1)
		}
		if m.slots[slot] == 0 {
			m.merged = append(m.merged, cell)
			m.slots[slot] = int32(len(m.merged))
			continue
		}
		held := &m.merged[m.slots[slot]-1]
		held.Distance = min(held.Distance, cell.Distance)
	}
}

func sameCell(a, b Probe) bool { return a.Region == b.Region && a.Cell == b.Cell }

// sort is a stable sort by distance.
func (m *routeMerger) sort(cells []Probe) {
	m.unsorted, m.distances = append(m.unsorted[:0], cells...), m.distances[:0]
	for _, cell := range cells {
		m.distances = append(m.distances, cell.Distance)
	}
	m.distances = kernel.PadLanes(m.distances)
	m.order = kernel.Order(m.order, m.distances, len(cells))
	for to, from := range m.order {
		cells[to] = m.unsorted[from]
	}
}
