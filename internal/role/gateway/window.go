package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// A busy node sends its messages every few milliseconds, so a cheap search spends most of its time waiting.
// A call with many vectors must have dozens under way to fill those batches. As many costly ones would
// take the query nodes from other callers. See journal/performance/many-vectors.md.

const (
	// promptSearch allows for the batching of one round trip, and is below the delay before a hedge.
	promptSearch = 15 * time.Millisecond
	// widestWindow is a third of the slots in Gateway.searches.
	widestWindow = 64
	// smallResultBytes keeps the replies of the widest window within what one search's may be.
	smallResultBytes = 64 << 10
)

// window bounds how many of a call's searches are under way. As a congestion window does, it
// grows by one for each that is cheap, and halves for each that is not.
type window struct {
	least, most int
	freed       wait.Signal

	mu            sync.Mutex // guards the fields below
	size, running int
}

func newWindow(least, most int) *window {
	return &window{least: least, most: most, size: least, freed: wait.NewSignal()}
}

// each calls f for 0 to n-1, and stops at the first error. The function reports whether its work was cheap.
func (w *window) each(ctx context.Context, n int, f func(context.Context, int) (cheap bool, err error)) error {
	group, ctx := panics.WithContext(ctx)
	for i := 0; i < n && w.enter(ctx); i++ {
		group.Go(func() (err error) {
			cheap := false
			defer func() { w.leave(cheap) }()
			cheap, err = f(ctx, i)
			return err
		})
	}
	cut := ctx.Err()
	if err := group.Wait(); err != nil {
		return err
	}
	return cut
}

// enter waits for room, and reports false if ctx ends first.
func (w *window) enter(ctx context.Context) bool {
	for ctx.Err() == nil {
		if w.tryEnter() {
			return true
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
		}
	}
	return false
}

func (w *window) tryEnter() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running >= w.size {
		return false
	}
	w.running++
	return true
}

func (w *window) leave(cheap bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	if cheap {
		w.size = min(w.size+1, w.most)
	} else {
		w.size = max(w.size/2, w.least)
	}
	w.freed.Raise()
}

// each calls f for 0 to n-1, a fixed number at once, and stops at the first error.
func each(ctx context.Context, n, atOnce int, f func(context.Context, int) error) error {
	if n == 1 {
		return f(ctx, 0)
	}
	return newWindow(atOnce, atOnce).each(ctx, n, func(ctx context.Context, i int) (bool, error) { return false, f(ctx, i) })
}

// eachSearch is each for the requests of a call, which f answers in results. If they are approximate
// searches with no large filter, it runs more of them at once while they prove quick and small.
func eachSearch(ctx context.Context, requests []read.Request, results []read.Result, atOnce int, f func(context.Context, int) error) error {
	if len(requests) <= atOnce || !requests[0].Approximate() || requests[0].Filter.Costly() {
		return each(ctx, len(requests), atOnce, f)
	}
	return newWindow(atOnce, widestWindow).each(ctx, len(requests), func(ctx context.Context, i int) (bool, error) {
		began := time.Now()
		err := f(ctx, i)
		return time.Since(began) <= promptSearch && results[i].Size() <= smallResultBytes, err
	})
}
