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
// A batch waits that long for each interval, since the logs are seldom trimmed until all have it.
const secondCopyWait = 200 * time.Millisecond

// spacingPerNode makes the least time between views, apart from seals', that of a seal
// at four hundred nodes.
const spacingPerNode = 5 * time.Millisecond

// An editor is a part of the planner that proposes changes to the next view. Each call of applyEdit
// is followed by one of editPublished or editWithdrawn, whether or not the editor changed that draft.
type editor interface {
	// hasEdit reports whether it has finished work that needs a view.
	hasEdit() bool
	// applyEdit adds its finished work to a draft, and reports whether that changed the draft's files.
	applyEdit(draft *view.View) bool
	// editPublished says that the draft has become the newest view.
	editPublished()
	// editWithdrawn says that the draft has been given up, and why.
	editWithdrawn(error)
	// oldestWork returns the view under which its oldest work outside the draft began, or limit if that is
	// lower. Such work may yet add files under that number, and may be reading the files of the view before.
	oldestWork(limit view.Number) view.Number
}

// publisher takes the collection from one view to the next. It drafts a view from the editors' edits,
// waits for the query nodes to load it, and puts it in the store. There is one draft at a time.
type publisher struct {
	*env
	calls    *dispatcher
	ingest   *ingest
	nodes    *queryNodes
	editors  []editor // in the order in which their edits apply
	sealer   *sealer  // its edits never wait, and it reports the health of the handoff
	placer   *placer  // it gives owners to the regions that any edit leaves without
	importer *importer
	archiver *archiver

	changesFiles bool      // the draft does
	covered      time.Time // when the draft first had a loaded copy of every region
	putting      bool
	notBefore    time.Time // of the next draft or put
	deposed      bool
	// unconfirmed is the newest view's Confirm, until that has succeeded. No later view is put before then, since
	// it would let go of the logs and the files from which the newest could be made again.
	unconfirmed *Confirm
	confirming  bool

	last    time.Time   // when a view was last published
	changed view.Number // the last view that changed a file, an owner or the frontier
}

// propose drafts the next view, out of all the work that is ready.
func (p *publisher) propose() {
	if p.draft != nil || len(p.nodes.healthy()) == 0 || !p.reachedOrWake(p.notBefore) || !p.viewIsNeeded() {
		return
	}
	next := *p.view
	next.Number, next.Stamp = next.Number+1, p.rand.Uint64()
	next.Regions, next.Deltas = slices.Clone(next.Regions), slices.Clone(next.Deltas)
	p.changesFiles = false
	for _, e := range p.editors {
		if e.applyEdit(&next) {
			p.changesFiles = true
		}
	}
	if !p.recordsLengths {
		for i := range next.Regions {
			if r := &next.Regions[i]; r.ID > p.view.LastRegion {
				r.Lengths = view.Lengths{}
			}
		}
	}
	p.placer.findOwners(&next)
	if !p.importer.keepsDeltas() {
		next.Trim()
	}
	p.draft, p.covered = &next, time.Time{}
}

func (p *publisher) viewIsNeeded() bool {
	if p.sealer.hasEdit() {
		return true
	}
	// A view costs every node something, so among many the other edits wait for a seal's.
	spacing := min(2*p.policy.SealAge, time.Duration(len(p.nodes.all))*spacingPerNode)
	return p.reachedOrWake(p.last.Add(spacing)) && (slices.ContainsFunc(p.editors, editor.hasEdit) || p.caughtUp())
}

// oldestWork is editor.oldestWork for all the editors together.
func (p *publisher) oldestWork(limit view.Number) view.Number {
	for _, e := range p.editors {
		limit = e.oldestWork(limit)
	}
	return limit
}

// caughtUp reports whether a view is needed just to say that older ones are not.
// The next seal says so too, and is waited for unless the logs are filling, or no write awaits one.
func (p *publisher) caughtUp() bool {
	pause := 2 * p.policy.SealAge
	if p.ingest.crowded {
		pause = 0
	} else if p.ingest.newest <= p.view.Frontier && len(p.sealer.intervals) == 0 {
		pause = p.policy.SealAge / 2
	}
	if p.view.Oldest >= p.changed || !p.reachedOrWake(p.last.Add(pause)) {
		return false
	}
	slowest := p.nodes.slowest(p.view, slices.Values(p.nodes.losses.owners))
	return slowest != nil && slowest.Number >= p.changed
}

// publish puts the proposed view in the store, once it can be served.
func (p *publisher) publish() {
	p.confirm()
	if p.draft == nil || p.putting || p.final == nil && !p.finalise() || !p.reachedOrWake(p.notBefore) {
		return
	}
	p.putting = true
	work := Publish{Prev: p.view, Next: p.final, ConfirmApart: p.sealer.usesOffers() && !p.collection.Importing()}
	p.calls.call(Call{Request: work, Timeout: storeTimeout}, func(_ any, err error) {
		p.putting = false
		switch {
		case err == nil:
			if work.ConfirmApart {
				p.unconfirmed = &Confirm{work.Prev, work.Next}
			}
			p.published()
		case errors.Is(err, blob.ErrRolledBack):
			// The new files may have gone to the old store, so all work begins again once the current one is back.
			p.log.Warn("cannot publish", "view", p.final.Number, "error", err)
			p.deposed = true
		case errors.Is(err, blob.ErrExists):
			p.deposed = true
		default: // it may be there or not, and only the same put can tell
			p.log.Warn("cannot publish", "view", p.final.Number, "error", err)
			p.notBefore = p.now.Add(retryPause)
			p.sealer.noteFailedPublish(err)
		}
	})
}

// confirm makes the checks that the newest view's publication has left, until they pass.
func (p *publisher) confirm() {
	if p.unconfirmed == nil || p.confirming || !p.reachedOrWake(p.notBefore) {
		return
	}
	p.confirming = true
	p.calls.call(Call{Request: *p.unconfirmed, Timeout: storeTimeout}, func(_ any, err error) {
		p.confirming = false
		if err == nil {
			p.unconfirmed = nil
			return
		}
		p.log.Warn("cannot confirm", "view", p.view.Number, "error", err)
		p.deposed = p.deposed || errors.Is(err, blob.ErrRolledBack)
		p.notBefore = p.now.Add(retryPause)
		p.sealer.noteDue(err)
	})
}

// confirmed returns the newest view that has been seen in one store with its files.
func (p *publisher) confirmed() *view.View {
	if p.unconfirmed != nil {
		return p.unconfirmed.Prev
	}
	return p.view
}

// finalise sets final and reports true, if enough copies of next are loaded, its uploads have ended, and the view before is confirmed.
func (p *publisher) finalise() bool {
	next := p.draft
	if err := p.sealer.spoilt; err != nil {
		p.withdraw(err)
		return false
	}
	if r := p.nodes.unservable(next); r != nil {
		p.withdrawUnserved(*r)
		return false
	}
	if p.nodes.damage.spoilt == next {
		p.log.Warn("a query node found a new file damaged, so it will be made again", "view", next.Number)
		p.withdraw(errors.New("a new file is damaged"))
		return false
	}
	covered, waiting := p.nodes.coverage(next)
	if !covered {
		return false
	}
	if p.covered.IsZero() {
		p.covered = p.now
	}
	if waiting && !p.reachedOrWake(p.covered.Add(secondCopyWait*time.Duration(max(1, len(p.sealer.batch()))))) {
		return false
	}
	if p.sealer.awaitsUploads() || p.unconfirmed != nil {
		return false
	}
	final := *next
	final.Archive = p.archiver.finalise()
	final.Cutoff = p.oldestWork(final.Number)
	slowest := p.nodes.slowest(next, maps.Keys(p.nodes.sharesOf(next)))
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
	p.final = &final
	return true
}

// withdrawUnserved gives up a draft that no owner of r can serve.
func (p *publisher) withdrawUnserved(r view.Region) {
	var err error
	for _, owner := range r.Owners {
		if h := p.nodes.byAddr[owner]; h != nil {
			err = errors.Join(err, h.err)
		}
	}
	p.log.Warn("no owner could load a region", "view", p.draft.Number, "file", r.File, "owners", r.Owners, "error", err)
	p.withdraw(err)
}

func (p *publisher) withdraw(err error) {
	for _, e := range p.editors {
		e.editWithdrawn(err)
	}
	p.draft, p.notBefore = nil, p.now.Add(2*retryPause)
	p.wakeAt(p.notBefore)
}

func (p *publisher) published() {
	prev, v := p.view, p.final
	p.view, p.draft, p.final, p.last = v, nil, nil, p.now
	p.stamps = append(p.stamps[max(0, len(p.stamps)-recentViews):], v.Stamp)
	if p.changesFiles {
		p.changed = v.Number
	}
	for before, after := range v.Pairs(prev) {
		if ownersDiffer(before, after) {
			p.changed = v.Number
		}
	}
	for _, e := range p.editors {
		e.editPublished()
	}
	p.nodes.notePublished(prev)
}
