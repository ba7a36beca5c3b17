package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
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
	// secondLoadWait is how long a compaction's output, once one owner has loaded
	// it, waits for the others. Its input serves meanwhile, so it can be patient.
	secondLoadWait = 3 * time.Second
	// swampedAt is how many compactions' outputs a node may be loading before it is spared more.
	swampedAt = 2
	// scanEvery spaces out looks for due regions in a large cluster, or among manyRegions. Each
	// takes 3 ms at 8,000 regions, and hundreds of answers a second would each bring one.
	scanEvery, manyRegions = 250 * time.Millisecond, 2000
)

// compactor rewrites regions. It hands each finished compaction to the sealer, which commits it.
type compactor struct {
	*env
	calls   *dispatcher
	ingest  *ingest
	stats   *regionStats
	damage  *damageReports
	nodes   *queryNodes
	workers *workerPool
	placer  *placer
	gc      *collector

	all                   []*compaction
	wanted                hlc.Timestamp // by Upkeep: no region's base may be older
	notBefore             time.Time
	scanned               *view.View // at the last look for due regions
	scannedAt             time.Time
	backoff               backoff
	surge                 surge
	debt                  debt // see currentDebt
	budget, erasureBudget pacer
	credit                float64                // bytes that may be rewritten early; see earnCredit
	heldCredit            float64                // earned by compactions, and not yet released by writes
	loads                 map[transport.Addr]int // of outputs, committed or not, that each owner has yet to finish
	// frontiersAhead is oldest first. See oldFrontier.
	frontiersAhead []frontierSeen
	// closed has the base files of the regions that have lately stopped taking rows, being
	// damaged or overgrown, and the frontier of the proposed view in which each did.
	closed map[string]hlc.Timestamp
}

// compaction goes from its job, to the loading of its outputs, to a seal job
// that finds places for its remnant, to a view. Seals carry on meanwhile.
type compaction struct {
	createdIn view.Number
	at        hlc.Timestamp // the frontier of the view that it works from
	input     view.Region
	live      int // the input's rows then, as an owner counted them, or -1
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
	interval *interval // that commits it
}

func (c *compactor) inputs() map[view.RegionID]bool {
	busy := map[view.RegionID]bool{}
	for _, task := range c.all {
		busy[task.input.ID] = true
	}
	return busy
}

// want asks that no region's base be older than t.
func (c *compactor) want(t hlc.Timestamp) { c.wanted = max(c.wanted, t) }

// forgetFutureWant drops the part of a request that lies beyond the frontier.
func (c *compactor) forgetFutureWant() { c.wanted = min(c.wanted, c.view.Frontier) }

// oldestSnapshot returns the earliest frontier that a compaction in progress works from, or limit if that is lower.
func (c *compactor) oldestSnapshot(limit hlc.Timestamp) hlc.Timestamp {
	for _, task := range c.all {
		limit = min(limit, task.at)
	}
	return limit
}

// promoteLoaded makes the compactions whose outputs are loaded ready to commit, and reports whether there were any.
func (c *compactor) promoteLoaded() (promoted bool) {
	awaited := func(owner transport.Addr) bool { return !c.nodes.passedOver(owner) }
	for _, task := range c.all {
		if task.ready || task.since.IsZero() {
			continue
		}
		if !slices.ContainsFunc(task.loading, awaited) || c.reachedOrWake(task.since.Add(secondLoadWait)) {
			task.ready, promoted = true, true
			c.backoff.reset()
		}
	}
	return promoted
}

// running counts the compactions whose jobs have not finished.
func (c *compactor) running() (n int) {
	for _, task := range c.all {
		if !task.finished {
			n++
		}
	}
	return n
}

// compact starts as many of the due compactions as the slots and the budgets allow.
func (c *compactor) compact() {
	c.advanceBudgets()
	c.watchLoad()
	free := c.freeSlots()
	if free <= 0 || c.ingest.cannotWrite() || len(c.nodes.healthy()) == 0 || !c.reachedOrWake(c.notBefore) {
		return
	}
	if c.workers.steady() {
		c.notBefore = c.now.Add(scanEvery)
	}
	// A new view is looked at at once, while the owners' last reports are still of that view and not of the next draft.
	if c.ingest.searched && len(c.view.Regions) > manyRegions && c.scanned == c.view && !c.reachedOrWake(c.scannedAt.Add(scanEvery)) {
		return
	}
	c.scanned, c.scannedAt = c.view, c.now
	due := c.dueRegions()
	free = c.beginErasures(due, free)
	busy := c.inputs()
	due = slices.DeleteFunc(due, func(next candidate) bool { return busy[next.region.ID] })
	for _, next := range due {
		if free == 0 || !c.hasMemoryFor(*next.region) || !next.urgent && c.yieldsToSeals() {
			return
		}
		budgeted := c.budgeted(next)
		if budgeted && !c.reachedOrWake(c.budget.freeAt()) {
			return
		}
		if !c.tryBegin(next) {
			continue
		}
		free--
		if budgeted {
			c.budget.owed += float64(liveBytes(next.region, next.stats))
		}
	}
}

// beginErasures spends erasure's own budget, and returns how many of the free slots are left. It goes
// before all other compactions, and by age instead of score, so that no amount of debt can delay it.
func (c *compactor) beginErasures(due []candidate, free int) int {
	erasures := slices.DeleteFunc(slices.Clone(due), func(next candidate) bool { return !next.erases })
	slices.SortStableFunc(erasures, func(a, b candidate) int { return cmp.Compare(a.region.Base, b.region.Base) })
	for _, next := range erasures {
		if free == 0 || !c.reachedOrWake(c.erasureBudget.freeAt()) {
			break
		}
		if !c.hasMemoryFor(*next.region) {
			return 0 // Smaller regions must not keep taking the memory that it waits for.
		}
		if c.tryBegin(next) {
			c.erasureBudget.owed += float64(liveBytes(next.region, next.stats))
			free--
		}
	}
	return free
}

// tryBegin starts a compaction, unless the store or the region's owners are not ready for it.
func (c *compactor) tryBegin(next candidate) bool {
	r := *next.region
	if !c.hasRoom(c.compactionBytes(r)) && !c.freesRoom(r) {
		c.wakeAt(c.now.Add(roomCheckEvery))
		return false
	}
	// A node that is being searched rations its loading of wide rows. If outputs came faster
	// than that it would never have a view whole, and old regions would pile up everywhere.
	rationed := c.ingest.searched && vector.Breadth(c.collection.Schema.Dim) > 1
	if rationed && c.swamps(r) || c.awaitsLender(r) {
		return false
	}
	c.begin(r)
	return true
}

// hasMemoryFor reports whether r may be compacted beside the regions that already are.
func (c *compactor) hasMemoryFor(r view.Region) bool {
	bytes := r.Size()
	for _, task := range c.all {
		bytes += task.input.Size()
	}
	return len(c.all) == 0 || bytes <= inputPerMachine*c.machines
}

// swamps reports whether an owner of r has enough outputs to load already.
func (c *compactor) swamps(r view.Region) bool {
	return slices.ContainsFunc(r.Owners, func(owner transport.Addr) bool { return c.loads[owner] >= swampedAt })
}

func (c *compactor) begin(input view.Region) {
	v := c.view
	task := &compaction{createdIn: c.currentNumber(), at: v.Frontier, input: input, live: -1}
	known := c.stats.of(input)
	task.untraced, task.tracesNone = c.untracedFiles(known), known.outdated
	disputed := known.disputed
	var agreed *protocol.RegionState
	if known.stamp == v.Stamp && !disputed {
		task.live = known.live
		if known.seconded {
			agreed = &protocol.RegionState{ID: input.ID, Live: known.live, Digest: known.digest}
		}
	}
	// Replaying the files is a check on the owners, which a checkpoint has already made.
	preferOwners := c.remoteStore() && agreed != nil && !known.unlikeFiles && v.Checkpointed(&input) > input.Base
	c.all = append(c.all, task)
	c.spendCredit(input)
	c.calls.send(&hedgedCall{
		nodes: c.workers.idlest(), kind: protocol.KindCompactJob,
		hedgeDelay: allow(10*time.Second, 4*input.Size()),
		backups: func() []transport.Addr {
			if c.pressure() < warningPressure || c.gained(task) == 0 {
				return nil
			}
			return c.workers.readyIndexers()
		},
		request: func() any {
			job := c.workers.job(task.createdIn)
			job.OfferBriefly = c.remoteStore()
			task.prefixes = append(task.prefixes, job.Prefix)
			damaged := slices.AppendSeq(slices.Clone(task.untraced), maps.Keys(c.damage.byFile))
			slices.Sort(damaged)
			return protocol.CompactJob{
				Job: job, View: v, Input: input.ID, Disputed: disputed, Agreed: agreed, PreferOwners: preferOwners, Damaged: slices.Compact(damaged),
			}
		},
		done: func(_, reply any, err error) {
			if err == nil {
				c.damage.report(reply.(protocol.Compacted).Damaged)
			}
			if err == nil && known.disputed != disputed {
				err = errors.New("its owners have disagreed since it began")
			}
			if err == nil {
				if err = task.finish(reply.(protocol.Compacted)); err != nil {
					c.miscounts++
				}
			}
			if err != nil {
				c.drop(task, err)
				return
			}
			c.loadOutputs(task)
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
func (c *compactor) loadOutputs(task *compaction) {
	c.placer.placeOutputs(task, c.all)
	shares := view.Shares(task.outputs)
	task.loading = slices.Sorted(maps.Keys(shares))
	if c.loads == nil {
		c.loads = map[transport.Addr]int{}
	}
	loads := c.loads
	for _, owner := range task.loading {
		loads[owner]++
		c.nodes.preload(owner, 0, shares[owner], func(err error) {
			loads[owner]--
			if loads[owner] == 0 {
				delete(loads, owner)
			}
			task.loading = slices.DeleteFunc(task.loading, func(o transport.Addr) bool { return o == owner })
			if err == nil {
				task.loaded = append(task.loaded, owner)
			}
			c.checkLoaded(task, err)
		})
	}
	c.checkLoaded(task, failure.Unavailable.Errorf("there is no query node"))
}

// checkLoaded notes when every output has a loaded copy, or never will.
func (c *compactor) checkLoaded(task *compaction, why error) {
	lacking := slices.ContainsFunc(task.outputs, func(r view.Region) bool {
		return !slices.ContainsFunc(r.Owners, func(o transport.Addr) bool { return slices.Contains(task.loaded, o) })
	})
	if !lacking && task.since.IsZero() {
		task.since = c.now
	} else if lacking && len(task.loading) == 0 {
		c.drop(task, why)
	}
}

func (c *compactor) drop(task *compaction, err error) {
	c.all = slices.DeleteFunc(c.all, func(other *compaction) bool { return other == task })
	c.notBefore = c.now.Add(retryPause)
	if !errors.Is(err, failure.Overloaded) {
		c.log.Warn("compaction failed", "region", task.input.ID, "error", err)
		c.stats.of(task.input).failure = err
		c.stats.of(task.input).notBefore = c.now.Add(ejectionTime) // others get their turn
		c.notBefore = c.now.Add(c.backoff.next())
		c.gc.noteOrphans()
		c.gc.discardJobs(task.prefixes)
	}
}

// awaitsLender reports whether a region's compaction should wait until it has two owners
// to borrow from. It would otherwise replay every delta, which takes far longer.
func (c *compactor) awaitsLender(r view.Region) bool {
	if c.lendable(&r) || c.stats.of(r).damaged || !c.view.WorthBorrowing(&r, c.collection.Schema.Dim) {
		return false
	}
	return len(slices.DeleteFunc(c.nodes.healthy(), c.nodes.isImpaired)) >= copies
}

// lendable reports whether two owners could lend a region's rows.
func (c *compactor) lendable(r *view.Region) bool {
	lenders := r.Owners[:min(len(r.Owners), copies)]
	return len(lenders) == copies && !slices.ContainsFunc(lenders, func(o transport.Addr) bool { return !c.nodes.byAddr[o].lends(r.ID) })
}
