package reader

import (
	"math/bits"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// cellState says how far a search has got with a cell.
type cellState uint8

const (
	routedCell   cellState = iota
	searchedCell           // a node has been asked for it
)

// cellStates is a hash table with open addressing. A map took a third of the time of a second round.
type cellStates struct {
	slots []cellSlot // a power of two, and at most half full
	used  int
}

// cellSlot has a bit for each of slotCells neighbouring cells. It is free if none is known.
type cellSlot struct {
	key             uint64
	known, searched uint64
}

const slotCells = 64

// slotsFor returns how many slots the cells of so many regions usually fit in.
func slotsFor(regions int) int { return 1 << bits.Len(uint(6*regions+16)) }

func (s *cellStates) find(key uint64) *cellSlot {
	for at := key * 0x9e3779b97f4a7c15 >> 40; ; at++ {
		if slot := &s.slots[at&uint64(len(s.slots)-1)]; slot.key == key || slot.known == 0 {
			return slot
		}
	}
}

func keyAndBit(cell schema.Tag) (key, bit uint64) {
	return uint64(cell.Region)<<32 | uint64(cell.Cell/slotCells), 1 << (cell.Cell % slotCells)
}

func (s *cellStates) isSearched(cell schema.Tag) bool {
	key, bit := keyAndBit(cell)
	return s.find(key).searched&bit != 0
}

// raise brings a cell up to a state, and reports whether it was unknown.
func (s *cellStates) raise(cell schema.Tag, state cellState) (isNew bool) {
	key, bit := keyAndBit(cell)
	slot := s.find(key)
	if slot.known == 0 {
		s.used++
	}
	isNew = slot.known&bit == 0
	slot.key, slot.known = key, slot.known|bit
	if state == searchedCell {
		slot.searched |= bit
	}
	if old := s.slots; 2*s.used > len(old) {
		s.slots = make([]cellSlot, 4*len(old))
		for _, slot := range old {
			if slot.known != 0 {
				*s.find(slot.key) = slot
			}
		}
	}
	return isNew
}
