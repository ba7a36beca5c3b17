package shard

import (
	"iter"
	"slices"
)

// writeQueue holds the submissions that wait for a round. Each kind has a lane, so that a round
// costs what it takes and not what it leaves behind. Otherwise a leader that fell behind would never catch up (bug 349).
type writeQueue struct {
	small    [8]lane      // by the bits below
	large    []submission // those that may need staging; maxQueueBytes keeps them few
	arrivals uint64
	held     heldKeys
}

// The bits of a lane's number. The lane with none is for plain deletes.
const (
	insertLane = 1 << iota
	checkedLane
	expeditedLane
)

// lane is a first-in, first-out queue. A submission that was removed from the middle leaves a hole, which has only its arrival.
type lane struct {
	items []submission
	head  int
}

func (l *lane) waiting() []submission { return l.items[l.head:] }

func (l *lane) pop() {
	l.items[l.head] = submission{}
	for l.head < len(l.items) && l.items[l.head].Attempt == nil {
		l.head++
	}
	if 2*l.head >= len(l.items) {
		l.items, l.head = slices.Delete(l.items, 0, l.head), 0
	}
}

func (l *lane) remove(arrival uint64) (s submission, found bool) {
	rest := arrivedAfter(l.waiting(), arrival-1)
	if len(rest) == 0 || rest[0].arrival != arrival || rest[0].Attempt == nil {
		return s, false
	}
	s, rest[0] = rest[0], submission{arrival: arrival}
	if len(rest) == len(l.waiting()) {
		l.pop()
	}
	return s, true
}

func (q *writeQueue) push(s submission, large bool) {
	q.arrivals++
	s.arrival, s.expedited = q.arrivals, false
	if large {
		q.large = append(q.large, s)
		return
	}
	kind := 0
	if s.inserts() {
		kind |= insertLane
	}
	if s.isChecked() {
		kind |= checkedLane
	}
	q.small[kind].items = append(q.small[kind].items, s)
}

func (q *writeQueue) countSmall() (n int) {
	for i := range q.small {
		n += len(q.small[i].waiting())
	}
	return n
}

// first yields up to n submissions from the head of each lane.
func (q *writeQueue) first(n int) iter.Seq[*submission] {
	return func(yield func(*submission) bool) {
		for kind := range len(q.small) + 1 {
			waiting := q.large
			if kind < len(q.small) {
				waiting = q.small[kind].waiting()
			}
			for i := range min(n, len(waiting)) {
				if waiting[i].Attempt != nil && !yield(&waiting[i]) {
					return
				}
			}
		}
	}
}

// take removes and yields the submissions that are ready, in order of arrival. Once a small one is not, it asks no more about that lane.
func (q *writeQueue) take(ready func(*submission) bool) iter.Seq[submission] {
	return func(yield func(submission) bool) {
		var blocked [len(q.small)]bool
		for nextLarge := 0; ; {
			var oldest *submission
			if nextLarge < len(q.large) {
				oldest = &q.large[nextLarge]
			}
			kind := -1
			for i := range q.small {
				waiting := q.small[i].waiting()
				if !blocked[i] && len(waiting) > 0 && (oldest == nil || waiting[0].arrival < oldest.arrival) {
					oldest, kind = &waiting[0], i
				}
			}
			if oldest == nil {
				return
			}
			s, isReady := *oldest, ready(oldest)
			switch {
			case kind >= 0 && isReady:
				q.small[kind].pop()
				q.held.forget(&s)
			case kind >= 0:
				blocked[kind] = true
			case isReady:
				q.large = slices.Delete(q.large, nextLarge, nextLarge+1)
			default:
				nextLarge++
			}
			if isReady && !yield(s) {
				return
			}
		}
	}
}
