package wait

import (
	"context"
	"time"
)

// runningStep is the resolution of a running timeout, and the most that one stall of this process takes from it.
const runningStep = 25 * time.Millisecond

// WithRunningTimeout is context.WithTimeout for a wait that judges another node. It leaves out the time for which this process
// was not running, since the answer may have been in its socket all along. The context has no deadline, and
// context.Cause returns context.DeadlineExceeded once the time is up.
func WithRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		ticker := time.NewTicker(runningStep) // It drops the ticks that fall in a stall.
		defer ticker.Stop()
		if countDown(ctx, timeout, ticker.C) {
			cancel(context.DeadlineExceeded)
		}
	}()
	return ctx, func() { cancel(nil) }
}

// countDown reports whether enough ticks came before ctx ended. The one that ends a stall is never the last, so what arrived meanwhile is read.
func countDown(ctx context.Context, left time.Duration, ticks <-chan time.Time) bool {
	for last := time.Now(); left > 0; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return false
		}
		now := time.Now()
		if now.Sub(last) < 2*runningStep || left > runningStep {
			left -= runningStep
		}
		last = now
	}
	return true
}
