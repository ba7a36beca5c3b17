package serving

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// registry has the collections that a node holds open, and finds the one that a call needs.
type registry struct {
	cluster.Node
	changing sync.Mutex // serialises the changes to open
	// open is replaced, never modified.
	open atomic.Pointer[map[catalog.ID]*Collection]
}

func newRegistry(node cluster.Node) *registry {
	r := &registry{Node: node}
	r.open.Store(&map[catalog.ID]*Collection{})
	return r
}

// openingPollInterval is how often a waiting call looks whether a restored collection has opened.
const openingPollInterval = 10 * time.Millisecond

// Opened returns a collection without waiting, or nil if it is not open here. It may have no view yet.
func (r *registry) Opened(id catalog.ID) *Collection { return (*r.open.Load())[id] }

// AwaitOpen waits, if need be, for the first view of a collection that is new here.
func (r *registry) AwaitOpen(ctx context.Context, id catalog.ID) (*Collection, error) {
	for waited := time.Duration(0); ; waited += firstPause {
		c := (*r.open.Load())[id]
		if c != nil && len(c.views()) > 0 && c.crashed.Load() == nil {
			return c, nil
		}
		// A call waits for one restart, but not for one after another.
		if c != nil && c.justRestarted() && c.crashed.Load() != nil {
			return nil, c.errCrashed()
		}
		if r.State.Catalog().Closed(id) || waited > readPatience {
			return nil, r.Explain(id, errNoView)
		}
		if err := wait.Sleep(ctx, firstPause); err != nil {
			return nil, err
		}
	}
}

// readableNow is Readable if that would neither wait nor fail, and otherwise returns nil.
func (r *registry) readableNow(id catalog.ID) *Collection {
	c := r.Opened(id)
	if c == nil || len(c.views()) == 0 || c.crashed.Load() != nil || c.Def().Restoring() || c.Def().CatchingUp() || r.isHeldByPromotion(c) {
		return nil
	}
	return c
}

// Readable returns a collection that clients may read.
func (r *registry) Readable(ctx context.Context, id catalog.ID) (*Collection, error) {
	c, err := r.Maintainable(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := r.awaitImport(ctx, c); err != nil {
		return nil, err
	}
	return c, nil
}

// Maintainable is Readable for a call that reads no row, such as a flush. A bulk import does not stop it.
func (r *registry) Maintainable(ctx context.Context, id catalog.ID) (*Collection, error) {
	c, err := r.Writable(ctx, id)
	if err != nil {
		return nil, err
	}
	if def := c.def.Load(); def.Restoring() || def.CatchingUp() {
		err = c.awaitCatchUp(ctx)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Writable returns a collection that clients may write to.
func (r *registry) Writable(ctx context.Context, id catalog.ID) (*Collection, error) {
	c, err := r.AwaitOpen(ctx, id)
	if err == nil && r.isHeldByPromotion(c) {
		err = r.awaitPromotion(ctx, c)
	}
	if err == nil && c.def.Load().Restoring() {
		err = r.awaitRestore(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// awaitRestore refuses a call while a restore is loading the collection, and waits while it is
// opening it. A refusal must be true when it is given (see catalog.RestorePhase), so it never
// rests on this gateway's cached catalog.
func (r *registry) awaitRestore(ctx context.Context, id catalog.ID) error {
	err := r.Refresh(ctx)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(readPatience); ; {
		def := r.State.Catalog().Get(id)
		switch {
		case def == nil:
			return ErrDropped
		case !def.Restoring():
			return nil
		case def.Origin.Phase == catalog.RestoreLoading:
			return failure.Unavailable.Errorf("collection %q is being restored; if that restore was interrupted, drop the collection and restore again", def.Name)
		}
		r.State.Poll()
		err = wait.Sleep(ctx, openingPollInterval)
		if err == nil && time.Now().After(deadline) {
			err = r.cancelOpening(ctx, id)
		}
		if err != nil {
			return failure.Unavailable.Errorf("collection %q may no longer follow the deletes in its original, but has not opened yet; if its restore was interrupted, drop the collection and restore again", def.Name)
		}
	}
}

// cancelOpening returns a restore that is stuck in its last step to the phase before. Whoever was
// about to open the collection then loses the race for the catalog, and must replay deletes again.
func (r *registry) cancelOpening(ctx context.Context, id catalog.ID) error {
	ctx, cancel := context.WithTimeout(ctx, catalogReadTimeout)
	defer cancel()
	movedOn := errors.New("the restore has left its last step")
	err := r.State.Update(ctx, func(c *catalog.Catalog) error {
		def := c.Get(id)
		if def == nil || !def.Restoring() || def.Origin.Phase != catalog.RestoreOpening {
			return movedOn
		}
		def.Origin.Phase = catalog.RestoreLoading
		return nil
	})
	if errors.Is(err, movedOn) {
		return r.Refresh(ctx)
	}
	return err
}

// ErrDropped refuses a call whose collection has been dropped since the caller looked up its name.
// The name may belong to a new collection by now.
var ErrDropped = failure.NotFound.Errorf("the collection has been dropped")

// Explain replaces an error with the real cause if the collection was dropped
// under the request. A write that may have applied before the drop must not be called refused.
func (r *registry) Explain(id catalog.ID, err error) error {
	if err != nil && !errors.Is(err, failure.Unknown) && r.State.Catalog().Closed(id) {
		return ErrDropped
	}
	return err
}
