package serving

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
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

// RecoverPanic turns a panic into an error in *err, unless err is nil, and has the collection
// restarted. It must be deferred directly.
func (c *Collection) RecoverPanic(work string, err *error) {
	recovered := recover()
	if recovered == nil {
		return
	}
	cause := c.abort(work, recovered)
	if err != nil {
		*err = cause
	}
	c.Logs.Close()
}

// abort stops the collection from being used, and schedules its restart.
func (c *Collection) abort(work string, recovered any) error {
	err := c.host.Panics.Report(c.name, work, recovered)
	c.scheduleRestart(err)
	return err
}

func (c *Collection) scheduleRestart(cause error) {
	if c.crashed.CompareAndSwap(nil, &crash{cause, time.Now()}) {
		time.AfterFunc(restartPause, c.host.wake.Raise)
	}
}

// errCrashed returns the refusal of a call for a collection that has panicked, or nil if it has not.
func (c *Collection) errCrashed() error {
	if crashed := c.crashed.Load(); crashed != nil {
		return failure.Unavailable.Errorf("this gateway is restarting the collection: %v", crashed.err)
	}
	return nil
}

// dueForRestart reports whether the collection has panicked, and its pause is over.
func (c *Collection) dueForRestart() bool {
	crashed := c.crashed.Load()
	return crashed != nil && time.Since(crashed.at) >= restartPause
}

// justRestarted reports whether the collection replaced one that panicked a moment ago.
func (c *Collection) justRestarted() bool { return c.restarted && time.Since(c.opened) < settling }

// openCollection starts to follow a collection's logs above a view's floor, or to poll the nodes that do.
func (h *Host) openCollection(def *catalog.Collection, v *view.View, restarted bool) *Collection {
	c := &Collection{host: h, name: def.RecordName(), opened: time.Now(), restarted: restarted}
	c.autoIDs.refilling = make(chan struct{}, 1)
	c.def.Store(def)
	var finisher readreplica.Finisher
	if h.modes.mode() == modeRemote {
		c.remote = h.remotes.Open(def)
		c.Logs, finisher = c.remote, c.remote
	} else {
		c.replica, c.logs = h.replicas.Open(def, v.Floor, func(recovered any) { _ = c.abort("following the logs", recovered) })
		c.Logs, finisher = c.logs, c.replica
	}
	c.reader = h.readers.Open(finisher, func(work string, recovered any) {
		_ = c.abort(work, recovered)
		c.Logs.Close()
	})
	if c.remote != nil {
		c.reader.Calibrator().JoinPool(rand.Uint64() | 1)
		c.remote.Start(c)
	}
	return c
}

// memoryBudget is how many more bytes of changes the mirrors may keep for long reads, for views
// that are stuck, and for those that are stuck while no other gateway is up to date.
type memoryBudget struct{ longReads, stuck, lastResort int }

// maintain starts to bring the collection to its newest view, and lets go of old ones.
func (c *Collection) maintain(ctx context.Context, id catalog.ID, budget *memoryBudget, adoptions *sync.WaitGroup) {
	defer c.RecoverPanic("opening a view", nil)
	failpoint.Panic("gateway/view", c.name)
	if !c.adopting.Load() && c.lacks(c.host.State.View(id)) {
		c.adopting.Store(true)
		adoptions.Go(func() { c.adoptNewest(ctx, id) })
	}
	c.checkDefinition()
	if c.host.modes.gateway {
		c.takeOverCatchUp(ctx, adoptions)
	}
	budget.longReads -= c.release(budget.longReads)
	if c.remote != nil {
		c.checkRemoteView()
	} else {
		c.limitBacklog(budget)
	}
}

// adoptNewest runs on a goroutine of its own, so that no collection waits for another's reads of the store.
func (c *Collection) adoptNewest(ctx context.Context, id catalog.ID) {
	defer c.RecoverPanic("opening a view", nil)
	select {
	case c.host.adoptions <- struct{}{}:
		defer func() { <-c.host.adoptions }()
	case <-ctx.Done():
		return
	}
	var err error
	if v := c.host.State.View(id); v != nil {
		err = c.adopt(ctx, v)
	}
	if err == nil {
		c.openError.Store(nil)
		defer c.host.wake.Raise() // After a failure, the next tick is soon enough.
	} else if ctx.Err() == nil {
		c.openError.Store(&err)
		c.host.Log.Warn("cannot open a view", "collection", c.name, "error", err)
	}
	c.adopting.Store(false)
}

// keepSampling measures recall until ctx ends, and starts again after a panic.
func (h *Host) keepSampling(ctx context.Context, takeSamples func(context.Context)) {
	for h.Panics.Catch("", "the sampling of recall", func() { takeSamples(ctx) }) != nil {
		_ = wait.Sleep(ctx, restartPause)
	}
}
