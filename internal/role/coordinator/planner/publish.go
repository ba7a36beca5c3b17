package planner

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// secondCopyWait is how long a view that has one copy of everything waits for
// the rest. Healthy nodes finish within it; a slow one costs each view no more.
// A wave waits that long for each cut, since the logs are seldom trimmed until all have it.
const secondCopyWait = 200 * time.Millisecond

// spacingPerNode makes the least time between views, apart from seals', that of a seal
// at four hundred nodes.
const spacingPerNode = 5 * time.Millisecond

// publishing is the state of the step from one view to the next.
type publishing struct {
	next      *view.View // proposed and being prepared, or nil
	covered   time.Time  // when next first had a loaded copy of every region
	final     *view.View // next with its last touches, once it may be in the store
	putting   bool
	notBefore time.Time // of the next proposal or put

	last    time.Time   // when a view was last published
	changed view.Number // the last view that changed a file, an owner or the frontier
	stamps  []uint64    // of the last few published views
}

// recentViews is how far behind a Prepare may finish and still count as progress.
const recentViews = 64

func (s *publishing) recent(v *view.View) bool { return slices.Contains(s.stamps, v.Stamp) }

// propose drafts the next view, out of all the work that is ready.
func (p *Planner) propose() {
	s := &p.publishing
	if s.next != nil || len(p.healthy()) == 0 || !p.due(s.notBefore) {
		return
	}
	// A view costs every node something, so among many the rest waits for a seal's.
	spaced := s.last.Add(min(2*p.policy.SealAge, time.Duration(len(p.hosts.all))*spacingPerNode))
	if !p.sealReady() && (!p.due(spaced) || p.merging.merged == nil && !p.movesReady() && !p.caughtUp() && !p.mustCondemn()) {
		return
	}
	next := *p.view
	next.Number, next.Stamp = next.Number+1, p.rand.Uint64()
	next.Regions, next.Deltas = slices.Clone(next.Regions), slices.Clone(next.Deltas)
	p.applyMoves(&next)
	p.applyMerge(&next)
	p.applySeal(&next)
	p.findOwners(&next)
	base := next.Frontier
	for i := range next.Regions {
		base = min(base, next.Regions[i].Base)
	}
	next.Deltas = next.DeltasAfter(base)
	s.next, s.covered = &next, time.Time{}
}

// caughtUp reports whether a view is needed just to say that older ones are not.
// The next seal says so too, and is waited for unless the logs are filling, or no write awaits one.
func (p *Planner) caughtUp() bool {
	s := &p.publishing
	pause := 2 * p.policy.SealAge
	if p.sealing.crowded {
		pause = 0
	} else if p.sealing.newest <= p.view.Frontier && len(p.sealing.cuts) == 0 {
		pause = p.policy.SealAge / 2
	}
	if p.view.Oldest >= s.changed || !p.due(s.last.Add(pause)) {
		return false
	}
	slowest := p.slowest(p.view, slices.Values(p.losses.owners))
	return slowest != nil && slowest.Number >= s.changed
}

// publish puts the proposed view in the store, once it can be served.
func (p *Planner) publish() {
	s := &p.publishing
	if s.next == nil || s.putting || s.final == nil && !p.finalise() || !p.due(s.notBefore) {
		return
	}
	s.putting = true
	p.call(Call{Request: Publish{p.view, s.final}, Timeout: storeTimeout}, func(_ any, err error) {
		switch s.putting = false; {
		case err == nil:
			p.published()
		case errors.Is(err, blob.ErrRolledBack):
			// The new files may have gone to the old store, so all work begins again once the current one is back.
			p.log.Warn("cannot publish", "view", s.final.Number, "error", err)
			p.deposed = true
		case errors.Is(err, blob.ErrExists):
			p.deposed = true
		default: // it may be there or not, and only the same put can tell
			p.log.Warn("cannot publish", "view", s.final.Number, "error", err)
			p.noteDue(err)
			s.notBefore = p.now.Add(retryPause)
			p.noteFailedPublish(err)
		}
	})
}

// finalise sets final and reports true, if enough copies of next are loaded.
func (p *Planner) finalise() bool {
	s, next := &p.publishing, p.publishing.next
	if r := p.unservable(next); r != nil {
		p.withdraw(*r)
		return false
	}
	covered, waiting := p.coverage(next)
	if !covered {
		return false
	}
	if s.covered.IsZero() {
		s.covered = p.now
	}
	if waiting && !p.due(s.covered.Add(secondCopyWait*time.Duration(max(1, len(p.sealing.wave()))))) {
		return false
	}
	final := *next
	final.Cutoff = p.oldestWork(final.Number)
	slowest := p.slowest(next, maps.Keys(p.hosts.sharesOf(next)))
	if slowest == next && len(next.FilesSince(p.view)) > 0 {
		// Only after its put is a view known to be in the same store as its files. Until a
		// later view says so, the logs and the old files must be kept, so that it can be undone.
		slowest = p.view
	}
	if slowest != nil && slowest.Number > final.Oldest {
		final.Oldest, final.Floor = slowest.Number, slowest.Frontier
	}
	if err := final.Follows(p.view); err != nil {
		panic(err)
	}
	s.final = &final
	return true
}

// unservable returns the first region of v that no owner has loaded or is still loading, or nil.
// It runs at every step while a view is prepared, so it looks only at the shares of nodes that have failed.
func (p *Planner) unservable(v *view.View) (first *view.Region) {
	for owner, share := range p.hosts.sharesOf(v) {
		if h := p.hosts.byAddr[owner]; h != nil && h.failed != v.Stamp {
			continue
		}
		for i := range share {
			loaded, loading := p.copiesOf(v, share[i])
			if !loaded && !loading && (first == nil || share[i].ID < first.ID) {
				first = &share[i]
			}
		}
	}
	return first
}

// coverage reports whether every region of v has a loaded copy, and if so whether any copy is still
// loading. Only a node that lacks some of its share can make either answer differ from the usual.
func (p *Planner) coverage(v *view.View) (covered, waiting bool) {
	for owner, share := range p.hosts.sharesOf(v) {
		if p.hosts.byAddr[owner].has(v) {
			continue
		}
		for _, r := range share {
			loaded, loading := p.copiesOf(v, r)
			if !loaded {
				return false, false
			}
			waiting = waiting || loading
		}
	}
	return true, waiting
}

// copiesOf reports whether an owner has loaded r, and whether one is still loading it.
func (p *Planner) copiesOf(v *view.View, r view.Region) (loaded, loading bool) {
	for _, owner := range r.Owners {
		if h := p.hosts.byAddr[owner]; h.holds(v, r.ID) {
			loaded = true
		} else if h != nil && h.failed != v.Stamp {
			loading = true
		}
	}
	return loaded, loading
}

// withdraw gives up a proposal that no owner of r can serve. The fault may lie
// in the new files, so they are made again.
func (p *Planner) withdraw(r view.Region) {
	var err error
	for _, owner := range r.Owners {
		if h := p.hosts.byAddr[owner]; h != nil {
			err = errors.Join(err, h.err)
		}
	}
	p.log.Warn("no owner could load a region", "view", p.publishing.next.Number, "file", r.File, "owners", r.Owners, "error", err)
	if cuts := p.sealing.cuts; len(cuts) > 0 && cuts[0].proposed {
		p.sealAgain(cuts[0], "its view was withdrawn", err)
	}
	p.retire()
	p.publishing.notBefore = p.now.Add(2 * retryPause)
	p.due(p.publishing.notBefore)
}

func (p *Planner) published() {
	s, prev, v := &p.publishing, p.view, p.publishing.final
	p.view, s.last = v, p.now
	p.logWave()
	s.stamps = append(s.stamps[max(0, len(s.stamps)-recentViews):], v.Stamp)
	if v.Frontier != prev.Frontier || p.merging.proposed {
		s.changed = v.Number
	}
	for before, after := range v.Pairs(prev) {
		if before == nil || after == nil || !slices.Equal(before.Owners, after.Owners) {
			s.changed = v.Number
			p.heat += p.regions.heatOrZero(after) - p.regions.heatOrZero(before)
		}
	}
	for _, h := range p.hosts.all {
		if h.has(v) {
			h.serves, h.reborn = v, false
		}
	}
	for cuts := p.sealing.cuts; len(cuts) > 0 && cuts[0].proposed; cuts = cuts[1:] {
		p.sealing.cuts = cuts[1:]
		p.sealing.backoff.reset()
		p.noteSeal(cuts[0])
		p.earnCredit(cuts[0])
		p.discardInputs(cuts[0])
		p.forgetCompactions(cuts[0])
	}
	if v.Frontier != prev.Frontier {
		p.noteProgress()
	}
	p.retire()
	p.regions.keep(v)
	p.forgetMended()
	p.moving.keep(v)
}

// retire ends the proposal, and forgets the merge and moves in it.
func (p *Planner) retire() {
	p.publishing.next, p.publishing.final = nil, nil
	if p.merging.proposed {
		p.merging = merging{}
	}
	p.moving.batches = slices.DeleteFunc(p.moving.batches, func(b *batch) bool { return b.proposed })
	p.moving.stale = true
}
