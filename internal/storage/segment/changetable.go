package segment

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// changeTable is a hash table of when some keys last changed.
type changeTable struct {
	changed []Changed // one for each key, where it first appeared
	slots   []changeSlot
}

// changeSlot has a position in changed, counted from 1, and enough of the key's hash to spare most looks there.
type changeSlot struct{ position, check uint32 }

// emptyChangeTable returns a table for up to so many keys, which it appends to an empty list.
func emptyChangeTable(list []Changed, keys int) *changeTable {
	return &changeTable{changed: list, slots: make([]changeSlot, 3*keys+1)}
}

// newChangeTable takes over the list, in which a key may be repeated.
func newChangeTable(changed []Changed) *changeTable {
	t := emptyChangeTable(changed[:0], len(changed))
	var hashes [joinBatch]uint64
	for batch := range slices.Chunk(changed, joinBatch) {
		for i := range batch {
			hashes[i] = t.expect(batch[i].Key)
		}
		for i, c := range batch {
			t.add(c, hashes[i])
		}
	}
	return t
}

// add takes a change to a key, whose hash is given, and reports whether the key is new.
func (t *changeTable) add(c Changed, hash uint64) (isNew bool) {
	slot := t.slot(c.Key, hash)
	if slot.position == 0 {
		t.changed = append(t.changed, c)
		*slot = changeSlot{uint32(len(t.changed)), uint32(hash)}
		return true
	}
	first := &t.changed[slot.position-1]
	first.Time = max(first.Time, c.Time)
	return false
}

func (t *changeTable) home(hash uint64) int {
	at, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(at)
}

// expect starts to fetch a key's slot, and returns its hash.
func (t *changeTable) expect(key schema.Key) (hash uint64) {
	hash = key.SeededHash()
	kernel.PrefetchValue(&t.slots[t.home(hash)])
	return hash
}

// slot returns the slot that has a key, or else the empty one that would.
func (t *changeTable) slot(key schema.Key, hash uint64) *changeSlot {
	for at := t.home(hash); ; at++ {
		if at == len(t.slots) {
			at = 0
		}
		slot := &t.slots[at]
		if slot.position == 0 || slot.check == uint32(hash) && t.changed[slot.position-1].Key == key {
			return slot
		}
	}
}

// changedAfter reports whether a key, whose hash is given, changed after a time.
func (t *changeTable) changedAfter(key schema.Key, hash uint64, at hlc.Timestamp) bool {
	position := t.slot(key, hash).position
	return position != 0 && t.changed[position-1].Time > at
}

// appendChanged doubles a full list, which append would grow by only a quarter.
func appendChanged(list []Changed, c *Changed) []Changed {
	if len(list) == cap(list) {
		list = slices.Grow(list, len(list))
	}
	return append(list, *c)
}
