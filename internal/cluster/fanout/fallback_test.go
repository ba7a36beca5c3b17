package fanout

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestTryGivesUpOnASilentNodeLongBeforeItsTimeout(t *testing.T) {
	var nodes Tracker
	silent := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	if err := nodes.Try(t.Context(), "a", time.Millisecond, time.Minute, silent); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with %v", err)
	}
	if nodes.of("a").suspectUntil.Load() == 0 {
		t.Error("the node is not suspected")
	}
	nodes.of("a").suspectUntil.Add(int64(time.Hour))
	if err := nodes.Try(t.Context(), "a", time.Millisecond, time.Minute, silent); !errors.Is(err, errPassedOver) {
		t.Errorf("the next call ended with %v", err)
	}

	left, leave := context.WithCancel(t.Context())
	leave()
	_ = nodes.Try(left, "b", time.Millisecond, time.Minute, silent)
	if nodes.of("b").suspectUntil.Load() != 0 {
		t.Error("a node is blamed for a caller that left")
	}
}
