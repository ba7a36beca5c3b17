package filter

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// AlwaysTrue reports whether e's constants alone make it pass every row, as they do in 1 == 1 or seller == 7.
func (e *Expr) AlwaysTrue() bool { return e.root.isAlways(true) }

func (n *node) isAlways(truth bool) bool {
	switch {
	case n.op == opNot:
		return n.args[0].isAlways(!truth)
	case n.op == opOr && truth || n.op == opAnd && !truth:
		return slices.ContainsFunc(n.args, func(arg node) bool { return arg.isAlways(truth) })
	case n.op == opOr || n.op == opAnd:
		return !slices.ContainsFunc(n.args, func(arg node) bool { return !arg.isAlways(truth) })
	}
	readsRow := n.isField()
	n.eachDescendant(func(below *node) { readsRow = readsRow || below.isField() })
	if readsRow {
		return false
	}
	condition := newExpr(*n)
	if !truth {
		condition = condition.Not()
	}
	return condition.Match(schema.Key{}, nil)
}

func (n *node) isField() bool { return n.op >= opIntKey && n.op <= opPath }
