package growing

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// history lists what happened to each key of a segment. Readers bring it up to
// date, so only a gateway's mirror pays for it, and a replica does not.
//
// It is a hash table whose entries are kept in the order of the log, each linked to the one
// before it in its bucket. Entries are numbered from 1 for as long as the segment lives. A trim
// drops the oldest without touching the buckets, because a link to a dropped number ends its
// chain. The entries hold no pointers, so the garbage collector does not scan them.
type history struct {
	indexing sharedWork

	mu      sync.RWMutex // guards the fields below
	through hlc.Timestamp
	buckets []uint64 // the number of each bucket's newest entry; the length is a power of two
	entries []entry  // entries[i] has the number droppedEntries + 1 + i
	changes []*Change
	live    []uint64 // a bitmap of the entries that are rows, and the newest of their keys; see bit

	droppedEntries uint64
	droppedChanges uint32 // may wrap round, as entry.change does
}

// entry is one write or delete of a key.
type entry struct {
	hash     uint64
	prev     uint32 // how far back the next older entry in the bucket is, or 0
	replaces uint32 // how far back the key's previous entry is, or 0
	change   uint32 // its index in changes, plus droppedChanges
	place    int32  // the index in Rows, or the complement of the index in Deletes
}

// version is one thing that happened to a key. The zero value says that nothing did.
type version struct {
	change *Change
	row    int // in change.Rows, or negative for a delete
}

// bucketsPerEntry is the least ratio that the table keeps. Most lookups are for keys that it does not
// hold, and an empty bucket answers those with one cache miss.
const bucketsPerEntry = 2

// history returns the segment's history, complete up to the present, locked for
// reading. The caller unlocks it.
func (s *Segment) history() *history {
	h := &s.keys
	h.mu.RLock()
	missing := s.Since(h.through)
	if len(missing) == 0 {
		return h
	}
	// A trim may take the missing changes away before they are indexed.
	for wanted := missing[len(missing)-1].Time; h.through < wanted && len(s.Since(h.through)) > 0; {
		h.mu.RUnlock()
		h.indexing.join(func() { h.catchUp(s) })
		h.mu.RLock()
	}
	return h
}

// IndexKeys brings the history up to date, so that the next read need not.
func (s *Segment) IndexKeys() { s.history().mu.RUnlock() }

func (h *history) catchUp(s *Segment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	first, changes, keys := len(h.entries), s.Since(h.through), 0
	for _, c := range changes {
		keys += len(c.Deletes) + c.Rows.Len()
	}
	h.entries = slices.Grow(h.entries, keys)
	for _, c := range changes {
		change := h.droppedChanges + uint32(len(h.changes))
		for i, key := range c.Deletes {
			h.entries = append(h.entries, entry{hash: key.SeededHash(), change: change, place: ^int32(i)})
		}
		for i, key := range c.Rows.Keys {
			h.entries = append(h.entries, entry{hash: key.SeededHash(), change: change, place: int32(i)})
		}
		h.changes, h.through = append(h.changes, c), c.Time
	}
	if len(h.entries)*bucketsPerEntry > len(h.buckets) {
		h.rehash()
	} else {
		h.link(first)
	}
	h.markLive(first)
}

// link puts the entries from an index onward into their buckets.
func (h *history) link(first int) {
	for i := first; i < len(h.entries); i++ {
		e := &h.entries[i]
		bucket := h.bucket(e.hash)
		number := h.droppedEntries + 1 + uint64(i)
		e.prev = 0
		if *bucket > h.droppedEntries {
			e.prev = uint32(number - *bucket)
		}
		*bucket = number
	}
}

// newest returns the index of the newest entry in a hash's bucket. It is negative if there is none.
func (h *history) newest(hash uint64) int { return int(*h.bucket(hash)) - int(h.droppedEntries) - 1 }

// older returns the index of the entry that precedes another in its bucket. It is negative if there is none.
func (h *history) older(i int) int {
	if prev := h.entries[i].prev; prev != 0 {
		return i - int(prev)
	}
	return -1
}

func (h *history) version(e *entry) version {
	return version{h.changes[h.changeIndex(e)], int(e.place)}
}

func (h *history) bucket(hash uint64) *uint64 { return &h.buckets[hash&uint64(len(h.buckets)-1)] }

// rehash sizes the buckets for the present entries.
func (h *history) rehash() {
	h.buckets = make([]uint64, 1<<bits.Len(uint(len(h.entries)*bucketsPerEntry)))
	h.link(0)
}

// shrinkRatio is well beyond what the backlog varies by from one seal to the next.
const shrinkRatio = 16

// trim forgets the changes at or below floor.
func (h *history) trim(floor hlc.Timestamp) {
	h.mu.Lock()
	defer h.mu.Unlock()
	changes, entries := h.countThrough(floor)
	words, _ := h.bit(entries)
	h.live = h.live[words:]
	clear(h.changes[:changes])
	h.changes, h.droppedChanges = h.changes[changes:], h.droppedChanges+uint32(changes)
	h.entries, h.droppedEntries = h.entries[entries:], h.droppedEntries+uint64(entries)
	if len(h.entries)*bucketsPerEntry*shrinkRatio < len(h.buckets) {
		// Give back the memory that a bulk load took.
		h.changes, h.entries, h.live = slices.Clone(h.changes), slices.Clone(h.entries), slices.Clone(h.live)
		h.rehash()
	}
}

func (h *history) changeIndex(e *entry) int { return int(e.change - h.droppedChanges) }

// at returns the version of key in force at t, if the segment has one, and the time of
// key's first delete after t, or 0.
func (h *history) at(key schema.Key, t hlc.Timestamp) (v version, takedown hlc.Timestamp) {
	if len(h.entries) == 0 {
		return version{}, 0
	}
	hash := key.SeededHash()
	for i := h.newest(hash); i >= 0; i = h.older(i) {
		e := &h.entries[i]
		if e.hash != hash {
			continue
		}
		v := h.version(e)
		switch {
		case v.key() != key:
		case v.change.Time <= t:
			return v, takedown
		case v.row < 0:
			takedown = v.change.Time
		}
	}
	return version{}, takedown
}

func (v version) key() schema.Key {
	if v.row < 0 {
		return v.change.Deletes[^v.row]
	}
	return v.change.Rows.Keys[v.row]
}

// after reports whether the version exists and is later than t.
func (v version) after(t hlc.Timestamp) bool { return v.change != nil && v.change.Time > t }
