package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// StoreWork is a Call that the coordinator does itself. It has no reply.
type StoreWork interface {
	Do(ctx context.Context, store blob.Store, views *view.Ledger) error
}

// Publish makes Next the newest view, and succeeds only once it has seen that view and its new files in one store.
// No check before the put can promise that, since the store may be replaced just after it.
type Publish struct {
	Prev, Next *view.View
	// Announce, unless nil, is called once the view stands. Any node could read it from then on,
	// so none need wait for the checks that follow, on which only the next view depends.
	Announce func(*view.View)
	// ConfirmApart leaves those checks to a Confirm, so that the next view can be prepared meanwhile.
	ConfirmApart bool
}

// Do implements StoreWork.
func (w Publish) Do(ctx context.Context, store blob.Store, views *view.Ledger) error {
	if err := failpoint.Hit("publish/before"); err != nil {
		return err
	}
	ctx = blob.SharingCheck(ctx)
	hasFiles := func() error { return checkFiles(ctx, store, w.Next.FilesSince(w.Prev)) }
	if err := views.Commit(ctx, w.Prev, w.Next, hasFiles); err != nil {
		return err
	}
	if err := failpoint.Hit("publish/after"); err != nil {
		views.AddSpare(ctx, w.Next.Number)
		return err
	}
	if w.Announce != nil {
		w.Announce(w.Next)
	}
	if w.ConfirmApart {
		return nil
	}
	return Confirm{w.Prev, w.Next}.Do(ctx, store, views)
}

// Confirm is the end of a Publish. It writes the view's spare, and then sees the view and its new files in one store.
type Confirm struct{ Prev, Next *view.View }

// Do implements StoreWork.
func (w Confirm) Do(ctx context.Context, store blob.Store, views *view.Ledger) error {
	var spare panics.Group
	spare.Go(func() error {
		views.AddSpare(ctx, w.Next.Number)
		return nil
	})
	files := w.Next.FilesSince(w.Prev)
	err := checkFiles(ctx, store, files)
	_ = spare.Wait() // A spare that went to an older copy of the store must be taken back before Verify could see it.
	if err != nil || len(files) == 0 {
		return err
	}
	return views.Verify(ctx, w.Next.Number)
}

// Resume returns the view from which a new planner must start. That is the newest, unless the store lacks
// one of its new files while all that it replaced is still kept. Resume then publishes a view, with
// that stamp, which undoes it, so that its rows are sealed again from the logs. The last planner, if any, knew some files to be damaged.
//
// It sets its own deadlines, since it reads the whole collection before it undoes a view.
func Resume(ctx context.Context, store blob.Store, views *view.Ledger, damaged []string, stamp uint64, log *slog.Logger) (*view.View, error) {
	var latest, prev *view.View
	err := wait.WhileProgressing(blob.Impatient(ctx), storeTimeout, func(ctx context.Context) (err error) {
		if latest, err = views.Latest(ctx); err == nil {
			prev, err = revertTarget(ctx, store, views, latest, damaged)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if prev != nil {
		log.Warn("a view's new files are not all in the store; checking the files of the view before", "view", latest.Number)
		switch err := verifyFiles(ctx, store, prev, damaged); {
		case errors.Is(err, segment.ErrDamaged):
			log.Warn("the view is not undone, since the query nodes may have the only sound copy of a file", "view", latest.Number, "error", err)
			prev = nil
		case err != nil:
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	// The files were checked, and jobs will write theirs, in a store that must have the view.
	if err := views.Verify(ctx, latest.Number); err != nil || prev == nil {
		return latest, err
	}
	log.Warn("undoing a view whose new files are not all in the store; its rows will be sealed again", "view", latest.Number)
	next := latest.Revert(prev, stamp)
	return next, views.Publish(ctx, latest, next)
}

// revertTarget returns the view before v if v should be undone, provided that its files prove sound. Otherwise it returns nil.
func revertTarget(ctx context.Context, store blob.Store, views *view.Ledger, v *view.View, damaged []string) (*view.View, error) {
	if v.Oldest == v.Number {
		return nil, nil
	}
	prev, err := views.Get(ctx, v.Number-1)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, view.ErrInvalid) {
		return nil, nil // Only the query nodes could repair a missing file then.
	} else if err != nil {
		return nil, err
	}
	files := v.FilesSince(prev)
	if err := checkFiles(ctx, store, files); !errors.Is(err, blob.ErrRolledBack) {
		return nil, err
	}
	objects, err := store.List(ctx, view.FileFolder(v.Collection))
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, object := range objects {
		listed[object.Name] = object.Size > 0
	}
	// Undoing a view has the whole collection loaded again, so the listing must agree with the read.
	if !slices.ContainsFunc(files, func(file string) bool { return !listed[file] }) {
		return nil, nil
	}
	// The query nodes give up their rows for the files of prev. They may have the only
	// sound copy of one that is missing, or of a damaged one that v has just repaired.
	named := v.Files()
	for file := range prev.Files() {
		if !listed[file] || !named[file] && slices.Contains(damaged, file) {
			return nil, nil
		}
	}
	return prev, nil
}

const (
	// verifyAtOnce files are read at a time, and up to 16 MiB of each is held.
	verifyAtOnce = 8
	// verifyReadTimeout ends a request that hangs. There is no limit on a whole file or view.
	verifyReadTimeout = 2 * time.Minute
)

// timedReads gives each ranged read a deadline of its own.
type timedReads struct{ blob.Store }

func (s timedReads) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, verifyReadTimeout)
	defer cancel()
	return s.Store.ReadAt(ctx, name, p, offset)
}

// verifyFiles checks every file of a view against its checksums, beginning with the suspects, and fails with segment.ErrDamaged
// if one is damaged. Files that cannot be read are tried again for as long as they become fewer, so that an error wastes no progress.
func verifyFiles(ctx context.Context, store blob.Store, v *view.View, suspects []string) error {
	unchecked := map[string]func(context.Context, blob.Store, string) error{}
	for _, r := range v.Regions {
		unchecked[r.File] = segment.VerifyBase
	}
	for _, d := range v.Deltas {
		unchecked[d.File] = segment.VerifyDelta
	}
	for _, c := range v.Checkpoints {
		unchecked[c.File] = segment.VerifyCheckpoint
	}
	for len(unchecked) > 0 {
		files := slices.Sorted(maps.Keys(unchecked))
		for _, suspect := range suspects {
			if i := slices.Index(files, suspect); i > 0 {
				files = slices.Insert(slices.Delete(files, i, i+1), 0, suspect)
			}
		}
		errs := make([]error, len(files))
		checks, round := errgroup.WithContext(ctx)
		checks.SetLimit(verifyAtOnce)
		for i, file := range files {
			checks.Go(func() error {
				if err := round.Err(); err != nil {
					return err
				}
				errs[i] = unchecked[file](round, timedReads{store}, file)
				// The file has just been listed, so "not found" proves nothing.
				if errors.Is(errs[i], segment.ErrDamaged) && !errors.Is(errs[i], blob.ErrNotFound) {
					return errs[i]
				}
				return nil
			})
		}
		if err := checks.Wait(); err != nil {
			return err
		}
		if !slices.Contains(errs, nil) {
			// The cause is not wrapped, since a missing file would pass for a damaged one.
			return fmt.Errorf("view %d must be undone, but the files of the view before cannot all be checked: %v", v.Number+1, errs[0])
		}
		for i, file := range files {
			if errs[i] == nil {
				delete(unchecked, file)
			}
		}
	}
	return nil
}

// checksAtOnce hides the store's latency when a view has many new files.
const checksAtOnce = 32

// checkFiles fails with blob.ErrRolledBack if the store lacks one of a view's new files.
// That query nodes have loaded it proves nothing, since the store may have been replaced since it was written.
func checkFiles(ctx context.Context, store blob.Store, files []string) error {
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for _, file := range files {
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
	// Holds expire by Now. The caller of Do ends their round.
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
	// EarliestArchived, unless zero, tells the caller of Do that log segments may still have the rows that were written from then on.
	EarliestArchived hlc.Timestamp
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
	Newest     view.Number // a published view; nothing is deleted from a store that ends before it
	Prefixes   []string
}

// Do implements StoreWork.
func (w DiscardJobs) Do(ctx context.Context, store blob.Store, views *view.Ledger) error {
	objects, err := store.List(ctx, view.FileFolder(w.Collection))
	if err != nil {
		return err
	}
	var files []string
	prefixes := slices.Sorted(slices.Values(w.Prefixes))
	for _, object := range objects {
		// A name sorts just after its prefix, since no attempt's prefix begins with another's.
		i, found := slices.BinarySearch(prefixes, object.Name)
		if found || i > 0 && strings.HasPrefix(object.Name, prefixes[i-1]) {
			files = append(files, object.Name)
		}
	}
	if len(files) == 0 {
		return nil
	}
	// In a store that was rolled back, a seal file may be all that is left of its rows.
	if err := views.Verify(ctx, w.Newest); err != nil {
		return err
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
	// A held view may have been undone, and would then condemn files that Keep has brought back.
	condemned := keep.Condemns(files)
	held, err := w.Holds.Read(ctx, store, w.Collection, objects, w.Now)
	if err != nil {
		return err
	}
	unheld := slices.DeleteFunc(slices.Clone(condemned), held.Lists)
	for _, from := range held.From {
		switch {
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
	err = deleteFiles(ctx, store, append(held.Ended, keep.Condemns(unheld)...), w.AtOnce)
	err = cmp.Or(err, views.Prune(ctx, keep.Number))
	if keep.Number < w.Keep || len(unheld) < len(condemned) {
		return cmp.Or(err, ErrHeld)
	}
	if !w.Idle {
		return err
	}
	named := keep.Files()
	young := func(file string) bool {
		createdIn, ok := view.Born(w.Collection, file)
		return ok && createdIn >= keep.Cutoff && !named[file]
	}
	if slices.ContainsFunc(files, young) {
		return errors.Join(ErrOrphans, err)
	}
	return err
}

// missingFilesTimeout keeps a round of garbage collection short, however many files are missing.
const missingFilesTimeout = storeTimeout / 3

// missingFiles returns some of the files that a published view names, and that are neither in a later listing nor can be read.
// It returns none if the store has lost the view too, since no repair can help then.
func missingFiles(ctx context.Context, store blob.Store, views *view.Ledger, v *view.View, listed []string) []string {
	unlisted := v.Files()
	for _, file := range listed {
		delete(unlisted, file)
	}
	checking, cancel := context.WithTimeout(ctx, missingFilesTimeout)
	defer cancel()
	// The order is random, so that files which cannot be repaired do not hide the rest from every round.
	suspects := slices.Collect(maps.Keys(unlisted))
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for i, file := range suspects {
		checks.Go(func() error {
			if checking.Err() != nil || !errors.Is(store.ReadAt(checking, file, make([]byte, 1), 0), blob.ErrNotFound) {
				suspects[i] = ""
			}
			return nil
		})
	}
	_ = checks.Wait()
	missing := slices.DeleteFunc(suspects, func(file string) bool { return file == "" })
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
