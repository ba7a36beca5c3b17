package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// All that a gateway keeps for a collection is derived from the logs and the store. After a panic, or when
// a view is undone, it therefore discards the whole of it, leases included, and opens the collection afresh.

// restartPause is short and does not grow, because the collection's deletes wait for it too.
const restartPause = 250 * time.Millisecond

// crash is the panic that ended a collection's present state on this gateway.
type crash struct {
	err error
	at  time.Time
}

// recoverPanic turns a panic into an error in *err, unless err is nil, and has the collection
// restarted. It must be deferred directly.
func (c *collection) recoverPanic(work string, err *error) {
	recovered := recover()
	if recovered == nil {
		return
	}
	cause := c.abort(work, recovered)
	if err != nil {
		*err = cause
	}
	c.logs.Close()
}

// abort stops the collection from being used, and schedules its restart.
func (c *collection) abort(work string, recovered any) error {
	err := c.g.Panics.Report(c.name, work, recovered)
	c.scheduleRestart(err)
	return err
}

func (c *collection) scheduleRestart(cause error) {
	if c.crashed.CompareAndSwap(nil, &crash{cause, time.Now()}) {
		time.AfterFunc(restartPause, c.g.wake.Raise)
	}
}

// errCrashed returns the refusal of a call for a collection that has panicked, or nil if it has not.
func (c *collection) errCrashed() error {
	if crashed := c.crashed.Load(); crashed != nil {
		return failure.Unavailable.Errorf("this gateway is restarting the collection: %v", crashed.err)
	}
	return nil
}

// dueForRestart reports whether the collection has panicked, and its pause is over.
func (c *collection) dueForRestart() bool {
	crashed := c.crashed.Load()
	return crashed != nil && time.Since(crashed.at) >= restartPause
}

// justRestarted reports whether the collection replaced one that panicked a moment ago.
func (c *collection) justRestarted() bool { return c.restarted && time.Since(c.opened) < settling }

// openCollection starts to follow a collection's logs above a view's floor.
func (g *Gateway) openCollection(def *catalog.Collection, v *view.View, restarted bool) *collection {
	c := &collection{g: g, name: def.Name, opened: time.Now(), restarted: restarted}
	c.autoIDs.refilling = make(chan struct{}, 1)
	c.replica, c.logs = g.replicas.Open(def, v.Floor, func(recovered any) { _ = c.abort("following the logs", recovered) })
	c.reader = g.readers.Open(c.replica, func(work string, recovered any) {
		_ = c.abort(work, recovered)
		c.logs.Close()
	})
	return c
}

// memoryBudget is how many more bytes of changes the mirrors may keep for long reads, for views
// that are stuck, and for those that are stuck while no other gateway is up to date.
type memoryBudget struct{ longReads, stuck, lastResort int }

// maintain starts to bring the collection to its newest view, and lets go of old ones.
func (c *collection) maintain(ctx context.Context, id catalog.ID, budget *memoryBudget, adoptions *sync.WaitGroup) {
	defer c.recoverPanic("opening a view", nil)
	failpoint.Panic("gateway/view", c.name)
	if !c.adopting.Load() && c.lacks(c.g.State.View(id)) {
		c.adopting.Store(true)
		adoptions.Go(func() { c.adoptNewest(ctx, id) })
	}
	c.checkDefinition()
	c.takeOverCatchUp(ctx, adoptions)
	budget.longReads -= c.release(budget.longReads)
	c.limitBacklog(budget)
}

// adoptNewest runs on a goroutine of its own, so that no collection waits for another's reads of the store.
func (c *collection) adoptNewest(ctx context.Context, id catalog.ID) {
	defer c.recoverPanic("opening a view", nil)
	select {
	case c.g.adoptions <- struct{}{}:
		defer func() { <-c.g.adoptions }()
	case <-ctx.Done():
		return
	}
	var err error
	if v := c.g.State.View(id); v != nil {
		err = c.adopt(ctx, v)
	}
	if err == nil {
		c.openError.Store(nil)
		defer c.g.wake.Raise() // After a failure, the next tick is soon enough.
	} else if ctx.Err() == nil {
		c.openError.Store(&err)
		c.g.Log.Warn("cannot open a view", "collection", c.name, "error", err)
	}
	c.adopting.Store(false)
}

// keepSampling measures recall until ctx ends, and starts again after a panic.
func (g *Gateway) keepSampling(ctx context.Context) {
	for g.Panics.Catch("", "the sampling of recall", func() { g.readers.TakeSamples(ctx) }) != nil {
		_ = wait.Sleep(ctx, restartPause)
	}
}
