package planner

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// reviewEvery spaces out looks at the layout, unless the nodes change.
const reviewEvery = 5 * time.Second

// Settle works out a good layout. It needs no store, but with a thousand nodes it takes
// seconds, which the seals cannot wait for.
type Settle struct {
	nodes   []placement.Node
	regions []placement.Region
	owners  [][]transport.Addr // the result
}

// Do implements StoreWork.
func (w *Settle) Do(context.Context, blob.Store, *view.Ledger) error {
	w.owners = placement.New(w.nodes, w.regions).Settle()
	return nil
}

// review has the layout worked out again at once.
func (p *placer) review() { p.stale, p.nodesChanged, p.notBefore = true, true, time.Time{} }

// settle decides anew which owners are wanted. It starts from those wanted so far, so
// moves carry on meanwhile.
func (p *placer) settle() {
	if p.nodes.takeChanged() {
		p.preferImages()
		p.review()
	}
	if p.stats.takeHeatChanged() {
		p.stale = true
	}
	if !p.stale || p.settling || !p.nodes.settled || p.nodes.losses.mass || len(p.view.Regions) == 0 || !p.reachedOrWake(p.notBefore) {
		return
	}
	p.readHeat()
	regions := p.view.Regions
	work := &Settle{nodes: p.sized(p.nodes.eligible(p.nodes.standing())), regions: p.placeables(regions)}
	provisional := p.ingest.bulkLoad() || p.awaitsHeat()
	p.settling, p.stale, p.notBefore = true, provisional, p.now.Add(reviewEvery)
	p.hurry = p.nodes.large() && !p.ingest.searched
	p.calls.call(Call{Request: work, Timeout: storeTimeout}, func(_ any, err error) {
		p.settling = false
		if err != nil {
			p.review()
			return
		}
		p.wanted, p.order = map[view.RegionID][]transport.Addr{}, nil
		for i, r := range regions {
			if now := p.view.Region(r.ID); now != nil && work.owners[i] != nil && !sameOwners(now.Owners, work.owners[i]) {
				p.wanted[r.ID], p.order = work.owners[i], append(p.order, r.ID)
			}
		}
		p.nodesChanged = p.nodesChanged && (provisional || len(p.wanted) > len(p.nodes.all)/nodesPerMove || p.notBefore.IsZero())
		p.preferImages()       // The layout may have been begun before they were known.
		if len(p.wanted) > 0 { // Outputs are placed by where regions are going.
			p.placing = placing{}
		}
	})
}

func sameOwners(a, b []transport.Addr) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(o transport.Addr) bool { return !slices.Contains(b, o) })
}

// layout returns where regions will be once the wanted moves are made.
func (p *placer) layout(regions []view.Region) *placement.Layout {
	return placement.New(p.sized(p.nodes.healthy()), p.placeables(regions))
}

func (p *placer) sized(addrs []transport.Addr) []placement.Node {
	nodes := make([]placement.Node, len(addrs))
	for i, addr := range addrs {
		nodes[i] = placement.Node{Addr: addr, Cores: p.nodes.byAddr[addr].cores, Zone: p.zones[addr]}
	}
	return nodes
}

func (p *placer) placeables(regions []view.Region) []placement.Region {
	busy, frozen := p.compacting(), p.ingest.bulkLoad() || p.awaitsHeat()
	placed := make([]placement.Region, len(regions))
	for i, r := range regions {
		placed[i] = p.placeable(r, p.copiesFor(r))
		if wanted := p.wanted[r.ID]; wanted != nil {
			placed[i].Owners = wanted
		}
		// A bulk load rewrites every region soon, and a move may first read all its deltas.
		placed[i].Pinned = busy[r.ID] || frozen || p.stats.of(r).due && !p.borrows(&r)
	}
	return placed
}

func (p *placer) placeable(r view.Region, copies int) placement.Region {
	weight := p.rowsOf(r)
	if known := p.stats.byFile[r.File]; known != nil {
		weight = p.weights.weigh(weight, copies, known.popularity)
	}
	return placement.Region{Rows: weight, Sketch: r.Sketch, Copies: copies, Owners: r.Owners}
}

// rowsOf weighs a region by its bytes, expressed as a number of rows that have only a vector
// and a key. Query nodes hold fields in memory, so wide rows must be spread as evenly as many narrow ones.
func (p *placer) rowsOf(r view.Region) int {
	narrowest := schema.Row{}.Size() + 4*p.collection.Schema.Dim
	return max(r.Rows+r.Added, r.Size()/narrowest)
}

// findOwners drops owners that are down, and places the regions that then have
// none. A published region with one left waits for a move to give it another. A new one gets all
// its owners here, since nodes may have come or gone since a compaction's outputs were placed.
func (p *placer) findOwners(next *view.View) {
	var homeless []*view.Region
	lostBytes := 0
	for i := range next.Regions {
		r := &next.Regions[i]
		survivors := p.nodes.survivors(r)
		lostBytes += (len(r.Owners) - len(survivors)) * r.Size()
		r.Owners = survivors
		if len(r.Owners) == 0 {
			homeless = append(homeless, r)
			delete(p.wanted, r.ID)
		} else if r.ID > p.view.LastRegion {
			r.Owners = p.completeOwners(r.Owners, nil, copies)
		}
	}
	// A node that keeps going away must not put off the repair for ever.
	if lostBytes > 0 && p.ingest.searched && p.now.Sub(p.graceEnds) > maxGrace {
		p.graceEnds = p.now.Add(min(time.Duration(lostBytes/graceBytes)*time.Second, maxGrace))
	}
	if len(homeless) > 0 {
		layout := p.layout(next.Regions)
		for _, r := range homeless {
			r.Owners = p.completeOwners(layout.Place(p.placeable(*r, copies)), nil, copies)
		}
	}
}
