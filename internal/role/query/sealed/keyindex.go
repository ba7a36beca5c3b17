package sealed

import (
	"fmt"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// slot numbers a region on its shelf, from 1. It is free again once the region is closed.
type slot uint16

// place is a slot and a row.
type place uint64

// An entry of the key index is 24 bits of hash, a slot and a row.
const (
	maxSlots  = 1 << 16
	rowBits   = 24
	maxRows   = 1 << rowBits
	placeBits = 16 + rowBits
	tagBits   = 64 - placeBits
)

func placeOf(s slot, row uint32) place { return place(s)<<rowBits | place(row) }

func (p place) slot() slot { return slot(p >> rowBits) }

func (p place) row() uint32 { return uint32(p % maxRows) }

// keyIndex finds the rows that may have a key, in all of a shelf's regions at once,
// so a changed key costs one probe however many regions there are. It lists dead
// rows too, since an older view may show them. It holds no keys: the caller
// compares them. It is many small tables, so that resizing one is quick.
type keyIndex struct{ tables [256]keyTable }

// keyTable is open-addressed with linear probing, and keeps enough of each hash to
// resize without visiting a region.
type keyTable struct {
	mu       sync.Mutex // guards the fields below
	entries  []uint64   // zero is empty
	used     int
	reserved int // entries for which it keeps room; see reserve
}

// A table's load, in percent, stays between these bounds and is reset to the
// middle one: about 11 bytes a row, and a miss reads two or three cache lines.
const minLoad, freshLoad, maxLoad = 62, 74, 85

// lock returns the key's table, locked, and its hash as an entry holds it.
func (x *keyIndex) lock(key schema.Key) (t *keyTable, tag uint64) {
	hash := key.SeededHash()
	t = &x.tables[uint8(hash)]
	t.mu.Lock()
	return t, tagOf(hash)
}

func tagOf(hash uint64) uint64 { return hash >> 8 << placeBits }

// keysAhead is how many keys' cache misses are made to overlap.
const keysAhead = 32

// expect starts to fetch the entries of up to keysAhead keys, which are about to be looked up.
func (x *keyIndex) expect(n int, key func(i int) schema.Key) {
	for i := range n {
		t, tag := x.lock(key(i))
		if run := t.entries[t.home(tag):]; len(run) > 0 {
			kernel.Prefetch(run[:min(len(run), 9)]) // two cache lines
		}
		t.mu.Unlock()
	}
}

func (t *keyTable) add(entry uint64) {
	t.used++
	if 100*t.used > maxLoad*len(t.entries) {
		t.resize()
	}
	t.put(entry)
}

// find appends to buf the places that may hold key.
func (x *keyIndex) find(key schema.Key, buf []place) []place {
	t, tag := x.lock(key)
	defer t.mu.Unlock()
	return t.find(tag, buf)
}

func (t *keyTable) find(tag uint64, buf []place) []place {
	if t.used == 0 {
		return buf
	}
	for i := t.home(tag); t.entries[i] != 0; i = t.next(i) {
		if p := t.entries[i] ^ tag; p>>placeBits == 0 {
			buf = append(buf, place(p))
		}
	}
	return buf
}

func (t *keyTable) remove(entry uint64) {
	hole := t.home(entry)
	for ; t.entries[hole] != entry; hole = t.next(hole) {
		if t.entries[hole] == 0 {
			panic(fmt.Sprintf("sealed: the key index has lost the entry %#x", entry))
		}
	}
	for i := t.next(hole); t.entries[i] != 0; i = t.next(i) {
		if t.distance(t.home(t.entries[i]), i) >= t.distance(hole, i) {
			t.entries[hole], hole = t.entries[i], i
		}
	}
	t.entries[hole] = 0
	if t.used--; 100*t.used < minLoad*len(t.entries) && 8*len(t.entries) >= pageSize && t.reserved == 0 {
		t.resize()
	}
}

// reserve makes the tables grow only once while so many keys are added, if those are more than they
// have. Growing step by step costs more than adding the keys does. The caller must then call done.
func (x *keyIndex) reserve(keys int) (done func()) {
	var reserved []*keyTable
	for i := range x.tables {
		t, share := &x.tables[i], keys/len(x.tables)
		t.mu.Lock()
		if share > t.used && t.reserved == 0 {
			t.reserved, reserved = t.used+share, append(reserved, t)
		}
		t.mu.Unlock()
	}
	return func() {
		for _, t := range reserved {
			t.mu.Lock()
			t.reserved = 0
			t.mu.Unlock()
		}
	}
}

func (x *keyIndex) bytes() (n int64) {
	for i := range x.tables {
		t := &x.tables[i]
		t.mu.Lock()
		n += 8 * int64(len(t.entries))
		t.mu.Unlock()
	}
	return n
}

func (x *keyIndex) clear() {
	for i := range x.tables {
		t := &x.tables[i]
		t.mu.Lock()
		release(t.entries)
		t.entries, t.used = nil, 0
		t.mu.Unlock()
	}
}

func (t *keyTable) home(entry uint64) int {
	return int(entry >> placeBits * uint64(len(t.entries)) >> tagBits)
}

func (t *keyTable) next(i int) int {
	if i++; i < len(t.entries) {
		return i
	}
	return 0
}

func (t *keyTable) distance(from, to int) int {
	if to < from {
		to += len(t.entries)
	}
	return to - from
}

func (t *keyTable) put(entry uint64) {
	i := t.home(entry)
	for t.entries[i] != 0 {
		i = t.next(i)
	}
	t.entries[i] = entry
}

func (t *keyTable) resize() {
	old := t.entries
	t.entries = allocate[uint64](100*max(t.used, t.reserved)/freshLoad + 8)
	for _, entry := range old {
		if entry != 0 {
			t.put(entry)
		}
	}
	release(old)
}
