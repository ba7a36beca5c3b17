package growing

import (
	"iter"
	"sync/atomic"
	"unsafe"
)

// The codes of a cell's rows lie side by side in a few extents, so that a search pays for a
// cache and TLB miss for each extent instead of each row. The first has room for as many rows as the
// average cell had in the last view. A popular cell has far more, so each further extent is twice the size of the last.

const (
	// maxExtentRows bounds the room that a cell's newest extent leaves unused.
	maxExtentRows = 32
	// Extents are cut from chunks of chunkUnits units. A chunk holds a row of the greatest dimension.
	unitBytes, chunkUnits = 16, 1 << 14
)

// extentID is an extent's offset in units, as if the chunks lay end to end. Zero is no extent.
type extentID uint32

// extent is the header of some codes, which follow it in memory.
type extent struct {
	prev extentID // the next older extent of the same cell
	// sizes holds the capacity in its high half and the count in its low half. The writer raises
	// the count after it has stored a code, so a reader needs no lock.
	sizes atomic.Uint32
}

func (e *extent) size() (count, capacity int) {
	sizes := e.sizes.Load()
	return int(uint16(sizes)), int(sizes >> 16)
}

// code returns the extent's ith code, given the bytes that each takes.
func (e *extent) code(i, codeBytes int) *code {
	return (*code)(unsafe.Add(unsafe.Pointer(e), unitBytes+i*codeBytes))
}

// chunks is the memory of extents. It holds no pointers, and an extent never moves, so a copy of
// the slice stays valid for the extents that existed when it was made.
type chunks []*[chunkUnits][unitBytes / 8]uint64

// extent does not index the chunk, since the check for nil would wait for its first cache line.
func (c chunks) extent(id extentID) *extent {
	return (*extent)(unsafe.Add(unsafe.Pointer(c[id/chunkUnits]), id%chunkUnits*unitBytes))
}

// extentAllocator hands out extents, which are freed only all together.
type extentAllocator struct {
	chunks chunks
	next   extentID
}

// allocate returns an empty extent for about the given number of codes, and at least one.
func (a *extentAllocator) allocate(prev extentID, capacity, codeBytes int) extentID {
	codeUnits := codeBytes / unitBytes
	capacity = min(capacity, maxExtentRows, (chunkUnits-2)/codeUnits)
	units := extentID(1 + capacity*codeUnits)
	end := extentID(len(a.chunks) * chunkUnits)
	if a.next+units > end {
		a.chunks = append(a.chunks, new([chunkUnits][unitBytes / 8]uint64))
		a.next = end + 1 // so that no extent has the ID zero
	}
	id := a.next
	a.next += units
	e := a.chunks.extent(id)
	e.prev = prev
	*unshared(&e.sizes) = uint32(capacity) << 16
	return id
}

// unshared is for a value that no reader can have reached yet. An atomic store would wait for every cache miss before it.
func unshared(value *atomic.Uint32) *uint32 { return (*uint32)(unsafe.Pointer(value)) }

// all yields the extents that have been allocated so far.
func (a extentAllocator) all(codeBytes int) iter.Seq[*extent] {
	return func(yield func(*extent) bool) {
		for chunk := range extentID(len(a.chunks)) {
			for id, end := chunk*chunkUnits+1, min((chunk+1)*chunkUnits, a.next); id < end; {
				e := a.chunks.extent(id)
				_, capacity := e.size()
				if capacity == 0 { // The rest of the chunk was too small.
					break
				}
				if !yield(e) {
					return
				}
				id += extentID(1 + capacity*codeBytes/unitBytes)
			}
		}
	}
}
