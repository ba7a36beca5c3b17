package filter

import (
	"fmt"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/schema"
)

// term is a node with what the parser knows about it. The functions in this
// file build terms, and check their types.
type term struct {
	node
	typ   schema.Type // JSON means that only the row can tell
	name  string      // if it is a field
	depth int
}

func literal(v schema.Value) term {
	return term{node: node{op: opLiteral, values: []schema.Value{v}}, typ: v.Type, depth: 1}
}

func (t term) String() string {
	if t.name != "" {
		return fmt.Sprintf("field %.40q (%v)", t.name, t.typ)
	}
	return fmt.Sprintf("a value of type %v", t.typ)
}

func (p *parser) apply(op op, typ schema.Type, args ...term) term {
	t := term{node: node{op: op, args: make([]node, len(args))}, typ: typ}
	for i, arg := range args {
		t.args[i], t.depth = arg.node, max(t.depth, arg.depth+1)
	}
	if t.depth >= maxDepth { // which leaves a level for After or Among
		p.fail("it is nested over %d deep", maxDepth)
	}
	return t
}

func (p *parser) not(t term) term { return p.apply(opNot, schema.Bool, t) }

func (p *parser) condition(t term) term {
	if t.typ != schema.Bool {
		p.fail("%v is not a condition", t)
	}
	return t
}

func (p *parser) comparable(a, b term) {
	if a.typ != schema.JSON && b.typ != schema.JSON && family(a.typ) != family(b.typ) {
		p.fail("cannot compare %v with %v", a, b)
	}
}

func (p *parser) relate(relation string, a, b term) term {
	p.comparable(a, b)
	if p.err != nil {
		return term{}
	}
	a, b = a.beside(b), b.beside(a)
	switch relation {
	case "<":
		return p.apply(opLess, schema.Bool, a, b)
	case "<=":
		return p.apply(opAtMost, schema.Bool, a, b)
	case ">":
		return p.apply(opLess, schema.Bool, b, a)
	case ">=":
		return p.apply(opAtMost, schema.Bool, b, a)
	case "==":
		return p.equal(a, b)
	}
	return p.not(p.equal(a, b))
}

func (p *parser) equal(a, b term) term {
	switch {
	case b.op == opLiteral:
		return p.in(a, b.values)
	case a.op == opLiteral:
		return p.in(b, a.values)
	}
	return p.apply(opEqual, schema.Bool, a, b)
}

// beside returns t as it should be when compared with other.
func (t term) beside(other term) term {
	if t.op == opLiteral && other.typ == schema.Float {
		return literal(rounded(t.values[0]))
	}
	return t
}

// rounded returns a number as a Float field would hold it, so that a row
// written with 0.1 is equal to 0.1.
func rounded(v schema.Value) schema.Value {
	if x := asFloat(v); math.Abs(x) <= math.MaxFloat32 {
		return double(float64(float32(x)))
	}
	return v
}

func (p *parser) in(t term, values []schema.Value) term {
	for i, v := range values {
		if p.comparable(t, term{typ: v.Type}); t.typ == schema.Float {
			values[i] = rounded(v)
		}
	}
	t = p.apply(opIn, schema.Bool, t)
	t.values = sortedSet(values)
	return t
}

func sortedSet(values []schema.Value) []schema.Value {
	slices.SortFunc(values, compare)
	return slices.CompactFunc(values, func(a, b schema.Value) bool { return compare(a, b) == 0 })
}

func (p *parser) arithmetic(op op, a, b term) term {
	for _, t := range []term{a, b} {
		if t.typ != schema.JSON && family(t.typ) != schema.Double {
			p.fail("cannot do arithmetic on %v", t)
		}
	}
	if p.err != nil {
		return term{}
	}
	if (op == opDivide || op == opModulo) && b.op == opLiteral && compare(b.values[0], integer(0)) == 0 {
		p.fail("division by zero")
	}
	if a.op != opLiteral || b.op != opLiteral {
		return p.apply(op, schema.Double, a, b)
	}
	result := calculate(op, a.values[0], b.values[0])
	if result.Null() {
		p.fail("the arithmetic has no finite result")
	}
	return literal(result)
}
