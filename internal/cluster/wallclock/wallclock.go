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
	// maxOrigins bounds how many steps of its own clock a gateway remembers.
	maxOrigins = 16
	// maxAskers bounds the calls that a node answers at once.
	maxAskers = 4096
)

var started = time.Now()

// Read returns what this process's clocks show.
func Read() protocol.ClockReading {
	return protocol.ClockReading{Wall: time.Duration(failpoint.Wall().UnixNano()), Uptime: time.Since(started)}
}

// Serve has a node answer those who ask for its time.
func Serve(net *transport.Network) {
	protocol.ClockMethod.Serve(net, maxAskers, func(context.Context, struct{}) (protocol.ClockReading, error) { return Read(), nil })
}

// origin changes only when the wall clock is stepped, and then by the size of the step.
func origin(r protocol.ClockReading) time.Duration { return r.Wall - r.Uptime }

// Clock is a gateway's corrected wall clock.
type Clock struct {
	Own    func() protocol.ClockReading
	Voters func() []transport.Addr
	Ask    func(context.Context, transport.Addr) (protocol.ClockReading, error)
	// Witnesses returns some other gateways, and some nodes of other roles than the voters'. It is optional.
	Witnesses func() (gateways, others []transport.Addr)

	last atomic.Pointer[correction]

	mu     sync.Mutex // serialises votes, and guards the rest
	agreed map[transport.Addr]agreement
	// origins are those that the gateway's clock has had, oldest first, without the steps that were undone.
	origins []time.Duration
}

// agreement has a voter's origin from when its clock last agreed with the gateway's, or was first read, and how far it was seen to step since.
type agreement struct {
	origin, stepped time.Duration
	last            lead
}

// correction is what to add to the wall clock for as long as that keeps its origin.
type correction struct {
	origin, add time.Duration
	checked     bool // most voters answered
	// doubt is how far the voters have stepped ahead, if that is discounted but may have mended them.
	doubt time.Duration
}

// Start notes the gateway's clock, so that its steps before the first vote are known too.
func (c *Clock) Start() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteOrigin(origin(c.Own()))
}

// Now returns the time, and whether most voters have checked it. It waits for a vote only if there has been none
// since the gateway's own clock was stepped.
func (c *Clock) Now() (now time.Time, checked bool) {
	if now, by := c.corrected(); by != nil {
		return now, by.checked
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if now, by := c.corrected(); by != nil {
			return now, by.checked
		}
		c.voteLocked()
	}
}

// Peek is Now if that would not wait, and otherwise reports false.
func (c *Clock) Peek() (now time.Time, ok bool) {
	now, by := c.corrected()
	return now, by != nil
}

// Doubt returns by how much Now may be slow. Rows are stamped that much later, since one that is stamped too early is lost.
func (c *Clock) Doubt() time.Duration {
	if _, by := c.corrected(); by != nil {
		return by.doubt
	}
	return 0
}

// corrected returns the time and its correction, which is nil if a vote is needed.
func (c *Clock) corrected() (now time.Time, by *correction) {
	own, last := c.Own(), c.last.Load()
	if last == nil || (origin(own)-last.origin).Abs() > tolerance {
		return now, nil
	}
	return time.Unix(0, int64(own.Wall+last.add)), last
}

// Vote compares the gateway's clock with the voters', and corrects it by their median.
func (c *Clock) Vote() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.voteLocked()
}

func (c *Clock) voteLocked() {
	voters, next := c.Voters(), correction{origin: origin(c.Own())}
	c.noteOrigin(next.origin)
	leads := c.collect(voters, next.origin)
	var votes, undiscounted []time.Duration
	for _, l := range leads {
		votes, undiscounted = append(votes, c.voteOf(l)), append(undiscounted, l.by)
	}
	next.checked = 2*len(votes) > len(voters)
	if next.checked {
		next.add = median(votes)
		if ahead := median(undiscounted); ahead-next.add > tolerance && c.isShared(ahead, next.origin) {
			next.doubt = ahead - next.add
		}
	} else if last := c.last.Load(); last != nil && (next.origin-last.origin).Abs() <= tolerance {
		return
	}
	c.last.Store(&next)
}

// median sorts the votes. The gateway breaks a tie.
func median(votes []time.Duration) time.Duration {
	if len(votes)%2 == 0 {
		votes = append(votes, 0)
	}
	slices.Sort(votes)
	return votes[len(votes)/2]
}

// isShared reports whether the voters' lead is also that of half the witnesses, or of any gateway, since that one judges expiry by it.
// If no witness answers, it is taken to be only if it was at the last vote, or if one of the silent is a gateway.
func (c *Clock) isShared(ahead, ownOrigin time.Duration) bool {
	if c.Witnesses == nil {
		return false
	}
	gateways, others := c.Witnesses()
	leads, sharing := c.collect(slices.Concat(gateways, others), ownOrigin), 0
	if len(leads) == 0 {
		return len(gateways) > 0 || c.Doubt() > 0
	}
	for _, l := range leads {
		if l.by <= ahead/2 {
			continue
		}
		if slices.Contains(gateways, l.node) {
			return true
		}
		sharing++
	}
	return 2*sharing >= len(leads)
}

// lead is how far a node's clock, which has some origin, is ahead of the gateway's.
type lead struct {
	node       transport.Addr
	origin, by time.Duration
}

// collect returns the lead of each node that answers over a wall clock with some origin.
func (c *Clock) collect(voters []transport.Addr, ownOrigin time.Duration) (leads []lead) {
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
			by := reading.Wall - min(max(reading.Wall, sent), received)
			counting.Lock()
			defer counting.Unlock()
			leads = append(leads, lead{voter, origin(reading), by})
		})
	}
	calls.Wait()
	return leads
}

// voteOf returns a voter's lead over this clock, or zero if the two agree. It leaves out a step of the voter's that explains nine tenths
// of the lead, since clocks that share a time server can all jump together. But a step that undoes
// one which this clock made too has mended the voter's.
func (c *Clock) voteOf(l lead) time.Duration {
	if c.agreed == nil {
		c.agreed = map[transport.Addr]agreement{}
	}
	a, known := c.agreed[l.node]
	vote := l.by
	if !known || l.by.Abs() <= tolerance {
		a = agreement{origin: l.origin}
	} else {
		if (l.by - a.last.by).Abs() <= tolerance { // A restart also moves a voter's origin, and so does a step of both clocks.
			a.origin += l.origin - a.last.origin
		}
		for _, stepped := range []time.Duration{l.origin - a.origin, a.stepped} {
			if rest := l.by - stepped; rest.Abs() <= max(tolerance, stepped.Abs()/10) && c.returnsTo(l.by) < 0 {
				a.origin, a.stepped, vote = l.origin-stepped, stepped, rest
				break
			}
		}
	}
	a.last = l
	c.agreed[l.node] = a
	if vote.Abs() <= tolerance {
		return 0
	}
	return vote
}

// noteOrigin makes the gateway's present origin the last of origins.
func (c *Clock) noteOrigin(origin time.Duration) {
	if len(c.origins) > 0 {
		step := origin - c.origins[len(c.origins)-1]
		if step.Abs() <= tolerance {
			return
		}
		if i := c.returnsTo(step); i >= 0 {
			c.origins = c.origins[:i]
		}
	}
	c.origins = append(c.origins[max(len(c.origins)+1-maxOrigins, 0):], origin)
}

// returnsTo returns the index of the earlier origin to which a step would take the gateway's clock back, or -1.
// It allows a tenth of the step, since a clock drifts while it is wrong, and may be mended by hand.
func (c *Clock) returnsTo(step time.Duration) int {
	last := len(c.origins) - 1
	return slices.IndexFunc(c.origins[:last], func(earlier time.Duration) bool {
		return (c.origins[last] + step - earlier).Abs() <= max(tolerance, step.Abs()/10)
	})
}
