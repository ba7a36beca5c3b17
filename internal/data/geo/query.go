package geo

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/peterstace/simplefeatures/geom"
)

// Relation is how a row's geometry must stand to that of a Query.
type Relation uint8

// The relations. Near is a distance of at most some metres.
const (
	Equals Relation = iota
	Touches
	Overlaps
	Crosses
	Contains
	Within
	Intersects
	Near
)

var overlays = [...]func(a, b geom.Geometry) (bool, error){
	Equals: geom.Equals, Touches: geom.Touches, Overlaps: geom.Overlaps,
	Crosses: geom.Crosses, Contains: geom.Contains, Within: geom.Within,
}

const (
	// earthRadius is the mean radius in metres, as in Milvus.
	earthRadius = 6371000
	radians     = math.Pi / 180
	// vertexBytes is the size of a vertex in WKB.
	vertexBytes = 16
	// maxOverlayVertices bounds two shapes that are laid over each other. That takes memory for
	// every crossing of their edges, which can be the square of their number.
	maxOverlayVertices = 512
)

// ErrTooComplex refuses a comparison that could take too much memory.
var ErrTooComplex = fmt.Errorf("two shapes with over %d vertices between them can be compared only by st_intersects, "+
	"unless one is a row's point and the other a polygon", maxOverlayVertices)

// Box is a rectangle that includes its edges.
type Box struct{ MinX, MinY, MaxX, MaxY float64 }

func (b Box) has(x, y float64) bool { return b.MinX <= x && x <= b.MaxX && b.MinY <= y && y <= b.MaxY }

var globe = Box{-180, -90, 180, 90}

// Query tests geometries against a fixed one. It is immutable.
type Query struct {
	// Bounds holds every single point that can match.
	Bounds Box

	relation        Relation
	shape, boundary geom.Geometry
	vertices        int
	centre          geom.XY // these two are for Near
	metres          float64
}

// NewQuery returns the test of a relation to a geometry. Only Near uses metres.
func NewQuery(relation Relation, wkb []byte, metres float64) (*Query, error) {
	if err := Check(wkb); err != nil {
		return nil, err
	}
	q := &Query{relation: relation, shape: unmarshal(wkb), vertices: len(wkb) / vertexBytes, metres: metres}
	if relation < Near {
		low, high, _ := q.shape.Envelope().MinMaxXYs()
		q.Bounds, q.boundary = Box{low.X, low.Y, high.X, high.Y}, q.shape.Boundary()
		return q, nil
	}
	x, y, isPoint := Point(wkb)
	switch {
	case relation != Near:
		return nil, fmt.Errorf("there is no relation %d", relation)
	case !isPoint || !globe.has(x, y):
		return nil, errors.New("a distance is measured from a POINT with a longitude from -180 to 180, and then a latitude from -90 to 90")
	case !(metres >= 0):
		return nil, errors.New("a distance cannot be negative")
	}
	q.centre, q.Bounds = geom.XY{X: x, Y: y}, circleBounds(x, y, metres)
	return q, nil
}

// circleBounds returns a box round a circle on the globe. It has every longitude if the circle
// reaches a pole or the 180th meridian.
func circleBounds(x, y, metres float64) Box {
	const slack = 1e-6 // degrees, for rounding
	reach := metres/earthRadius/radians + slack
	box := Box{globe.MinX, max(y-reach, globe.MinY), globe.MaxX, min(y+reach, globe.MaxY)}
	if math.Abs(y)+reach < 90 {
		width := math.Asin(math.Sin(reach*radians)/math.Cos(y*radians))/radians + slack
		if math.Abs(x)+width < 180 {
			box.MinX, box.MaxX = x-width, x+width
		}
	}
	return box
}

// Cost returns very roughly how many nanoseconds Match takes on a geometry.
func (q *Query) Cost(wkb []byte) int {
	x, y, isPoint := Point(wkb)
	switch {
	case isPoint && (q.relation == Near || !q.Bounds.has(x, y)):
		return 100
	case isPoint && q.isPolygon():
		return 500 + 40*q.vertices
	}
	return 4000 * (q.vertices + len(wkb)/vertexBytes)
}

func (q *Query) isPolygon() bool { return q.shape.IsPolygon() || q.shape.IsMultiPolygon() }

// Match tests a geometry that has passed Check.
func (q *Query) Match(wkb []byte) (bool, error) {
	x, y, isPoint := Point(wkb)
	if isPoint && !q.Bounds.has(x, y) {
		return false, nil
	}
	if isPoint && q.relation == Near {
		return distance(q.centre, geom.XY{X: x, Y: y}) <= q.metres, nil
	}
	g := unmarshal(wkb)
	intersects := geom.Intersects(g, q.shape)
	switch {
	case q.relation == Near:
		return intersects || q.edgeIsNear(g), nil
	case g.IsEmpty():
		return q.relation == Equals && q.shape.IsEmpty(), nil
	case q.relation == Intersects || !intersects:
		return intersects, nil
	case isPoint && q.isPolygon():
		onEdge := geom.Intersects(g, q.boundary)
		return q.relation == Within && !onEdge || q.relation == Touches && onEdge, nil
	case q.vertices+len(wkb)/vertexBytes > maxOverlayVertices:
		return false, ErrTooComplex
	}
	return q.overlay(g)
}

func (q *Query) overlay(g geom.Geometry) (related bool, err error) {
	defer func() { // The library asserts invariants that rounding can break, and the shapes are a client's.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the shapes could not be compared: %v", cause)
		}
	}()
	return overlays[q.relation](g, q.shape)
}

// edgeIsNear reports whether any of a shape's vertices or edges is within reach.
func (q *Query) edgeIsNear(g geom.Geometry) bool {
	return slices.ContainsFunc(g.Dump(), func(part geom.Geometry) bool {
		if part.IsPolygon() {
			return q.edgeIsNear(part.Boundary())
		}
		vertices := part.DumpCoordinates()
		for i := range vertices.Length() {
			if distanceToEdge(q.centre, vertices.GetXY(max(i-1, 0)), vertices.GetXY(i)) <= q.metres {
				return true
			}
		}
		return false
	})
}
