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
	"unless one is a point and the other a polygon", maxOverlayVertices)

// Box is a rectangle that includes its edges.
type Box struct{ MinX, MinY, MaxX, MaxY float64 }

func (b Box) has(x, y float64) bool { return b.MinX <= x && x <= b.MaxX && b.MinY <= y && y <= b.MaxY }

func (b Box) meets(c Box) bool {
	return b.MinX <= c.MaxX && c.MinX <= b.MaxX && b.MinY <= c.MaxY && c.MinY <= b.MaxY
}

func boxOf(g geom.Geometry) Box {
	low, high, _ := g.Envelope().MinMaxXYs()
	return Box{low.X, low.Y, high.X, high.Y}
}

var globe = Box{-180, -90, 180, 90}

// Query tests geometries against a fixed one. It is immutable.
type Query struct {
	// Bounds holds every single point that can match.
	Bounds Box

	relation        Relation
	shape, boundary geom.Geometry
	parts           []part
	vertices        int
	centre          geom.XY // these two are for Near
	metres          float64
}

// NewQuery returns the test of a relation to a geometry that has passed Check. Only Near uses metres.
// It takes time in proportion to the geometry's size, since nodes call it as they decode a message.
func NewQuery(relation Relation, wkb []byte, metres float64) (*Query, error) {
	if err := checkLayout(wkb); err != nil {
		return nil, err
	}
	q := &Query{relation: relation, shape: unmarshal(wkb), vertices: len(wkb) / vertexBytes, metres: metres}
	if relation < Near {
		q.Bounds, q.parts = boxOf(q.shape), partsOf(q.shape)
		if isArea(q.shape) {
			q.boundary = q.shape.Boundary()
		}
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

func isArea(g geom.Geometry) bool { return g.IsPolygon() || g.IsMultiPolygon() }

// Match tests a geometry that has passed Check. If spend has refused any step, the answer means nothing.
func (q *Query) Match(wkb []byte, spend Spend) (bool, error) {
	x, y, isPoint := Point(wkb)
	switch {
	case !spend(byteWork*len(wkb)) || isPoint && !q.Bounds.has(x, y):
		return false, nil
	case isPoint && q.relation == Near:
		return distance(q.centre, geom.XY{X: x, Y: y}) <= q.metres, nil
	}
	return q.matchShape(unmarshal(wkb), len(wkb)/vertexBytes, spend)
}

func (q *Query) matchShape(g geom.Geometry, vertices int, spend Spend) (related bool, err error) {
	defer catchAssertion(&err)
	switch {
	case q.relation == Near:
		return spend(arcWork*vertices) && slices.ContainsFunc(partsOf(g), q.isNear), nil
	case g.IsEmpty():
		return q.relation == Equals && q.shape.IsEmpty(), nil
	case !boxOf(g).meets(q.Bounds):
		return false, nil
	case g.IsPoint() && isArea(q.shape):
		return spend(locateWork*q.vertices) && q.matchPoint(g, q.shape, q.boundary, Within), nil
	case q.shape.IsPoint() && isArea(g):
		return spend(locateWork*vertices) && q.matchPoint(q.shape, g, g.Boundary(), Contains), nil
	case !intersects(partsOf(g), q.parts, spend):
		return false, nil
	case q.relation == Intersects:
		return true, nil
	case q.vertices+vertices > maxOverlayVertices:
		return false, ErrTooComplex
	}
	return q.overlay(g, spend)
}

// matchPoint relates a point and an area, which needs no overlay. ifInside is the relation that holds if the point is inside.
func (q *Query) matchPoint(point, area, boundary geom.Geometry, ifInside Relation) bool {
	switch q.relation {
	case Intersects:
		return geom.Intersects(point, area)
	case ifInside:
		return geom.Intersects(point, area) && !geom.Intersects(point, boundary)
	}
	return q.relation == Touches && geom.Intersects(point, boundary)
}
