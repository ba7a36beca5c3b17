package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// flushEvery is how often a busy node sends its calls and replies under full pressure. journal/cluster/batching.md has the measurements.
	flushEvery = 4 * time.Millisecond
	// A node is busy for one pulse tick if processors are scarce and, in the last, busyFrames calls or replies were queued behind
	// another on their connection. A lone caller in a loop never causes that, however fast it goes.
	busyFrames = 50
	// unshareFor is how long after a large reply a node calls only on its own connections. It outlasts
	// the gaps in a stream of them, and is short enough that an occasional one costs little sharing.
	unshareFor = 3 * time.Second
)

// coalescer holds back a busy node's calls and replies on the Fast lane, and releases those
// of all its connections together. A packet and the wake-ups at both of its ends cost more than
// the call that it carries, and searches that arrive together find the processor's caches warm.
//
// Messages are never held back: the log and barriers pace themselves. One takes along the calls
// that were queued before it.
type coalescer struct {
	shared atomic.Int32 // counts towards busyFrames
	busy   atomic.Bool
	wake   wait.Signal // raised when held stops being empty

	unsharedUntil atomic.Int64 // an elapsed time; see noteReply

	mu   sync.Mutex // guards held; taken after a conn's
	held []*conn
}

// hold takes a call or reply that has just been queued, and reports whether it may wait for the next flush.
// If it follows another in the queue, that one has already arranged for the connection to be written.
func (co *coalescer) hold(c *conn, follows bool) bool {
	if follows {
		co.shared.Add(1)
		return true
	}
	if !co.busy.Load() {
		return false
	}
	co.mu.Lock()
	defer co.mu.Unlock()
	c.metrics.held.Inc()
	co.held = append(co.held, c)
	if len(co.held) == 1 {
		co.wake.Raise()
	}
	return true
}

// settles notes that a reply has been queued, and reports whether it should leave before the next flush. A busy peer's calls
// come in one packet. Once they are all answered nothing more could join their replies, unless this node calls on the
// connection too. The time between such writes is bounded, for a peer that does not batch. The caller holds mu.
func (c *conn) settles() bool {
	if c.owed.Load() != 0 || len(c.calls) > 0 || !c.network.coalescer.busy.Load() {
		return false
	}
	now := c.network.elapsed()
	if now-c.settledAt < c.network.flushPeriod()/2 {
		return false
	}
	c.settledAt = now
	return true
}

// Hurry sends the call, and those queued before it, without waiting for the next flush. It is for the few calls whose reads
// are late already, and does nothing on a node that has no time to spare.
func (p Pending) Hurry() {
	if p.conn != nil && !p.conn.local() && !p.conn.network.Saturated() {
		p.conn.wake.Raise()
	}
}

// tick is called at every pulse tick.
func (co *coalescer) tick(scarce bool) { co.busy.Store(co.shared.Swap(0) >= busyFrames && scarce) }

// run flushes the held connections until ctx ends.
func (co *coalescer) run(ctx context.Context, untilFlush func() time.Duration) {
	var due []*conn
	for {
		select {
		case <-co.wake:
		case <-ctx.Done():
			return
		}
		time.Sleep(untilFlush())
		co.mu.Lock()
		due, co.held = co.held, due[:0]
		co.mu.Unlock()
		for _, c := range due {
			c.wake.Raise()
		}
		clear(due)
	}
}

// IntakePause returns how long to wait before taking in more work that will lead to calls, so
// that it is done in one batch, shortly before the next flush. That saves about 2% of a gateway's time and adds 2 ms to every call,
// so it is zero unless the node is busy, and either has no time to spare itself or has clients with latency to spare.
func (n *Network) IntakePause() time.Duration {
	if !n.coalescer.busy.Load() || !n.Saturated() && !n.pressure.sparing.Load() {
		return 0
	}
	period := n.flushPeriod()
	return untilMultiple(n.elapsed()+period/2, period)
}

// flushPeriod is flushEvery scaled by the pressure. Go's timers keep only whole milliseconds.
func (n *Network) flushPeriod() time.Duration {
	return time.Duration(float64(flushEvery) * (1 - n.Slack())).Round(time.Millisecond)
}

func (n *Network) untilFlush() time.Duration { return untilMultiple(n.elapsed(), n.flushPeriod()) }

func untilMultiple(now, period time.Duration) time.Duration {
	if period == 0 {
		return 0
	}
	return period - now%period
}

// connForCall returns the connection on which to start a call. Nodes that run every role call
// each other, and would each send one packet of calls and another of replies at every flush. So
// when it is busy, the node with the higher address calls on the connection that its peer has dialled.
//
// It does that only while its own connection is up too, so that a peer that is known to be down
// still fails calls at once. Calls may overtake each other when it switches.
func (n *Network) connForCall(r route) *conn {
	own := n.connTo(r)
	if r.lane == Bulk && n.backingOff(own) && n.peersHaveSpareLane() {
		return n.connTo(route{r.peer, spare})
	}
	if r.lane != Fast || r.peer >= n.self || !n.coalescer.busy.Load() || own.gap.Load() != 0 {
		return own
	}
	if int64(n.elapsed()) < n.coalescer.unsharedUntil.Load() {
		return own
	}
	n.mu.RLock()
	theirs := n.inbound[r]
	n.mu.RUnlock()
	if theirs != nil && own.isUp() && theirs.isUp() {
		own.metrics.shared.Inc()
		return theirs
	}
	return own
}

// noteReply ends the sharing of connections for a while if a reply is large. The peer sends its barriers
// and deletes on the same connection. They would wait behind such replies, and be lost if those overfilled it.
func (c *conn) noteReply(size int) {
	if c.lane == Fast && size >= fullBatch {
		c.network.coalescer.unsharedUntil.Store(int64(c.network.elapsed() + unshareFor))
	}
}

func (c *conn) isUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.up
}
