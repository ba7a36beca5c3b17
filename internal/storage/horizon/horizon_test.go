package horizon

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const testHorizon = 4 * time.Hour

// markNow has the true time as the frontier of collection 2, and a wall clock that may be years out.
func markNow() Mark {
	wall := time.Now().AddDate(rand.IntN(9), 0, 0)
	return Mark{Wall: hlc.At(wall), Catalog: 3, Frontiers: map[catalog.ID]hlc.Timestamp{2: hlc.At(time.Now()), 3: 0}}
}

func TestNothingExpiresEarlyWhoeverCoordinates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, random := blob.NewMemory(), rand.New(rand.NewPCG(1, 2))
		clocks := []*Clock{{Store: store}, {Store: store}}
		step := func(c *Clock) (kept time.Duration) {
			time.Sleep(Step(testHorizon))
			err := c.Advance(t.Context(), markNow(), testHorizon)
			expired, readErr := OlderThan(t.Context(), store, testHorizon)
			kept = time.Since(expired.Through(2).Time())
			if err != nil || readErr != nil || kept <= testHorizon {
				t.Fatalf("writes expired after %v: %v, %v", kept, err, readErr)
			}
			return kept
		}
		for range 500 {
			if random.IntN(10) == 0 { // a restart, after some time with no coordinator
				time.Sleep(time.Duration(random.Int64N(int64(2 * testHorizon))))
				clocks[0] = &Clock{Store: store}
			}
			step(clocks[random.IntN(5)/4])
		}
		var kept time.Duration
		for range 2 * testHorizon / Step(testHorizon) {
			kept = step(clocks[0])
		}
		marks, _ := store.List(t.Context(), folder)
		if kept > testHorizon+2*Step(testHorizon) || len(marks) > int(testHorizon/Step(testHorizon))+4 {
			t.Errorf("with one coordinator, writes are kept for %v, and there are %d marks", kept, len(marks))
		}
	})
}

func TestADamagedMarkIsNotBelievedAndStopsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), blob.NewMemory()
		clock := &Clock{Store: store}
		damaged := Mark{Uptime: 1}.marshal()
		damaged = append([]byte(`{"uptime":9999999999999999`), damaged[len(`{"uptime":`):]...)
		if err := errors.Join(clock.Advance(ctx, markNow(), testHorizon), store.Put(ctx, folder+"00000000000000000002", damaged)); err != nil {
			t.Fatal(err)
		}
		if mark, err := OlderThan(ctx, store, testHorizon); !errors.Is(err, blob.ErrDamaged) || mark.Through(2) != 0 {
			t.Fatalf("got %v, %v", mark, err)
		}
		time.Sleep(2 * testHorizon)
		err := clock.Advance(ctx, markNow(), testHorizon)
		mark, readErr := OlderThan(ctx, store, testHorizon)
		if err != nil || readErr != nil || mark.Through(1) != hlc.Max || mark.Through(3) != 1 || mark.Through(4) != 0 {
			t.Errorf("got %v: %v, %v", mark, err, readErr)
		}
	})
}

// Bug 294.
func TestNothingExpiresByAHorizonThatHasBeenRaised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, known := &Clock{Store: blob.NewMemory()}, time.Minute
		for range 2 * testHorizon / Step(testHorizon) {
			time.Sleep(Step(testHorizon))
			if err := clock.Advance(t.Context(), markNow(), testHorizon); err != nil {
				t.Fatal(err)
			}
		}
		mark, err := Expired(t.Context(), clock.Store, func() time.Duration { return known }, func(context.Context) error {
			known = testHorizon
			return nil
		})
		if kept := time.Since(mark.Through(2).Time()); err != nil || kept < testHorizon || kept > 2*testHorizon {
			t.Errorf("writes expired after %v: %v", kept, err)
		}
	})
}
