package planner

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// grace is how long a view's files outlive the view that retired it. Other
	// nodes allow theirs 3 s from when they hear of that.
	grace = 5 * time.Second
	// rushedRounds is how many rounds there are in each grace while compactions come in a crowd.
	// Each second's wait then leaves hundreds of megabytes in the store.
	rushedRounds = 5
	// sweepEvery is how often a quiet collection is searched for late orphans.
	sweepEvery = time.Minute
	// discardEvery is the pause between searches for unwanted files, while writes to the store fail.
	discardEvery = 2 * time.Second
	// maxUnwanted is how many attempts' names are remembered for those searches.
	maxUnwanted = 4096
)

// collector deletes the files that no view in use names. It works in rounds, each of which
// acts on what an earlier round saw, at least grace ago.
type collector struct {
	*env
	calls   *dispatcher
	ingest  *ingest
	damage  *damageReports
	workers *workerPool

	earliestArchived func() hlc.Timestamp

	seen     []sighting  // from the rounds of the last grace, oldest first
	kept     view.Number // the oldest view in use at the round before those
	orphaned view.Number // a view that left orphans, which its successor will mark obsolete
	holds    view.Holds
	last     time.Time
	running  bool

	// unwanted has the prefixes of recent files that no work needs and no view can ever name, oldest first.
	unwanted    []string
	discarding  bool
	nextDiscard time.Time
}

// sighting is the oldest view that was in use at some time.
type sighting struct {
	oldest view.Number
	at     time.Time
}

// hasEdit reports whether a view is needed just to mark orphans obsolete, such as
// those of a coordinator that died, in a collection that has since been idle.
func (gc *collector) hasEdit() bool {
	return gc.view.Number > 0 && gc.orphaned == gc.view.Number
}

// The collector's edit is empty: any new view raises the cutoff, which makes the orphans obsolete.

func (gc *collector) applyEdit(*view.View) bool                { return false }
func (gc *collector) editPublished()                           {}
func (gc *collector) editWithdrawn(error)                      {}
func (gc *collector) oldestWork(limit view.Number) view.Number { return limit }

// discard deletes files that no view ever names, without waiting for a round of collection.
func (gc *collector) discard(files []string) {
	gc.calls.call(Call{Request: Discard{files}, Timeout: storeTimeout}, func(any, error) {})
}

// discardJobs deletes the files of index jobs that have failed, or whose results will not be used.
func (gc *collector) discardJobs(prefixes []string) {
	if len(prefixes) > 0 {
		gc.noteUnwanted(prefixes)
		gc.calls.call(Call{Request: DiscardJobs{gc.collection.ID, gc.view.Number, prefixes}, Timeout: storeTimeout}, func(any, error) {})
	}
}

func (gc *collector) noteUnwanted(prefixes []string) {
	all := append(gc.unwanted, prefixes...)
	gc.unwanted = all[max(0, len(all)-maxUnwanted):]
}

// discardUnwanted deletes the unwanted files again and again, while seals or views fail. Cancelling an attempt does not
// stop a put that is under way, so its file may appear after the first deletion, and take the room that the next view needs.
func (gc *collector) discardUnwanted() {
	if gc.ingest.writeFailures == 0 || len(gc.unwanted) == 0 || gc.discarding || !gc.reachedOrWake(gc.nextDiscard) {
		return
	}
	gc.discarding = true
	gc.calls.call(Call{Request: DiscardJobs{gc.collection.ID, gc.view.Number, slices.Clone(gc.unwanted)}, Timeout: storeTimeout}, func(any, error) {
		gc.discarding, gc.nextDiscard = false, gc.now.Add(discardEvery)
	})
}

// collect runs a round when one is due. No unfinished work began under a view before oldestWork.
func (gc *collector) collect(oldestWork view.Number) {
	oldest, wait := max(oldestWork, 1)-1, grace
	// No work reads the view before a revert, and that view would mark the restored files obsolete.
	oldest = max(oldest, gc.view.Reverted)
	if gc.kept >= oldest {
		wait = sweepEvery
	} else if gc.workers.rushing() {
		wait = grace / rushedRounds
	}
	if gc.running || oldest == 0 || !gc.reachedOrWake(gc.last.Add(wait)) {
		return
	}
	for len(gc.seen) > 0 && gc.now.Sub(gc.seen[0].at) >= grace {
		gc.kept, gc.seen = gc.seen[0].oldest, gc.seen[1:]
	}
	gc.seen, gc.last = append(gc.seen, sighting{oldest, gc.now}), gc.now
	gc.wakeAt(gc.last.Add(grace))
	if gc.kept == 0 {
		return
	}
	gc.running = true
	work := Collect{Collection: gc.collection.ID, Keep: gc.kept, Now: gc.now, Holds: &gc.holds, Idle: gc.kept == gc.view.Number && gc.oldestWork(gc.kept+1) > gc.kept}
	work.Missing, work.EarliestArchived = new([]string), gc.earliestArchived()
	gc.calls.call(Call{Request: work, Timeout: storeTimeout}, func(_ any, err error) {
		// Nobody reads a file that the query nodes have loaded, so its loss would otherwise show only when they restart.
		gc.damage.report(*work.Missing)
		gc.holds.EndRound(gc.now)
		gc.running = false
		if errors.Is(err, ErrOrphans) {
			gc.orphaned = work.Keep
			return
		}
		if err != nil {
			gc.kept = 0 // so that the next round comes soon
		}
		if err != nil && !errors.Is(err, ErrHeld) {
			gc.log.Warn("cannot delete old files", "error", err)
		}
	})
}

// noteOrphans asks for a view that marks the files of failed work obsolete. Otherwise,
// while nothing succeeds, each attempt would leave the store fuller than the last.
func (gc *collector) noteOrphans() { gc.orphaned = gc.view.Number }
