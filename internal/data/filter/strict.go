package filter

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A JSON value has no declared type. A strict comparison is unknown if the value is missing, is JSON's null, or has another
// type than what it is compared with. A lenient one is false then, so its negation passes the row.
//
// The parser makes strict comparisons. Lenient ones serve groups of mixed types, clusters below compat.Stamped, and the filters
// that those have stored: a restore must replay a delete as it was meant. See journal/api/json-unknown.md.

// comparesJSON reports whether n is a comparison whose operands' types only the row can tell.
func (n *node) comparesJSON() bool {
	return n.isComparison() && slices.ContainsFunc(n.args, func(arg node) bool { return arg.isUntyped() })
}

func (n *node) isComparison() bool { return n.op >= opIn && n.op <= opAtMost && n.op != opLength }

func (n *node) isUntyped() bool {
	if n.isArithmetic() || n.op == opLength {
		return slices.ContainsFunc(n.args, func(arg node) bool { return arg.isUntyped() })
	}
	return n.op == opPath
}

// needsValue reports whether n is unknown in every row that lacks its operand. Nothing is in an empty list, not even a missing value.
func (n *node) needsValue() bool { return n.strict && (n.op != opIn || len(n.values) > 0) }

// Lenient returns e, which may be nil, with all its comparisons lenient.
func (e *Expr) Lenient() *Expr {
	if e == nil || !e.root.anyNode(func(n *node) bool { return n.strict }) {
		return e
	}
	return newExpr(e.root.lenient())
}

func (n node) lenient() node {
	n.strict, n.args = false, slices.Clone(n.args)
	for i := range n.args {
		n.args[i] = n.args[i].lenient()
	}
	return n
}

// suits reports whether v has the type that n's set or pattern tests. A list is an "or" of equalities,
// so a value that is not in it must have the type of every item. The set is sorted by type.
func (n *node) suits(v schema.Value) bool {
	switch n.op {
	case opIn:
		return len(n.values) == 0 || sameType(v, n.values[0]) && sameType(v, n.values[len(n.values)-1])
	case opLike:
		return v.Type == schema.String
	}
	return isArray(v)
}

// canRelate reports whether a comparison of two values has an answer. Arrays and objects have no order.
func canRelate(op op, a, b schema.Value) bool {
	return sameType(a, b) && (op == opEqual || !isComposite(a))
}

// sameType counts all numbers as one type, and a list as a JSON array. A missing value has no type.
func sameType(a, b schema.Value) bool {
	switch {
	case a.Type != schema.JSON && b.Type != schema.JSON:
		return a.Type.Family() == b.Type.Family()
	case isComposite(a) && isComposite(b):
		return isArray(a) == isArray(b)
	}
	return isArray(a) && b.Type == schema.Array || isArray(b) && a.Type == schema.Array
}
