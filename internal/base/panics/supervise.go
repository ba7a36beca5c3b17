package panics

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Supervise calls f, and calls it again after each panic, until it returns or ctx ends.
// Each call must start from fresh state, and release its locks with defer.
func (m *Monitor) Supervise(ctx context.Context, collection, work string, f func()) {
	var backoff Backoff
	for m.Catch(collection, work, f) != nil {
		if wait.Sleep(ctx, backoff.Next(time.Now())) != nil {
			return
		}
	}
}
