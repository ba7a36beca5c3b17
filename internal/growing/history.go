package growing

import (
	"sync"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

// history lists what happened to each key of a segment. Readers bring it up to
// date, so only a gateway's mirror pays for it, and a replica does not.
type history struct {
	mu      sync.RWMutex // guards the fields below, and every version's prev
	latest  latest
	most    int       // keys that latest has held
	changes []*Change // those indexed, by rising time
	through hlc.Timestamp
}

// version is one thing that happened to a key.
type version struct {
	change *Change
	row    int      // in change.Rows, or deleted
	prev   *version // older, or nil
}

const deleted = -1

// history returns the segment's history, complete up to the present, locked for
// reading. The caller unlocks it.
func (s *Segment) history() *history {
	h := &s.keys
	h.mu.RLock()
	if len(s.Since(h.through)) == 0 {
		return h
	}
	h.mu.RUnlock()
	h.catchUp(s)
	h.mu.RLock()
	return h
}

func (h *history) catchUp(s *Segment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, c := range s.Since(h.through) {
		h.add(c)
	}
}

func (h *history) add(c *Change) {
	versions := make([]version, 0, len(c.Deletes)+c.Rows.Len())
	record := func(key schema.Key, row int) {
		versions = append(versions, version{c, row, h.latest.get(key)})
		h.latest.set(key, &versions[len(versions)-1])
	}
	for _, key := range c.Deletes {
		record(key, deleted)
	}
	for row, key := range c.Rows.Keys {
		record(key, row)
	}
	h.changes, h.through = append(h.changes, c), c.Time
	h.most = max(h.most, h.latest.len())
}

// trimStep bounds the changes forgotten under one hold of the lock.
const trimStep = 32

// trim forgets some changes at or below floor, and reports whether more remain.
func (h *history) trim(floor hlc.Timestamp) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for range trimStep {
		if len(h.changes) == 0 || h.changes[0].Time > floor {
			h.shrink()
			return false
		}
		for _, keys := range [][]schema.Key{h.changes[0].Deletes, h.changes[0].Rows.Keys} {
			for _, key := range keys {
				h.forget(key, floor)
			}
		}
		h.changes[0], h.changes = nil, h.changes[1:]
	}
	return true
}

// shrinkShare is well beyond what the backlog varies by from one seal to the next.
const shrinkShare = 8

// shrink gives back the room that a bulk load took, which a map never does.
func (h *history) shrink() {
	if h.latest.len()*shrinkShare < h.most {
		h.latest, h.most = h.latest.compacted(), h.latest.len()
	}
}

func (h *history) forget(key schema.Key, floor hlc.Timestamp) {
	v := h.latest.get(key)
	if v == nil || v.change.Time <= floor {
		h.latest.delete(key)
		return
	}
	for v.prev != nil && v.prev.change.Time > floor {
		v = v.prev
	}
	v.prev = nil
}

// at returns the version of key in force at t, or nil if the segment has none,
// and the time of key's first delete after t, or 0.
func (h *history) at(key schema.Key, t hlc.Timestamp) (v *version, takedown hlc.Timestamp) {
	for v = h.latest.get(key); v != nil && v.change.Time > t; v = v.prev {
		if v.row == deleted {
			takedown = v.change.Time
		}
	}
	return v, takedown
}
