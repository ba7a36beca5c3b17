package checker

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

// stock hands out keys, and remembers which are worth aiming at. It only steers
// the load: the checker never sees it, so it need not be exact.
type stock struct {
	seat rendezvous.Seat // of n parts, each has every n'th key and version

	mu      sync.Mutex // guards the rest
	next    int64      // how many keys it has used or skipped
	version int64
	live    []Row
	written []Row // the latest inserted, oldest first
	deleted []Row // the latest deleted, likewise
}

// memory is how many just-written and just-deleted rows are remembered: some
// seconds' worth, which is long enough for them to be sealed and compacted.
const memory = 8192

// fresh returns keys that were never used. Most writes go to such keys, because
// a delete with an unknown outcome excuses its key's absence for ever.
func (s *stock) fresh(n int) (keys []int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range n {
		keys = append(keys, s.own(s.next))
		s.next++
	}
	return keys
}

func (s *stock) own(n int64) int64 { return n*int64(s.seat.Count) + int64(s.seat.Index) }

// skipTo counts the keys below used as used, by some part.
func (s *stock) skipTo(used int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = max(s.next, used/int64(s.seat.Count))
}

func (s *stock) newVersion() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version++
	return s.own(s.version)
}

// size returns a bound on the keys used, and about how many of them are live.
func (s *stock) size() (used int64, live int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next * int64(s.seat.Count), len(s.live)
}

// take removes up to n live rows of any age, to be replaced or deleted.
func (s *stock) take(r *rand.Rand, n int) (rows []Row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(rows) < n && len(s.live) > 0 {
		i, last := r.IntN(len(s.live)), len(s.live)-1
		rows = append(rows, s.live[i])
		s.live[i], s.live = s.live[last], s.live[:last]
	}
	return rows
}

// takeOrAim is take for a caller that needs at least one row.
func (s *stock) takeOrAim(r *rand.Rand, n int) []Row {
	if rows := s.take(r, n); rows != nil {
		return rows
	}
	return s.aim(r, n)
}

// takeNeighbourhood removes every live row of one neighbourhood.
func (s *stock) takeNeighbourhood(n int) (rows []Row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = slices.DeleteFunc(s.live, func(row Row) bool {
		inside := row.Key%Neighbourhoods == int64(n)
		if inside {
			rows = append(rows, row)
		}
		return inside
	})
	return rows
}

// note takes in a finished write of rows.
func (s *stock) note(c *Call, rows []Row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	remember := func(list []Row) []Row { return append(list[max(0, len(list)-memory):], rows...) }
	switch {
	case c.Kind == Insert && c.Outcome == Refused: // worth a look, since it must never show
		s.written = remember(s.written)
	case c.Kind == Insert:
		s.written, s.live = remember(s.written), append(s.live, rows...)
	case c.Outcome == OK:
		s.deleted = remember(s.deleted)
	case c.Outcome == Refused:
		s.live = append(s.live, rows...)
	}
}

// aim returns rows that were just written or just deleted, the latest most often.
func (s *stock) aim(r *rand.Rand, n int) (rows []Row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range n {
		list := s.written
		if r.IntN(2) == 0 && len(s.deleted) > 0 {
			list = s.deleted
		}
		back := r.IntN(min(len(list), 8<<r.IntN(11)))
		rows = append(rows, list[len(list)-1-back])
	}
	return rows
}

// keysOf returns the distinct keys of rows.
func keysOf(rows []Row) (keys []int64) {
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
