// Package wallclock gives the one time by which rows are stamped and their expiry is judged: a gateway's
// wall clock, corrected by the stream nodes' when they outvote it. The logs' timestamps would not do,
// because they stay ahead long after a fast clock is mended. See journal/api/one-clock-for-expiry.md.
package wallclock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// tolerance is how far two clocks may differ and still agree. NTP keeps well within it.
	tolerance = 100 * time.Millisecond
	// voteTimeout bounds the wait for a voter, and so the error of its vote.
	voteTimeout = 250 * time.Millisecond
)

var started = time.Now()

// Read returns what this process's clocks show.
func Read() protocol.ClockReading {
	return protocol.ClockReading{Wall: time.Duration(failpoint.Wall().UnixNano()), Uptime: time.Since(started)}
}

// origin changes only when the wall clock is stepped, and then by the size of the step.
func origin(r protocol.ClockReading) time.Duration { return r.Wall - r.Uptime }

// Clock is a gateway's corrected wall clock.
type Clock struct {
	Own    func() protocol.ClockReading
	Voters func() []transport.Addr
	Ask    func(context.Context, transport.Addr) (protocol.ClockReading, error)

	last atomic.Pointer[correction]

	mu sync.Mutex // serialises votes, and guards agreed
	// agreed has each voter's origin from when its clock last agreed with this one.
	agreed map[transport.Addr]time.Duration
}

// correction is what to add to the wall clock for as long as that keeps its origin.
type correction struct{ origin, add time.Duration }

// Now returns the time. It waits for a vote only if there has been none since the gateway's own clock was stepped.
func (c *Clock) Now() time.Time {
	if now, ok := c.corrected(); ok {
		return now
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if now, ok := c.corrected(); ok {
			return now
		}
		c.voteLocked()
	}
}

func (c *Clock) corrected() (now time.Time, ok bool) {
	own, last := c.Own(), c.last.Load()
	if last == nil || (origin(own)-last.origin).Abs() > tolerance {
		return now, false
	}
	return time.Unix(0, int64(own.Wall+last.add)), true
}

// Vote compares the gateway's clock with the voters', and corrects it by their median.
func (c *Clock) Vote() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.voteLocked()
}

func (c *Clock) voteLocked() {
	voters, next := c.Voters(), correction{origin: origin(c.Own())}
	votes := c.collect(voters, next.origin)
	if 2*len(votes) > len(voters) {
		if len(votes)%2 == 0 {
			votes = append(votes, 0) // The gateway breaks a tie.
		}
		slices.Sort(votes)
		next.add = votes[len(votes)/2]
	} else if last := c.last.Load(); last != nil && (next.origin-last.origin).Abs() <= tolerance {
		return
	}
	c.last.Store(&next)
}

// collect returns what each voter that answers would add to a wall clock with some origin.
func (c *Clock) collect(voters []transport.Addr, ownOrigin time.Duration) (votes []time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), voteTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var counting sync.Mutex
	for _, voter := range voters {
		calls.Go(func() {
			sent := ownOrigin + c.Own().Uptime
			reading, err := c.Ask(ctx, voter)
			received := ownOrigin + c.Own().Uptime
			if err != nil {
				return
			}
			// The voter read its clock at some moment of the call, so this is the least by which it can differ.
			lead := reading.Wall - min(max(reading.Wall, sent), received)
			counting.Lock()
			defer counting.Unlock()
			votes = append(votes, c.voteOf(voter, origin(reading), lead))
		})
	}
	calls.Wait()
	return votes
}

// voteOf returns a voter's lead over this clock, or zero if the two agree. It is also zero if they agreed until
// the voter's was stepped, since clocks that share a time server can all jump together.
func (c *Clock) voteOf(voter transport.Addr, origin, lead time.Duration) time.Duration {
	if lead.Abs() <= tolerance {
		if c.agreed == nil {
			c.agreed = map[transport.Addr]time.Duration{}
		}
		c.agreed[voter] = origin
		return 0
	}
	if before, known := c.agreed[voter]; known && (lead-(origin-before)).Abs() <= tolerance {
		return 0
	}
	return lead
}
