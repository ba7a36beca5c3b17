package task

import "sync"

// maxIdleGoroutines is about the most calls that are in flight at a rate that meets the latency target.
const maxIdleGoroutines = 512

// Goroutines runs jobs on goroutines that it keeps, since a new one must grow its stack several times. The one
// that finished last is used first, because its stack is the likeliest to be in the processor's cache.
type Goroutines[Job any] struct {
	Run func(Job)

	mu     sync.Mutex // guards the fields below
	idle   []chan Job
	closed bool
}

// Go runs a job on a goroutine of its own.
func (g *Goroutines[Job]) Go(job Job) {
	g.mu.Lock()
	last := len(g.idle) - 1
	if last < 0 {
		g.mu.Unlock()
		go g.work(job)
		return
	}
	next := g.idle[last]
	g.idle = g.idle[:last]
	g.mu.Unlock()
	next <- job
}

func (g *Goroutines[Job]) work(job Job) {
	next := make(chan Job, 1)
	for more := true; more; job, more = <-next {
		g.Run(job)
		if !g.rest(next) {
			return
		}
	}
}

// rest lists a goroutine as idle, and reports whether it is still wanted.
func (g *Goroutines[Job]) rest(next chan Job) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed || len(g.idle) == maxIdleGoroutines {
		return false
	}
	g.idle = append(g.idle, next)
	return true
}

// Close ends the idle goroutines, and has no more be kept.
func (g *Goroutines[Job]) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, next := range g.idle {
		close(next)
	}
	g.idle, g.closed = nil, true
}
