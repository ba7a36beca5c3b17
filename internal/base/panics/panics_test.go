package panics

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAGroupPassesAPanicToItsOwnerOnceAllHaveEnded(t *testing.T) {
	var log strings.Builder
	m := NewMonitor(slog.New(slog.NewTextHandler(&log, nil)), nil)
	var siblingEnded atomic.Bool
	err := m.Catch("listings", "a search", func() {
		group, ctx := WithContext(t.Context())
		group.Go(func() error {
			<-ctx.Done()
			siblingEnded.Store(true)
			return nil
		})
		group.Go(faultyWork)
		_ = group.Wait()
	})
	if err == nil || !siblingEnded.Load() {
		t.Fatalf("the error is %v, and the other goroutine had ended: %v", err, siblingEnded.Load())
	}
	if !strings.Contains(log.String(), "faultyWork") {
		t.Errorf("the log lacks the stack on which the panic began:\n%s", log.String())
	}
	if recent := m.Recent(); len(recent) != 1 || !strings.Contains(recent[0], "listings") {
		t.Errorf("the recent panics are %q", recent)
	}
}

func faultyWork() error { panic("broken") }

func TestBackoffGrowsOnlyWhileTheWorkKeepsFailing(t *testing.T) {
	var b Backoff
	now, pause := time.Unix(1_800_000_000, 0), time.Duration(0)
	for range 20 {
		pause = b.Next(now)
		now = now.Add(pause + time.Second)
	}
	if later := b.Next(now.Add(time.Hour)); pause != longestPause || later != firstPause {
		t.Fatalf("the pause grew to %v, and was %v an hour later", pause, later)
	}
}
