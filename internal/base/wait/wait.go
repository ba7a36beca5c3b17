// Package wait has the ways in which the roles' outer loops wait: for a time,
// for word that there is work, and for work that is making progress.
//
// Invariant: no wait outlasts its context, and waking a loop never blocks.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d, or until ctx ends, and returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Signal wakes the one goroutine that receives from it. Raised while that
// goroutine is busy, however many times, it wakes it once more.
type Signal chan struct{}

// NewSignal returns a Signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise wakes the receiver, now or when it next waits.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
