package growing

import "sync"

// sharedWork lets the readers that find an index out of date wait for one update. If each took the write lock in turn, a
// stall would leave a convoy, in which every reader waits for a processor once for each that is ahead of it.
// Unlike singleflight, it gives a panic only to the caller that did the work.
type sharedWork struct {
	mu   sync.Mutex    // guards done
	done chan struct{} // closed when the work under way ends, or nil if there is none
}

// join does some work, or waits for the call that is already doing it.
// That call may have begun too early for the caller, who must check.
func (w *sharedWork) join(work func()) {
	w.mu.Lock()
	if other := w.done; other != nil {
		w.mu.Unlock()
		<-other
		return
	}
	w.done = make(chan struct{})
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		close(w.done)
		w.done = nil
	}()
	work()
}
