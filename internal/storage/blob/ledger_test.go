package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func recordOf(n uint64) []byte { return fmt.Append(nil, "record ", n) }

func publishThrough(t *testing.T, l *Ledger, last uint64) {
	t.Helper()
	n, _, err := l.Latest(t.Context())
	must(t, err)
	for n++; n <= last; n++ {
		must(t, l.Publish(t.Context(), n, recordOf(n)))
	}
}

func wantLatest(t *testing.T, l *Ledger, want uint64) {
	t.Helper()
	n, data, err := l.Latest(t.Context())
	if err != nil || n != want || !bytes.Equal(data, recordOf(want)) {
		t.Fatalf("Latest = %d, %q, %v; want %d", n, data, err, want)
	}
}

func TestLedgerFindsItsEndFromAnywhere(t *testing.T) {
	store := NewMemory()
	writer, follower := NewLedger(store, "views/"), NewLedger(store, "views/")
	for n := uint64(1); n < 5*pruneBlock; n++ {
		publishThrough(t, writer, n)
		must(t, writer.Prune(t.Context(), n+10))
		wantLatest(t, follower, n)
		wantLatest(t, NewLedger(store, "views/"), n)
	}
	if left, _ := store.List(t.Context(), "views/records/"); len(left) != pruneBlock {
		t.Errorf("%d records are left, want %d", len(left), pruneBlock)
	}
	if writer.Publish(t.Context(), 9*pruneBlock, nil) == nil {
		t.Error("published across a gap")
	}
}

func TestLedgerRefusesAPublisherThatSleptThroughPruning(t *testing.T) {
	ctx, store := t.Context(), NewMemory()
	sleeper, reader, usurper := NewLedger(store, "v/"), NewLedger(store, "v/"), NewLedger(store, "v/")
	publishThrough(t, sleeper, 3)
	wantLatest(t, reader, 3)
	publishThrough(t, usurper, 200)
	must(t, usurper.Prune(ctx, 200))

	wantError(t, sleeper.Publish(ctx, 4, []byte("stale")), ErrExists)
	wantError(t, sleeper.Publish(ctx, 4, []byte("stale")), ErrPruned)
	_, err := reader.Get(ctx, 4)
	wantError(t, err, ErrNotFound)
	wantLatest(t, reader, 200)
	wantLatest(t, sleeper, 200)
}

// lostReplies performs each Put and then reports failure.
type lostReplies struct{ Store }

func (s lostReplies) Put(ctx context.Context, name string, data []byte) error {
	if err := s.Store.Put(ctx, name, data); err != nil {
		return err
	}
	return context.DeadlineExceeded
}

func TestLedgerRecognisesItsOwnRecord(t *testing.T) {
	l := NewLedger(lostReplies{NewMemory()}, "v/")
	wantError(t, l.Publish(t.Context(), 1, recordOf(1)), context.DeadlineExceeded)
	must(t, l.Publish(t.Context(), 1, recordOf(1)))
	wantError(t, l.Publish(t.Context(), 1, recordOf(2)), ErrExists)
}

func TestLedgerHasOneWinnerANumberWhilePruning(t *testing.T) {
	ctx, store := t.Context(), NewMemory()
	var winners sync.Map
	var group sync.WaitGroup
	for writer := range 8 {
		group.Go(func() {
			l := NewLedger(store, "v/")
			for last := uint64(0); last < 2000; {
				n, _, err := l.Latest(ctx)
				if err != nil || n < last {
					t.Errorf("Latest = %d, %v after %d", n, err, last)
					return
				}
				if last = n; l.Publish(ctx, n+1, []byte{byte(writer)}) == nil {
					if other, taken := winners.Swap(n+1, writer); taken {
						t.Errorf("%v and %d both won %d", other, writer, n+1)
					}
					l.Prune(ctx, n+1)
				}
			}
		})
	}
	group.Wait()
}

func TestLedgerRefusesDamage(t *testing.T) {
	for i := range frame(1, recordOf(1)) {
		store, damaged := NewMemory(), frame(1, recordOf(1))
		l := NewLedger(store, "v/")
		damaged[i] ^= 4
		must(t, store.Put(t.Context(), l.record(1), damaged))
		_, _, err := l.Latest(t.Context())
		wantError(t, err, ErrDamaged)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(frame(7, recordOf(7)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if data, err := unframe(7, b); err == nil && !bytes.Equal(frame(7, data), b) {
			t.Errorf("accepted %x", b)
		}
	})
}

func TestLedgerReadsTheSpareOfADamagedRecordAndNeverAnOlderOne(t *testing.T) {
	for name, damaged := range map[string][]byte{"empty": {}, "short": frame(2, recordOf(2))[:12], "another's": frame(1, recordOf(1))} {
		t.Run(name, func(t *testing.T) {
			ctx, store := t.Context(), NewMemory()
			spoil := func(name string) { must(t, errors.Join(store.Delete(ctx, name), store.Put(ctx, name, damaged))) }
			l := NewLedger(store, "v/")
			for n := uint64(1); n <= 2; n++ {
				publishThrough(t, l, n)
				must(t, l.Prune(ctx, n))
			}
			if spares, _ := store.List(ctx, "v/spares/"); len(spares) != 1 {
				t.Errorf("the spares are %v", spares)
			}
			spoil(l.record(2))
			wantLatest(t, NewLedger(store, "v/"), 2)
			wantError(t, NewLedger(store, "v/").Publish(ctx, 2, []byte("a rival's")), ErrExists)

			spoil(l.spare(2))
			_, _, err := NewLedger(store, "v/").Latest(ctx)
			wantError(t, err, ErrDamaged)
			publishThrough(t, l, 3)
			wantLatest(t, NewLedger(store, "v/"), 3)
		})
	}
}
