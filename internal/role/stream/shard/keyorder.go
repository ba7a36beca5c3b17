package shard

import (
	"cmp"
	"slices"
)

// A delete overtakes the inserts that wait for the window, but not those of its own keys. One of those
// would bring the row back just after the delete was acknowledged. It is expedited instead, and goes just ahead.

// heldKeys indexes the small inserts that the window has left in the queue.
type heldKeys struct {
	arrivals map[uint64][]uint64 // by the hash of a key
	through  uint64              // the last arrival that expedite has seen
}

// expedite moves to their own lanes the small inserts that share a key with a later delete.
// It looks at each submission once, however long that waits.
func (q *writeQueue) expedite() {
	if q.held.arrivals == nil {
		q.held.arrivals = map[uint64][]uint64{}
	}
	for _, kind := range [...]int{insertLane, insertLane | checkedLane} {
		for _, s := range arrivedAfter(q.small[kind].waiting(), q.held.through) {
			for _, key := range s.Write.Rows.Keys {
				hash := key.Hash()
				q.held.arrivals[hash] = append(q.held.arrivals[hash], s.arrival)
			}
		}
	}
	var passed []uint64
	for _, waiting := range [...][]submission{q.small[0].waiting(), q.small[checkedLane].waiting(), q.large} {
		for _, s := range arrivedAfter(waiting, q.held.through) {
			if s.Guard.DryRun {
				continue
			}
			for _, key := range s.Write.Deletes {
				passed = q.held.takeBefore(passed, key.Hash(), s.arrival)
			}
		}
	}
	q.held.through = q.arrivals
	slices.Sort(passed)
	for _, arrival := range slices.Compact(passed) {
		q.moveAhead(arrival)
	}
}

func (q *writeQueue) moveAhead(arrival uint64) {
	for _, checked := range [...]int{0, checkedLane} {
		if s, found := q.small[insertLane|checked].remove(arrival); found {
			q.held.forget(&s)
			s.expedited = true
			ahead := &q.small[expeditedLane|insertLane|checked]
			ahead.items = slices.Insert(ahead.items, len(ahead.items)-len(arrivedAfter(ahead.waiting(), arrival)), s)
		}
	}
}

// takeBefore moves from the index to dst the inserts of a key that came before some arrival.
func (h *heldKeys) takeBefore(dst []uint64, hash, arrival uint64) []uint64 {
	h.filter(hash, func(held uint64) bool {
		if held < arrival {
			dst = append(dst, held)
		}
		return held < arrival
	})
	return dst
}

// forget is told of each submission that leaves a lane of the queue.
func (h *heldKeys) forget(s *submission) {
	if s.arrival > h.through || s.expedited {
		return
	}
	for _, key := range s.Write.Rows.Keys {
		hash := key.Hash()
		if held := h.arrivals[hash]; len(held) > 1 && held[0] == s.arrival {
			h.arrivals[hash] = held[1:] // A popular key's list may be long, and leaves from the front.
		} else {
			h.filter(hash, func(held uint64) bool { return held == s.arrival })
		}
	}
}

func (h *heldKeys) filter(hash uint64, drop func(arrival uint64) bool) {
	if kept := slices.DeleteFunc(h.arrivals[hash], drop); len(kept) > 0 {
		h.arrivals[hash] = kept
	} else {
		delete(h.arrivals, hash)
	}
}

// arrivedAfter returns the end of some submissions, which are in order of arrival.
func arrivedAfter(waiting []submission, arrival uint64) []submission {
	i, _ := slices.BinarySearchFunc(waiting, arrival+1, func(s submission, first uint64) int { return cmp.Compare(s.arrival, first) })
	return waiting[i:]
}
