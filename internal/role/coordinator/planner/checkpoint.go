package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A region's tail is the deltas since its last checkpoint. journal/handoff/checkpoints.md has the reasons for these figures.
const (
	// A checkpoint reads about entryBytes for every row that its regions have. It is due once
	// the tail weighs as much as that, so it reads one such byte at most for each inserted.
	entryBytes = 16
	// A job holds the new rows of its group about three times over, and reads every changed key of the tail.
	checkpointBytes, checkpointRows = 256 << 20, 16 << 20
	// The keys are about one part in keyShare of a delta of narrow rows. A job is allowed time to read them before it is hedged.
	keyShare = 64
	// A bulk load leaves a tail of tens of gigabytes, whose keys outweigh such a group several times. From longTailBytes,
	// groups are longTailFactor times as large, and every worker may have one. See journal/performance/steady-full-load.md.
	longTailBytes, longTailFactor = 64 * checkpointBytes, 3
)

// minTail seals must have passed too: 24 by default. Each checkpoint adds a run, which costs a load as many
// requests as a delta. It shrinks with the seals, since tiny regions do not last long.
func (p Policy) minTail() int { return min(max(4, p.SealRows/4000), 24) }

// maxTail is 128 by default. Deltas are not merged if a checkpoint will be due before there are that many,
// since merging would write their rows once more. If checkpoints do not come by twice that number, it resumes.
func (p Policy) maxTail() int { return 5*p.minTail() + 8 }

// checkpointer replaces old deltas with checkpoints, for one group of regions at a time.
//
// Invariant: a checkpoint is proposed only if it gives each region the very rows that two
// of its owners, or its only one, have reported for that frontier. A wrong bit would revive a row for good.
type checkpointer struct {
	*env
	calls     *dispatcher
	ingest    *ingest
	stats     *regionStats
	workers   *workerPool
	compactor *compactor
	gc        *collector

	all       []*checkpointTask
	notBefore time.Time
	fruitless *view.View // in which no more regions are due
}

// checkpointTask goes from its job to a view.
type checkpointTask struct {
	createdIn view.Number
	at        hlc.Timestamp          // the frontier of the view that it works from
	reported  []protocol.RegionState // by the owners, for that view
	prefixes  []string               // of every attempt at its job
	verified  *view.Checkpoint
	proposed  bool
}

// dueBytes returns the weight at which a tail is due. Very narrow rows weigh little more than their entries, so it is at most an eighth of the collection.
func (c *checkpointer) dueBytes() int {
	return max(min(entryBytes*int(c.view.StoredRows()), c.compactor.currentDebt().stored/8), c.sealBytes()/8)
}

// comesSoon reports whether checkpoints will keep the deltas few without any merging.
func (c *checkpointer) comesSoon() bool {
	deltas, bytes := c.view.Deltas, 0
	for _, d := range deltas[max(0, len(deltas)-mergeFanIn):] {
		if d.Tier == 0 {
			bytes += d.Bytes
		}
	}
	maxTail := c.policy.maxTail()
	return bytes*maxTail/mergeFanIn >= c.dueBytes() && len(deltas) < 2*maxTail
}

// tailStart returns the latest time after which there are so many seals, of so many bytes.
func tailStart(deltas []view.Delta, seals, bytes int) (start hlc.Timestamp, found bool) {
	for _, d := range slices.Backward(deltas) {
		seals, bytes = seals-1-d.Tier*mergeFanIn, bytes-d.Bytes
		if seals <= 0 && bytes <= 0 {
			return d.After, true
		}
	}
	return 0, false
}

// checkpoint starts a job for the next group that is due, if any.
func (c *checkpointer) checkpoint() {
	// A bulk load rewrites every region soon, and its deltas go that way.
	if c.fruitless == c.view || c.ingest.bulkLoad() || c.ingest.cannotWrite() || c.compactor.yieldsToSeals() ||
		len(c.all) >= c.maxJobs() || !c.reachedOrWake(c.notBefore) {
		return
	}
	if c.workers.steady() {
		c.notBefore = c.now.Add(scanEvery)
	}
	group, bytes, waiting := c.nextGroup()
	switch {
	case len(group) > 0 && c.compactor.hasRoom(bytes):
		c.begin(group, bytes)
		c.pace(bytes)
	case !waiting || c.draft != nil: // Owners report on the draft from now on.
		c.fruitless = c.view
	}
}

// hasLongTail reports whether the deltas are far more than routine checkpoints would have left.
func (c *checkpointer) hasLongTail() bool {
	_, found := tailStart(c.view.Deltas, 0, max(longTailBytes, 2*c.dueBytes()))
	return found
}

func (c *checkpointer) maxJobs() int {
	if c.hasLongTail() {
		return len(c.workers.active())
	}
	return (len(c.workers.active()) + 1) / 2
}

func (c *checkpointer) maxGroupBytes() int {
	if c.hasLongTail() {
		return longTailFactor * checkpointBytes
	}
	return checkpointBytes
}

// pace spaces out the groups, which first come due all together, to twice the rate of writes. Where
// deltas are being merged the groups stay together, since no merge can cross a checkpoint.
func (c *checkpointer) pace(bytes int) {
	if rate := c.ingest.writeRate(); rate > 0 && c.comesSoon() {
		seconds := min(float64(bytes)/(2*rate), (time.Duration(c.policy.minTail()) * c.policy.SealAge / 4).Seconds())
		c.notBefore = c.now.Add(time.Duration(seconds * float64(time.Second)))
	}
}

// nextGroup returns the positions in the view of some regions that should share a checkpoint, and about how many bytes
// their runs will have. Deltas order their sections by owners, so a group of neighbours in that order reads one range of each.
// If waiting is true, some region is due but its owners have not both reported on the view.
func (c *checkpointer) nextGroup() (group []int, bytes int, waiting bool) {
	v := c.view
	due, found := tailStart(v.Deltas, c.policy.minTail(), c.dueBytes())
	if !found {
		return nil, 0, false
	}
	// A region that is halfway there joins its neighbours, and so does a new one, or groups would fall apart.
	halfway, _ := tailStart(v.Deltas, c.policy.minTail()/2, c.dueBytes()/2)
	starts, stats, busy := v.AllCheckpointed(), c.stats.knownOfView(), c.busy()
	type member struct {
		index       int
		first, last transport.Addr
	}
	var members []member
	anyDue := false
	for i, start := range starts {
		r, known := &v.Regions[i], stats[i]
		switch {
		case busy[r.ID] || known.damaged || known.disputed || known.unlikeFiles || r.Damaged:
		case start == v.Frontier || start > halfway && start != r.Base:
		case known.stamp != v.Stamp || !known.seconded && len(r.Owners) > 1:
			waiting = waiting || start <= due
		default:
			members = append(members, member{i, slices.Min(r.Owners), slices.Max(r.Owners)})
			anyDue = anyDue || start <= due
		}
	}
	if !anyDue {
		return nil, 0, waiting
	}
	slices.SortFunc(members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last), a.index-b.index)
	})
	// The group begins at the one that is furthest behind, and takes those before it last.
	first := slices.Index(members, slices.MinFunc(members, func(a, b member) int { return cmp.Compare(starts[a.index], starts[b.index]) }))
	rows, maxBytes := 0, c.maxGroupBytes()
	for _, m := range slices.Concat(members[first:], members[:first]) {
		r := &v.Regions[m.index]
		gained := r.AddedBytes - stats[m.index].checkpointedBytes(r, starts[m.index], v.Frontier)
		rows += r.Rows + r.Added
		if len(group) > 0 && (bytes+gained > maxBytes || rows > checkpointRows) {
			break
		}
		group, bytes = append(group, m.index), bytes+gained
	}
	return group, bytes, waiting
}

// checkpointedBytes returns how many of r's added bytes it had at its newest checkpoint.
// If an earlier planner made that one, it supposes that they came at a steady rate.
func (known *region) checkpointedBytes(r *view.Region, at, frontier hlc.Timestamp) int {
	if known.checkpointedAt == at {
		return known.addedThen
	}
	return int(float64(r.AddedBytes) * float64(at-r.Base) / float64(frontier-r.Base))
}

// busy returns the regions that are being checkpointed or compacted. A compaction's
// remnant and outputs need the deltas since it began, so its input must go on needing them too.
func (c *checkpointer) busy() map[view.RegionID]bool {
	busy := c.compactor.inputs()
	for _, task := range c.all {
		for _, state := range task.reported {
			busy[state.ID] = true
		}
	}
	return busy
}

func (c *checkpointer) begin(group []int, bytes int) {
	v, stats := c.view, c.stats.knownOfView()
	task := &checkpointTask{createdIn: c.currentNumber(), at: v.Frontier}
	var ids []view.RegionID
	for _, i := range group {
		r, known := &v.Regions[i], stats[i]
		ids, bytes = append(ids, r.ID), bytes+entryBytes*(r.Rows+r.Added)
		task.reported = append(task.reported, protocol.RegionState{ID: r.ID, Live: known.live, Digest: known.digest})
		known.checkpointedAt, known.addedThen = v.Frontier, r.AddedBytes
	}
	for _, d := range v.Deltas {
		bytes += d.Bytes / keyShare
	}
	c.all = append(c.all, task)
	c.calls.send(&hedgedCall{
		nodes: c.workers.idlest(), kind: protocol.KindCheckpointJob, hedgeDelay: allow(10*time.Second, 2*bytes),
		request: func() any {
			job := c.workers.job(task.createdIn)
			job.Offer = false // Nobody is waiting to read it.
			task.prefixes = append(task.prefixes, job.Prefix)
			return protocol.CheckpointJob{Job: job, View: v, Regions: ids}
		},
		done: func(_, reply any, err error) {
			if err == nil {
				err = c.verify(task, reply.(protocol.Checkpointed))
			}
			if err != nil {
				c.drop(task, err)
			}
		},
	})
}

// verify accepts a job's result if it agrees with the owners about every region.
func (c *checkpointer) verify(task *checkpointTask, result protocol.Checkpointed) (err error) {
	if len(result.Regions) != len(task.reported) {
		return fmt.Errorf("it has %d regions instead of %d", len(result.Regions), len(task.reported))
	}
	for i, want := range task.reported {
		got := result.Regions[i]
		if got == want {
			continue
		}
		err = fmt.Errorf("it gives region %d %d rows with digest %08x, and the owners have %d with %08x", want.ID, got.Live, got.Digest, want.Live, want.Digest)
		c.miscounts++
		if r := c.view.Region(want.ID); r != nil {
			c.stats.of(*r).unlikeFiles = true
		}
	}
	if err == nil {
		task.verified = &result.Checkpoint
	}
	return err
}

func (c *checkpointer) drop(task *checkpointTask, err error) {
	c.all = slices.DeleteFunc(c.all, func(other *checkpointTask) bool { return other == task })
	c.notBefore, c.fruitless = c.now.Add(ejectionTime), nil
	if !errors.Is(err, failure.Overloaded) {
		c.log.Warn("cannot make a checkpoint", "error", err)
		c.gc.noteOrphans()
		c.gc.discardJobs(task.prefixes)
	}
}

// oldestSnapshot returns the earliest frontier that a checkpoint in progress works from, or limit if that is lower.
func (c *checkpointer) oldestSnapshot(limit hlc.Timestamp) hlc.Timestamp {
	for _, task := range c.all {
		limit = min(limit, task.at)
	}
	return limit
}

func (c *checkpointer) hasEdit() bool {
	return slices.ContainsFunc(c.all, func(task *checkpointTask) bool { return task.verified != nil })
}

func (c *checkpointer) applyEdit(next *view.View) (changed bool) {
	for _, task := range c.all {
		if task.verified != nil {
			task.proposed, changed = true, true
			next.AddCheckpoint(*task.verified)
		}
	}
	return changed
}

func (c *checkpointer) editPublished() { c.editWithdrawn(nil) }

func (c *checkpointer) editWithdrawn(error) {
	c.all = slices.DeleteFunc(c.all, func(task *checkpointTask) bool { return task.proposed })
}

func (c *checkpointer) oldestWork(limit view.Number) view.Number {
	for _, task := range c.all {
		if !task.proposed {
			limit = min(limit, task.createdIn)
		}
	}
	return limit
}
