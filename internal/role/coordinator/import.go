package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// importPoll is the pause between an import's looks at the planner, and at which index nodes are alive.
const importPoll = 50 * time.Millisecond

var errImportMovedOn = errors.New("the import has been dropped, or another coordinator has advanced it")

// importRun takes a bulk import from any state to its end. It lasts no longer than one planner.
// See docs/design/bulk-import.md.
type importRun struct {
	*driver
	id       int64
	progress protocol.ImportProgress
}

// importRunner starts a planner's imports, one at a time. Only the driver's goroutine uses it.
type importRunner struct {
	id   int64
	stop context.CancelFunc
	done chan struct{}
}

// follow starts the active import of a definition that the planner has been given, unless it has been started.
func (r *importRunner) follow(d *driver, def *catalog.Collection) {
	job := def.ActiveImport()
	if job == nil || job.ID == r.id {
		return
	}
	if r.done != nil {
		select {
		case <-r.done:
		default:
			return
		}
	}
	ctx, stop := context.WithCancel(d.ctx)
	done := make(chan struct{})
	*r = importRunner{job.ID, stop, done}
	go func() {
		(&importRun{driver: d, id: job.ID}).complete(ctx)
		stop()
		close(done)
		d.changed.Raise()
	}()
}

func (r *importRunner) close() {
	if r.done != nil {
		r.stop()
		<-r.done
	}
}

// complete makes attempts until the job has ended. Only a fault of its input fails it.
func (r *importRun) complete(ctx context.Context) {
	for ctx.Err() == nil {
		def, job := r.node.State.Catalog().Import(r.id)
		if job == nil || !job.Active() {
			return
		}
		err := r.advance(ctx, def, *job)
		if failure.CodeOf(err) == failure.Invalid {
			reason := fmt.Sprintf("%.2000s", strings.TrimPrefix(err.Error(), failure.Invalid.Error()+": "))
			err = r.fail(ctx, *job, reason)
		}
		if err != nil && ctx.Err() == nil {
			r.noteObstacle(err)
			r.node.State.Poll()
			_ = wait.Sleep(ctx, retryPause)
		}
	}
}

// fail ends the job. It first has a view published, which deposes any rival that might still add the rows.
func (r *importRun) fail(ctx context.Context, seen catalog.Import, reason string) error {
	var before view.Number
	err := r.ask(ctx, func(p *planner.Planner) {
		before = p.View().Number
		p.EndImport()
	})
	if err == nil && seen.State == catalog.ImportRunning {
		err = r.await(ctx, func(p *planner.Planner) (bool, error) { return p.View().Number > before, nil })
	}
	if err != nil {
		return err
	}
	return r.update(ctx, seen.State, func(job *catalog.Import) {
		if job.Counts != seen.Counts { // A later coordinator may be about to publish, so the next attempt must look again.
			return
		}
		job.End(catalog.ImportFailed, hlc.At(time.Now()))
		job.Reason, job.Counts = reason, catalog.ImportCounts{}
	})
}

// advance takes the job's next step.
func (r *importRun) advance(ctx context.Context, def *catalog.Collection, job catalog.Import) (err error) {
	defer r.node.Panics.Recover(def.Name, "a bulk import", &err)
	if job.State == catalog.ImportPending {
		return r.begin(ctx, def)
	}
	var v *view.View
	if err := r.ask(ctx, func(p *planner.Planner) { v = p.View() }); err != nil {
		return err
	}
	// No region is compacted during an import, so the names of their files show whether it has been published.
	if slices.ContainsFunc(v.Regions, func(region view.Region) bool { return strings.Contains(region.File, r.fileTag()) }) {
		return r.open(ctx, v.Number)
	}
	if err := planner.CheckImport(job, v); err != nil {
		return err
	}
	return r.buildAndPublish(ctx, def, job)
}

// fileTag is in the name of each of the job's files.
func (r *importRun) fileTag() string { return fmt.Sprintf("-import%d-", r.id) }

// begin closes the collection on every gateway, and seals all that they wrote before. That shows
// whether it is empty, and puts every earlier ban in the ledger.
func (r *importRun) begin(ctx context.Context, def *catalog.Collection) error {
	var closed hlc.Timestamp
	for shard := range def.Shards {
		at, err := r.fenceShard(ctx, def, shard)
		if err != nil {
			return failure.Unavailable.Errorf("shard %s has no leader that answers: %v", def.ShardName(shard), err)
		}
		closed = max(closed, at)
	}
	var v *view.View
	err := r.await(ctx, func(p *planner.Planner) (bool, error) {
		v = p.View()
		return p.Upkeep(protocol.Upkeep{Seal: closed}).Sealed && v.Floor >= closed, nil
	})
	if err != nil {
		return err
	}
	if len(v.Regions) > 0 {
		return failure.Invalid.Errorf("rows were written to the collection as the import began, and it must be empty")
	}
	// The floor is a frontier that cannot be undone.
	return r.update(ctx, catalog.ImportPending, func(job *catalog.Import) {
		job.State, job.Base, job.LastRegion = catalog.ImportRunning, max(v.Floor, v.DeltasBegin()), uint32(v.LastRegion)
	})
}

// fenceShard commits def's epoch in a shard's log, and returns a time at or after that entry's.
func (r *importRun) fenceShard(ctx context.Context, def *catalog.Collection, index int) (_ hlc.Timestamp, errs error) {
	shard := catalog.ShardID{Collection: def.ID, Index: index}
	for _, replica := range def.Shards[index].Members {
		ctx, cancel := context.WithTimeout(ctx, protocol.FenceTimeout)
		var backlog protocol.Backlog
		_, err := protocol.FenceMethod.Call(ctx, r.node.Net, replica, protocol.Fence{Shard: shard, Epoch: def.Epoch})
		if err == nil {
			backlog, err = protocol.BacklogMethod.Call(ctx, r.node.Net, replica, protocol.AskBacklog{Shard: shard, After: r.node.State.View(def.ID).Frontier})
		}
		cancel()
		if err == nil {
			return backlog.Newest, nil
		}
		errs = errors.Join(errs, err)
	}
	return 0, errs
}

func (r *importRun) buildAndPublish(ctx context.Context, def *catalog.Collection, job catalog.Import) error {
	b := importBuild{importRun: r, def: def}
	if err := r.ask(ctx, func(p *planner.Planner) { b.job = p.BeginImport() }); err != nil {
		return err
	}
	defer r.ask(ctx, (*planner.Planner).EndImport)
	regions, err := b.run(ctx)
	if err != nil {
		return err
	}
	err = r.updateCatalog(ctx, catalog.ImportRunning, func(_ *catalog.Catalog, def *catalog.Collection) {
		def.ActiveImport().Counts = b.counts
	})
	if err != nil {
		return err
	}
	if len(regions) == 0 {
		return r.open(ctx, 0)
	}
	for i := range regions {
		regions[i].Base = job.Base
	}
	if err := r.ask(ctx, func(p *planner.Planner) { p.PublishImport(job, regions) }); err != nil {
		return err
	}
	return r.await(ctx, (*planner.Planner).ImportPublished)
}

// open completes the job, once a view that has its rows can no longer be undone.
func (r *importRun) open(ctx context.Context, published view.Number) error {
	if err := failpoint.Hit("import/published"); err != nil {
		return err
	}
	if err := r.await(ctx, func(p *planner.Planner) (bool, error) { return p.Settle(published), nil }); err != nil {
		return err
	}
	return r.update(ctx, catalog.ImportRunning, func(job *catalog.Import) {
		job.End(catalog.ImportCompleted, hlc.At(time.Now()))
		job.View = uint64(published)
	})
}

// update edits the job in the catalog, if it is still in a state.
func (r *importRun) update(ctx context.Context, from catalog.ImportState, edit func(*catalog.Import)) error {
	return r.updateCatalog(ctx, from, func(_ *catalog.Catalog, def *catalog.Collection) { edit(def.ActiveImport()) })
}

func (r *importRun) updateCatalog(ctx context.Context, from catalog.ImportState, edit func(*catalog.Catalog, *catalog.Collection)) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return r.node.State.Update(ctx, func(c *catalog.Catalog) error {
		def, job := c.Import(r.id)
		if job == nil || job.State != from {
			return errImportMovedOn
		}
		edit(c, def)
		return nil
	})
}

// ask runs f on the planner's goroutine.
func (r *importRun) ask(ctx context.Context, f func(*planner.Planner)) error {
	finished := make(chan error, 1)
	call := func(p *planner.Planner) {
		err := errors.New("the planner panicked")
		defer func() { finished <- err }()
		f(p)
		err = nil
	}
	select {
	case r.asks <- call:
		return <-finished
	case <-ctx.Done():
		return ctx.Err()
	}
}

// await asks until the answer is true, or an error.
func (r *importRun) await(ctx context.Context, f func(*planner.Planner) (bool, error)) error {
	for {
		var done bool
		var failed error
		if err := r.ask(ctx, func(p *planner.Planner) { done, failed = f(p) }); err != nil {
			return err
		}
		if done || failed != nil {
			return failed
		}
		if err := wait.Sleep(ctx, importPoll); err != nil {
			return err
		}
	}
}

func (r *importRun) noteObstacle(err error) {
	r.log.Warn("a step of a bulk import failed, and will be tried again", "job", r.id, "error", err)
	r.progress.Obstacle = err.Error()
	r.report()
}

func (r *importRun) report() {
	r.progress.Job = r.id
	r.importProgress.Store(new(r.progress))
}
