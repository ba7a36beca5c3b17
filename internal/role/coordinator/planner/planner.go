// Package planner makes the coordinator's decisions about one collection: when
// to seal, what to compact, where regions live, which view to publish next, and
// which files may go.
//
// A Planner does no I/O, starts no goroutine and reads no clock. Step returns
// calls to make, and Done brings their results, so that a simulator can run it
// as the coordinator does.
//
// Invariant: all that must outlive a Planner is in the published views. Any
// work in progress may be abandoned at any moment, at the cost of orphaned files.
package planner

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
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

// Planner plans for one collection, from one goroutine.
type Planner struct {
	collection *catalog.Collection
	view       *view.View // the newest published
	policy     Policy
	rand       *rand.Rand
	log        *slog.Logger

	started, now time.Time
	drained      []transport.Addr
	zones        zone.Map // of every node ever listed, since a rebuilt etcd forgets some for a while
	deposed      bool
	machines     int        // that the cluster's nodes are on
	store        disk.Space // see SetStoreSpace

	calls       calls
	sealing     sealing
	compactions compactions
	merging     merging
	deltaUse    deltaUse
	regions     regions
	alignedTo   *view.View
	aligned     []*region // see knownOfView
	heat        float64   // the sum of regions.heatOf over the view, kept up to date as either changes
	indexers    indexers
	hosts       hosts
	losses      losses
	moving      moving
	publishing  publishing
	collecting  collecting
	damage      map[string]damageReport // by file
	// frontiersAhead is oldest first. See oldFrontier.
	frontiersAhead []frontierSeen
}

// New returns a planner that carries on from c.View.
func New(now time.Time, c Config) *Planner {
	return &Planner{
		collection: c.Collection, view: c.View, policy: c.Policy, rand: c.Rand, log: c.Log,
		started: now, now: now, store: disk.Unlimited, zones: zone.Map{},
		calls:      calls{open: map[CallID]openCall{}, shunned: map[transport.Addr]shunning{}},
		sealing:    sealing{since: now, written: now, newest: c.View.Frontier, leaders: make([]transport.Addr, len(c.Collection.Shards))},
		regions:    regions{},
		damage:     map[string]damageReport{},
		indexers:   indexers{known: map[transport.Addr]*indexNode{}},
		publishing: publishing{changed: c.View.Number},
	}
}

// SetCollection gives the planner a newer definition of its collection.
func (p *Planner) SetCollection(c *catalog.Collection) { p.collection = c }

// SetMembers tells the planner which nodes there are, in a stable order.
func (p *Planner) SetMembers(members []meta.Member) {
	p.machines = meta.Machines(members)
	maps.Copy(p.zones, meta.Zones(members))
	p.indexers.list(members, p.zones)
	p.listHosts(members)
}

// Notice tells the planner of a published view, its own or not. Query nodes
// refuse to prepare a number that is taken, so without this a planner that a
// rival had overtaken would never get as far as the put that deposes it.
func (p *Planner) Notice(v *view.View) {
	if own := p.publishing.final; v.Number > p.view.Number && (own == nil || own.Stamp != v.Stamp) {
		p.deposed = true
	}
}

// Upkeep asks for a seal, a compaction or the mending of files, and says whether the first two have happened.
func (p *Planner) Upkeep(u protocol.Upkeep) protocol.UpkeepState {
	p.noteDamage(u.Damaged)
	p.sealing.want(max(u.Seal, u.Compact), p.view.Frontier)
	p.compactions.wanted = max(p.compactions.wanted, u.Compact)
	older := func(r view.Region) bool { return r.Base < u.Compact }
	return protocol.UpkeepState{
		Sealed:      p.view.Frontier >= u.Seal,
		Compacted:   p.view.Frontier >= u.Compact && !slices.ContainsFunc(p.view.Regions, older),
		PendingRows: p.pendingRows(),
	}
}

// Step decides what to do now. Call it after any other method, and at the time
// that it names.
func (p *Planner) Step(now time.Time) Actions {
	p.now, p.calls.actions.Wake = now, now.Add(time.Hour)
	if !p.deposed {
		p.watchHosts()
		p.watchLag()
		p.watchLosses()
		p.watchDamage()
		p.makeRoom()
		p.discardUnwanted()
		p.compact()
		p.cut()
		p.merge()
		p.move()
		p.propose()
		p.index() // a proposal lets the next wave begin
		p.prepare()
		p.publish()
		p.collect()
		p.hedge()
	}
	actions := p.calls.actions
	p.calls.actions = Actions{}
	return actions
}

// View returns the newest view that the planner knows to be published.
func (p *Planner) View() *view.View { return p.view }

// Deposed reports whether a rival has published. The planner then does no more.
func (p *Planner) Deposed() bool { return p.deposed }

// due reports whether t has come. If not, it sees that Step is called then.
func (p *Planner) due(t time.Time) bool {
	if !p.now.Before(t) {
		return true
	}
	if t.Before(p.calls.actions.Wake) {
		p.calls.actions.Wake = t
	}
	return false
}

func (p *Planner) sealBytes() int { return p.policy.sealBytes(p.collection.Schema.Dim) }

// job returns the common part of a new attempt at a job that began under view born.
func (p *Planner) job(born view.Number) protocol.Job {
	return protocol.Job{
		Dim: p.collection.Schema.Dim, Metric: p.collection.Metric,
		CellRows: p.policy.cellRows(), RegionRows: p.policy.regionRows(), RegionBytes: p.regionBytes(),
		Prefix: view.FilePrefix(p.collection.ID, born, p.rand.Uint64()),
		// A store that can be measured is a folder, and the page cache already holds its new files.
		Offer: p.rushing() && p.store == disk.Unlimited,
	}
}

// birth returns the birth of work that begins now. A view that is on its way to
// the store counts as published, since it is too late to lower its cutoff.
func (p *Planner) birth() view.Number { return cmp.Or(p.publishing.final, p.view).Number }

// oldestWork returns the birth of the oldest unfinished work, or limit if that
// is lower. Such work may yet add files born then, and may be reading the files
// of the view before.
func (p *Planner) oldestWork(limit view.Number) view.Number {
	for _, c := range p.sealing.cuts {
		if !c.proposed {
			limit = min(limit, c.born)
		}
	}
	for _, c := range p.compactions.all {
		if c.cut == nil || !c.cut.proposed {
			limit = min(limit, c.born)
		}
	}
	if m := &p.merging; m.running && !m.proposed {
		limit = min(limit, m.born)
	}
	return limit
}
