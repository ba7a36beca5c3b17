package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkLastsForAsLongAsItProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, outer := WithMeter(t.Context())
		err := WhileProgressing(ctx, 10*time.Second, func(ctx context.Context) error {
			for range 100 {
				if err := Sleep(ctx, 9*time.Second); err != nil {
					return err
				}
				Progress(ctx, 3)
			}
			return Sleep(ctx, time.Hour)
		})
		if took := time.Since(began); took != 910*time.Second || !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
			t.Errorf("it ended after %v with %v", took, err)
		}
		if outer.Bytes() != 300 {
			t.Errorf("the enclosing work heard of %d bytes", outer.Bytes())
		}
	})
}

func TestWorkThatIsNoLongerWantedHasNotTimedOut(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := WhileProgressing(ctx, time.Hour, func(ctx context.Context) error { return Sleep(ctx, time.Hour) }); err != context.Canceled {
		t.Errorf("it ended with %v", err)
	}
}
