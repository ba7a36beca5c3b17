package growing

import (
	"context"
	"sync"
)

// sharedWork lets the readers that find an index out of date wait for one update. If each took the write lock in turn, a
// stall would leave a convoy, in which every reader waits for a processor once for each that is ahead of it.
// Unlike singleflight, it lets a waiter leave without starting a goroutine for the work.
type sharedWork struct {
	mu   sync.Mutex    // guards done
	done chan struct{} // closed when the work under way ends, or nil if there is none
}

// try does some work, unless another call is doing it. It then returns a channel that closes when that call ends.
func (w *sharedWork) try(work func()) (other <-chan struct{}) {
	w.mu.Lock()
	if w.done != nil {
		defer w.mu.Unlock()
		return w.done
	}
	done := make(chan struct{})
	w.done = done
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		w.done = nil
		w.mu.Unlock()
		close(done)
	}()
	work()
	return nil
}

// busy reports whether some call is doing the work.
func (w *sharedWork) busy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.done != nil
}

// join does some work, or waits for the call that is already doing it, or for ctx to end.
// That call may have begun too early for the caller, who must check.
func (w *sharedWork) join(ctx context.Context, work func()) {
	if other := w.try(work); other != nil {
		select {
		case <-other:
		case <-ctx.Done():
		}
	}
}
