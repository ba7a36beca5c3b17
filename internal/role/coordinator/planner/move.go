package planner

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// moveRegions is how many regions a node loads from the store at once. They share one
// pass over the deltas.
const moveRegions = 16

// renewLoadedAfter is half the time for which a query node keeps a region that no view names.
const renewLoadedAfter = 30 * time.Second

// stagger keeps a node's loans apart. Those that reach it together share its cores' loaders,
// and on one core would wait for their links in turn.
const stagger = 100 * time.Millisecond

// searchedLoans keeps a node that is being searched at the rate that it allows itself. More
// would share that rate, and each would take longer and have more deltas to catch up on.
const searchedLoans = 2

// Copies that are lost under searches are not made again at once, since their node may be restarting and would get them back from its
// disk. The wait is a second for each graceBytes, which is less than the copying would take, and at most maxGrace.
// There is none for a region whose other owner has no processor time to spare.
const graceBytes, maxGrace = 256 << 20, 15 * time.Second

// placer decides which query nodes own each region, and moves the copies. A new owner loads its
// copy before any view names it, so a move never holds up a seal, and never
// costs a region a loaded copy.
type placer struct {
	*env
	calls      *dispatcher
	ingest     *ingest
	stats      *regionStats
	nodes      *queryNodes
	compacting func() map[view.RegionID]bool // the regions that are about to be replaced

	placing placing
	weights heatWeights
	wanted  map[view.RegionID][]transport.Addr // the owners to work toward, a move at a time
	order   []view.RegionID                    // the keys of wanted, rising, and some that it has since lost
	batches []*moveBatch

	hurry        bool // see loans
	settling     bool
	nodesChanged bool // and most of the moves that follow from that have yet to be made
	stale        bool // the layout has changed since it was reviewed
	notBefore    time.Time
	graceEnds    time.Time // until when the only moves are those from images
}

// move gives to a copy of a region in place of the one on from. If from is empty the
// region gains a copy, and if to is empty it loses one.
type move struct {
	region   view.RegionID
	from, to transport.Addr
	lender   transport.Addr // or empty, if the rows come from the store
	restores bool           // they come from an image on the new owner's disk, so any number may be moved at once
}

// apply returns a region's owners after the move. It leaves them as they are if
// events have overtaken it, so that it never takes a copy that is still needed.
func (m move) apply(owners []transport.Addr) []transport.Addr {
	next := slices.DeleteFunc(slices.Clone(owners), func(o transport.Addr) bool { return o == m.from })
	if m.to != "" && !slices.Contains(owners, m.to) {
		return append(next, m.to)
	}
	if m.to == "" && len(next) >= copies {
		return next
	}
	return owners
}

// moveBatch is the moves that one node is loading.
type moveBatch struct {
	to               transport.Addr
	moves            []move
	call             CallID
	loaded, proposed bool
	loadedAt         time.Time
}

// traffic counts the moves under way.
type traffic struct {
	regions        map[view.RegionID]bool
	reading, loans map[transport.Addr]int
}

func (t *traffic) count(m move, loaded bool) {
	t.regions[m.region] = true
	switch {
	case loaded:
	case m.lender == "":
		t.reading[m.to]++
	default:
		t.loans[m.to]++
		t.loans[m.lender]++
	}
}

// loans is how many regions a node lends or borrows at once. Each takes about a third of
// a core at either end. In a large cluster each also waits for a link to open, so
// more overlap while no search needs the cores.
func (p *placer) loans(h *host) int {
	switch {
	case p.hurry:
		return 3 + h.cores/2
	case p.ingest.searched:
		return min(1+h.cores/2, searchedLoans)
	}
	return 1 + h.cores/2
}

// futile reports whether a batch's node is down, or its regions have been compacted. The
// node would then never answer, and would keep its lender waiting. A batch that has waited
// long for a view is planned again too, which renews it before its node lets the regions go.
func (p *placer) futile(b *moveBatch) bool {
	if b.loaded && !b.proposed && b.moves[0].to != "" && p.reachedOrWake(b.loadedAt.Add(renewLoadedAfter)) {
		return true
	}
	return p.nodes.down(b.to) || !b.loaded && !slices.ContainsFunc(b.moves, func(m move) bool { return p.view.Region(m.region) != nil })
}

// move starts every move toward the wanted owners for which there is room.
func (p *placer) move() {
	p.batches = slices.DeleteFunc(p.batches, func(b *moveBatch) bool {
		futile := p.futile(b)
		if futile {
			p.calls.cancel(b.call)
		}
		return futile
	})
	p.settle()
	if len(p.wanted) == 0 {
		return
	}
	t := &traffic{map[view.RegionID]bool{}, map[transport.Addr]int{}, map[transport.Addr]int{}}
	for _, b := range p.batches {
		for _, move := range b.moves {
			t.count(move, b.loaded)
		}
	}
	inGrace := !p.reachedOrWake(p.graceEnds)
	started, compacting := map[transport.Addr][]move{}, p.compacting()
	unsettled := p.unsettled()
	for _, underReplicated := range []bool{true, false} { // regions that lack a copy come first
		regions := unsettled
		if underReplicated {
			regions = p.loneByHeat(unsettled)
		}
		for _, r := range regions {
			if underReplicated != (len(r.Owners) < copies) || p.wanted[r.ID] == nil || t.regions[r.ID] || compacting[r.ID] && !underReplicated {
				continue
			}
			if !underReplicated && !p.mayLevel(len(t.regions)) {
				break
			}
			if move, ok := p.nextMove(r, t); ok && (move.restores || !inGrace || underReplicated && slices.ContainsFunc(r.Owners, p.nodes.isBusy)) {
				t.count(move, move.to == "")
				started[move.to] = append(started[move.to], move)
				if p.hurry && move.to != "" && !move.restores {
					p.nodes.byAddr[move.to].rested = p.now.Add(stagger)
				}
			}
		}
	}
	for _, to := range slices.Sorted(maps.Keys(started)) {
		p.beginBatch(&moveBatch{to: to, moves: started[to]})
	}
}

// loneByHeat returns the regions that lack a copy. Under searches the hottest come first, since each takes the most load off its
// owner for the bytes copied. A large cluster has too many to sort at every step, and spreads a lost node's load thinly.
func (p *placer) loneByHeat(regions []*view.Region) []*view.Region {
	lone := slices.DeleteFunc(slices.Clone(regions), func(r *view.Region) bool { return len(r.Owners) >= copies })
	if !p.ingest.searched || p.nodes.large() {
		return lone
	}
	heat := make(map[*view.Region]float64, len(lone))
	for _, r := range lone {
		heat[r] = p.stats.heatOrZero(r) / float64(max(r.Size(), 1))
	}
	slices.SortStableFunc(lone, func(a, b *view.Region) int { return cmp.Compare(heat[b], heat[a]) })
	return lone
}

// unsettled returns the regions of the view for which other owners are wanted, by rising ID.
func (p *placer) unsettled() []*view.Region {
	rest := p.view.Regions
	p.order = slices.DeleteFunc(p.order, func(id view.RegionID) bool { return p.wanted[id] == nil })
	regions := make([]*view.Region, 0, len(p.order))
	for _, id := range p.order {
		// IDs are distinct, so a region is no further along than its ID exceeds the first.
		if len(rest) > 0 && id >= rest[0].ID {
			at := sort.Search(min(len(rest), int(id-rest[0].ID)), func(i int) bool { return rest[i].ID >= id })
			rest = rest[at:]
		}
		if len(rest) > 0 && rest[0].ID == id {
			regions = append(regions, &rest[0])
		}
	}
	return regions
}

// nextMove returns a region's next move, if it can be made now.
func (p *placer) nextMove(r *view.Region, t *traffic) (m move, ok bool) {
	wanted, arrived := p.wanted[r.ID], true
	m.region = r.ID
	m.from = p.displaced(r, wanted, "")
	borrowed := p.borrows(r)
	if borrowed {
		m.lender = p.lender(r, wanted, t)
	}
	for _, m.to = range wanted {
		if slices.Contains(r.Owners, m.to) {
			continue
		}
		arrived = false
		h := p.nodes.byAddr[m.to]
		// A node that has yet to answer may be about to report images of other regions.
		takes := h != nil && h.err == nil && h.prepared != nil && !p.nodes.lacksRoom(m.to) && p.reachedOrWake(h.rested)
		if takes && h.hasImage(r.ID) {
			return move{region: r.ID, from: p.displaced(r, wanted, m.to), to: m.to, restores: true}, true
		}
		if borrowed && m.lender == "" {
			break
		}
		if takes && t.reading[m.to] < moveRegions && t.loans[m.to] < p.loans(h) {
			m.from = p.displaced(r, wanted, m.to)
			return m, true
		}
	}
	if arrived && (m.from == "" || len(r.Owners) <= copies) {
		delete(p.wanted, r.ID)
		return m, false
	}
	return move{region: r.ID, from: m.from}, arrived
}

// displaced returns the owner that gives up its copy when to gains one, or "" if none does. When both
// copies are to move, the wrong choice would leave them in one zone until the second move is made.
func (p *placer) displaced(r *view.Region, wanted []transport.Addr, to transport.Addr) (from transport.Addr) {
	if len(r.Owners) < len(wanted) {
		return ""
	}
	for _, owner := range r.Owners {
		if slices.Contains(wanted, owner) {
			continue
		}
		if to == "" || !p.zones.Confined(move{from: owner, to: to}.apply(r.Owners)) {
			return owner
		}
		from = cmp.Or(from, owner)
	}
	return from
}

// borrows reports whether a move takes a region from an owner. Many nodes can pass rows
// among themselves far faster than any store could hand them out.
func (p *placer) borrows(r *view.Region) bool {
	return p.nodes.large() || p.view.WorthBorrowing(r, p.collection.Schema.Dim)
}

// lender returns the owner to borrow a region from, or "" if none is free. One that is
// to keep its copy spares those that are being emptied, who have many more to lend.
func (p *placer) lender(r *view.Region, wanted []transport.Addr, t *traffic) (best transport.Addr) {
	keeper := false
	for _, owner := range r.Owners {
		h, keeps := p.nodes.byAddr[owner], slices.Contains(wanted, owner)
		if !h.lends(r.ID) || keeper && !keeps {
			continue
		}
		if keeps && !keeper {
			keeper, best = true, ""
		}
		if t.loans[owner] < p.loans(h) && (best == "" || t.loans[owner] < t.loans[best]) {
			best = owner
		}
	}
	return best
}

func (p *placer) beginBatch(b *moveBatch) {
	p.batches = append(p.batches, b)
	if b.to == "" {
		b.to, b.loaded = b.moves[0].from, true // nothing is to be loaded
		return
	}
	regions := make([]view.Region, len(b.moves))
	for i, move := range b.moves {
		r := *p.view.Region(move.region)
		owners := r.Owners
		r.Owners, r.Sketch = nil, nil
		if first := slices.Index(owners, move.lender); first >= 0 { // the node asks them in order
			r.Owners = slices.Concat(owners[first:], owners[:first])
		}
		regions[i] = r
	}
	h := p.nodes.byAddr[b.to]
	b.call = p.nodes.preload(b.to, p.view.Number, regions, func(err error) {
		b.loaded, b.loadedAt = err == nil, p.now
		if err != nil {
			p.log.Warn("cannot move regions", "to", b.to, "error", err)
			p.batches = slices.DeleteFunc(p.batches, func(other *moveBatch) bool { return other == b })
			h.rested = p.now.Add(4 * retryPause)
		}
	})
}

// hasEdit reports whether the next view should have different owners.
func (p *placer) hasEdit() bool {
	if slices.ContainsFunc(p.batches, func(b *moveBatch) bool { return b.loaded }) {
		return true
	}
	return slices.ContainsFunc(p.nodes.losses.owners, p.nodes.mayLose) &&
		slices.ContainsFunc(p.view.Regions, func(r view.Region) bool { return len(p.nodes.survivors(&r)) < len(r.Owners) })
}

func (p *placer) applyEdit(next *view.View) bool {
	for _, b := range p.batches {
		b.proposed = b.loaded
		if !b.proposed {
			continue
		}
		for _, move := range b.moves {
			if r := next.Region(move.region); r != nil {
				r.Owners = move.apply(r.Owners)
			}
		}
	}
	return false
}

func (p *placer) editPublished() {
	p.editWithdrawn(nil)
	maps.DeleteFunc(p.wanted, func(id view.RegionID, _ []transport.Addr) bool { return p.view.Region(id) == nil })
	p.preferImages() // The view may have taken regions from a node that has restarted.
}

func (p *placer) editWithdrawn(error) {
	p.batches = slices.DeleteFunc(p.batches, func(b *moveBatch) bool { return b.proposed })
	p.stale = true
}

func (p *placer) oldestWork(limit view.Number) view.Number { return limit }
