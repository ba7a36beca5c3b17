package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/view"
)

// StoreWork is a Call that the coordinator does itself. It has no reply.
type StoreWork interface {
	Do(ctx context.Context, store blob.Store, views *view.Ledger) error
}

// Publish makes Next the newest view.
type Publish struct{ Prev, Next *view.View }

// Do implements StoreWork.
func (w Publish) Do(ctx context.Context, store blob.Store, views *view.Ledger) error {
	if err := failpoint.Hit("publish/before"); err != nil {
		return err
	}
	if err := w.checkNewFiles(ctx, store); err != nil {
		return err
	}
	if err := views.Publish(ctx, w.Prev, w.Next); err != nil {
		return err
	}
	return failpoint.Hit("publish/after")
}

// checksAtOnce hides the store's latency when a view has many new files.
const checksAtOnce = 32

// checkNewFiles fails with blob.ErrRolledBack if the store lacks a file that Next is the first to name.
// That query nodes have loaded it proves nothing, since the store may have been replaced since it was written.
func (w Publish) checkNewFiles(ctx context.Context, store blob.Store) error {
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for _, file := range w.Next.FilesSince(w.Prev) {
		checks.Go(func() error {
			err := store.ReadAt(ctx, file, make([]byte, 1), 0)
			if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrShort) {
				return fmt.Errorf("%w: %s was written and is now missing or empty, so it will be made again", blob.ErrRolledBack, file)
			}
			return err
		})
	}
	return checks.Wait()
}

// Collect deletes the files that view Keep condemns, and the views before it.
// Whenever it runs, and whoever runs it, Keep and every later view stay whole.
type Collect struct {
	Collection catalog.ID
	Keep       view.Number
	// Holds expire by Now, counting from when Holds first had them.
	Now   time.Time
	Holds *view.Holds
	// Idle says that Keep is the newest view and no work is in progress, so that
	// Do should return ErrOrphans if it leaves any file that Keep does not name.
	Idle bool
	// AtOnce is how many files may be deleted at a time. It is for the caller of Do to
	// raise, since any but one at a time is not repeatable.
	AtOnce int
	// Missing, unless nil, receives the files that Keep names and the store lacks.
	Missing *[]string
}

// Discard deletes seal files and remnants whose rows a published view has in its deltas. No view
// ever names them, so they need not wait for Collect, which deletes any that this leaves.
type Discard struct{ Files []string }

// Do implements StoreWork.
func (w Discard) Do(ctx context.Context, store blob.Store, _ *view.Ledger) error {
	return deleteFiles(ctx, store, w.Files, 1)
}

// DiscardJobs deletes every file that some jobs wrote. No view may ever name one of them.
type DiscardJobs struct {
	Collection catalog.ID
	Prefixes   []string
}

// Do implements StoreWork.
func (w DiscardJobs) Do(ctx context.Context, store blob.Store, _ *view.Ledger) error {
	objects, err := store.List(ctx, view.FileFolder(w.Collection))
	if err != nil {
		return err
	}
	var files []string
	for _, object := range objects {
		if slices.ContainsFunc(w.Prefixes, func(prefix string) bool { return strings.HasPrefix(object.Name, prefix) }) {
			files = append(files, object.Name)
		}
	}
	return deleteFiles(ctx, store, files, 1)
}

// ErrHeld means that Collect left some files alone, because a backup or a long read needs them.
var ErrHeld = errors.New("the files are held")

// ErrUndeleted means that the store did not delete some file.
var ErrUndeleted = errors.New("a file could not be deleted")

// ErrOrphans means that files remain which only a further view can condemn.
var ErrOrphans = errors.New("some orphaned files are too young to condemn")

// Do implements StoreWork.
func (w Collect) Do(ctx context.Context, store blob.Store, views *view.Ledger) error {
	keep, err := views.Get(ctx, w.Keep)
	if err != nil {
		return err
	}
	objects, err := store.List(ctx, view.FileFolder(w.Collection))
	if err != nil {
		return err
	}
	files := make([]string, len(objects))
	for i, object := range objects {
		files[i] = object.Name
	}
	if w.Missing != nil {
		*w.Missing = missingFiles(ctx, store, views, keep, files)
	}
	live, expired := w.Holds.Sort(w.Collection, files, w.Now)
	for _, hold := range live {
		switch from := view.HeldFrom(w.Collection, hold); {
		case from == 0:
			return ErrHeld
		case from < keep.Number:
			older, err := views.Get(ctx, from)
			if err == nil {
				keep = older
			} else if !errors.Is(err, blob.ErrNotFound) { // A hold on a view that is gone came too late.
				return err
			}
		}
	}
	// In a store that was rolled back, the condemned files would be all that is left.
	if err := views.Verify(ctx, keep.Number); err != nil {
		return err
	}
	// A file that cannot be deleted holds up nothing else.
	err = deleteFiles(ctx, store, append(expired, keep.Condemns(files)...), w.AtOnce)
	err = cmp.Or(err, views.Prune(ctx, keep.Number))
	if keep.Number < w.Keep {
		return cmp.Or(err, ErrHeld)
	}
	if !w.Idle {
		return err
	}
	named := keep.Files()
	young := func(file string) bool {
		born, ok := view.Born(w.Collection, file)
		return ok && born >= keep.Cutoff && !named[file]
	}
	if slices.ContainsFunc(files, young) {
		return errors.Join(ErrOrphans, err)
	}
	return err
}

// maxMissingAtOnce keeps a collection within its timeout. Later ones report the rest, as those files are mended.
const maxMissingAtOnce = 100

// missingFiles returns some of the files that a published view names, and that are neither in a later listing nor can be read.
// It returns none if the store has lost the view too, since no mending can help then.
func missingFiles(ctx context.Context, store blob.Store, views *view.Ledger, v *view.View, listed []string) []string {
	unlisted := v.Files()
	for _, file := range listed {
		delete(unlisted, file)
	}
	suspects := slices.Sorted(maps.Keys(unlisted))
	missing := slices.DeleteFunc(suspects[:min(len(suspects), maxMissingAtOnce)], func(file string) bool {
		return !errors.Is(store.ReadAt(ctx, file, make([]byte, 1), 0), blob.ErrNotFound)
	})
	if len(missing) == 0 || views.Verify(ctx, v.Number) != nil {
		return nil
	}
	return missing
}

// deleteFiles tries every file, and returns the first error.
func deleteFiles(ctx context.Context, store blob.Store, files []string, atOnce int) error {
	var group errgroup.Group
	group.SetLimit(max(1, atOnce))
	for _, file := range files {
		group.Go(func() error {
			if err := cmp.Or(context.Cause(ctx), failpoint.Hit("collect")); err != nil {
				return err
			}
			return store.Delete(ctx, file)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrUndeleted, err)
	}
	return nil
}
