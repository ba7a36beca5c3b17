package planner

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
func (w Publish) Do(ctx context.Context, _ blob.Store, views *view.Ledger) error {
	if err := failpoint.Hit("publish/before"); err != nil {
		return err
	}
	if err := views.Publish(ctx, w.Prev, w.Next); err != nil {
		return err
	}
	return failpoint.Hit("publish/after")
}

// Collect deletes the files that view Keep condemns, and the views before it.
// Whenever it runs, and whoever runs it, Keep and every later view stay whole.
type Collect struct {
	Collection catalog.ID
	Keep       view.Number
	Now        time.Time // by which holds expire
	// Idle says that Keep is the newest view and no work is in progress, so that
	// Do should return ErrOrphans if it leaves any file that Keep does not name.
	Idle bool
	// AtOnce is how many files may be deleted at a time. It is for the caller of Do to
	// raise, since any but one at a time is not repeatable.
	AtOnce int
}

// ErrHeld means that Collect left the files alone, because a backup is reading them.
var ErrHeld = errors.New("the files are held")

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
	var expired []string
	for i, object := range objects {
		files[i] = object.Name
		if until, isHold := view.HeldUntil(w.Collection, object.Name); isHold && w.Now.Before(until) {
			return ErrHeld
		} else if isHold {
			expired = append(expired, object.Name)
		}
	}
	if err := w.delete(ctx, store, append(expired, keep.Condemns(files)...)); err != nil {
		return err
	}
	if err := views.Prune(ctx, w.Keep); err != nil || !w.Idle {
		return err
	}
	named := keep.Files()
	young := func(file string) bool {
		born, ok := view.Born(w.Collection, file)
		return ok && born >= keep.Cutoff && !named[file]
	}
	if slices.ContainsFunc(files, young) {
		return ErrOrphans
	}
	return nil
}

func (w Collect) delete(ctx context.Context, store blob.Store, files []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, w.AtOnce))
	for _, file := range files {
		group.Go(func() error {
			if err := cmp.Or(context.Cause(ctx), failpoint.Hit("collect")); err != nil {
				return err
			}
			return store.Delete(ctx, file)
		})
	}
	return group.Wait()
}

const (
	// grace is how long a view's files outlive the view that retired it. Other
	// nodes allow theirs 3 s from when they hear of that.
	grace = 5 * time.Second
	// sweepEvery is how often a quiet collection is searched for late orphans.
	sweepEvery = time.Minute
)

// collecting is the state of the deletion of files. It works in rounds, grace
// apart, each of which acts on what the round before saw.
type collecting struct {
	seen, kept view.Number // the oldest view in use at the last round, and the one before
	orphaned   view.Number // a view that left orphans, which its successor will condemn
	last       time.Time
	running    bool
}

// mustCondemn reports whether a view is needed just to condemn orphans, such as
// those of a coordinator that died, in a collection that has since been idle.
func (p *Planner) mustCondemn() bool {
	return p.view.Number > 0 && p.collecting.orphaned == p.view.Number
}

func (p *Planner) collect() {
	s := &p.collecting
	oldest, wait := max(p.oldestWork(p.view.Oldest+1), 1)-1, grace
	if s.kept >= oldest {
		wait = sweepEvery
	}
	if s.running || oldest == 0 || !p.due(s.last.Add(wait)) {
		return
	}
	s.kept, s.seen, s.last = s.seen, oldest, p.now
	if p.due(s.last.Add(grace)); s.kept == 0 {
		return
	}
	s.running = true
	work := Collect{Collection: p.collection.ID, Keep: s.kept, Now: p.now, Idle: s.kept == p.view.Number && p.oldestWork(s.kept+1) > s.kept}
	p.call(Call{Request: work, Timeout: storeTimeout}, func(_ any, err error) {
		if s.running = false; errors.Is(err, ErrOrphans) {
			s.orphaned = work.Keep
			return
		}
		if err != nil {
			s.kept = 0 // so that the next round comes soon
		}
		if err != nil && !errors.Is(err, ErrHeld) {
			p.log.Warn("cannot delete old files", "error", err)
		}
	})
}
