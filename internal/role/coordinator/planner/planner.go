// Package planner makes the coordinator's decisions about one collection: when
// to seal, what to compact, where regions live, which view to publish next, and
// which files may go.
//
// A Planner does no I/O, starts no goroutine and reads no clock. Step returns
// calls to make, and Done brings their results, so that a simulator can run it
// as the coordinator does.
//
// Each kind of work is a type that owns its state. The sealer, the merger, the checkpointer, the placer,
// the archiver and the garbage collector propose edits to one publisher, which drafts the next view
// from them. A compaction is committed by a seal, which finds regions for the rows
// that it evicted. Which region to compact is a pure function: see pickCompactions.
//
// Invariant: all that must outlive a Planner is in the published views. Any
// work in progress may be abandoned at any moment, at the cost of orphaned files.
package planner

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Config is what a Planner starts from.
type Config struct {
	Collection *catalog.Collection
	View       *view.View // the newest published, as Resume returns it
	Policy     Policy
	// Rand names files and stamps views, so no two planners may share a seed.
	Rand *rand.Rand
	Log  *slog.Logger
}

// Planner plans for one collection, from one goroutine. It only connects its parts, and runs them in order.
type Planner struct {
	*env

	// What is known of the cluster and the collection.
	calls   *dispatcher
	ingest  *ingest
	stats   *regionStats
	damage  *damageReports
	nodes   *queryNodes
	workers *workerPool

	// The background work.
	sealer       *sealer
	compactor    *compactor
	merger       *merger
	checkpointer *checkpointer
	placer       *placer
	gc           *collector
	importer     *importer
	archiver     *archiver
	sweeper      *archiveSweeper

	publisher *publisher
}

// New returns a planner that carries on from c.View.
func New(now time.Time, c Config) *Planner {
	e := &env{
		collection: c.Collection, view: c.View, policy: c.Policy, rand: c.Rand, log: c.Log,
		started: now, now: now, store: disk.Unlimited, zones: zone.Map{},
	}
	p := &Planner{env: e}
	p.calls = &dispatcher{env: e, open: map[CallID]openCall{}, ejected: map[transport.Addr]ejection{}}
	p.ingest = &ingest{env: e, written: now, newest: c.View.Frontier}
	p.stats = &regionStats{env: e, byFile: map[string]*region{}}
	p.damage = &damageReports{env: e, stats: p.stats, byFile: map[string]damageReport{}}
	p.nodes = &queryNodes{env: e, calls: p.calls, ingest: p.ingest, stats: p.stats, damage: p.damage}
	p.workers = &workerPool{env: e, calls: p.calls, ingest: p.ingest, nodes: p.nodes, known: map[transport.Addr]*indexNode{}}

	p.gc = &collector{env: e, calls: p.calls, ingest: p.ingest, damage: p.damage, workers: p.workers}
	p.placer = &placer{env: e, calls: p.calls, ingest: p.ingest, stats: p.stats, nodes: p.nodes}
	p.compactor = &compactor{
		env: e, calls: p.calls, ingest: p.ingest, stats: p.stats, damage: p.damage,
		nodes: p.nodes, workers: p.workers, placer: p.placer, gc: p.gc,
	}
	p.checkpointer = &checkpointer{env: e, calls: p.calls, ingest: p.ingest, stats: p.stats, workers: p.workers, compactor: p.compactor, gc: p.gc}
	p.merger = &merger{env: e, calls: p.calls, ingest: p.ingest, workers: p.workers, compactor: p.compactor, checkpointer: p.checkpointer}
	p.sweeper = &archiveSweeper{env: e, calls: p.calls, gc: p.gc, runs: map[view.RunID]hlc.Timestamp{}}
	p.archiver = &archiver{env: e, ingest: p.ingest, sweeper: p.sweeper}
	p.sealer = &sealer{
		env: e, calls: p.calls, ingest: p.ingest, stats: p.stats, damage: p.damage, workers: p.workers, compactor: p.compactor, gc: p.gc,
		archiver: p.archiver, since: now, leaders: make([]transport.Addr, len(c.Collection.Shards)),
		sealers: make([]transport.Addr, len(c.Collection.Shards)),
	}
	p.importer = &importer{env: e}
	p.publisher = &publisher{
		env: e, calls: p.calls, ingest: p.ingest, nodes: p.nodes, sealer: p.sealer, placer: p.placer, importer: p.importer,
		archiver: p.archiver, editors: []editor{p.placer, p.merger, p.checkpointer, p.sealer, p.importer, p.archiver, p.gc}, changed: c.View.Number,
	}

	p.calls.succeeded, p.calls.slowly = p.workers.noteSuccess, p.ingest.noteSlowUpload
	p.placer.compacting = p.compactor.inputs
	p.workers.compactions = func() int { return len(p.compactor.all) }
	p.workers.debtPressure = p.compactor.pressure
	p.archiver.pending = func() []*interval { return p.sealer.intervals }
	p.gc.earliestArchived = p.sweeper.earliest
	p.archiver.editPublished()
	p.sealer.want(c.Collection.Naming.Settled)
	for _, r := range c.View.Archive.Runs {
		p.sweeper.note(r.ID, r.After)
	}
	return p
}

// SetCollection gives the planner a newer definition of its collection. After a forced recovery, the seals under way may
// have writes that were given up. Those must not appear later, so all work begins again.
func (p *Planner) SetCollection(c *catalog.Collection) {
	if len(p.sealer.intervals) > 0 && !c.HasForcesOf(p.collection) {
		p.publisher.deposed = true
	}
	if c.Naming.Settled > p.collection.Naming.Settled {
		p.sealer.want(c.Naming.Settled)
	}
	p.collection = c
}

// Collection returns the newest definition that the planner has been given.
func (p *Planner) Collection() *catalog.Collection { return p.collection }

// SetMembers tells the planner which nodes there are, in a stable order.
func (p *Planner) SetMembers(members []meta.Member) {
	p.machines = meta.Machines(members)
	maps.Copy(p.zones, meta.Zones(members))
	p.workers.list(members)
	p.nodes.list(members)
}

// Notice tells the planner of a published view, its own or not. Query nodes
// refuse to prepare a number that is taken, so without this a planner that a
// rival had overtaken would never get as far as the put that deposes it.
func (p *Planner) Notice(v *view.View) {
	if own := p.final; v.Number > p.view.Number && (own == nil || own.Stamp != v.Stamp) {
		p.publisher.deposed = true
	}
}

// Upkeep asks for a seal, a compaction or the repair of files, and says whether the first two have happened.
func (p *Planner) Upkeep(u protocol.Upkeep) protocol.UpkeepState {
	p.damage.report(u.Damaged)
	p.sealer.want(max(u.Seal, u.Compact))
	p.compactor.want(u.Compact)
	older := func(r view.Region) bool { return r.Base < u.Compact }
	pending, overdue := p.compactor.pendingRows()
	v := p.publisher.confirmed()
	return protocol.UpkeepState{
		Sealed:      v.Frontier >= u.Seal,
		Compacted:   v.Frontier >= u.Compact && !slices.ContainsFunc(v.Regions, older),
		PendingRows: pending, OverdueRows: overdue, SealsLate: p.ingest.sealsLate(),
	}
}

// Step decides what to do now. Call it after any other method, and at the time
// that it names.
func (p *Planner) Step(now time.Time) Actions {
	p.now, p.wake = now, now.Add(time.Hour)
	if !p.Deposed() {
		p.nodes.watch()
		p.damage.expire()
		p.compactor.makeRoom()
		p.gc.discardUnwanted()

		if p.compactor.promoteLoaded() {
			p.sealer.pollNow()
		}
		if !p.collection.Importing() { // A new coordinator must be able to recognise the imported files.
			p.compactor.compact()
		}
		p.sealer.poll()
		p.checkpointer.checkpoint()
		p.merger.merge()
		p.placer.move()

		p.publisher.propose()
		p.sealer.index() // A draft lets the next batch begin.
		p.nodes.prepare(p.sealer.loadable())
		p.publisher.publish()

		p.gc.collect(p.publisher.oldestWork(p.view.Oldest + 1))
		p.sweeper.sweep()
		p.calls.hedge()
	}
	actions := p.calls.takeActions()
	actions.Wake, actions.Miscounts = p.wake, p.miscounts
	p.miscounts = 0
	return actions
}

// View returns the newest view that the planner knows to be published.
func (p *Planner) View() *view.View { return p.view }

// Deposed reports whether a rival has published, or the planner's work is otherwise void. The planner then does no more.
func (p *Planner) Deposed() bool { return p.publisher.deposed }

// SetDrained tells the planner which nodes the operator wants emptied.
func (p *Planner) SetDrained(nodes []transport.Addr) {
	if !slices.Equal(nodes, p.drained) {
		p.drained = nodes
		p.placer.review()
	}
}

// SetRecordsLengths says whether the cluster's version lets a view hold its regions' view.Lengths.
func (p *Planner) SetRecordsLengths(allowed bool) { p.recordsLengths = allowed }

// SetStoreSpace describes the disk under the object store, if that is a folder.
func (p *Planner) SetStoreSpace(s disk.Space) { p.store = s }

// Done brings a call's result: its error, or the reply that package protocol
// lists for its kind, by value.
func (p *Planner) Done(now time.Time, id CallID, reply any, err error) {
	if call, ok := p.calls.open[id]; ok {
		delete(p.calls.open, id)
		p.now = now
		call.done(reply, err)
	}
}

// CutOff reports whether the planner seems to be on the smaller side of a partition between zones,
// although etcd has yet to depose it. It then gives up on no node and proposes no view, since it would
// move every region to its own zone, where most gateways cannot reach them. Another node should coordinate.
func (p *Planner) CutOff() bool { return p.nodes.cutOff }

// Misplaced returns how many regions have yet to reach the owners that are wanted for them.
func (p *Planner) Misplaced() int { return len(p.placer.wanted) }

// DebtRows returns how many rows are in the regions that writes have made due for compaction.
func (p *Planner) DebtRows() int { return p.compactor.currentDebt().rows }

// InsertLimit returns the bytes a second to which inserts are being slowed, or 0.
func (p *Planner) InsertLimit() int { return p.sealer.throttle.limit }

// UnsealedChanges returns about how many writes and deletes lie above the frontier.
func (p *Planner) UnsealedChanges() int { return p.sealer.unsealedChanges() }
