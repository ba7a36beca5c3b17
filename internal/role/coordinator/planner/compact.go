package planner

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// jobsPerIndexer bounds the compaction jobs running on a node of four cores or more.
	jobsPerIndexer = 6
	// inputPerMachine bounds the bytes of the regions being compacted, from the start of a job until
	// its view. A job holds its input about three times, and query nodes hold input and output together.
	inputPerMachine = 512 << 20
	// jobsPerUrgency is how quickly compaction stops giving way as regions fall overdue.
	jobsPerUrgency = 4
	// searchedAbove is the probes a second on each query node, about 5% of a core,
	// from which compaction gives way to searches. A probe of wide rows counts for several.
	searchedAbove = 20_000
	// waitingPerJob bounds the finished ones that wait for a seal, whose outputs
	// take memory on query nodes beside their inputs.
	waitingPerJob = 3
	// secondLoadWait is how long a compaction's output, once one owner has loaded
	// it, waits for the others. Its input serves meanwhile, so it can be patient.
	secondLoadWait = 3 * time.Second
	// swampedAt is how many compactions' outputs a node may be loading before it is spared more.
	swampedAt = 2
	// scanEvery spaces out looks for due regions in a large cluster, where each takes 3 ms
	// and a thousand answers a second would each bring one.
	scanEvery = 250 * time.Millisecond
)

// compactions is the state of the rewriting of regions.
type compactions struct {
	all       []*compaction
	wanted    hlc.Timestamp // by Upkeep: no region's base may be older
	notBefore time.Time
	backoff   backoff
	credit    float64                // bytes that may be rewritten early; see earnCredit
	loads     map[transport.Addr]int // of outputs, committed or not, that each owner has yet to finish
	placing   placing
	// closed has the base files of the regions that have lately stopped taking rows, being
	// damaged or overgrown, and the frontier of the proposed view in which each did.
	closed map[string]hlc.Timestamp
}

// compaction goes from its job, to the loading of its outputs, to a seal job
// that finds places for its remnant, to a view. Seals carry on meanwhile.
type compaction struct {
	born  view.Number
	at    hlc.Timestamp // the frontier of the view that it works from
	input view.Region
	live  int // the input's rows then, as an owner counted them, or -1
	// untraced has the files to whose centroids it traces none of its own, and tracesNone says that those are all.
	untraced   []string
	tracesNone bool

	prefixes []string // of every attempt at its job
	finished bool
	outputs  []view.Region
	remnant  view.Region
	loading  []transport.Addr // owners that have yet to answer
	loaded   []transport.Addr
	since    time.Time // when each output had a loaded copy
	ready    bool
	cut      *cut // that commits it
}

func (s *compactions) inputs() map[view.RegionID]bool {
	busy := map[view.RegionID]bool{}
	for _, c := range s.all {
		busy[c.input.ID] = true
	}
	return busy
}

func (p *Planner) forgetCompactions(of *cut) {
	p.compactions.all = slices.DeleteFunc(p.compactions.all, func(c *compaction) bool { return c.cut == of })
}

// compact moves compactions along, and starts the most urgent if there is room.
func (p *Planner) compact() {
	s := &p.compactions
	running := 0
	awaited := func(owner transport.Addr) bool { return !p.passedOver(owner) }
	for _, c := range s.all {
		if !c.finished {
			running++
		} else if !c.ready && !c.since.IsZero() && (!slices.ContainsFunc(c.loading, awaited) || p.due(c.since.Add(secondLoadWait))) {
			c.ready, p.sealing.nextPoll = true, p.now
			s.backoff.reset()
		}
	}
	room := min(p.compactionSlots()-running, (1+waitingPerJob)*jobsPerIndexer*len(p.crew())-len(s.all))
	if s.backoff.failing() {
		room = min(room, 1-running)
	}
	if room <= 0 || p.cannotWrite() || len(p.healthy()) == 0 || !p.due(s.notBefore) {
		return
	}
	if p.steady() {
		s.notBefore = p.now.Add(scanEvery)
	}
	due, urgency := p.dueRegions()
	// A node that is being searched rations its loading of wide rows. If outputs came faster
	// than that it would never have a view whole, and old regions would pile up everywhere.
	if vector.Breadth(p.collection.Schema.Dim) > 1 && p.searched() {
		due = slices.DeleteFunc(due, s.swamps)
	}
	room = min(room, p.pace(urgency)-running)
	for i := 0; i < len(due) && room > 0 && p.hasMemoryFor(due[i]); i++ {
		if !p.hasRoom(p.compactionBytes(due[i])) && !p.freesRoom(due[i]) {
			p.due(p.now.Add(roomCheckEvery))
		} else if !p.awaitsLender(due[i]) {
			p.beginCompaction(due[i])
			room--
		}
	}
}

// hasMemoryFor reports whether r may be compacted beside the regions that already are.
func (p *Planner) hasMemoryFor(r view.Region) bool {
	bytes := r.Size()
	for _, c := range p.compactions.all {
		bytes += c.input.Size()
	}
	return len(p.compactions.all) == 0 || bytes <= inputPerMachine*p.machines
}

// pace returns how many jobs should run at once. While the collection is being
// searched they trickle, since each also takes the query nodes' time to load its
// output, and they speed up only as the most urgent region falls overdue.
func (p *Planner) pace(urgency float64) int {
	perIndexer := float64(jobsPerIndexer)
	if p.searched() {
		perIndexer = min(perIndexer, 0.5+jobsPerUrgency*math.Floor(8*(urgency-1))/8)
	}
	return int(math.Ceil(perIndexer * float64(len(p.crew()))))
}

func (p *Planner) searched() bool {
	heat := p.heat * float64(vector.Breadth(p.collection.Schema.Dim))
	return heat > searchedAbove*float64(min(len(p.hosts.all), manyHosts))
}

// swamps reports whether an owner of r has enough outputs to load already.
func (s *compactions) swamps(r view.Region) bool {
	return slices.ContainsFunc(r.Owners, func(owner transport.Addr) bool { return s.loads[owner] >= swampedAt })
}

func (p *Planner) beginCompaction(input view.Region) {
	v := p.view
	c := &compaction{born: p.birth(), at: v.Frontier, input: input, live: -1}
	known := p.regions.of(input)
	c.untraced, c.tracesNone = p.untracedFiles(known), known.outdated
	disputed := known.disputed
	if known.stamp == v.Stamp && !disputed {
		c.live = known.live
	}
	p.compactions.all = append(p.compactions.all, c)
	p.spendCredit(input)
	p.send(&errand{
		nodes: p.idlest(), kind: protocol.KindCompactJob,
		patience: allow(10*time.Second, 4*input.Size()),
		standIns: func() []transport.Addr {
			if !p.threatensSeals(c) {
				return nil
			}
			return p.readyIndexers()
		},
		request: func() any {
			job := p.job(c.born)
			c.prefixes = append(c.prefixes, job.Prefix)
			damaged := slices.AppendSeq(slices.Clone(c.untraced), maps.Keys(p.damage))
			slices.Sort(damaged)
			return protocol.CompactJob{Job: job, View: v, Input: input.ID, Disputed: disputed, Damaged: slices.Compact(damaged)}
		},
		done: func(_, reply any, err error) {
			if err == nil {
				p.noteDamage(reply.(protocol.Compacted).Damaged)
			}
			if err == nil && known.disputed != disputed {
				err = errors.New("its owners have disagreed since it began")
			}
			if err == nil {
				if err = c.finish(reply.(protocol.Compacted)); err != nil {
					p.calls.actions.Miscounts++
				}
			}
			if err != nil {
				p.dropCompaction(c, err)
				return
			}
			p.loadOutputs(c)
		},
	})
}

// finish takes a job's result, if it accounts for every row.
func (c *compaction) finish(result protocol.Compacted) error {
	out := result.Rows()
	// Merging deltas drops dead rows too, so the job may not meet all of Added.
	if in := out + result.Dropped; in < c.input.Rows || in > c.input.Rows+c.input.Added {
		return fmt.Errorf("%d+%d rows went in, but %d came out and %d were dropped", c.input.Rows, c.input.Added, out, result.Dropped)
	}
	if c.live >= 0 && out != c.live {
		return fmt.Errorf("a query node serves %d rows, but %d came out", c.live, out)
	}
	c.finished, c.outputs, c.remnant = true, result.Regions, result.Remnant
	return nil
}

// loadOutputs places a finished job's outputs, and has their owners load them.
// They must be loaded somewhere in any case, so here a change of owner is free.
func (p *Planner) loadOutputs(c *compaction) {
	layout := p.layoutWithout(c)
	wanted := p.copiesFor(*p.view.Region(c.input.ID))
	for i := range c.outputs {
		r := &c.outputs[i]
		before := p.view.Region(c.input.ID).Owners
		r.Owners = before
		each := max(copies, wanted/len(c.outputs))
		r.Owners = p.completeOwners(layout.Place(p.placeable(*r, each)), before, each)
		if len(before) == 1 && slices.ContainsFunc(r.Owners, p.lacksRoom) && slices.Contains(p.healthy(), before[0]) {
			r.Owners = before // A region that is waiting for room does not gain its second copy this way either.
		}
	}
	shares := view.Shares(c.outputs)
	c.loading = slices.Sorted(maps.Keys(shares))
	if p.compactions.loads == nil {
		p.compactions.loads = map[transport.Addr]int{}
	}
	loads := p.compactions.loads
	for _, owner := range c.loading {
		loads[owner]++
		p.preload(owner, 0, shares[owner], func(err error) {
			if loads[owner]--; loads[owner] == 0 {
				delete(loads, owner)
			}
			c.loading = slices.DeleteFunc(c.loading, func(o transport.Addr) bool { return o == owner })
			if err == nil {
				c.loaded = append(c.loaded, owner)
			}
			p.checkLoaded(c, err)
		})
	}
	p.checkLoaded(c, failure.Unavailable.Errorf("there is no query node"))
}

// checkLoaded notes when every output has a loaded copy, or never will.
func (p *Planner) checkLoaded(c *compaction, why error) {
	lacking := slices.ContainsFunc(c.outputs, func(r view.Region) bool {
		return !slices.ContainsFunc(r.Owners, func(o transport.Addr) bool { return slices.Contains(c.loaded, o) })
	})
	if !lacking && c.since.IsZero() {
		c.since = p.now
	} else if lacking && len(c.loading) == 0 {
		p.dropCompaction(c, why)
	}
}

// placing is the layout on which outputs were last placed. Making one takes a pass over every
// region, so a large cluster, where many jobs finish each second, uses it for several.
type placing struct {
	layout  *placement.Layout
	nodes   []transport.Addr
	regions []view.RegionID // the view's when it was made, which are its first
	made    time.Time
}

// layoutWithout returns the layout as it will be after the finished compactions, less the outputs of one.
func (p *Planner) layoutWithout(c *compaction) *placement.Layout {
	s, nodes := &p.compactions.placing, p.healthy()
	_, listed := slices.BinarySearch(s.regions, c.input.ID)
	if !listed || !p.large() || !slices.Equal(nodes, s.nodes) || p.now.Sub(s.made) >= reviewEvery {
		regions := slices.Clip(p.view.Regions)
		*s = placing{nodes: nodes, regions: make([]view.RegionID, len(regions)), made: p.now}
		for i := range regions {
			s.regions[i] = regions[i].ID
		}
		for _, other := range p.compactions.all {
			if other != c {
				regions = append(regions, other.outputs...)
			}
		}
		s.layout = p.layout(regions)
	}
	for _, other := range p.compactions.all {
		if i, listed := slices.BinarySearch(s.regions, other.input.ID); listed && other.finished {
			s.layout.Remove(i)
		}
	}
	return s.layout
}

func (p *Planner) dropCompaction(c *compaction, err error) {
	s := &p.compactions
	s.all = slices.DeleteFunc(s.all, func(other *compaction) bool { return other == c })
	s.notBefore = p.now.Add(retryPause)
	if !errors.Is(err, failure.Overloaded) {
		p.log.Warn("compaction failed", "region", c.input.ID, "error", err)
		p.regions.of(c.input).failure = err
		p.regions.of(c.input).notBefore = p.now.Add(shunTime) // others get their turn
		s.notBefore = p.now.Add(s.backoff.next())
		p.noteOrphans()
		p.discardJobs(c.prefixes)
	}
}
