package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// deletesAtOnce keeps up with a bulk load, which makes some fifty files a second.
const deletesAtOnce = 8

// driver runs one collection's planner against the real network, store and clock.
type driver struct {
	ctx        context.Context
	stop       context.CancelFunc
	node       cluster.Node
	collection *catalog.Collection // as it was when the driver started
	views      *view.Ledger
	policy     planner.Policy
	metrics    *metrics
	log        *slog.Logger
	resign     func() // ends this node's term of office
	prepares   protocol.PrepareSender

	changed wait.Signal // the collection's definition or newest view may have changed
	upkeeps chan upkeep
	health  atomic.Pointer[planner.Health] // or nil until run begins
	damaged []string                       // the files that the last planner had yet to mend; run's own

	asks           chan func(*planner.Planner) // from an importRun, or followProgress
	importProgress atomic.Pointer[protocol.ImportProgress]

	undeleted     atomic.Pointer[undeleted] // nil unless the last collection of garbage failed, or left some behind
	erasedThrough atomic.Uint64             // the last timestamp that recordErasure stored
	erasure       erasureProgress
	collectFailed atomic.Bool // it could not even find out what to delete

	dropping bool // Server.finishDrop has been started; guarded by Server.mu
}

// undeleted is why the store has not deleted some old file, and since when that has been so.
type undeleted struct {
	err   error
	since time.Time
}

// noteCollected takes the outcome of a planner.Collect.
func (d *driver) noteCollected(err error) {
	undeletable := errors.Is(err, planner.ErrUndeleted)
	failed := err != nil && !undeletable && !errors.Is(err, planner.ErrHeld) && !errors.Is(err, planner.ErrOrphans)
	d.collectFailed.Store(failed)
	if failed || undeletable {
		d.undeleted.CompareAndSwap(nil, &undeleted{err, time.Now()})
	} else {
		d.undeleted.Store(nil)
	}
}

type upkeep struct {
	protocol.Upkeep
	state chan<- protocol.UpkeepState
}

func newDriver(ctx context.Context, node cluster.Node, c *catalog.Collection, policy planner.Policy, m *metrics, resign func()) *driver {
	ctx, stop := context.WithCancel(ctx)
	return &driver{
		ctx: ctx, stop: stop, node: node, collection: c, views: view.NewLedger(node.Store, c.ID), policy: policy,
		metrics: m, resign: resign, log: node.Log.With("collection", c.Name), changed: wait.NewSignal(), upkeeps: make(chan upkeep),
		asks: make(chan func(*planner.Planner)),
	}
}

// run starts a planner from the newest view, and again whenever a rival wins one or the
// planner panics. A planner holds nothing that the published views do not, so that is always safe.
func (d *driver) run() {
	d.noteNotPlanning(nil)
	for d.ctx.Err() == nil {
		if err := d.plan(); d.ctx.Err() == nil {
			d.log.Warn("starting again from the newest view", "error", err)
			d.noteNotPlanning(err)
		}
		_ = wait.Sleep(d.ctx, retryPause)
	}
}

// noteNotPlanning records that no planner is running. A wait that has begun carries on.
func (d *driver) noteNotPlanning(err error) {
	health := planner.Health{Waiting: time.Now(), Stage: "the coordinator to start from the newest view", Err: err}
	if last := d.health.Load(); last != nil && !last.Waiting.IsZero() {
		health.Waiting = last.Waiting
	}
	d.health.Store(&health)
}

func (d *driver) plan() (err error) {
	defer d.node.Panics.Recover(d.collection.Name, "the planning", &err)
	latest, err := planner.Resume(d.ctx, d.node.Store, d.views, d.damaged, rand.Uint64(), d.log)
	if err != nil {
		return err
	}
	d.node.State.Published(latest) // its publisher may have died before saying so
	if len(latest.Regions) == 0 && latest.Number > 0 {
		// A planner that had not heard of a bulk import would drop the deltas that it needs, which fails it.
		ctx, cancel := context.WithTimeout(d.ctx, storeTimeout)
		_ = d.node.State.Refresh(ctx)
		cancel()
	}
	p := planner.New(time.Now(), planner.Config{
		Collection: d.collection, View: latest, Policy: d.policy,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: d.log,
	})
	d.drive(p)
	d.damaged = slices.Collect(maps.Keys(p.Health().Damaged))
	return fmt.Errorf("view %d is another coordinator's, the store lacks its files or the view before, or a log has been forced", p.View().Number+1)
}

// drive feeds events to p until it is deposed, or the driver is stopped.
func (d *driver) drive(p *planner.Planner) {
	calls := newCalls(d.ctx, d.perform, d.followProgress)
	defer calls.close()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	defer d.metrics.forget(d.collection.RecordName())
	var imports importRunner
	defer imports.close()
	var bases sealBases
	for members := d.inform(p); !p.Deposed(); {
		failpoint.Panic("coordinator/plan", d.collection.Name)
		imports.follow(d, p.Collection())
		p.SetStoreSpace(d.node.StoreDisk.Space())
		actions := p.Step(time.Now())
		if p.CutOff() {
			d.log.Warn("resigning as coordinator, since the query nodes of most zones are alive but do not answer")
			d.resign()
			return
		}
		d.health.Store(new(p.Health()))
		d.metrics.miscounts.Add(float64(actions.Miscounts))
		d.metrics.observe(d.collection.RecordName(), p)
		bases.note(time.Now(), p.View())
		for _, call := range actions.Start {
			if call.Kind == protocol.KindPrepare {
				call.Request = protocol.Prepare{View: *call.Request.(*view.View).Recent(), Couriers: p.Couriers(call.To), Uploading: p.Uploading()}
			}
			known := p.View()
			if call.Kind == protocol.KindSealJob {
				known = bases.choose(time.Now())
			}
			call.Request = protocol.Abridge(call.Request, known)
			calls.start(call)
		}
		for _, id := range actions.Cancel {
			calls.cancel(id)
		}
		timer.Reset(time.Until(actions.Wake))
		select {
		case r := <-calls.results:
			calls.report(r, p)
		case u := <-d.upkeeps:
			u.state <- p.Upkeep(u.Upkeep)
		case ask := <-d.asks:
			ask(p)
		case <-members:
			members = d.inform(p)
		case <-d.changed:
			members = d.inform(p)
		case <-timer.C:
		case <-d.ctx.Done():
			return
		}
	}
}

// inform tells p how the cluster stands, and returns notice of new members.
func (d *driver) inform(p *planner.Planner) <-chan struct{} {
	changed := d.node.Meta.Changed()
	p.SetMembers(d.node.Meta.Members())
	p.AllowOffers(d.node.State.Catalog().Allows(compat.Audited))
	p.AllowFanOut(d.node.State.Catalog().Allows(compat.Retained))
	p.SetDrained(d.node.State.Catalog().Drained)
	p.SetRecordsLengths(d.node.State.Catalog().Allows(compat.Audited))
	if c := d.node.State.Catalog().Get(d.collection.ID); c != nil {
		p.SetCollection(c)
	}
	if v := d.node.State.View(d.collection.ID); v != nil {
		p.Notice(v)
	}
	return changed
}

func (d *driver) perform(ctx context.Context, call planner.Call) (reply any, err error) {
	defer func() { d.metrics.count(call, err) }()
	defer d.node.Panics.Recover(d.collection.Name, "a call for the planning", &err)
	if work, ok := call.Request.(planner.StoreWork); ok {
		switch w := work.(type) {
		case planner.Collect:
			w.AtOnce = deletesAtOnce
			work = w
		case planner.SweepArchive:
			w.AtOnce = deletesAtOnce
			work = w
		case planner.Publish:
			w.Announce = d.node.State.Published
			work = w
		}
		err := work.Do(blob.Impatient(blob.Gently(ctx)), d.node.Store, d.views) // A view may be megabytes, and this node may lead a shard.
		if collect, ok := work.(planner.Collect); ok {
			d.noteCollected(err)
			if err == nil {
				d.recordErasure(ctx, collect)
			}
		}
		return nil, err
	}
	net := d.node.Net
	switch call.Kind {
	case protocol.KindBacklog:
		return invoke(ctx, net, protocol.BacklogMethod, call)
	case protocol.KindPrepare:
		if d.node.State.Catalog().Allows(compat.Retained) {
			return d.prepares.Call(ctx, net, call.To, call.Request.(protocol.Prepare))
		}
		return invoke(ctx, net, protocol.PrepareMethod, call)
	case protocol.KindSealJob:
		return invoke(ctx, net, protocol.SealJobMethod, call)
	case protocol.KindCompactJob:
		return invoke(ctx, net, protocol.CompactJobMethod, call)
	case protocol.KindMergeJob:
		return invoke(ctx, net, protocol.MergeJobMethod, call)
	case protocol.KindCheckpointJob:
		return invoke(ctx, net, protocol.CheckpointJobMethod, call)
	case protocol.KindSeal:
		if call.Request.(protocol.Seal).Segment != "" {
			return invoke(ctx, net, protocol.ArchivingSealMethod, call)
		}
		return invoke(ctx, net, protocol.SealMethod, call)
	case protocol.KindSealOffer:
		return invoke(ctx, net, protocol.SealOfferMethod, call)
	case protocol.KindDeltaOffer:
		return invoke(ctx, net, protocol.DeltaOfferMethod, call)
	case protocol.KindPreload:
		return protocol.PreloadMethod.Call(ctx, net, call.To, *call.Request.(*view.View))
	}
	panic(fmt.Sprintf("coordinator: the planner made a call of kind %d", call.Kind))
}

// invoke makes one of the planner's calls, which are data so that the simulator can answer them too.
func invoke[Request, Reply any](ctx context.Context, net *transport.Network, method protocol.Method[Request, Reply], call planner.Call) (Reply, error) {
	return method.Call(ctx, net, call.To, call.Request.(Request))
}

func (d *driver) upkeep(ctx context.Context, u protocol.Upkeep) (protocol.UpkeepState, error) {
	state := make(chan protocol.UpkeepState, 1)
	select {
	case d.upkeeps <- upkeep{u, state}:
		select {
		case answer := <-state:
			answer.Import = d.importProgress.Load()
			return answer, nil
		case <-time.After(retryPause): // The planner has panicked, or is too busy.
			return protocol.UpkeepState{}, failure.Unavailable.Errorf("the planner of %s did not answer", d.collection.Name)
		}
	case <-d.ctx.Done():
		return protocol.UpkeepState{}, failure.Unavailable.Errorf("%s no longer coordinates %s", d.node.Name, d.collection.Name)
	case <-ctx.Done():
		return protocol.UpkeepState{}, ctx.Err()
	}
}
