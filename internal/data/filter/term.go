package filter

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// term is a node with what the parser knows about it. The functions in this
// file build terms, and check their types.
type term struct {
	node
	typ     schema.Type // JSON means that only the row can tell
	element schema.Type // if it is an Array field
	name    string      // if it is a field
	depth   int
	// truncated says that the term includes a division of integers, which may drop a fraction.
	truncated bool
	// hasPower says that the term includes a power.
	hasPower bool
}

const truncatedMessage = "a division of two integers drops its fraction, which is unlikely to be meant here; " +
	"write one of them with a point, as in 100.0"

func literal(v schema.Value) term {
	return term{node: node{op: opLiteral, values: []schema.Value{v}}, typ: typeOf(v), depth: 1}
}

// typeOf returns the type of a constant as it was written.
func typeOf(v schema.Value) schema.Type {
	if writtenAsFloat(v) {
		return schema.Double
	}
	return v.Type
}

func (t term) isInteger() bool { return t.typ.IsInteger() }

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
	t.strict = t.comparesJSON()
	if t.depth >= maxDepth { // which leaves a level for And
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
	alike := a.typ.Family() == b.typ.Family() && a.typ != schema.Geometry
	if !alike && !(a.typ == schema.JSON && b.fitsJSON()) && !(b.typ == schema.JSON && a.fitsJSON()) {
		p.fail("cannot compare %v with %v", a, b)
	}
	p.checkTruncation(a, b)
}

// fitsJSON reports whether t can be compared with a JSON value.
func (t term) fitsJSON() bool {
	return t.typ <= schema.JSON || t.typ == schema.Array && t.op == opLiteral
}

// checkTruncation refuses a division of integers that meets a number which can have a fraction.
// Whoever writes views / 100 < 0.5 does not expect 75 / 100 to be 0.
func (p *parser) checkTruncation(a, b term) {
	if a.truncated && !b.isInteger() || b.truncated && !a.isInteger() {
		p.fail(truncatedMessage)
	}
}

// checkSubject refuses a test of true or false themselves in a collection with dynamic fields.
// A row may have a field of that name, and the test would pass every row or none.
func (p *parser) checkSubject(t term) {
	if p.schema.Dynamic && t.op == opLiteral && t.typ == schema.Bool {
		p.fail(`true and false are values; write $meta["true"] for a dynamic field of such a name`)
	}
}

func (p *parser) isNull(t term) term {
	p.checkSubject(t)
	return p.apply(opIsNull, schema.Bool, t)
}

func (p *parser) relate(relation string, a, b term) term {
	if a.typ == schema.Timestamp || b.typ == schema.Timestamp {
		a, b = p.microseconds(a), p.microseconds(b)
	}
	p.comparable(a, b)
	if (a.typ == schema.Array || b.typ == schema.Array) && slices.Contains([]string{"<", "<=", ">", ">="}, relation) {
		p.fail("arrays have no order, so they can be compared only by == and !=")
	}
	if p.err != nil {
		return term{}
	}
	if b.op == opLiteral {
		p.checkSubject(a)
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
	if t.op == opLiteral {
		t.values = []schema.Value{other.adapt(t.values[0])}
	}
	return t
}

// adapt returns a constant as it should be when compared with t, so that a row is equal to the
// number that it was written with.
func (t term) adapt(v schema.Value) schema.Value {
	switch {
	case v.Type == schema.Array:
		return t.adaptList(v)
	case t.typ == schema.Float && v.Type.Family() == schema.Double:
		return besideFloat(v)
	case t.typ == schema.JSON:
		return besideJSON(v)
	case t.typ == schema.Double && (t.op == opAttr || t.op == opElement) && writtenAsFloat(v):
		return double(asFloat(v))
	}
	return v
}

func (p *parser) in(t term, values []schema.Value) term {
	p.checkSubject(t)
	if t.typ == schema.Timestamp {
		t = p.microseconds(t)
		for i := 0; i < len(values) && p.err == nil; i++ {
			values[i] = p.instant(values[i])
		}
	}
	in := p.apply(opIn, schema.Bool, t)
	in.values = p.set(t, values)
	return in
}

// set checks and sorts the constants that t is to be looked up in.
func (p *parser) set(t term, values []schema.Value) []schema.Value {
	if typ := cmp.Or(t.element, t.typ); p.truncatedList && (typ == schema.Float || typ == schema.Double) {
		p.fail("the SDK drops the fractions in a template's list that begins with an integer, and this one is compared with %v; "+
			"write the list into the filter with JSON.stringify", t)
	}
	p.truncatedList = false
	for i, v := range values {
		p.comparable(t, term{typ: typeOf(v)})
		if v.Type == schema.Array {
			p.checkElements(t, v)
		}
		values[i] = t.adapt(v)
	}
	return sortedSet(values)
}

func sortedSet(values []schema.Value) []schema.Value {
	slices.SortFunc(values, compare)
	return slices.CompactFunc(values, func(a, b schema.Value) bool { return compare(a, b) == 0 })
}

func (p *parser) arithmetic(op op, a, b term) term {
	for _, t := range []term{a, b} {
		if t.typ != schema.JSON && t.typ.Family() != schema.Double {
			p.fail("cannot do arithmetic on %v", t)
		}
	}
	p.checkTruncation(a, b)
	if p.err != nil {
		return term{}
	}
	if op.divides() && b.op == opLiteral && compare(b.values[0], integer(0)) == 0 {
		p.fail("division by zero")
	}
	// Only declared integers are divided as such. JSON has one kind of number, so 75 is 75.0 there.
	// A power is a float in Milvus and in SQL, so nobody expects size / 2**20 to drop its fraction.
	typ, hasPower := schema.Double, op == opPower || a.hasPower || b.hasPower
	if a.isInteger() && b.isInteger() && (op != opDivide || !hasPower) {
		typ = schema.Int64
	}
	if op == opDivide && typ == schema.Int64 {
		op = opQuotient
	}
	var t term
	if a.op == opLiteral && b.op == opLiteral {
		t = p.fold(op, typ, a.values[0], b.values[0])
	} else {
		t = p.apply(op, typ, a, b)
		t.truncated = op == opQuotient
	}
	t.truncated = t.truncated || a.truncated || b.truncated
	t.hasPower = hasPower
	return t
}

// fold does arithmetic on two constants.
func (p *parser) fold(op op, typ schema.Type, a, b schema.Value) term {
	result := new(row).calculate(op, a, b)
	switch {
	case result.Null():
		p.fail("the arithmetic has no finite result")
	case isRational(result):
		p.fail("the arithmetic gives about %g, which neither a 64-bit integer nor a Double holds exactly", result.Float)
	}
	t := literal(result)
	if result.Float == math.Trunc(result.Float) {
		t.typ = typ
	}
	t.truncated = op == opQuotient && compare(new(row).calculate(opModulo, a, b), integer(0)) != 0
	return t
}
