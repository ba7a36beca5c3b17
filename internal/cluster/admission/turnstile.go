package admission

import "sync"

// burstPerCore is how many reads start between two polls of the network: about a millisecond's work for each processor.
const burstPerCore = 4

// turnstile keeps an overloaded gateway's new reads out of Go's run queue. That queue has no priorities, and the
// scheduler polls the network only when it is empty, or every 10 ms. A delete passes through it about eight
// times, so it would wait for the whole backlog of searches at each. Here the reads wait apart instead, and a few
// are let in each time that the work already begun has run out.
type turnstile struct {
	burst int
	yield func() // returns once the runnable goroutines, and those whose sockets are ready, have run

	mu      sync.Mutex      // guards the fields below
	passed  int             // since the last yield
	waiting []chan struct{} // oldest first; a goroutine is in turn unless it is empty
}

// pass waits for a read's turn. The Limiter bounds how many wait, and so for how long.
func (t *turnstile) pass() {
	t.mu.Lock()
	if t.passed < t.burst {
		t.passed++
		t.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	t.waiting = append(t.waiting, turn)
	if len(t.waiting) == 1 {
		go t.turn()
	}
	t.mu.Unlock()
	<-turn
}

// turn lets the waiting reads in, a burst at a time, until none is left.
func (t *turnstile) turn() {
	for more := true; more; {
		t.yield()
		t.mu.Lock()
		t.passed = min(t.burst, len(t.waiting))
		for _, turn := range t.waiting[:t.passed] {
			close(turn)
		}
		t.waiting = t.waiting[t.passed:]
		more = len(t.waiting) > 0
		t.mu.Unlock()
	}
}

func (t *turnstile) backlog() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting)
}
