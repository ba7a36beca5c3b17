package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// publish adds a version to the catalog.
func publish(t *testing.T, store blob.Store, collections ...*catalog.Collection) *catalog.Catalog {
	c, err := catalog.NewLedger(store).Update(t.Context(), func(c *catalog.Catalog) error { c.Collections = collections; return nil })
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func expireTakedowns(t *testing.T, store blob.Store) {
	if err := takedown.Prune(t.Context(), store, everything); err != nil {
		t.Fatal(err)
	}
}

// Bug 154. The migration has finished, and no replica has recovered the deletes from before the upgrade.
func TestADropAfterTheMigrationKeepsTheDeletesFromBeforeTheUpgrade(t *testing.T) {
	for _, fault := range []string{"no fault", "a restart", "an outage"} {
		synctest.Test(t, func(t *testing.T) {
			store, log := &flakyStore{Store: blob.NewMemory()}, slog.New(slog.DiscardHandler)
			var current atomic.Pointer[catalog.Catalog]
			current.Store(publish(t, store, &catalog.Collection{ID: 1, Name: "c", Shards: make([]catalog.Shard, 1)}))
			startNode := func() (stop func()) {
				ctx, cancel := context.WithCancel(t.Context())
				new(Migration).Run(ctx, store, t.TempDir(), log)
				var running sync.WaitGroup
				running.Go(func() { MendDropped(ctx, store, t.TempDir(), current.Load, log) })
				return func() { cancel(); running.Wait() }
			}
			r := newReplica(t, shardOf(store, 1, 0, 1), 10)
			r.stop()
			deleted := r.write(nil, keysOf(1, 2), 0)
			r.recordForRestores()
			r.segment.Trim(deleted)
			stop := startNode()
			time.Sleep(refreshEvery + time.Second)

			store.unreadable.Store(true) // The drop reads nothing, so nothing holds it up.
			r.drop()
			store.unreadable.Store(false)
			current.Store(publish(t, store))
			switch fault {
			case "a restart":
				stop()
				stop = startNode()
			case "an outage":
				store.unreadable.Store(true)
				time.Sleep(3 * refreshEvery)
				store.unreadable.Store(false)
			}
			time.Sleep(refreshEvery + time.Second)
			stop()
			expireTakedowns(t, store)
			if got := newReplica(t, shardOf(store, 3, 0, 1), 100).ask(keysOf(1, 3), 0); got.Failed || len(got.Down) != 2 {
				t.Errorf("after %s and a week, the answer of the name's next collection is %+v", fault, got)
			}
		})
	}
}

func TestOnlyADroppedCollectionWithAGapIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flakyStore{Store: blob.NewMemory()}
		live, whole := newReplica(t, shardOf(store, 2, 0, 1), 10), newReplica(t, shardOf(store, 1, 0, 1), 10)
		for _, r := range []*replica{live, whole} {
			r.stop()
			r.write(nil, keysOf(1, 1), 0)
			r.recordForRestores()
			r.seal(true)
		}
		whole.drop()
		store.refuses = func(string, int) bool { return true }
		live.check(mendDropped(t.Context(), store, t.TempDir(), &catalog.Catalog{Version: 3, Collections: []*catalog.Collection{{ID: 2}}}))
	})
}

// patchyStore cannot read some versions of the catalog.
type patchyStore struct {
	blob.Store
	versions []int
	err      error
	healed   atomic.Bool
}

func (s *patchyStore) Get(ctx context.Context, name string) ([]byte, error) {
	isVersion := func(n int) bool { return strings.HasSuffix(name, fmt.Sprintf("/%020d", n)) } // or its spare
	if !s.healed.Load() && slices.ContainsFunc(s.versions, isVersion) {
		return nil, s.err
	}
	return s.Store.Get(ctx, name)
}

// Bug 154. Collection 1 had two shards, was in versions 1 and 2 of the catalog, and was dropped before the upgrade.
func TestTheMigrationGoesOnWithoutAnUnreadableCatalog(t *testing.T) {
	errMedium := errors.New("input/output error")
	for name, c := range map[string]struct {
		versions    []int
		err         error
		heals       bool
		unnamed     bool // The migration has to wait for the name.
		otherDowned int
	}{
		"one that made it":     {versions: []int{1}, err: errMedium},
		"one that made none":   {versions: []int{2, 3}, err: errMedium},
		"all that have it":     {versions: []int{1, 2}, err: errMedium, unnamed: true, otherDowned: 2},
		"all of them, lost":    {versions: []int{1, 2}, err: blob.ErrNotFound, unnamed: true, otherDowned: 2},
		"all of them, briefly": {versions: []int{1, 2}, err: errMedium, unnamed: true, heals: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &patchyStore{Store: blob.NewMemory(), versions: c.versions, err: c.err}
			def := &catalog.Collection{ID: 1, Name: "c", Shards: make([]catalog.Shard, 2)}
			for _, collections := range [][]*catalog.Collection{{def}, {def}, nil, nil} {
				publish(t, store.Store, collections...)
			}
			for index, key := range keysOf(1, 2) {
				if err := takedown.NewRecord(store, 1).AddTail(t.Context(), index, 0, []takedown.Entry{{Key: takedown.DigestOf(key), Time: 11}}); err != nil {
					t.Fatal(err)
				}
			}
			other := shardOf(store, 5, 0, 2)
			other.Name, other.Migration = "d", new(Migration)
			go other.Migration.Run(t.Context(), store, t.TempDir(), slog.New(slog.DiscardHandler))
			r := newReplica(t, other, 100)
			if got := r.ask(keysOf(1, 3), 0); got.Failed != c.unnamed {
				t.Errorf("%s: at first the answer is %+v", name, got)
			}
			store.healed.Store(c.heals)
			time.Sleep(namePatience + refreshEvery + time.Second)
			if _, err := store.Get(t.Context(), migratedName); err != nil {
				t.Errorf("%s: the migration has not finished: %v", name, err)
			}
			expireTakedowns(t, store)
			for range 2 {
				if got := r.ask(keysOf(1, 3), 0); got.Failed || len(got.Down) != c.otherDowned {
					t.Errorf("%s: under another name the answer is %+v", name, got)
				}
				r.restart()
			}
			heir := shardOf(store, 6, 0, 1)
			heir.Migration = new(Migration)
			if got := newReplica(t, heir, 100).ask(keysOf(1, 3), 0); got.Failed || len(got.Down) != 2 || got.InheritedLost != 11 {
				t.Errorf("%s: a week later, the answer of the name's next collection is %+v", name, got)
			}
		})
	}
}
