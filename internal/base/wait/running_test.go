package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunningTimeoutEndsOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := WithRunningTimeout(t.Context(), time.Second)
		defer cancel()
		<-ctx.Done()
		if took := time.Since(began); took != time.Second || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("it ended after %v, with %v", took, context.Cause(ctx))
		}
	})
}

// Bug 2000.
func TestARunningTimeoutLeavesOutAStall(t *testing.T) {
	const steps = 10
	for stalled := range steps {
		synctest.Test(t, func(t *testing.T) {
			ticks, ended := make(chan time.Time), make(chan bool, 1)
			go func() { ended <- countDown(t.Context(), steps*runningStep, ticks) }()
			for step := range stalled + 1 {
				time.Sleep(runningStep)
				if step == stalled {
					time.Sleep(time.Minute)
				}
				ticks <- time.Now()
			}
			synctest.Wait()
			if len(ended) > 0 {
				t.Errorf("a stall in step %d ended the wait", stalled)
			}
		})
	}
}
