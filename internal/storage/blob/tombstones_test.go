package blob

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// churn publishes a record every two seconds, and prunes.
func churn(t *testing.T, l *Ledger, last uint64) {
	for n, _ := l.known(); n < last; n++ {
		publishThrough(t, l, n+1)
		must(t, l.Prune(t.Context(), n))
		time.Sleep(2 * time.Second)
	}
}

// stallingStore runs a function just before its first Put of a record.
type stallingStore struct {
	Store
	stall func()
}

func (s *stallingStore) Put(ctx context.Context, name string, data []byte) error {
	if stall := s.stall; stall != nil && strings.Contains(name, "/records/") {
		s.stall = nil
		stall()
	}
	return s.Store.Put(ctx, name, data)
}

func TestTombstonesLevelOffAndStillFenceSleepers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asleepAt, last = alwaysMarked + 70, 60 * pruneBlock
		ctx, store := t.Context(), NewMemory()
		stalling := &stallingStore{Store: store}
		writer, reader, publisher, frozen := NewLedger(store, "v/"), NewLedger(store, "v/"), NewLedger(store, "v/"), NewLedger(stalling, "v/")
		churn(t, writer, asleepAt)
		for _, l := range []*Ledger{reader, publisher, frozen} {
			wantLatest(t, l, asleepAt)
		}
		// This publisher's machine stops just before its put, and neither of its clocks shows that.
		stalling.stall = func() {
			churn(t, writer, last)
			frozen.floor.at, publisher.floor.at = time.Now(), time.Now()
		}
		wantError(t, frozen.Publish(ctx, asleepAt+1, []byte("stale")), ErrPruned)
		if tombstones, _ := store.List(ctx, "v/pruned/"); len(tombstones) > 8 {
			t.Errorf("%d tombstones are left", len(tombstones))
		}
		wantError(t, publisher.Publish(ctx, asleepAt+1, []byte("also stale")), ErrExists)
		_, err := reader.Get(ctx, asleepAt+1) // The stale record is still there.
		wantError(t, err, ErrPruned)
		for _, l := range []*Ledger{reader, publisher, frozen, NewLedger(store, "v/")} {
			wantLatest(t, l, last)
		}
	})
}

// slowLister runs a function in the middle of its first listing of tombstones. As in a folder, that listing
// then lacks both the objects that were added meanwhile and those that were deleted.
type slowLister struct {
	Store
	stall func()
}

func (s *slowLister) List(ctx context.Context, folder string) ([]Object, error) {
	objects, err := s.Store.List(ctx, folder)
	if stall := s.stall; stall != nil && strings.HasSuffix(folder, "/pruned/") {
		s.stall = nil
		stall()
	}
	return slices.DeleteFunc(objects, func(o Object) bool {
		_, err := s.Get(ctx, o.Name)
		return err != nil
	}), err
}

// Bug 295.
func TestAPublisherThatIsPausedWhileItListsIsFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asleepAt = alwaysMarked + 70
		lister := &slowLister{Store: NewMemory()}
		stalling := &stallingStore{Store: lister}
		writer, sleeper := NewLedger(lister.Store, "v/"), NewLedger(stalling, "v/")
		churn(t, writer, asleepAt)
		wantLatest(t, sleeper, asleepAt)
		stalling.stall = func() {
			churn(t, writer, asleepAt+2*pruneBlock)
			lister.stall = func() { churn(t, writer, asleepAt+8*pruneBlock) }
		}
		wantError(t, sleeper.Publish(t.Context(), asleepAt+1, []byte("stale")), ErrPruned)
	})
}
