package wait

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if err := Sleep(ctx, time.Microsecond); err != nil {
		t.Errorf("an undisturbed sleep returned %v", err)
	}
	cancel()
	for _, d := range []time.Duration{0, time.Hour} {
		if err := Sleep(ctx, d); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled sleep of %v returned %v", d, err)
		}
	}
}

func TestSignalWakesOnceForManyRaises(t *testing.T) {
	s := NewSignal()
	s.Raise()
	s.Raise()
	if <-s; len(s) != 0 {
		t.Error("the signal is still raised")
	}
}
