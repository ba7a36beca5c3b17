package shard

import (
	"iter"
	"slices"
)

// writeQueue holds the submissions that wait for a round. Each kind has a lane, so that a round
// costs what it takes and not what it leaves behind. Otherwise a leader that fell behind would never catch up (bug 349).
type writeQueue struct {
	small    [4]lane      // inserts and deletes, each with and without a check
	large    []submission // those that may need staging; maxQueueBytes keeps them few
	arrivals uint64
}

// lane is a first-in, first-out queue.
type lane struct {
	items []submission
	head  int
}

func (l *lane) waiting() []submission { return l.items[l.head:] }

func (l *lane) pop() {
	l.items[l.head] = submission{}
	l.head++
	if 2*l.head >= len(l.items) {
		l.items, l.head = slices.Delete(l.items, 0, l.head), 0
	}
}

func (q *writeQueue) push(s submission, large bool) {
	q.arrivals++
	s.arrival = q.arrivals
	if large {
		q.large = append(q.large, s)
		return
	}
	kind := 0
	if s.inserts() {
		kind |= 1
	}
	if s.isChecked() {
		kind |= 2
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
				if !yield(&waiting[i]) {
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
