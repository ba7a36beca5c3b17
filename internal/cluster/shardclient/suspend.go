package shardclient

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// The monotonic clock stands still while a machine is suspended, which would stretch every lease and every
// staleness bound that the gateway holds. The wall clock goes on, so each step of the wall clock against the
// monotonic one counts as time spent suspended. A step that was only a correction costs one barrier.
//
// Leaders need nothing of the kind. A clock that stands still only makes them wait longer for a lease to end.

const (
	// minStep is the least step that is noticed. It is well within the margin that a leader adds to protocol.Notice.
	minStep = 500 * time.Microsecond
	// keptSuspensions bounds the list. Beyond it the oldest are merged, which can only make things seem older.
	keptSuspensions = 16
)

// suspension is a span that the elapsed time left out, at or before some moment.
type suspension struct{ at, length time.Duration }

// Suspensions records when a machine may have been suspended. The zero value has none.
type Suspensions struct {
	list atomic.Pointer[[]suspension] // oldest first
}

// Suspended says that up to length may have passed, at or before now, that the elapsed time does not show.
// It must be called before any later time is used. Its calls may be concurrent with
// other methods, but not with one another.
func (s *Suspensions) Suspended(now, length time.Duration) {
	list := []suspension{{now, length}}
	if old := s.list.Load(); old != nil {
		list = slices.Concat(*old, list)
	}
	if len(list) > keptSuspensions {
		list[1].length += list[0].length
		list = list[1:]
	}
	s.list.Store(&list)
}

// suspendedSince returns how much time the elapsed time may have left out since a moment.
func (s *Suspensions) suspendedSince(moment time.Duration) (total time.Duration) {
	if list := s.list.Load(); list != nil {
		for _, span := range *list {
			if span.at >= moment {
				total += span.length
			}
		}
	}
	return total
}

// WithSuspensions returns what the elapsed time would now be if its clock had never stood still.
func (s *Suspensions) WithSuspensions(now time.Duration) time.Duration {
	return now + s.suspendedSince(0)
}

// Clock returns the elapsed time since origin, as a function that records each suspension before it returns a later time.
func (s *Suspensions) Clock(origin time.Time) func() time.Duration {
	return (&clock{read: systemClocks(origin), onStep: s.Suspended}).now
}

// backdate moves a past moment back, so that its distance from now includes the suspensions between.
func (m *Machine) backdate(moment time.Duration) time.Duration {
	return moment - m.suspendedSince(moment)
}

// leaseEnd returns when a lease really ends, given when it would have but for suspensions.
func (m *Machine) leaseEnd(leased time.Duration) time.Duration {
	return leased - m.suspendedSince(leased-protocol.Lease)
}

// backdated returns the horizon as it must be judged now. It reports false if there is none.
func (m *Machine) backdated() (horizon, bool) {
	published := m.horizon.Load()
	if published == nil {
		return horizon{}, false
	}
	h := *published
	h.began, h.leased, h.unrevoked = m.backdate(h.began), m.leaseEnd(h.leased), m.backdate(h.unrevoked)
	return h, true
}

// clock gives the elapsed time, and reports each step of the wall clock before it returns a later time.
// It is safe for concurrent use.
type clock struct {
	// read returns the time since some origin on the monotonic clock, and on the wall clock.
	read   func() (elapsed, wall time.Duration)
	onStep func(now, length time.Duration)

	mu   sync.Mutex   // held while a step is measured and reported
	lead atomic.Int64 // of the wall clock over the monotonic one, as of the last step
}

// systemClocks returns a function that reads both of this machine's clocks.
func systemClocks(origin time.Time) func() (elapsed, wall time.Duration) {
	originWall := origin.UnixNano()
	return func() (elapsed, wall time.Duration) {
		now := time.Now()
		return now.Sub(origin), time.Duration(now.UnixNano() - originWall)
	}
}

func (c *clock) now() time.Duration {
	elapsed, wall := c.read()
	if (wall - elapsed - time.Duration(c.lead.Load())).Abs() < minStep {
		return elapsed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed, wall = c.readTogether()
	if step := (wall - elapsed - time.Duration(c.lead.Load())).Abs(); step >= minStep/2 {
		c.onStep(elapsed, step) // A step back counts too, since it may hide a suspension.
		c.lead.Store(int64(wall - elapsed))
	}
	elapsed, _ = c.read()
	return elapsed
}

// readTogether tries for a reading during which the thread was not preempted, since that looks like a step.
func (c *clock) readTogether() (elapsed, wall time.Duration) {
	for range 8 {
		before, _ := c.read()
		elapsed, wall = c.read()
		if after, _ := c.read(); after-before < minStep/8 {
			break
		}
	}
	return elapsed, wall
}
