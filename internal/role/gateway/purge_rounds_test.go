package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestStalledPurgesDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled, rounds = 100, 5
		var defs []*catalog.Collection
		for id := range catalog.ID(stalled + 1) {
			defs = append(defs, &catalog.Collection{ID: id})
		}
		ctx, cancel := context.WithTimeout(t.Context(), rounds*purgeInterval+purgeSpread+time.Second)
		defer cancel()
		var begun, finished atomic.Int32
		purgeInRounds(ctx, func() []*catalog.Collection { return defs }, func(ctx context.Context, def *catalog.Collection) {
			if def.ID == stalled {
				finished.Add(1)
				return
			}
			begun.Add(1)
			<-ctx.Done()
		})
		if begun.Load() != stalled || finished.Load() != rounds {
			t.Errorf("%d stalled purges began, want %d; the healthy collection had %d, want %d", begun.Load(), stalled, finished.Load(), rounds)
		}
	})
}
