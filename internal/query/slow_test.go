package query

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
)

func TestAClassQueueIsBoundedAndForgetsCancelledReads(t *testing.T) {
	c := newClass("slow")
	for c.slots.TryAcquire(1) {
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, queueReads)
	for range queueReads {
		go func() { ended <- c.acquire(ctx, &task{}) }()
	}
	for reads := 0; reads < queueReads; reads, _ = c.backlog() {
		time.Sleep(time.Millisecond)
	}
	if err := c.acquire(t.Context(), &task{}); !errors.Is(err, failure.Overloaded) {
		t.Errorf("a read that found the queue full got %v", err)
	}
	cancel()
	for range queueReads {
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Fatalf("a cancelled read got %v", err)
		}
	}
	if reads, _ := c.backlog(); reads != 0 || c.bytes != 0 {
		t.Errorf("%d reads are still waiting", reads)
	}
}
