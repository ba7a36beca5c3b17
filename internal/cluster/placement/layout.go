// Package placement decides which query nodes hold each region. It keeps
// neighbouring regions together, so that a query's cells have few owners, and
// each region's copies in different zones.
//
// Invariant: it starts from where the copies are, and moves one only for a
// reason, so a change in the cluster costs a proportionate share of the data.
// The same inputs always give the same answer.
package placement

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// slack is how far a node's load may stray from the mean. Less would move
// regions about after every split; more is memory that every node must have spare.
const slack = 0.15

// Node is what placement needs to know of one.
type Node struct {
	Addr  transport.Addr
	Cores int    // its share is in proportion; 0 counts as 1
	Zone  string // or empty
}

// Region is what placement needs to know of one.
type Region struct {
	Rows   int    // or whatever else one copy weighs, in the same unit
	Sketch []byte // of its centre
	Copies int    // how many it should have
	Owners []transport.Addr
	Pinned bool // it is about to be replaced, so moving it would be waste
}

// Layout is a set of regions on a set of nodes. Its methods record their own
// decisions, so that each takes account of those before.
type Layout struct {
	nodes   []*node
	byAddr  map[transport.Addr]*node
	regions []*region
	total   int // rows on all nodes
	weight  int // of all nodes
	cursor  int // where in regions fill's next sample begins
	// lopsided says that one zone is so large that the others cannot hold a copy of every region.
	lopsided bool
}

type node struct {
	Node
	zone    int // see numberZones
	weight  int // its fair share is in proportion
	rows    int
	regions []*region
	sum     []float32 // of its regions' centres, each times its rows
	home    []float32 // their mean
	moved   bool      // home is yet to be worked out
}

type region struct {
	Region
	centre  []float32
	blur    float32 // of centre, as a squared distance
	holders []*node
}

// New returns the layout of regions on nodes. Copies elsewhere do not count.
func New(nodes []Node, regions []Region) *Layout {
	l := &Layout{byAddr: make(map[transport.Addr]*node, len(nodes))}
	for _, spec := range nodes {
		spec.Cores = max(spec.Cores, 1)
		n := &node{Node: spec, sum: make([]float32, sketchDim), home: make([]float32, sketchDim)}
		l.nodes, l.byAddr[n.Addr] = append(l.nodes, n), n
	}
	l.numberZones()
	for _, r := range regions {
		l.insert(r)
	}
	return l
}

// Place adds a region that nobody has loaded, and returns its owners. It keeps
// those of r.Owners, such as a parent's, that have room and are nearly the best.
func (l *Layout) Place(r Region) []transport.Addr {
	heirs := r.Owners
	r.Owners = nil
	placed := l.insert(r)
	for l.short(placed) {
		to, taken := l.best(placed, nil), placed.soleZone(nil)
		for _, heir := range heirs {
			n := l.byAddr[heir]
			if n == nil || n.zone == taken && to.zone != taken {
				continue
			}
			if !placed.on(n) && l.fits(placed, n) && !better(placed, to, n) {
				to = n
				break
			}
		}
		l.add(placed, to)
	}
	return placed.owners()
}

// Remove takes away the copies of the ith region given to New, if it still has any.
// The layout is then good only for Place.
func (l *Layout) Remove(i int) {
	for r := l.regions[i]; len(r.holders) > 0; {
		l.remove(r, r.holders[0])
	}
}

func (r *region) owners() (owners []transport.Addr) {
	for _, n := range r.holders {
		owners = append(owners, n.Addr)
	}
	return owners
}

func (l *Layout) insert(r Region) *region {
	r.Rows = max(r.Rows, 1)
	inserted := &region{Region: r, centre: unsketch(r.Sketch)}
	inserted.blur = blur * vector.Dot(inserted.centre, inserted.centre)
	l.regions = append(l.regions, inserted)
	for _, owner := range r.Owners {
		if n := l.byAddr[owner]; n != nil {
			l.add(inserted, n)
		}
	}
	return inserted
}

func (l *Layout) add(r *region, n *node) {
	r.holders, n.regions = append(r.holders, n), append(n.regions, r)
	n.weigh(r, r.Rows)
	l.total += r.Rows
}

func (l *Layout) remove(r *region, n *node) {
	r.holders = slices.DeleteFunc(r.holders, func(h *node) bool { return h == n })
	n.regions = slices.DeleteFunc(n.regions, func(other *region) bool { return other == r })
	n.weigh(r, -r.Rows)
	l.total -= r.Rows
}

func (l *Layout) move(r *region, from, to *node) {
	l.remove(r, from)
	l.add(r, to)
}

func (r *region) on(n *node) bool { return slices.Contains(r.holders, n) }

func (l *Layout) short(r *region) bool { return len(r.holders) < min(r.Copies, len(l.nodes)) }

// load returns what n would hold with some more rows, as a multiple of its fair share.
func (l *Layout) load(n *node, more int) float64 {
	return float64(n.rows+more) * float64(l.weight) / float64(n.weight*max(l.total, 1))
}

func (l *Layout) fits(r *region, n *node) bool { return l.load(n, r.Rows) <= 1+slack }

// best returns the node for a further copy of r, which replaces the one on leaving unless that
// is nil. If the other copies are all in one zone it is a node outside that zone, where possible.
func (l *Layout) best(r *region, leaving *node) *node {
	taken := r.soleZone(leaving)
	n := l.bestOutside(r, taken)
	if taken != noZone && (n == nil || l.lopsided && !l.fits(r, n)) {
		return l.bestOutside(r, noZone)
	}
	return n
}

// bestOutside considers the nodes that lack r and are not in a zone. It returns the cheapest
// of those with room, or else the emptiest, or nil if there are none.
func (l *Layout) bestOutside(r *region, zone int) *node {
	var cheapest, emptiest *node
	var lowest float64
	for _, n := range l.nodes {
		if n.zone == zone || r.on(n) {
			continue
		}
		if emptiest == nil || n.rows*emptiest.weight < emptiest.rows*n.weight {
			emptiest = n
		}
		if !l.fits(r, n) {
			continue
		}
		if c := cost(r, n); cheapest == nil || c < lowest {
			cheapest, lowest = n, c
		}
	}
	if cheapest == nil {
		return emptiest
	}
	return cheapest
}
