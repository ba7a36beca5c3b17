package audit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestALongJobWaitsAMinuteForItsFirstRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := Recorder{
			Active:  func(context.Context) bool { return true },
			Catalog: func(context.Context) (*catalog.Catalog, error) { return nil, errors.New("the store is down") },
		}
		for ctx, want := range map[context.Context]time.Duration{t.Context(): beginTimeout, blob.Patiently(t.Context(), func(error) {}): blob.Patience} {
			began := time.Now()
			err := r.DoPatiently(ctx, Event{Collection: "c"}, func() error { return nil })
			if waited := time.Since(began); err == nil || waited < want || waited > want+time.Second {
				t.Errorf("it waited for %v, want %v: %v", waited, want, err)
			}
		}
	})
}
