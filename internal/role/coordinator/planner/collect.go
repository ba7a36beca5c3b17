package planner

import (
	"errors"
	"slices"
	"time"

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

// collecting is the state of the deletion of files. It works in rounds, each of which
// acts on what an earlier round saw, at least grace ago.
type collecting struct {
	seen     []sighting  // from the rounds of the last grace, oldest first
	kept     view.Number // the oldest view in use at the round before those
	orphaned view.Number // a view that left orphans, which its successor will condemn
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

// mustCondemn reports whether a view is needed just to condemn orphans, such as
// those of a coordinator that died, in a collection that has since been idle.
func (p *Planner) mustCondemn() bool {
	return p.view.Number > 0 && p.collecting.orphaned == p.view.Number
}

// discardInputs deletes what a cut was made from, once its view is published. It does so only in a
// bulk load and the compactions that follow it, when ten seconds of such files are gigabytes.
func (p *Planner) discardInputs(c *cut) {
	p.noteUnwanted(c.attempted)
	if !c.full && !p.rushing() {
		return
	}
	files := slices.Clone(c.seals)
	for _, done := range c.commits {
		files = append(files, done.remnant.File)
	}
	p.call(Call{Request: Discard{files}, Timeout: storeTimeout}, func(any, error) {})
}

// discardSeals deletes the seal files of a cut that has no more use for them, after a failure. The store
// may be too full to take the view that would condemn them, and no view ever names such a file.
func (p *Planner) discardSeals(c *cut) {
	if len(c.attempted) > 0 {
		p.noteUnwanted(c.attempted)
		p.call(Call{Request: Discard{c.attempted}, Timeout: storeTimeout}, func(any, error) {})
		c.attempted = nil
	}
}

// discardJobs is discardSeals for the files of index jobs that have failed, or whose results will not be used.
func (p *Planner) discardJobs(prefixes []string) {
	if len(prefixes) > 0 {
		p.noteUnwanted(prefixes)
		p.call(Call{Request: DiscardJobs{p.collection.ID, p.view.Number, prefixes}, Timeout: storeTimeout}, func(any, error) {})
	}
}

func (p *Planner) noteUnwanted(prefixes []string) {
	all := append(p.collecting.unwanted, prefixes...)
	p.collecting.unwanted = all[max(0, len(all)-maxUnwanted):]
}

// discardUnwanted deletes the unwanted files again and again, while seals or views fail. Cancelling an attempt does not
// stop a put that is under way, so its file may appear after the first deletion, and take the room that the next view needs.
func (p *Planner) discardUnwanted() {
	s := &p.collecting
	if p.sealing.writeFailures == 0 || len(s.unwanted) == 0 || s.discarding || !p.due(s.nextDiscard) {
		return
	}
	s.discarding = true
	p.call(Call{Request: DiscardJobs{p.collection.ID, p.view.Number, slices.Clone(s.unwanted)}, Timeout: storeTimeout}, func(any, error) {
		s.discarding, s.nextDiscard = false, p.now.Add(discardEvery)
	})
}

func (p *Planner) collect() {
	s := &p.collecting
	oldest, wait := max(p.oldestWork(p.view.Oldest+1), 1)-1, grace
	// No work reads the view before a revert, and that view would condemn the files that were brought back.
	oldest = max(oldest, p.view.Reverted)
	if s.kept >= oldest {
		wait = sweepEvery
	} else if p.rushing() {
		wait = grace / rushedRounds
	}
	if s.running || oldest == 0 || !p.due(s.last.Add(wait)) {
		return
	}
	for len(s.seen) > 0 && p.now.Sub(s.seen[0].at) >= grace {
		s.kept, s.seen = s.seen[0].oldest, s.seen[1:]
	}
	s.seen, s.last = append(s.seen, sighting{oldest, p.now}), p.now
	if p.due(s.last.Add(grace)); s.kept == 0 {
		return
	}
	s.running = true
	work := Collect{Collection: p.collection.ID, Keep: s.kept, Now: p.now, Holds: &s.holds, Idle: s.kept == p.view.Number && p.oldestWork(s.kept+1) > s.kept}
	work.Missing = new([]string)
	p.call(Call{Request: work, Timeout: storeTimeout}, func(_ any, err error) {
		// Nobody reads a file that the query nodes have loaded, so its loss would otherwise show only when they restart.
		p.noteDamage(*work.Missing)
		if s.running = false; errors.Is(err, ErrOrphans) {
			s.orphaned = work.Keep
			return
		}
		if err != nil {
			s.kept = 0 // so that the next round comes soon
		}
		if err != nil && !errors.Is(err, ErrHeld) {
			p.log.Warn("cannot delete old files", "error", err)
		}
	})
}
