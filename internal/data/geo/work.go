package geo

import (
	"slices"

	"github.com/peterstace/simplefeatures/geom"
)

// Spend is told the cost of each step before it runs, in very roughly nanoseconds.
// It reports whether the step may run. A call into the library cannot be interrupted.
type Spend func(work int) bool

// The costs of the steps. BenchmarkWork compares them with the time taken.
const (
	byteWork      = 4      // to decode a byte of WKB, and find its box
	boxWork       = 2      // to compare two boxes
	locateWork    = 40     // for each vertex of a shape in which a point is located
	indexWork     = 150    // for each vertex of two shapes whose edges are searched
	edgePairWork  = 40     // to intersect two edges
	arcWork       = 500    // to measure from a point to an edge on the sphere
	overlayWork   = 4000   // for each vertex of an overlay
	crossingWork  = 15_000 // for each place in an overlay where two edges may cross
	validPairWork = 250    // for each two edges of a polygon that may meet, to validate it
)

// part is a point, a line or a polygon that is not empty.
type part struct {
	geom.Geometry
	box Box
}

func partsOf(g geom.Geometry) (parts []part) {
	for _, each := range g.Dump() {
		if !each.IsEmpty() {
			parts = append(parts, part{each, boxOf(each)})
		}
	}
	return parts
}

func polygonsOf(g geom.Geometry) []part {
	return slices.DeleteFunc(partsOf(g), func(p part) bool { return !p.IsPolygon() })
}

// paths returns a polygon's rings, the outer one first, or else the part's own vertices.
func (p part) paths() []geom.Sequence {
	if polygon, ok := p.AsPolygon(); ok {
		return polygon.Coordinates()
	}
	return []geom.Sequence{p.DumpCoordinates()}
}

// edgeBoxes returns the box of each edge of some parts.
func edgeBoxes(parts ...part) (boxes []Box) {
	for _, p := range parts {
		for _, path := range p.paths() {
			boxes = slices.Grow(boxes, path.Length())
			for i := 1; i < path.Length(); i++ {
				a, b := path.GetXY(i-1), path.GetXY(i)
				boxes = append(boxes, Box{min(a.X, b.X), min(a.Y, b.Y), max(a.X, b.X), max(a.Y, b.Y)})
			}
		}
	}
	return boxes
}

// pairsBetween counts the pairs of boxes that meet. The library's work grows with that number, which is
// about that of the edges in a usual outline, but its square in a fan or a grid.
func pairsBetween(some, others []Box) (pairs int) {
	for _, a := range some {
		for _, b := range others {
			if a.meets(b) {
				pairs++
			}
		}
	}
	return pairs
}

func pairsAmong(boxes []Box) (pairs int) {
	for i := range boxes {
		pairs += pairsBetween(boxes[i:i+1], boxes[:i])
	}
	return pairs
}

// CheckWork returns very roughly how many nanoseconds Check takes on what Encode returned.
func CheckWork(wkb []byte) int {
	edges := edgeBoxes(polygonsOf(unmarshal(wkb))...)
	return boxWork*len(edges)*len(edges)/2 + validPairWork*pairsAmong(edges)
}
