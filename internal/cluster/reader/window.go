package reader

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// A busy node sends its messages every few milliseconds, so a cheap search spends most of its time waiting.
// A call with many vectors must have dozens under way to fill those batches. As many costly ones would
// take the query nodes from other callers. See journal/performance/many-vectors.md.

const (
	// promptSearch allows for the batching of one round trip, and is below the delay before a hedge.
	promptSearch = 15 * time.Millisecond
	// widestWindow is at most a third of the slots in Host.searches.
	widestWindow = 64
	// smallResultBytes keeps the replies of the widest window within what one search's may be.
	smallResultBytes = 64 << 10
)

// eachSearch is admission.Each for the requests of a call, which f answers in results. If they are approximate
// searches with no large filter, it runs more of them at once while they prove quick and small.
func eachSearch(ctx context.Context, requests []read.Request, results []read.Result, atOnce int, f func(context.Context, int) error) error {
	if len(requests) <= atOnce || !requests[0].Approximate() || requests[0].Filter.Costly() {
		return admission.Each(ctx, len(requests), atOnce, f)
	}
	return admission.NewWindow(atOnce, widestWindow).Each(ctx, len(requests), func(ctx context.Context, i int) (bool, error) {
		began := time.Now()
		err := f(ctx, i)
		return time.Since(began) <= promptSearch && results[i].Size() <= smallResultBytes, err
	})
}
