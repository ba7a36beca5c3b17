package rpcserver

import (
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// A client can keep its connection's reader busy with frames that no budget or limiter ever sees:
// settings, window updates, or calls that it resets at once. A few hundred such readers leave no
// processor time for anything else. So each frame adds to its connection's debt, and the calls that
// are served for a token pay that off. Any other debt drains at a rate that the connections share,
// and a connection is not read while it owes more than its allowance.

const (
	// A frame costs one unit, and one more for each unitBytes. Opening a stream costs callUnits.
	unitBytes = 1 << 10
	callUnits = 8
	// A header can be one byte on the wire, and takes long to decode. Those beyond freeHeaders, which
	// is several times what any stock client sends, cost a unit for each unitHeaders.
	freeHeaders, unitHeaders = 64, 2
	// Settings that widen the window of every stream cost a unit for each unitStreams.
	unitStreams = 32
	// replyUnits is what each frame of a reply pays off. It covers the short frames that come with a call.
	replyUnits = 8
	// A frame of a request is free from this length, if its connection has shown a token.
	freeDataBytes = 256

	// strangerAllowance is several times what a client sends up to the end of its first call's headers.
	strangerAllowance = 64
	// While connections that have shown a token are throttled, they divide tokenAllowance, down to leastTokenAllowance.
	tokenAllowance, leastTokenAllowance = 2 * maxUncharged * callUnits, 8 * callUnits
	// The replies beyond usualUnbegun that wait for a connection's socket are its backlog. While all connections together have
	// maxBacklog, those that have any get the least allowance, and their calls are paid for only as replies are sent.
	usualUnbegun, maxBacklog = 4, 2048

	// unitTime is how long a unit takes to drain, for each connection that is throttled.
	unitTime = 50 * time.Microsecond
	// A throttled connection waits until it can afford resumeUnits, so that it wakes seldom.
	resumeUnits = 32
)

// throttledConns counts a port's connections that are waiting. Strangers share a rate of their own,
// so that they cannot slow a connection that has shown a token.
type throttledConns struct {
	anonymous, authenticated atomic.Int64
	backlog                  atomic.Int64 // replies, on all connections; see maxBacklog
}

// frameDebt is what a connection owes for its frames.
type frameDebt struct {
	units   int
	drained time.Time // when units was last lowered for the time that had passed
	// tokenShare is the allowance if the connection has shown a token.
	tokenShare    int
	deferredCalls int // see payForCall
}

// pause returns how long to wait before reading on. It reads the clock only if the debt is over the allowance.
// The caller holds mu.
func (c *conn) pause(now func() time.Time) time.Duration {
	d, allowance := &c.debt, c.allowance()
	if d.units <= allowance {
		return 0
	}
	each := unitTime * time.Duration(1+c.waiting().Load())
	paid := now().Sub(d.drained) / each
	d.units, d.drained = max(0, d.units-int(paid)), d.drained.Add(paid*each)
	if d.units <= allowance {
		return 0
	}
	return time.Duration(d.units-allowance+resumeUnits) * each
}

// sleep waits for a pause to end, or for a change that may have paid the debt.
func (c *conn) sleep(pause time.Duration) {
	waiting := c.waiting()
	waiting.Add(1)
	defer waiting.Add(-1)
	select {
	case <-c.room:
	case <-time.After(pause):
	}
}

// waiting returns the count of throttled connections with which this one shares a rate.
func (c *conn) waiting() *atomic.Int64 {
	if c.authenticated {
		return &c.server.throttled.authenticated
	}
	return &c.server.throttled.anonymous
}

// allowance returns how much the connection may owe and still be read.
func (c *conn) allowance() int {
	if c.authenticated {
		return c.debt.tokenShare
	}
	return strangerAllowance
}

// updateAllowance keeps the allowances of many connections from adding up to a flood. Debt beyond a lowered
// allowance is forgiven, so that no pause is long, and it is raised only once nothing is owed. The caller holds mu.
func (c *conn) updateAllowance() {
	d := &c.debt
	share := max(leastTokenAllowance, tokenAllowance/int(1+c.server.throttled.authenticated.Load()))
	if c.backedUp() {
		share = leastTokenAllowance
	}
	if share < d.tokenShare || d.units == 0 {
		d.tokenShare, d.units = share, min(d.units, share)
	}
}

// addDebt charges the connection for a frame from the client. The caller holds mu.
func (c *conn) addDebt(f http2.FrameHeader) {
	c.updateAllowance()
	switch {
	case f.Type == http2.FrameHeaders:
		c.debt.units += callUnits
	case f.Type == http2.FrameData && f.Length >= freeDataBytes && c.authenticated:
	case f.Type == http2.FrameRSTStream && c.streams[f.StreamID] != nil: // An honest client may cancel thousands of calls at once.
	default:
		c.debt.units += 1 + int(f.Length)/unitBytes
	}
}

// backedUp reports whether the connection is one of those that have too large a backlog between them. The caller holds mu.
func (c *conn) backedUp() bool {
	return c.backlog > 0 && c.server.throttled.backlog.Load() >= maxBacklog
}

// payForCall takes a call that has reached its handler off the debt. If the client is not reading
// its replies, that is put off until it does. The caller holds mu.
func (c *conn) payForCall() {
	if c.backedUp() {
		c.debt.deferredCalls++
	} else {
		c.repay(callUnits)
	}
}

// payForWrite lowers the debt for a batch that has been written. The caller holds mu.
func (c *conn) payForWrite(b *batch) {
	calls := min(c.debt.deferredCalls, b.begun)
	c.debt.deferredCalls -= calls
	c.repay(calls*callUnits + b.dataFrames*replyUnits)
}

// repay lowers the debt for work that was done for a token. The caller holds mu.
func (c *conn) repay(units int) {
	if c.authenticated {
		c.debt.units = max(0, c.debt.units-units)
	}
}
