package reader

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/data/read"
)

func TestOnlyCheapSearchesOfACallRunManyAtOnce(t *testing.T) {
	const n = 2000
	for name, c := range map[string]struct {
		exact        bool
		hits         int
		first, later time.Duration // that a search takes, in each half of the call
		want         int           // under way at once, near the end
	}{
		"cheap":             {false, 10, 8 * time.Millisecond, 8 * time.Millisecond, widestWindow},
		"slow":              {false, 10, time.Second, time.Second, requestsAtOnce},
		"slowed by others":  {false, 10, 8 * time.Millisecond, 2 * promptSearch, requestsAtOnce},
		"with long results": {false, 1000, 8 * time.Millisecond, 8 * time.Millisecond, requestsAtOnce},
		"exact":             {true, 10, 8 * time.Millisecond, 8 * time.Millisecond, requestsAtOnce},
	} {
		synctest.Test(t, func(t *testing.T) {
			requests := slices.Repeat([]read.Request{{Source: read.Source{Exact: c.exact}}}, n)
			results, hits := make([]read.Result, n), make([]read.Hit, c.hits)
			var mu sync.Mutex // guards running and most
			running, most := 0, 0
			note := func(i, change int) {
				mu.Lock()
				defer mu.Unlock()
				running += change
				if i > 3*n/4 {
					most = max(most, running)
				}
			}
			must(t, eachSearch(t.Context(), requests, results, requestsAtOnce, func(_ context.Context, i int) error {
				note(i, 1)
				defer note(i, -1)
				time.Sleep([]time.Duration{c.first, c.later}[2*i/n])
				results[i].Hits = hits
				return nil
			}))
			if most != c.want || slices.ContainsFunc(results, func(r read.Result) bool { return r.Hits == nil }) {
				t.Errorf("%s: %d searches ran at once, want %d, and a result for each", name, most, c.want)
			}
		})
	}
}
