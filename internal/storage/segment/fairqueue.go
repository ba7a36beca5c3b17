package segment

import (
	"container/list"
	"slices"
)

// fairQueue holds the requests that wait for a slot. Each collection has a line of its own, and
// the lines take turns, so a collection that asks for little waits little however much others ask for.
type fairQueue struct {
	lines []*line // none empty; the first is served next
}

// line is one collection's waiting requests.
type line struct {
	folder  string
	waiting list.List // of chan struct{}, oldest first
}

// push adds a request, which pop will return. Until then, cancel takes it out again.
func (q *fairQueue) push(folder string, turn chan struct{}) (cancel func()) {
	l := q.find(folder)
	if l == nil {
		l = &line{folder: folder}
		q.lines = append(q.lines, l)
	}
	place := l.waiting.PushBack(turn)
	return func() {
		l.waiting.Remove(place)
		q.lines = slices.DeleteFunc(q.lines, func(l *line) bool { return l.waiting.Len() == 0 })
	}
}

// pop removes the next request. The queue must not be empty.
func (q *fairQueue) pop() chan struct{} {
	l := q.lines[0]
	turn := l.waiting.Remove(l.waiting.Front()).(chan struct{})
	q.lines = slices.Delete(q.lines, 0, 1)
	if l.waiting.Len() > 0 {
		q.lines = append(q.lines, l)
	}
	return turn
}

func (q *fairQueue) empty() bool { return len(q.lines) == 0 }

// ahead returns how many of the waiting requests would be served before a collection's next.
func (q *fairQueue) ahead(folder string) (requests int) {
	own := 0
	if l := q.find(folder); l != nil {
		own = l.waiting.Len()
	}
	for _, l := range q.lines {
		requests += min(l.waiting.Len(), own+1)
	}
	return requests
}

func (q *fairQueue) find(folder string) *line {
	for _, l := range q.lines {
		if l.folder == folder {
			return l
		}
	}
	return nil
}
