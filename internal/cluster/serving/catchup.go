package serving

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// catchUpPatience is how long the gateway that opened a restored collection has to finish its catalog.CatchUp
// before the others try. It usually takes tens of milliseconds.
const catchUpPatience = 900 * time.Millisecond

// keepForCatchUp bounds how long an opening that has stalled keeps its relatives' changes in the mirrors.
const keepForCatchUp = time.Minute

// catchUp is this gateway's part in a collection's catalog.CatchUp.
type catchUp struct {
	replayed atomic.Bool // this gateway has applied every delete from before the opening
	running  atomic.Bool
	failure  atomic.Pointer[error] // of this gateway's last attempt, or nil

	// These are Host.Run's own.
	due     time.Time // of the next attempt
	release func()    // ends the keeping of the relatives' changes, or is nil
}

// AdmitReads says that every delete from before a restored collection's opening has been applied to it.
func (r *registry) AdmitReads(id catalog.ID) {
	if c := (*r.open.Load())[id]; c != nil {
		c.catchUp.replayed.Store(true)
	}
}

// awaitCatchUp holds back a read until the collection has the deletes from before its opening.
func (c *Collection) awaitCatchUp(ctx context.Context) error {
	id := c.def.Load().ID
	for deadline := time.Now().Add(readPatience); ; {
		def := c.host.State.Catalog().Get(id)
		if def == nil {
			return ErrDropped
		}
		if !def.CatchingUp() || c.catchUp.replayed.Load() {
			return nil
		}
		c.host.State.Poll()
		if wait.Sleep(ctx, openingPollInterval) != nil || time.Now().After(deadline) {
			return failure.Unavailable.Errorf("collection %q has opened, but may still lack the last deletes in its original; retry, "+
				"and if this lasts run 'tidewater status'", def.Name)
		}
	}
}

// takeOverCatchUp starts the collection's catch-up here if nobody else has finished it in time.
func (c *Collection) takeOverCatchUp(ctx context.Context, helpers *sync.WaitGroup) {
	def, u := c.def.Load(), &c.catchUp
	c.keepRelativesChanges(def)
	if !def.CatchingUp() || u.running.Load() || time.Now().Before(u.due) {
		return
	}
	firstSeen := u.due.IsZero()
	u.due = time.Now().Add(catchUpPatience)
	if firstSeen {
		return
	}
	u.running.Store(true)
	helpers.Go(func() {
		defer u.running.Store(false)
		defer c.RecoverPanic("the end of a restore", nil)
		if err := c.host.CatchUp(ctx, def); err != nil && ctx.Err() == nil {
			u.failure.Store(&err)
			c.host.Log.Warn("cannot finish the opening of a restored collection", "collection", c.name, "error", err)
		}
	})
}

// catchUpProblems says why the collection serves no reads, if this gateway has tried to finish its opening and failed.
func (c *Collection) catchUpProblems() []protocol.Problem {
	def, err := c.def.Load(), c.catchUp.failure.Load()
	if err == nil || !def.CatchingUp() || c.catchUp.replayed.Load() {
		return nil
	}
	return []protocol.Problem{{Kind: "restore_stuck", Detail: fmt.Sprintf("restored collection %q takes writes, but serves no reads: %v", def.Name, *err)}}
}

// keepRelativesChanges has the mirrors keep the deletes that a catch-up may need, while the collection is being opened.
func (c *Collection) keepRelativesChanges(def *catalog.Collection) {
	u := &c.catchUp
	opening := def.CatchingUp() || def.Restoring() && def.Origin.Phase == catalog.RestoreOpening
	if !opening && u.release != nil {
		u.release()
		u.release = nil
	}
	if !opening || u.release != nil {
		return
	}
	all, cluster := c.host.State.Catalog().Collections, c.host.Net.Cluster()
	var ids []catalog.ID
	for _, other := range all {
		if other.ID != def.ID && other.Root(cluster) == def.Origin.Root {
			ids = append(ids, other.ID)
		}
	}
	u.release = sync.OnceFunc(c.host.KeepChanges(ids...))
	time.AfterFunc(keepForCatchUp, u.release)
}
