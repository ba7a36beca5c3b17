package filter

import (
	"errors"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var spatialFunctions = map[string]geo.Relation{
	"st_equals": geo.Equals, "st_touches": geo.Touches, "st_overlaps": geo.Overlaps, "st_crosses": geo.Crosses,
	"st_contains": geo.Contains, "st_within": geo.Within, "st_intersects": geo.Intersects, "st_dwithin": geo.Near,
}

// spatialCall reads a Geometry field, a shape in WKT and, for st_dwithin, a distance in metres.
func (p *parser) spatialCall(function string, relation geo.Relation) term {
	field := p.nested((*parser).sum)
	if field.typ != schema.Geometry {
		p.fail("%s needs a Geometry field as its first argument", function)
	}
	p.expect(",")
	written, metres := p.constant(), integer(0)
	if relation == geo.Near {
		p.expect(",")
		metres = p.constant()
	}
	if written.Type != schema.String || metres.Type.Family() != schema.Double {
		p.fail("%s needs its shape as a string, and any distance as a number", function)
		return term{}
	}
	p.use(shapeBytes * len(written.Bytes))
	if p.err != nil {
		return term{}
	}
	t := p.apply(opSpatial, schema.Bool, field)
	shape, err := p.shape(string(written.Bytes))
	if err == nil {
		t.values = []schema.Value{integer(int64(relation)), shape, double(asFloat(metres))}
		err = t.prepareSpatial()
	}
	if err != nil {
		p.fail("%s: %v", function, err)
	}
	return t
}

// shape reads and validates a shape. All those of one filter may take as much work as a read may.
func (p *parser) shape(text string) (schema.Value, error) {
	shape, err := schema.ParseGeometry(text)
	if err != nil {
		return shape, err
	}
	p.shapeWork += geo.CheckWork(shape.Bytes)
	if p.shapeWork > baseWork {
		return shape, errors.New("the filter's shapes would take too long to validate; use fewer or simpler ones")
	}
	return shape, geo.Check(shape.Bytes)
}

// shapeBytes is about the most memory that a byte of WKT takes once it is prepared.
const shapeBytes = 16

// prepareSpatial sets n.spatial from the values: a relation, a shape and a distance.
func (n *node) prepareSpatial() (err error) {
	if len(n.values) != 3 {
		return errors.New("a spatial test lacks its values")
	}
	n.spatial, err = geo.NewQuery(geo.Relation(n.values[0].Int), n.values[1].Bytes, n.values[2].Float)
	return err
}

func (r *row) relates(v schema.Value, q *geo.Query) bool {
	related, err := q.Match(v.Bytes, r.meter.spend)
	if err != nil && r.meter != nil && r.meter.err == nil {
		r.meter.err = failure.Invalid.Errorf("the filter cannot be applied to a row: %v", err)
	}
	return related
}

// weaveSpatial rules out the points that lie outside a query's bounding box, as two ranges of
// ordinary operands: x and y. Other shapes are undecided, and the empty mesh leaves the rest to Match.
func weaveSpatial(n *node) mesh {
	box := n.spatial.Bounds
	return mesh{op: opAnd, args: []mesh{
		{test: coordinateTest(&n.args[0], 0, box.MinX, box.MaxX)}, {test: coordinateTest(&n.args[0], 1, box.MinY, box.MaxY)}, {},
	}}
}

func coordinateTest(field *node, axis int64, low, high float64) *Test {
	operand := &node{op: opCoordinate, args: []node{*field}, values: []schema.Value{integer(axis)}}
	may := spans{{rankUndecided, rankUndecided}, {rankOf(double(low)), rankOf(double(high))}}
	return (&Test{operand: operand, may: may}).named()
}

func coordinateRank(geometry schema.Value, axis int64) Rank {
	x, y, isPoint := geo.Point(geometry.Bytes)
	switch {
	case geometry.Null():
		return rankNull
	case !isPoint:
		return rankUndecided
	case axis == 0:
		return rankOf(double(x))
	}
	return rankOf(double(y))
}
