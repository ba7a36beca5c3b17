package growing

import (
	"sync/atomic"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// directory has the newest extent of each cell. One goroutine adds to it, and any may read it without a lock.
//
// A region's cells are probed together, so they lie side by side in a block. A hash table with linear probing finds
// the block. That table stays in the cache at any size of collection, where one with a slot for each cell would not.
type directory struct {
	table atomic.Pointer[blockTable] // replaced when it is half full
	used  int
}

// blockCells is more than most regions have.
const blockCells = 256

// block has an extentID for each of some cells.
type block [blockCells]atomic.Uint32

// place does not index b, since the check for nil would wait for the block's first cache line.
func (b *block) place(cell schema.Tag) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Add(unsafe.Pointer(b), uintptr(cell.Cell%blockCells)*unsafe.Sizeof(b[0])))
}

// blockTable has a length that is a power of two.
type blockTable []blockSlot

type blockSlot struct {
	key   uint64                // written before block
	block atomic.Pointer[block] // nil if the slot is free
}

func blockKey(cell schema.Tag) uint64 { return uint64(cell.Cell/blockCells)<<32 | uint64(cell.Region) }

// cellInBlock returns the cell at a place in the block that has a key.
func cellInBlock(key uint64, place uint32) schema.Tag {
	return schema.Tag{Region: uint32(key), Cell: uint32(key>>32)*blockCells + place}
}

// find returns the slot that has a key and its block, or else the free slot where it belongs and nil.
func (t blockTable) find(key uint64) (*blockSlot, *block) {
	for at := key * 0x9e3779b97f4a7c15 >> 32; ; at++ {
		slot := &t[at&uint64(len(t)-1)]
		if b := slot.block.Load(); b == nil || slot.key == key {
			return slot, b
		}
	}
}

func (t blockTable) put(key uint64, b *block) {
	slot, _ := t.find(key)
	slot.key = key
	slot.block.Store(b)
}

var emptyBlockTable = make(blockTable, 1)

// blocks returns a table with every block that has been added so far.
func (d *directory) blocks() blockTable {
	if t := d.table.Load(); t != nil {
		return *t
	}
	return emptyBlockTable
}

// newest returns the place of a cell's newest extent, and adds its block if need be. Only the writer may call it.
func (d *directory) newest(cell schema.Tag) *atomic.Uint32 {
	_, b := d.blocks().find(blockKey(cell))
	if b == nil {
		d.used++
		if 2*d.used > len(d.blocks()) {
			d.grow()
		}
		b = new(block)
		d.blocks().put(blockKey(cell), b)
	}
	return b.place(cell)
}

func (d *directory) grow() {
	old := d.blocks()
	grown := make(blockTable, 2*len(old))
	for i := range old {
		if b := old[i].block.Load(); b != nil {
			grown.put(old[i].key, b)
		}
	}
	d.table.Store(&grown)
}
