package growing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// history lists what happened to each key of a segment. Readers bring it up to
// date, so only a gateway's mirror pays for it, and a replica does not.
//
// It is a hash table whose entries are kept in the order of the log, each linked to the one
// before it in its bucket. Entries are numbered from 1 for as long as the segment lives. A trim
// can drop the oldest without touching the buckets, because a link to a dropped number ends its
// chain. The entries hold no pointers, so the garbage collector does not scan them.
type history struct {
	catchingUp sharedWork
	rebuilding sync.Mutex // makes the calls of rebuild take turns; locked before mu

	// A look-up takes no lock. Searches make ten each, and would queue behind every update.
	published atomic.Pointer[keyTable]
	through   atomic.Uint64 // the time of the newest change whose keys are in their buckets

	mu sync.RWMutex // guards the fields below, and the writing of those above
	keyTable
	live []uint64 // a bitmap of the entries that are rows, and the newest of their keys; see bit
}

// keyTable is a history's hash table. A copy stays valid, but its buckets may come to name entries that only a later copy has.
type keyTable struct {
	buckets []atomic.Uint64 // the number of each bucket's newest entry; the length is a power of two
	entries []entry         // entries[i] has the number droppedEntries + 1 + i
	changes []*Change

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

// IndexKeys brings the history up to the present.
func (s *Segment) IndexKeys() {
	h := &s.keys
	changes := s.Since(h.indexedThrough())
	if len(changes) == 0 {
		return
	}
	for present := changes[len(changes)-1].Time; h.indexedThrough() < present && len(s.Since(h.indexedThrough())) > 0; {
		h.catchingUp.join(context.Background(), func() { h.catchUp(s) })
	}
	h.growIfCrowded()
}

func (h *history) indexedThrough() hlc.Timestamp { return hlc.Timestamp(h.through.Load()) }

func (h *history) catchUp(s *Segment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	first, changes, keys := len(h.entries), s.Since(h.indexedThrough()), 0
	if len(changes) == 0 {
		return
	}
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
		h.changes = append(h.changes, c)
	}
	if keys > len(h.buckets) { // Moving the older entries then adds little to the wait.
		h.keyTable, _ = h.resized(2 * len(h.entries))
		h.published.Store(new(h.keyTable))
	} else {
		h.published.Store(new(h.keyTable)) // before any bucket names a new entry
		h.link(first)
	}
	h.through.Store(uint64(changes[len(changes)-1].Time))
	h.markLive(first)
}

// link puts the entries from an index onward into their buckets.
func (h *keyTable) link(first int) {
	const ahead = 16 // An atomic store waits for its cache line.
	for i := first; i < min(first+ahead, len(h.entries)); i++ {
		kernel.PrefetchValue(h.bucket(h.entries[i].hash))
	}
	for i := first; i < len(h.entries); i++ {
		if i+ahead < len(h.entries) {
			kernel.PrefetchValue(h.bucket(h.entries[i+ahead].hash))
		}
		e := &h.entries[i]
		bucket := h.bucket(e.hash)
		number := h.droppedEntries + 1 + uint64(i)
		e.prev = 0
		if older := bucket.Load(); older > h.droppedEntries {
			e.prev = uint32(number - older)
		}
		bucket.Store(number)
	}
}

// newest returns the index of the newest entry in a hash's bucket. It is negative if there is none.
func (h *keyTable) newest(hash uint64) int {
	return int(h.bucket(hash).Load()) - int(h.droppedEntries) - 1
}

// older returns the index of the entry that precedes another in its bucket. It is negative if there is none.
func (h *keyTable) older(i int) int {
	if prev := h.entries[i].prev; prev != 0 {
		return i - int(prev)
	}
	return -1
}

func (h *keyTable) version(e *entry) version {
	return version{h.changes[h.changeIndex(e)], int(e.place)}
}

func (h *keyTable) bucket(hash uint64) *atomic.Uint64 {
	return &h.buckets[hash&uint64(len(h.buckets)-1)]
}

func (h *keyTable) changeIndex(e *entry) int { return int(e.change - h.droppedChanges) }

// chain returns a table, and the index there of the newest entry in a hash's bucket. That is negative if there is none.
func (h *history) chain(hash uint64) (table *keyTable, newest int) {
	for {
		table = h.published.Load()
		if table == nil || len(table.entries) == 0 {
			return table, -1
		}
		newest = table.newest(hash)
		if newest < len(table.entries) {
			return table, newest
		}
	}
}

// versionAt returns the version of key in force at t, if the segment has one, and the time of
// key's first delete after t, or 0.
func (s *Segment) versionAt(key schema.Key, t hlc.Timestamp) (v version, takedown hlc.Timestamp) {
	// inForce is given versions newest first.
	inForce := func(v version) bool {
		switch {
		case v.key() != key:
		case v.change.Time <= t:
			return true
		case v.row < 0:
			takedown = v.change.Time
		}
		return false
	}
	indexed, unindexed := s.indexKeysUnlessBusy()
	for _, c := range slices.Backward(unindexed) {
		for row := c.Rows.Len() - 1; row >= -len(c.Deletes); row-- {
			if v := (version{c, row}); inForce(v) {
				return v, takedown
			}
		}
	}
	hash := key.SeededHash()
	for h, i := s.keys.chain(hash); i >= 0; i = h.older(i) {
		if e := &h.entries[i]; e.hash == hash {
			if v := h.version(e); v.change.Time <= indexed && inForce(v) {
				return v, takedown
			}
		}
	}
	return version{}, takedown
}

// fewUnindexed keys take a few microseconds to compare. At the full load a shard gets that many in about 80 ms.
const fewUnindexed = 1024

// indexKeysUnlessBusy is IndexKeys, except that it does not wait for another call that has few keys to index. That call may have lost
// its processor, and every search would stand still with it. It returns the changes that are left, and the time up to which the history has the rest.
func (s *Segment) indexKeysUnlessBusy() (indexed hlc.Timestamp, unindexed []*Change) {
	h := &s.keys
	indexed = h.indexedThrough()
	unindexed = s.Since(indexed)
	switch {
	case len(unindexed) == 0:
		return indexed, nil
	case h.catchingUp.try(func() { h.catchUp(s) }) == nil:
		h.growIfCrowded()
	case hasFewKeys(unindexed):
		return indexed, unindexed
	default:
		s.IndexKeys()
	}
	return hlc.Max, nil
}

func hasFewKeys(changes []*Change) bool {
	keys := 0
	for _, c := range changes {
		keys += 1 + len(c.Deletes) + c.Rows.Len()
		if keys > fewUnindexed {
			return false
		}
	}
	return true
}

func (v version) key() schema.Key {
	if v.row < 0 {
		return v.change.Deletes[^v.row]
	}
	return v.change.Rows.Keys[v.row]
}

// after reports whether the version exists and is later than t.
func (v version) after(t hlc.Timestamp) bool { return v.change != nil && v.change.Time > t }
