package filter

import (
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A dynamic field or JSON member needs no declaration, so the parser cannot tell that its name is misspelt. Every
// row passes staus is null, and a lenient staus != "live". This file finds such conditions.

// Path is a dynamic field, or a path into a JSON value, that a filter reads.
type Path struct {
	Name string // as a filter spells it, such as status or info["size"]
	node node
}

// Present returns a filter for the rows that have a value at p.
func (p Path) Present() *Expr {
	return newExpr(node{op: opNot, args: []node{{op: opIsNull, args: []node{p.node}}}})
}

// PassesIfAbsent returns the paths whose absence from a row may be what makes it pass e, each once.
// There are none in a filter such as status == "sold", which only passes rows that have the field.
func (e *Expr) PassesIfAbsent(s *schema.Schema) []Path {
	var paths []Path
	seen := map[string]bool{}
	e.root.mapConditions(false, func(condition node, negated bool) node {
		for _, p := range condition.passesIfAbsent(s, negated) {
			if !seen[p.Name] {
				seen[p.Name] = true
				paths = append(paths, p)
			}
		}
		return condition
	})
	return paths
}

// Without returns a filter for the rows that pass e without the help of its conditions
// on the given paths, which no row may have. It passes no row that e does not.
func (e *Expr) Without(s *schema.Schema, absent []Path) *Expr {
	names := map[string]bool{}
	for _, p := range absent {
		names[p.Name] = true
	}
	return newExpr(e.root.mapConditions(false, func(condition node, negated bool) node {
		if slices.ContainsFunc(condition.passesIfAbsent(s, negated), func(p Path) bool { return names[p.Name] }) {
			return literal(schema.BoolValue(negated)).node
		}
		return condition
	}))
}

// mapConditions copies the ands, ors and nots at the top of n, and replaces each condition below them.
// A condition is negated if it is under an odd number of nots.
func (n *node) mapConditions(negated bool, replace func(condition node, negated bool) node) node {
	if n.op != opAnd && n.op != opOr && n.op != opNot {
		return replace(*n, negated)
	}
	mapped := node{op: n.op, args: make([]node, len(n.args))}
	for i := range n.args {
		mapped.args[i] = n.args[i].mapConditions(negated != (n.op == opNot), replace)
	}
	return mapped
}

// passesIfAbsent returns the paths of one condition, unless a row that lacks any of them is sure to fail it.
func (n *node) passesIfAbsent(s *schema.Schema, negated bool) []Path {
	var paths []Path
	nested := false // as in (status == "live") == false
	n.eachDescendant(func(below *node) {
		nested = nested || below.isCondition()
		if below.op == opPath && len(below.values) > 0 {
			paths = append(paths, Path{below.pathName(s), *below})
		}
	})
	if !nested && (n.needsValue() || negated == (n.op == opIsNull)) {
		return nil
	}
	return paths
}

func (n *node) isCondition() bool {
	return n.op >= opAnd && n.op <= opAtMost && n.op != opLength || n.op == opSpatial || n.matchesText()
}

func (n *node) eachDescendant(visit func(*node)) {
	for i := range n.args {
		visit(&n.args[i])
		n.args[i].eachDescendant(visit)
	}
}

func (n *node) pathName(s *schema.Schema) string {
	name, steps := []byte(s.Attrs[n.attr].Name), n.values
	if first := string(steps[0].Bytes); n.dynamic && isWord(first) && s.Attr(first) < 0 && first != s.Key.Name {
		name, steps = []byte(first), steps[1:]
	}
	for _, step := range steps {
		name = append(name, '[')
		if step.Type == schema.String {
			name = strconv.AppendQuote(name, string(step.Bytes))
		} else {
			name = strconv.AppendInt(name, step.Int, 10)
		}
		name = append(name, ']')
	}
	return string(name)
}

// isWord reports whether a filter can spell a name without quotes.
func isWord(name string) bool {
	for i := range len(name) {
		if !isLetter(name[i]) && (i == 0 || name[i] < '0' || name[i] > '9') {
			return false
		}
	}
	return name != ""
}
