package query

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/filter"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/vector"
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

func TestAFirstSearchOnAFieldDoesNotWaitBehindExactSearches(t *testing.T) {
	h := start(t, 1, schema.Int64, vector.L2)
	w := h.draft()
	for len(w.owned()) == 0 || len(h.matching(w, w.owned(), &read.Request{Mode: read.Scan})) < 270 {
		h.publish(h.seal(w))
		w = h.draft()
	}
	w = h.now
	for _, c := range []*class{h.server.reads.slow, h.server.reads.long} { // as exact searches would
		for c.slots.TryAcquire(1) {
			defer c.slots.Release(1)
		}
	}
	// Reading so many vectors is too much for a quick worker, as testing millions of rows would be.
	e, err := filter.Parse("price >= 0", &h.def.Schema, nil)
	h.must(err)
	q := read.Request{Vector: h.floats(dim), Limit: keySpace, Filter: e, WantVector: true}
	got, err := h.read(w, w.owned(), q)
	h.must(err)
	h.must(compare(&q, got, h.matching(w, w.owned(), &q)))
}
