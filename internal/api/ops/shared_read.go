package ops

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// sharedRead runs one read at a time for any number of callers, and remembers when the last one to succeed began.
// A read's goroutine ends within spacing and timeout, and outlives callers that give up.
type sharedRead struct {
	read             func(context.Context) error
	timeout, spacing time.Duration

	succeeded atomic.Pointer[time.Time]

	mu      sync.Mutex // guards running
	running *readAttempt
}

type readAttempt struct {
	done  chan struct{} // closed once the rest are set
	began time.Time
	err   error
}

// ageAt returns how long before some time the last successful read began.
// It asks both clocks, since the monotonic one stops while a machine is suspended, and the other can be set back.
func (s *sharedRead) ageAt(t time.Time) time.Duration {
	began := s.succeeded.Load()
	if began == nil {
		return math.MaxInt64
	}
	return max(t.Sub(*began), t.Round(0).Sub(began.Round(0)))
}

// start returns the read that is running, and begins one if none is. It does not block.
func (s *sharedRead) start() *readAttempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == nil {
		s.running = &readAttempt{done: make(chan struct{})}
		go s.run(s.running)
	}
	return s.running
}

func (s *sharedRead) run(a *readAttempt) {
	if last := s.succeeded.Load(); last != nil {
		time.Sleep(s.spacing - time.Since(*last))
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.timeout)
	defer cancel()
	a.began = time.Now()
	a.err = s.read(ctx)
	if a.err == nil {
		s.succeeded.Store(&a.began)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = nil
	close(a.done)
}

// await returns nil once a read has succeeded that began at most maxAge before a past time. It fails if a read that began after that time does.
func (s *sharedRead) await(ctx context.Context, since time.Time, maxAge time.Duration) error {
	for s.ageAt(since) > maxAge {
		a := s.start()
		select {
		case <-a.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !a.began.Before(since) { // Only the monotonic clock is asked, so this ends even if the other has been set back.
			return a.err
		}
	}
	return nil
}
