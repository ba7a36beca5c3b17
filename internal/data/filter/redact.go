package filter

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Redacted returns a filter that may be kept after the rows that e describes have been erased. It is only for Match and Encode.
//
// Every row that passes e passes it too. Sets and patterns become digests, which pass no other row. A digest cannot stand for
// a bound on text or for a position, so those are made coarse, and pass some neighbouring rows. Bounds on numbers and dates,
// lines and areas, the constants of arithmetic and the names of JSON members stay as they are.
func (e *Expr) Redacted() *Expr {
	if e == nil {
		return nil
	}
	root, _ := e.root.redacted(true)
	return newExpr(root)
}

// redacted returns a condition that is at least as true as n for every row if widen is set, and otherwise
// at most as true. It reports whether the two are always the same.
func (n node) redacted(widen bool) (_ node, exact bool) {
	n.args, exact = slices.Clone(n.args), true
	for i, arg := range n.args {
		redacted, same := arg.redacted(widen != (n.op == opNot))
		n.args[i], exact = redacted, exact && same
	}
	if !exact && n.op != opAnd && n.op != opOr && n.op != opNot {
		return always(widen), false
	}
	switch n.op {
	case opIn, opLike, opContainsAny, opContainsAll:
		return n.digested(), true
	case opLess, opAtMost:
		low, lowExact := n.args[0].coarseBound(!widen)
		high, highExact := n.args[1].coarseBound(widen)
		return node{op: n.op, args: []node{low, high}}, lowExact && highExact
	case opSpatial:
		return n.coarseSpatial(widen)
	}
	return n, exact
}

func always(passes bool) node { return literal(schema.BoolValue(passes)).node }

// keptOfBound is how many bytes of a bound on text are kept.
const keptOfBound = 4

var dateAsText = regexp.MustCompile(`^\d{4}-\d\d(-\d\d([T ][\d:.]+(Z|[+-][\d:]+)?)?)?$`)

// coarseBound rounds constant text up or down to a short prefix. It leaves any other operand as it is.
func (n node) coarseBound(up bool) (_ node, exact bool) {
	if n.op != opLiteral || n.values[0].Type != schema.String {
		return n, true
	}
	bound := n.values[0].Bytes
	if len(bound) <= keptOfBound || dateAsText.Match(bound) {
		return n, true
	}
	prefix := string(bound[:keptOfBound])
	if up {
		prefix += "\xff" // which is above every byte of UTF-8
	}
	return literal(text(prefix)).node, false
}

const (
	// Positions are rounded to a grid with gridLines to a degree. That moves one by less than gridMetres.
	gridLines  = 100
	gridMetres = 800
)

// coarseSpatial is redacted for an opSpatial.
func (n node) coarseSpatial(widen bool) (_ node, exact bool) {
	relation, metres := geo.Relation(n.values[0].Int), n.values[2].Float
	x, y, isPoint := geo.Point(n.values[1].Bytes)
	onGrid := func(coordinate, shift float64) float64 { return (math.Round(coordinate*gridLines) + shift) / gridLines }
	var written string
	switch {
	case !isPoint && relation != geo.Equals:
		return n, true
	case relation == geo.Near:
		written = fmt.Sprintf("POINT(%f %f)", onGrid(x, 0), onGrid(y, 0))
		if widen {
			metres += gridMetres
		} else {
			metres -= gridMetres
		}
	case widen:
		box := n.spatial.Bounds
		relation, written = geo.Intersects, fmt.Sprintf("POLYGON((%[1]f %[2]f, %[3]f %[2]f, %[3]f %[4]f, %[1]f %[4]f, %[1]f %[2]f))",
			onGrid(box.MinX, -1), onGrid(box.MinY, -1), onGrid(box.MaxX, 1), onGrid(box.MaxY, 1))
	default:
		return always(false), false
	}
	shape, err := schema.ParseGeometry(written)
	coarse := node{op: opSpatial, args: n.args, values: []schema.Value{integer(int64(relation)), shape, double(metres)}}
	// A circle may be too small to shrink, and no box meets an empty shape.
	if err != nil || geo.Check(shape.Bytes) != nil || coarse.prepareSpatial() != nil || widen && !new(row).relates(n.values[1], coarse.spatial) {
		return always(widen), false
	}
	return coarse, false
}
