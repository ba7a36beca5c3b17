package shard

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// indexBatch is how many tombstones may wait to be indexed. A batch takes a few microseconds.
const indexBatch = 256

// slotSeed keeps clients from choosing keys that share a slot.
var slotSeed = rand.Uint64()

// timesByHash is a hash table of up to 65,535 tombstones. Every replica adds each key to one, and only a leader looks any up.
// So a put just appends, and the slots are filled a batch at a time, which lets their cache misses overlap.
// It has no pointers for the garbage collector to scan.
type timesByHash struct {
	entries []tombstone // the first indexed of them have distinct hashes
	indexed int
	slots   []slot // probed linearly; the length is a power of two, and at least half are empty
}

// slot has the position of an entry, counting from 1, and enough of its hash to spare most looks at it.
type slot struct{ entry, check uint16 }

// newTimesByHash returns a table with room for so many tombstones.
func newTimesByHash(room int) *timesByHash {
	t := &timesByHash{entries: make([]tombstone, 0, room)}
	t.reserveSlots(room)
	return t
}

// put adds x, in place of any tombstone with its hash.
func (t *timesByHash) put(x tombstone) {
	t.entries = append(t.entries, x)
	if len(t.entries)-t.indexed >= indexBatch {
		t.index()
	}
}

func (t *timesByHash) get(hash uint64) (deleteTimes, bool) {
	t.index()
	if s, _ := t.slotOf(hash); s.entry != 0 {
		return t.entries[s.entry-1].deleteTimes, true
	}
	return deleteTimes{}, false
}

// holds reports whether the table has at least n distinct hashes.
func (t *timesByHash) holds(n int) bool {
	if len(t.entries) >= n {
		t.index()
	}
	return len(t.entries) >= n
}

func (t *timesByHash) reserveSlots(entries int) {
	if 2*entries >= len(t.slots) {
		t.slots, t.indexed = make([]slot, 1<<bits.Len(uint(2*entries))), 0
	}
}

// index gives the new entries their slots, and merges those that repeat a hash.
func (t *timesByHash) index() {
	t.reserveSlots(len(t.entries))
	for batch := range slices.Chunk(t.entries[t.indexed:], indexBatch) {
		for i := range batch {
			at, _ := t.home(batch[i].hash)
			kernel.Prefetch(t.slots[at : at+1])
		}
		for _, x := range batch {
			s, check := t.slotOf(x.hash)
			if s.entry == 0 {
				t.indexed++
				*s = slot{uint16(t.indexed), check}
			}
			t.entries[s.entry-1] = x
		}
	}
	t.entries = t.entries[:t.indexed]
}

func (t *timesByHash) home(hash uint64) (at int, check uint16) {
	mixed := codec.Mix(hash ^ slotSeed)
	return int(mixed>>16) & (len(t.slots) - 1), uint16(mixed)
}

// slotOf returns the slot that has a hash, or else the empty one that would.
func (t *timesByHash) slotOf(hash uint64) (s *slot, check uint16) {
	for at, check := t.home(hash); ; at = (at + 1) & (len(t.slots) - 1) {
		s := &t.slots[at]
		if s.entry == 0 || s.check == check && t.entries[s.entry-1].hash == hash {
			return s, check
		}
	}
}
