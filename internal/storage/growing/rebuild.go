package growing

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// At the full load, moving a history to new memory takes tens of milliseconds, and rehashing it hundreds.
// So one goroutine builds the new table while the others go on using and extending the old one.

// shrinkRatio is well beyond what the backlog varies by from one seal to the next.
const shrinkRatio = 16

// trim forgets the changes at or below floor.
func (h *history) trim(floor hlc.Timestamp) {
	h.rebuilding.Lock()
	defer h.rebuilding.Unlock()
	if old := h.linkedTable(); len(old.changes) > 0 && old.changes[0].Time <= floor {
		h.rebuild(old, floor)
	}
}

// growIfCrowded makes more room before it is needed, unless another call is doing so. Trims leave enough while seals are on time.
func (h *history) growIfCrowded() {
	if table := h.published.Load(); table == nil || !table.crowded() || !h.rebuilding.TryLock() {
		return
	}
	defer h.rebuilding.Unlock()
	h.rebuild(h.linkedTable(), 0)
}

func (h *keyTable) crowded() bool {
	return len(h.entries)+len(h.entries)/8 > min(cap(h.entries), len(h.buckets))
}

// linkedTable returns a copy of the table, whose entries no update will write to again.
func (h *history) linkedTable() keyTable {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.keyTable
}

// rebuild moves the changes above floor to a new table, which has room for twice as many more as it drops.
// Its caller has held rebuilding since before it took the copy of the old one.
func (h *history) rebuild(old keyTable, floor hlc.Timestamp) {
	changes, entries := old.countThrough(floor)
	kept := keyTable{
		buckets: old.buckets, entries: old.entries[entries:], changes: old.changes[changes:],
		droppedEntries: old.droppedEntries + uint64(entries), droppedChanges: old.droppedChanges + uint32(changes),
	}
	n := len(kept.entries)
	next, rehashed := kept.resized(n + max(2*min(entries, n), n/2))

	h.mu.Lock()
	if len(h.buckets) != len(old.buckets) { // A large change has had every entry linked anew.
		h.mu.Unlock()
		h.rebuild(h.linkedTable(), floor)
		return
	}
	defer h.mu.Unlock()
	next.entries = append(next.entries, h.entries[len(old.entries):]...)
	next.changes = append(next.changes, h.changes[len(old.changes):]...)
	if rehashed {
		next.link(n)
	}
	words, _ := h.bit(entries)
	h.keyTable, h.live = next, slices.Clone(h.live[words:])
	h.published.Store(&next)
}

// resized returns a copy with room for so many entries. It shares the buckets unless they are too few or far too many.
func (h keyTable) resized(room int) (_ keyTable, rehashed bool) {
	h.changes = append(make([]*Change, 0, len(h.changes)*room/max(len(h.entries), 1)), h.changes...)
	h.entries = append(resident[entry](room)[:0], h.entries...)
	if room < len(h.buckets) && len(h.buckets) <= room*shrinkRatio {
		return h, false
	}
	h.buckets = resident[atomic.Uint64](1 << bits.Len(uint(room)))
	h.link(0)
	return h, true
}

// resident returns zeros that have been written, so that whoever uses them next waits for no page fault.
func resident[T any](n int) []T {
	zeros := make([]T, n)
	clear(zeros)
	return zeros
}
