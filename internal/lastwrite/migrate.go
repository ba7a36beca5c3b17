package lastwrite

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/takedown"
	"github.com/parcelbright/tidewater/internal/wait"
)

// migratedName is that of an object which says that the Migration has finished.
const migratedName = "last-writes/migrated"

// Migration gives a record to each collection that was dropped by a build that kept none, so that a later collection of
// its name inherits its deletes. They come from package takedown's record, and the names from the catalog's history.
//
// It is needed once in a cluster's life. Every step may be repeated, so nodes do not coordinate. A node's
// replicas share one Migration. Its zero value is ready to use, and is safe for concurrent use.
type Migration struct {
	history catalog.History

	mu       sync.Mutex // guards the fields below
	listed   bool
	finished bool                  // the store says so
	pending  []*catalog.Collection // is replaced, never changed
}

// Run migrates every name, and returns when that is done or ctx ends. It keeps large runs in dir.
func (m *Migration) Run(ctx context.Context, store blob.Store, dir string, log *slog.Logger) {
	for failures := 0; ; failures++ {
		err := m.migrate(ctx, store, dir, func(string) bool { return true })
		if err == nil && !m.isFinished() {
			err = store.Put(ctx, migratedName, []byte("1\n"))
		}
		if err == nil || errors.Is(err, blob.ErrExists) || wait.Sleep(ctx, refreshEvery) != nil {
			return
		}
		if failures == 1 {
			log.Warn("cannot record the deletes of collections that were dropped before the upgrade", "error", err)
		}
	}
}

func (m *Migration) isFinished() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.finished
}

// migrate deals with the pending collections whose names are wanted. One that fails does not stop the others.
func (m *Migration) migrate(ctx context.Context, store blob.Store, dir string, wanted func(name string) bool) error {
	pending, failure := m.list(ctx, store)
	for _, def := range pending {
		if !wanted(def.Name) {
			continue
		}
		if err := recordDropped(ctx, store, dir, def); err != nil {
			failure = err
			continue
		}
		m.mu.Lock()
		m.pending = slices.DeleteFunc(slices.Clone(m.pending), func(other *catalog.Collection) bool { return other == def })
		m.mu.Unlock()
	}
	return failure
}

// list returns the dropped collections that may still lack a record.
func (m *Migration) list(ctx context.Context, store blob.Store) ([]*catalog.Collection, error) {
	m.mu.Lock()
	listed, pending := m.listed, m.pending
	m.mu.Unlock()
	if listed {
		return pending, nil
	}
	_, err := store.Get(ctx, migratedName)
	finished := err == nil
	if errors.Is(err, blob.ErrNotFound) {
		pending, err = m.dropped(ctx, store)
	}
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.listed {
		m.listed, m.finished, m.pending = true, finished, pending
	}
	return m.pending, nil
}

func (m *Migration) dropped(ctx context.Context, store blob.Store) ([]*catalog.Collection, error) {
	latest, err := catalog.NewLedger(store).Latest(ctx)
	if err != nil {
		return nil, err
	}
	all, err := m.history.Through(ctx, store, latest.Version)
	return slices.DeleteFunc(all, func(def *catalog.Collection) bool { return def.Name == "" || !latest.Dropped(def.ID) }), err
}

// recordDropped stores the deletes of a dropped collection, unless its record has them already or it had none.
func recordDropped(ctx context.Context, store blob.Store, dir string, def *catalog.Collection) error {
	s := Shard{Store: store, ID: catalog.ShardID{Collection: def.ID}, Name: def.Name, Shards: len(def.Shards)}
	namesakes, err := s.listNamesakes(ctx)
	if err != nil {
		return err
	}
	own := slices.IndexFunc(namesakes, func(n namesake) bool { return n.id == def.ID })
	deletes, needed := map[int]*run{}, own >= 0
	for index := range s.Shards {
		s.ID.Index = index
		f := s.lasting()
		f.dir = dir
		if own >= 0 && len(wholeRuns(namesakes[own].byShard[index])) > 0 {
			if err := f.fillGaps(ctx, wholeRuns(namesakes[own].byShard[index])); err != nil {
				return err
			}
			continue
		}
		r, err := f.deletesIn(ctx, takedown.Interval{Through: hlc.Max})
		if err != nil {
			return err
		}
		defer r.close()
		deletes[index], needed = r, needed || r.count > 0
	}
	if !needed {
		return nil
	}
	for index, r := range deletes {
		s.ID.Index = index
		if err := s.addRecovered(ctx, r, namesakes); err != nil {
			return err
		}
	}
	return nil
}

// fillGaps stores the deletes that a dropped shard's runs lack. The drop may have come before any replica had recovered them.
func (f *folder) fillGaps(ctx context.Context, stored []header) error {
	chosen, lost, _ := choose(stored, hlc.Max)
	c := coverage{lost: lost}
	for _, h := range chosen {
		c.runs = append(c.runs, &run{header: h})
	}
	for _, gap := range c.unrecovered() {
		r, err := f.deletesIn(ctx, gap)
		if err != nil {
			return err
		}
		if r.count > 0 {
			err = f.put(ctx, r)
		}
		r.close()
		if err != nil {
			return err
		}
	}
	return nil
}

// addRecovered stores the deletes of a dropped shard as its whole record.
func (s Shard) addRecovered(ctx context.Context, deletes *run, namesakes []namesake) error {
	lastDelete, err := lastDeleteIn([]*run{deletes})
	if err != nil {
		return err
	}
	// A shard inherits only once, so one that has already done so is given a copy.
	deletes.through, deletes.lost, deletes.completeFrom = 0, 0, 0
	for _, n := range namesakes {
		for index, objects := range n.byShard {
			sharesKeys := len(n.byShard) != s.Shards || index == s.ID.Index
			if n.id <= s.ID.Collection || !sharesKeys || !hasInherited(objects) || deletes.count == 0 {
				continue
			}
			heir := Shard{Store: s.Store, ID: catalog.ShardID{Collection: n.id, Index: index}, Name: s.Name, Shards: len(n.byShard)}
			if err := heir.lasting().put(ctx, deletes); err != nil {
				return err
			}
		}
	}
	// The calls are unknown, but those that no delete followed are harmless.
	deletes.through, deletes.lost = hlc.Max, lastDelete
	return s.lasting().put(ctx, deletes)
}
