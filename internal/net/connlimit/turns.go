package connlimit

import "sync"

// Go's scheduler prefers the goroutines that a running one has woken, such as a call's handler and then
// its connection's writer, to those that the network has woken. Connections whose clients never pause can
// so keep every processor to themselves, and a call on a quiet connection waits seconds to be read.
// Therefore a connection goes to the back of the scheduler's global queue after each turn of a few calls.

const (
	// callsPerRound is divided among the active connections to give the length of a turn.
	// A connection that is busy alone has them all, so it hardly ever waits.
	callsPerRound = 1024
	// A connection is active if it has begun a call in this period or the last. A period lasts for callsPerPeriod on the whole port.
	callsPerPeriod = 4 * callsPerRound
	// callsAfterIdle is how many calls are not counted after NoteIdle.
	callsAfterIdle = 8
)

// turns counts a port's calls, and the connections that make them.
type turns struct {
	mu                 sync.Mutex // guards the fields below, and each connection's turn
	calls              int64
	active, lastActive int // connections, in this period and in the last
}

// turn is a connection's part of turns.
type turn struct {
	period int64 // of its last call, counted from one
	calls  int   // in its current turn
	free   int   // calls that will not be counted; only the connection's reader uses this
}

// NoteIdle records that the goroutine which reads a gRPC connection has had to wait for the client, so the others have run.
// Its next few calls do not make it active. If they did, a thousand clients that each make one call at a time would cut
// the turn of a connection that carries a whole application's calls to a single one, and it would fall ever further behind.
func (c *Conn) NoteIdle() {
	if c != nil {
		c.turn.free = callsAfterIdle
	}
}

// CountCall counts a gRPC call against the connection's turn, and reports whether that is now over. The goroutine
// that reads the connection then calls runtime.Gosched. Its first call in a period is free, so a quiet one never waits.
func (c *Conn) CountCall() (over bool) {
	return c != nil && c.listener.grpcTurns.count(&c.turn)
}

func (t *turns) count(own *turn) (over bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.calls%callsPerPeriod == 0 {
		t.active, t.lastActive = 0, t.active
	}
	period := 1 + t.calls/callsPerPeriod
	t.calls++
	if own.free > 0 {
		own.free--
		return false
	}
	if own.period != period {
		*own = turn{period: period}
		t.active++
		return false
	}
	own.calls++
	if own.calls*max(t.active, t.lastActive) < callsPerRound {
		return false
	}
	own.calls = 0
	return true
}
