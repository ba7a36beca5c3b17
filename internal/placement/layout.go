// Package placement decides which query nodes hold each region. It keeps
// neighbouring regions together, so that a query's cells have few owners.
//
// Invariant: it starts from where the copies are, and moves one only for a
// reason, so a change in the cluster costs a proportionate share of the data.
// The same inputs always give the same answer.
package placement

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

// slack is how far a node's load may stray from the mean. Less would move
// regions about after every split; more is memory that every node must have spare.
const slack = 0.15

// Region is what placement needs to know of one.
type Region struct {
	ID     view.RegionID
	Rows   int
	Sketch []byte // of its centre
	Copies int    // how many it should have
	Owners []transport.Addr
	Pinned bool // it is about to be replaced, so moving it would be waste
}

// Layout is a set of regions on a set of nodes. Its methods record their own
// decisions, so that each takes account of those before.
type Layout struct {
	nodes   []*node
	regions []*region
	total   int // rows on all nodes
}

type node struct {
	addr transport.Addr
	load int       // rows
	sum  []float32 // of its regions' centres, each times its rows
	home []float32 // their mean, or nil if that is yet to be worked out
}

type region struct {
	Region
	centre  []float32
	blur    float32 // of centre, as a squared distance
	holders []*node
}

// New returns the layout of regions on nodes. Copies elsewhere do not count.
func New(nodes []transport.Addr, regions []Region) *Layout {
	l := &Layout{}
	for _, addr := range nodes {
		l.nodes = append(l.nodes, &node{addr: addr})
	}
	for _, r := range regions {
		l.insert(r)
	}
	return l
}

// Place adds a region that nobody has loaded, and returns its owners. It keeps
// those of r.Owners, such as a parent's, that have room and are nearly the best.
func (l *Layout) Place(r Region) (owners []transport.Addr) {
	heirs := r.Owners
	r.Owners = nil
	placed := l.insert(r)
	for l.short(placed) {
		to := l.best(placed)
		for _, n := range l.nodes {
			if slices.Contains(heirs, n.addr) && !placed.on(n) && l.fits(placed, n) && !better(placed, to, n) {
				to = n
				break
			}
		}
		l.add(placed, to)
	}
	for _, n := range placed.holders {
		owners = append(owners, n.addr)
	}
	return owners
}

func (l *Layout) insert(r Region) *region {
	r.Rows = max(r.Rows, 1)
	inserted := &region{Region: r, centre: unsketch(r.Sketch)}
	inserted.blur = blur * vector.Dot(inserted.centre, inserted.centre)
	l.regions = append(l.regions, inserted)
	for _, owner := range r.Owners {
		if i := slices.IndexFunc(l.nodes, func(n *node) bool { return n.addr == owner }); i >= 0 {
			l.add(inserted, l.nodes[i])
		}
	}
	return inserted
}

func (l *Layout) add(r *region, n *node) {
	r.holders = append(r.holders, n)
	n.weigh(r, r.Rows)
	l.total += r.Rows
}

func (l *Layout) remove(r *region, n *node) {
	r.holders = slices.DeleteFunc(r.holders, func(h *node) bool { return h == n })
	n.weigh(r, -r.Rows)
	l.total -= r.Rows
}

func (r *region) on(n *node) bool { return slices.Contains(r.holders, n) }

func (l *Layout) short(r *region) bool { return len(r.holders) < min(r.Copies, len(l.nodes)) }

func (l *Layout) mean() float64 { return float64(l.total) / float64(len(l.nodes)) }

func (l *Layout) fits(r *region, n *node) bool { return float64(n.load+r.Rows) <= l.mean()*(1+slack) }

// best returns the node for a further copy of r: the cheapest of those with
// room, or else the emptiest.
func (l *Layout) best(r *region) *node {
	var cheapest, emptiest *node
	for _, n := range l.nodes {
		if r.on(n) {
			continue
		}
		if emptiest == nil || n.load < emptiest.load {
			emptiest = n
		}
		if l.fits(r, n) && (cheapest == nil || cost(r, n) < cost(r, cheapest)) {
			cheapest = n
		}
	}
	if cheapest == nil {
		return emptiest
	}
	return cheapest
}
