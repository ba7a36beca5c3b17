package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// migratedName is that of an object which says that the Migration has finished.
	migratedName = root + "migrated"
	// unknownName stands for the name of a collection that is in no version of the catalog that can be read.
	unknownName = ""
	// namePatience is how long such versions are tried again, so that an outage is not taken for their loss.
	namePatience = time.Minute
)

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
	// unnamedSince is when a collection was first found to have deletes and no name, or zero.
	unnamedSince time.Time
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
		if !wanted(def.RecordName()) {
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
	all, err := m.history.Readable(ctx, store, latest.Version)
	if err != nil {
		return nil, err
	}
	var dropped []*catalog.Collection
	for _, def := range all {
		if !latest.Dropped(def.ID) {
			continue
		}
		if def.Name == unknownName { // The version with that number cannot be read. It matters only if it made a collection that had deletes.
			shards, err := takedown.NewRecord(store, uint64(def.ID)).ShardsWithDeletes(ctx)
			switch {
			case err != nil:
				return nil, err
			case shards == 0:
				continue
			case m.awaitsNames():
				return nil, fmt.Errorf("no version of the catalog that has collection %d can be read", def.ID)
			}
			def = &catalog.Collection{ID: def.ID, Shards: make([]catalog.Shard, shards)}
		}
		dropped = append(dropped, def)
	}
	return dropped, nil
}

// awaitsNames reports whether less than namePatience has passed since it was first called.
func (m *Migration) awaitsNames() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unnamedSince.IsZero() {
		m.unnamedSince = time.Now()
	}
	return time.Since(m.unnamedSince) < namePatience
}

// inheritUnnamed gives the shard a copy of the deletes of each earlier collection whose name is unknown, since that may have been its own.
// It must follow inherit, which takes any inherited run to mean that its work is done.
func (s Shard) inheritUnnamed(ctx context.Context, dir string) error {
	unnamed := Shard{Store: s.Store, Name: unknownName}
	records, err := unnamed.listNamesakes(ctx)
	records = slices.DeleteFunc(records, func(n namesake) bool { return n.id >= s.ID.Collection })
	if err != nil || len(records) == 0 {
		return err
	}
	own, err := s.Store.List(ctx, s.lasting().path)
	if err != nil {
		return err
	}
	for _, n := range records {
		for index, objects := range n.byShard { // Its number of shards is unknown too, so any of them may have this one's keys.
			unnamed.ID, unnamed.Shards = catalog.ShardID{Collection: n.id, Index: index}, len(n.byShard)
			source := unnamed.lasting()
			source.dir = dir
			for _, h := range wholeRuns(objects) {
				copied := header{lost: h.lost, count: h.count, checksum: h.checksum}
				if h.count == 0 || slices.Contains(wholeRuns(own), copied) {
					continue
				}
				r, err := source.get(ctx, h)
				if errors.Is(err, errDamaged) { // All that is left is the time of the last delete.
					r, err = newRun(0, 0, nil), nil
					copied.count, copied.checksum = r.count, r.checksum
				}
				if err != nil {
					return err
				}
				r.header = copied
				err = s.lasting().put(ctx, r)
				r.close()
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// recordDropped stores the deletes of a dropped collection, unless its record has them already or it had none.
func recordDropped(ctx context.Context, store blob.Store, dir string, def *catalog.Collection) error {
	s := Shard{Store: store, ID: catalog.ShardID{Collection: def.ID}, Name: def.RecordName(), Shards: len(def.Shards)}
	namesakes, err := s.listNamesakes(ctx)
	if err != nil {
		return err
	}
	own := slices.IndexFunc(namesakes, func(n namesake) bool { return n.id == def.ID })
	if own >= 0 {
		s.Shards = len(namesakes[own].byShard) // Another node may have counted an unnamed collection's shards before some files expired.
	}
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
