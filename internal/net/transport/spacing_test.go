package transport

import (
	"testing"
	"time"
)

func TestSpacingDelaysOnlyABusyConnection(t *testing.T) {
	const gap = 10 * time.Millisecond
	var s spacer
	now := time.Unix(1e9, 0)
	for range 100 {
		if wait := s.wrote(now, gap); wait > 0 {
			t.Fatalf("writes that are a gap apart wait %v", wait)
		}
		now = now.Add(gap)
	}
	writes := 0
	for end := now.Add(100 * gap); now.Before(end); writes++ {
		wait := s.wrote(now, gap)
		if wait > gap {
			t.Fatalf("a write waits %v", wait)
		}
		now = now.Add(max(wait, 0))
	}
	if writes < 100 || writes > 100+spacingBurst {
		t.Errorf("%d writes in a hundred gaps", writes)
	}
}
