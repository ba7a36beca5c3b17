package planner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// wholeSweepEvery is the longest pause between listings of a whole archive, which may have a million files.
	// They find what a paused node or an earlier coordinator wrote.
	wholeSweepEvery = time.Hour
	// archiveSweepTimeout allows for such a listing.
	archiveSweepTimeout = 10 * time.Minute
)

// archiveSweeper deletes the runs of log segments that no view in use lists. It
// is apart from the collector so that neither waits for the other. Holds do not stop it.
type archiveSweeper struct {
	*env
	calls *dispatcher
	gc    *collector

	runs            map[view.RunID]hlc.Timestamp // each that may have files, with the time after which its changes lie
	last, lastWhole time.Time
	running         bool
}

func (w *archiveSweeper) note(id view.RunID, after hlc.Timestamp) { w.runs[id] = after }

// sweep runs a round when one is due.
func (w *archiveSweeper) sweep() {
	neverHadFeed := w.collection.Epoch == 0 && w.collection.Properties.ChangeRetentionSeconds == 0 && w.view.Archive.IsZero()
	if w.running || w.gc.kept == 0 || neverHadFeed {
		return
	}
	every := min(wholeSweepEvery, cmp.Or(w.policy.EraseWithin/8, wholeSweepEvery))
	whole := w.lastWhole.IsZero() || !w.view.Archive.IsZero() && w.reachedOrWake(w.lastWhole.Add(every))
	if !whole && len(w.runs) <= len(w.view.Archive.Runs) || !w.reachedOrWake(w.last.Add(grace)) {
		return
	}
	work := SweepArchive{Collection: w.collection.ID, Keep: w.gc.kept, Whole: whole, Left: map[view.RunID]hlc.Timestamp{}}
	unlisted := maps.Clone(w.runs)
	for _, r := range w.view.Archive.Runs {
		delete(unlisted, r.ID)
	}
	work.Runs = slices.SortedFunc(maps.Keys(unlisted), func(a, b view.RunID) int { return cmp.Compare(a.Attempt, b.Attempt) })
	w.running = true
	w.calls.call(Call{Request: work, Timeout: archiveSweepTimeout}, func(_ any, err error) {
		w.running, w.last = false, w.now
		if err != nil {
			w.log.Warn("cannot delete old log segments", "error", err)
			return
		}
		if whole {
			w.lastWhole = w.now
		}
		w.noteSwept(work)
	})
}

func (w *archiveSweeper) noteSwept(work SweepArchive) {
	for _, id := range work.Runs {
		if _, left := work.Left[id]; !left {
			delete(w.runs, id)
		}
	}
	for id, after := range work.Left {
		if noted, known := w.runs[id]; !known || after != 0 && after < noted {
			w.note(id, after)
		}
		if id.Born >= w.view.Cutoff && work.Keep == w.view.Number && !w.view.Archive.Has(id) && w.ingestIdle() {
			w.gc.noteOrphans()
		}
	}
}

// ingestIdle reports whether no seal is under way, whose view would condemn any orphans.
func (w *archiveSweeper) ingestIdle() bool { return w.gc.ingest.oldestSeal.IsZero() }

// earliest returns a time at or before every change that a stored segment may have, or zero if there is none.
func (w *archiveSweeper) earliest() (at hlc.Timestamp) {
	if w.lastWhole.IsZero() && !w.view.Archive.IsZero() {
		return 1 // An earlier coordinator may have left any.
	}
	for _, after := range w.runs {
		at = min(cmp.Or(at, after+1), after+1)
	}
	return at
}

// SweepArchive deletes those of some runs of log segments that view Keep condemns.
type SweepArchive struct {
	Collection catalog.ID
	Keep       view.Number
	Runs       []view.RunID
	// Whole adds every run that has files.
	Whole bool
	// Left receives each of those runs that is not condemned, with the time after which its changes lie if Whole has found that.
	Left map[view.RunID]hlc.Timestamp
	// AtOnce is as in Collect.
	AtOnce int
}

// Do implements StoreWork.
func (w SweepArchive) Do(ctx context.Context, store blob.Store, views *view.Ledger) error {
	keep, err := views.Get(ctx, w.Keep)
	var objects []blob.Object
	if err == nil && w.Whole {
		objects, err = store.List(ctx, view.ArchiveFolder(w.Collection))
	}
	if err != nil {
		return err
	}
	for _, id := range w.Runs {
		if !keep.CondemnsRun(id) {
			w.Left[id] = 0
		} else if !w.Whole {
			more, err := store.List(ctx, id.Folder(w.Collection))
			if err != nil {
				return err
			}
			objects = append(objects, more...)
		}
	}
	var files []string
	for _, object := range objects {
		segment, ok := view.ParseLogSegment(w.Collection, object.Name)
		if _, left := w.Left[segment.Run]; !ok || left {
			continue
		}
		if keep.CondemnsRun(segment.Run) {
			files = append(files, object.Name)
		} else {
			w.Left[segment.Run] = segment.After // A run's first file comes first.
		}
	}
	if len(files) == 0 {
		return nil
	}
	if err := views.Verify(ctx, w.Keep); err != nil { // as in Collect
		return err
	}
	return deleteFiles(ctx, store, files, w.AtOnce)
}
