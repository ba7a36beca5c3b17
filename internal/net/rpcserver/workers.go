package rpcserver

import "sync"

// maxIdleWorkers is about the most calls that are in flight at a rate that meets the latency target.
const maxIdleWorkers = 512

// workers runs handlers on goroutines that it keeps, since a new one must grow its stack several times. The one
// that finished last is used first, because its stack is the likeliest to be in the processor's cache.
type workers struct {
	running sync.WaitGroup

	mu      sync.Mutex // guards the fields below
	idle    []chan *Stream
	stopped bool
}

func (w *workers) start(s *Stream) {
	w.mu.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mu.Unlock()
		w.running.Go(func() { w.work(s) })
		return
	}
	worker := w.idle[last]
	w.idle = w.idle[:last]
	w.mu.Unlock()
	worker <- s
}

func (w *workers) work(first *Stream) {
	next := make(chan *Stream, 1)
	for s := first; s != nil; s = <-next {
		s.handle()
		if !w.rest(next) {
			return
		}
	}
}

// rest lists a worker as idle, and reports whether it is still wanted.
func (w *workers) rest(worker chan *Stream) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped || len(w.idle) == maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, worker)
	return true
}

// stop waits for the handlers that are running. No other may be started.
func (w *workers) stop() {
	w.mu.Lock()
	for _, worker := range w.idle {
		close(worker)
	}
	w.idle, w.stopped = nil, true
	w.mu.Unlock()
	w.running.Wait()
}
