package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
)

const (
	// searchesAtOnce is enough to fill a gateway's links, and few enough that the
	// query nodes clear them all well inside the latency target.
	searchesAtOnce = 192
	// standing is how long a queue must last to be overload and not a burst.
	standing = 50 * time.Millisecond
	// gatePatience is how long a search may wait for its turn.
	gatePatience = time.Second
	// maxWaiting bounds the queue, and with it the goroutines that hold requests.
	maxWaiting = 4096
	// longestTurn is how long a search keeps its turn while it waits for a query node.
	// By then the node has moved it to a slow queue, which has a bound of its own.
	longestTurn = 500 * time.Millisecond
)

var errCrowded = failure.Overloaded.Errorf("this gateway has more searches waiting than the cluster can answer; retry later")

// gate keeps the searches under way to what the query nodes can answer promptly.
// Past saturation the excess waits here, where it has cost nothing yet.
//
// A burst is served oldest first. Under overload that would make every search
// late, so the newest go first and stay fast, and the oldest are refused.
type gate struct {
	mu      sync.Mutex // guards the fields below
	inside  int
	waiting []waiter // oldest first; empty unless the gate is full
}

type waiter struct {
	since time.Duration
	turn  chan bool // whether it may enter
}

// enter waits for a turn, which the caller ends with leave.
func (g *gate) enter(ctx context.Context) error {
	turn := g.join(time.Duration(elapsed()))
	if turn == nil {
		return nil
	}
	// Even a caller that has given up waits for its word: the wait is bounded,
	// and no turn can then be lost.
	if !<-turn {
		return errCrowded
	}
	err := ctx.Err() // once only: a turn would be lost if ctx ended between two looks
	if err != nil {
		g.leave()
	}
	return err
}

func (g *gate) leave() { g.pass(time.Duration(elapsed())) }

// leaveGate gives up the search's turn, if it has one. A search that proves slow does so
// early, or a few hundred of them would keep every quick search waiting.
func (s *search) leaveGate() {
	if s.gated {
		s.gated = false
		s.g.gate.leave()
	}
}

// join returns nil if the caller may enter at once.
func (g *gate) join(now time.Duration) <-chan bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.inside < searchesAtOnce {
		g.inside++
		return nil
	}
	w := waiter{now, make(chan bool, 1)}
	g.waiting = append(g.waiting, w)
	g.shed(now)
	return w.turn
}

// pass gives a finished turn to a waiter, if there is one.
func (g *gate) pass(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch g.shed(now); {
	case len(g.waiting) == 0:
		g.inside--
	case now-g.waiting[0].since < standing:
		g.waiting[0].turn <- true
		g.waiting = g.waiting[1:]
	default:
		last := len(g.waiting) - 1
		g.waiting[last].turn <- true
		g.waiting = slices.Delete(g.waiting, last, last+1)
	}
}

func (g *gate) shed(now time.Duration) {
	for len(g.waiting) > maxWaiting || len(g.waiting) > 0 && now-g.waiting[0].since > gatePatience {
		g.waiting[0].turn <- false
		g.waiting = g.waiting[1:]
	}
}
