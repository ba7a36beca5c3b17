package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/placement"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// reviewEvery spaces out looks at a layout that was last found good.
	reviewEvery = 5 * time.Second
	// moveRegions is about how many full regions a node loads in one round of
	// moves. They share one pass over the deltas, and each round takes a view.
	moveRegions = 16
)

// moving is the state of changes to the regions' owners. A new owner loads its
// copy before any view names it, so a move never holds up a seal, and never
// costs a region a loaded copy.
type moving struct {
	batches   []*batch
	stale     bool // the layout has changed since it was reviewed
	notBefore time.Time
}

// batch is the moves that one node is loading.
type batch struct {
	to               transport.Addr
	moves            []placement.Move
	call             CallID
	loaded, proposed bool
}

func (m *moving) review() { m.stale, m.notBefore = true, time.Time{} }

// move starts a round of moves, if the last is over and the layout needs one.
func (p *Planner) move() {
	m := &p.moving
	m.batches = slices.DeleteFunc(m.batches, func(b *batch) bool {
		if p.down(b.to) {
			p.cancel(b.call)
		}
		return p.down(b.to)
	})
	// While a node is in doubt, its copies are neither there nor lost.
	doubt := slices.ContainsFunc(p.hosts.all, func(h *host) bool { return h.err != nil && !h.down })
	if !m.stale || doubt || !p.hosts.settled || len(m.batches) > 0 || !p.due(m.notBefore) {
		return
	}
	moves := p.evacuate(p.layout(p.view.Regions).Moves(moveRegions * p.policy.regionRows()))
	if m.stale = len(moves) > 0 || p.loading(); len(moves) == 0 {
		m.notBefore = p.now.Add(reviewEvery)
	}
	if drops := slices.DeleteFunc(slices.Clone(moves), func(m placement.Move) bool { return m.To != "" }); len(drops) > 0 {
		m.batches = append(m.batches, &batch{to: drops[0].From, moves: drops, loaded: true})
	}
	for _, node := range p.healthy() {
		b := &batch{to: node}
		var regions []view.Region
		for _, move := range moves {
			if move.To == node {
				b.moves, regions = append(b.moves, move), append(regions, *p.view.Region(move.Region))
			}
		}
		if len(regions) > 0 {
			b.call = p.preload(node, p.view.Number, regions, func(err error) { p.batchLoaded(b, err) })
			m.batches = append(m.batches, b)
		}
	}
}

func (p *Planner) batchLoaded(b *batch, err error) {
	if b.loaded = err == nil; err != nil {
		p.log.Warn("cannot move regions", "to", b.to, "error", err)
		p.moving.batches = slices.DeleteFunc(p.moving.batches, func(other *batch) bool { return other == b })
		p.moving.notBefore = p.now.Add(4 * retryPause)
	}
}

func (p *Planner) layout(regions []view.Region) *placement.Layout {
	busy, heat := p.compactions.inputs(), p.regions.totalHeat(p.view)
	placed := make([]placement.Region, len(regions))
	for i, r := range regions {
		placed[i] = placeable(r, p.copiesFor(r, heat))
		// A bulk load rewrites every region soon, and a move would first read all its deltas.
		placed[i].Pinned = busy[r.ID] || p.loading() || p.regions.of(r).due
	}
	return placement.New(p.healthy(), placed)
}

func placeable(r view.Region, copies int) placement.Region {
	return placement.Region{ID: r.ID, Rows: r.Rows + r.Added, Sketch: r.Sketch, Copies: copies, Owners: r.Owners}
}

// movesReady reports whether the next view should have different owners.
func (p *Planner) movesReady() bool {
	return slices.ContainsFunc(p.moving.batches, func(b *batch) bool { return b.loaded }) ||
		slices.ContainsFunc(p.view.Regions, func(r view.Region) bool { return slices.ContainsFunc(r.Owners, p.down) })
}

func (p *Planner) applyMoves(next *view.View) {
	for _, b := range p.moving.batches {
		if b.proposed = b.loaded; !b.proposed {
			continue
		}
		for _, move := range b.moves {
			if r := next.Region(move.Region); r != nil {
				r.Owners = move.Apply(r.Owners)
			}
		}
	}
}

// findOwners drops owners that are down, and places the regions that then have
// none. A region with one left waits for a move to give it another.
func (p *Planner) findOwners(next *view.View) {
	var homeless []*view.Region
	for i := range next.Regions {
		r := &next.Regions[i]
		if slices.ContainsFunc(r.Owners, p.down) {
			r.Owners = slices.DeleteFunc(slices.Clone(r.Owners), p.down)
		}
		if len(r.Owners) == 0 {
			homeless = append(homeless, r)
		}
	}
	if len(homeless) > 0 {
		layout := p.layout(next.Regions)
		for _, r := range homeless {
			r.Owners = layout.Place(placeable(*r, copies))
		}
	}
}
