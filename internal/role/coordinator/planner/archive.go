package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// runSeals is the most seals in a run. A reader lists a run's folder, and S3 lists a thousand names in a request.
	runSeals = 64
	// runsPerRetention bounds a run's length in time, and so how long its first change outlives the retention.
	runsPerRetention = 8
)

// archiver keeps the log for a collection's change feed. It puts each new interval in a
// run, lists the runs in the views, and drops those that are older than the retention.
//
// Invariant: a run that a view has dropped gets no more intervals, since its folder may be deleted at any time.
type archiver struct {
	*env
	ingest  *ingest
	sweeper *archiveSweeper

	open      view.RunID // the run that takes the next interval, or zero
	openSeals int
	openSince time.Time
	// lastGrew has when each of the view's runs was last seen to grow. A log that
	// has followed a wrong clock stays ahead, and its timestamps would never age.
	lastGrew map[view.Run]time.Time
	pending  func() []*interval // the sealer's
}

// retention returns how long changes should be kept, or zero. A segment has the rows that are deleted
// later, so with a run's own length it must be gone by three quarters of the limit on erasure.
func (a *archiver) retention() time.Duration {
	if a.collection.Epoch < a.view.Archive.Epoch {
		return a.view.Archive.Retention
	}
	wanted := time.Duration(a.collection.Properties.ChangeRetentionSeconds) * time.Second
	if a.policy.EraseWithin > 0 {
		return min(wanted, a.policy.EraseWithin/3*2)
	}
	return wanted
}

// runFor returns the run of an interval that is beginning, or zero if its changes are not to be kept.
func (a *archiver) runFor(c *interval) view.RunID {
	retention := a.retention()
	if retention == 0 || a.ingest.cannotWrite() && a.store.ForCompaction() <= 0 { // Deletes need what room is left.
		a.endRun()
		return a.open
	}
	if a.open == (view.RunID{}) || a.openSeals == runSeals || a.now.Sub(a.openSince) >= retention/runsPerRetention {
		a.open, a.openSeals, a.openSince = view.RunID{Born: c.createdIn, Attempt: a.rand.Uint64() | 1}, 0, a.now
		a.sweeper.note(a.open, c.after)
	}
	a.openSeals++
	return a.open
}

func (a *archiver) endRun() { a.open = view.RunID{} }

func (c *interval) archived() bool { return c.run != view.RunID{} }

// segment returns the name of a shard's log segment for the interval, or "" if it needs none.
func (a *archiver) segment(c *interval, shard int) string {
	if !c.archived() {
		return ""
	}
	return view.LogSegment{Run: c.run, After: c.after, Through: c.through, Shard: shard}.File(a.collection.ID)
}

// settingIsDue reports whether the next view can and should take the definition's setting. A caller that turns the
// feed on waits for that view, and then counts on every later write being kept. So no unarchived interval may follow it.
func (a *archiver) settingIsDue() bool {
	retention, current := a.retention(), a.view.Archive
	if retention == 0 {
		return current.Retention != 0
	}
	return (retention != current.Retention || a.collection.Epoch > current.Epoch) &&
		!slices.ContainsFunc(a.pending(), func(c *interval) bool { return !c.proposed && !c.archived() })
}

// expired reports whether a run of the view is old enough to drop. If it is not, it arranges for Step to be called then.
func (a *archiver) expired(r view.Run) bool {
	if r.Through > a.view.Floor || slices.ContainsFunc(a.pending(), func(c *interval) bool { return c.run == r.ID }) {
		return false
	}
	ended := slices.MinFunc([]time.Time{r.Through.Time(), a.lastGrew[r]}, time.Time.Compare)
	return a.reachedOrWake(ended.Add(a.retention()))
}

func (a *archiver) hasEdit() bool {
	runs := a.view.Archive.Runs
	return a.settingIsDue() || len(runs) > 0 && a.expired(runs[0])
}

// The archive is filled in by finalise, since a draft may be made before the shards have said what they stored.

func (a *archiver) applyEdit(*view.View) bool                { return a.hasEdit() }
func (a *archiver) editWithdrawn(error)                      {}
func (a *archiver) oldestWork(limit view.Number) view.Number { return limit }

func (a *archiver) editPublished() {
	runs := a.view.Archive.Runs
	if len(runs) == 0 {
		a.lastGrew = nil
		return
	}
	lastGrew := make(map[view.Run]time.Time, len(runs))
	for _, r := range runs {
		lastGrew[r] = cmp.Or(a.lastGrew[r], a.now)
	}
	a.lastGrew = lastGrew
}

// finalise returns the archive of the proposed view, whose intervals have all been written.
func (a *archiver) finalise() view.Archive {
	next := a.view.Archive
	if a.settingIsDue() {
		next.Retention, next.Epoch = a.retention(), max(next.Epoch, a.collection.Epoch)
	}
	var used []view.RunID
	for len(next.Runs) > 0 && (next.Retention == 0 || a.expired(next.Runs[0])) {
		used, next.Runs = append(used, next.Runs[0].ID), next.Runs[1:]
	}
	next.Runs = slices.Clone(next.Runs)
	for _, c := range a.pending() {
		if !c.proposed {
			break
		}
		used = append(used, c.run)
		switch last := len(next.Runs) - 1; {
		case next.Retention == 0:
		case !c.archived() || c.segmentLost:
			if a.view.Archive.Retention > 0 {
				a.log.Warn("the change feed begins again, since the store had no room for some changes", "after", c.through)
			}
			for _, r := range next.Runs {
				used = append(used, r.ID)
			}
			next.Runs = nil
		case last >= 0 && next.Runs[last].ID == c.run:
			next.Runs[last].Through = c.through
		default:
			next.Runs = append(next.Runs, view.Run{ID: c.run, After: c.after, Through: c.through})
		}
	}
	for _, id := range used {
		if !next.Has(id) {
			a.abandon(id)
		}
	}
	return next
}

// abandon keeps a run out of every later view.
func (a *archiver) abandon(id view.RunID) {
	if a.open == id {
		a.endRun()
	}
	for _, c := range a.pending() {
		if c.run == id {
			c.run = view.RunID{}
		}
	}
}
