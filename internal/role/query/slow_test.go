package query

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestAFirstSearchOnAFieldDoesNotWaitBehindExactSearches(t *testing.T) {
	h := start(t, 1, schema.Int64, vector.L2)
	w := h.draft()
	for len(w.owned()) == 0 || len(h.matching(w, w.owned(), &read.Request{Source: read.Source{From: read.AllRows}})) < 270 {
		h.publish(h.seal(w))
		w = h.draft()
	}
	w = h.now
	for _, c := range []*admission.Queue{h.server.reads.queues.Slow, h.server.reads.queues.Long} { // as exact searches would
		for c.TryAcquire() {
			defer c.Release()
		}
	}
	// Reading so many vectors is too much for a quick worker, as testing millions of rows would be.
	e, err := filter.Parse("price >= 0", &h.def.Schema, nil)
	h.must(err)
	q := read.Request{
		Source:     read.Source{Vector: h.floats(dim)},
		Filter:     e,
		Collector:  read.Collector{Limit: keySpace},
		Projection: read.Projection{WantVector: true},
	}
	got, err := h.read(w, w.owned(), q)
	h.must(err)
	h.must(compare(&q, got, h.matching(w, w.owned(), &q)))
}
