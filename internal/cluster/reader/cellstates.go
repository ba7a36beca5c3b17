package reader

import "github.com/parcelbright/tidewater/internal/data/schema"

// cellState says how far a search has got with a cell.
type cellState uint8

const (
	unknownCell cellState = iota
	routedCell
	searchedCell // a node has been asked for it
)

// cellStates is a hash table with open addressing. A map took a third of the time of a second round.
type cellStates struct {
	slots []cellSlot // a power of two, and at most half full
	used  int
}

type cellSlot struct {
	cell  schema.Tag
	state cellState
}

// usualCellSlots has room for the cells of most searches.
const usualCellSlots = 1024

func (s *cellStates) find(cell schema.Tag) *cellSlot {
	for at := (uint64(cell.Region)<<32 | uint64(cell.Cell)) * 0x9e3779b97f4a7c15 >> 40; ; at++ {
		if slot := &s.slots[at&uint64(len(s.slots)-1)]; slot.state == unknownCell || slot.cell == cell {
			return slot
		}
	}
}

// raise brings a cell up to a state, and returns the one that it had.
func (s *cellStates) raise(cell schema.Tag, state cellState) (before cellState) {
	slot := s.find(cell)
	before = slot.state
	*slot = cellSlot{cell, max(before, state)}
	if before == unknownCell {
		s.used++
	}
	if old := s.slots; 2*s.used > len(old) {
		s.slots = make([]cellSlot, 4*len(old))
		for _, slot := range old {
			if slot.state != unknownCell {
				*s.find(slot.cell) = slot
			}
		}
	}
	return before
}
