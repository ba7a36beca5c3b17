// Package filter parses and evaluates Milvus's boolean expressions over a row's
// key and attributes.
//
// A null field makes a comparison unknown, as in SQL, and a row passes only if
// the whole filter is true. So does a JSON path that is missing, or holds another type,
// as in Milvus since 2.6.20. A large number is never rounded,
// and a filter that could be read in two ways is refused.
//
// Invariant: an Expr, parsed or decoded, is at most maxDepth deep, and every
// node has the arguments that its operator needs, so Match cannot panic.
package filter

import (
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxDepth bounds the stack that parsing and matching use. A chain of ands or
// ors is one level, however long.
const maxDepth = 128

// Expr is a parsed filter, bound to a schema. It is immutable. A nil *Expr
// matches every row.
type Expr struct {
	root   node
	sieve  atomic.Pointer[Sieve] // made when it is first needed
	keys   keySet
	weight int
	costly bool

	textPlan *TextPlan
}

// node is an operator and its arguments.
type node struct {
	op     op
	args   []node
	values []schema.Value // a literal, a pattern, a set in the order of compare, a JSON path, an attribute's backfill, or parameters
	attr   int            // which attribute opAttr and opPath read
	// dynamic says that opPath reads the dynamic fields. A row that has none holds a null
	// there, but that only makes each of them missing.
	dynamic bool
	strict  bool              // of a comparison: see strict.go
	spatial *geo.Query        // made from the values of an opSpatial
	matcher *analysis.Matcher // made from the values of an opTextMatch or an opPhraseMatch
}

type op uint8

const (
	opLiteral op = iota
	opIntKey
	opStringKey
	opAttr
	opPath // into a JSON attribute
	opAnd
	opOr
	opNot
	opIsNull
	opIn
	opLike
	opContainsAny
	opContainsAll
	opLength
	opEqual
	opLess
	opAtMost
	opAdd
	opSubtract
	opMultiply
	opDivide
	opQuotient // of two integers, without its fraction
	opModulo
	opPower
	opSpatial   // a relation to a shape
	opElement   // of an Array field, at a position
	opShiftTime // by some months and microseconds
	opBucket    // a hash, under some number
	// These are only ever the operands of a Sieve's tests.
	opElements   // each of an Array field's
	opCoordinate // of a point: 0 for x, and 1 for y

	opTextMatch
	opPhraseMatch
)

// wellFormed reports whether n has what its operator reads.
func (n *node) wellFormed() bool {
	switch {
	case (n.op == opLiteral || n.op == opLike) && len(n.values) != 1:
		return false
	case n.op == opElement || n.op == opBucket:
		return len(n.args) == 1 && len(n.values) == 1
	case n.op == opShiftTime:
		return len(n.args) == 1 && len(n.values) == 2
	case n.op == opSpatial:
		return len(n.args) == 1 && n.spatial != nil
	case n.matchesText():
		return len(n.args) == 1 && n.matcher != nil
	case n.op <= opPath:
		return len(n.args) == 0
	case n.op <= opOr:
		return len(n.args) >= 2
	case n.op <= opLength:
		return len(n.args) == 1
	}
	return n.op <= opPower && len(n.args) == 2
}

func newExpr(root node) *Expr {
	weight := root.weight()
	costly := weight > costlyWeight || root.size() > costlyBytes
	return &Expr{root: root, keys: root.keys(), weight: weight, costly: costly, textPlan: root.textPlan()}
}

// Match reports whether a row passes. It allocates only for numbers that
// need more than 64 bits or are written as large floats. Nothing limits its work,
// so a read on behalf of a client uses Meter.Match instead.
func (e *Expr) Match(key schema.Key, attrs []byte) bool { return (*Meter)(nil).Match(e, key, attrs) }

// Keys reports whether only rows with certain keys can pass, and which, in order
// and without repeats. If sufficient is true, every row with one of those keys
// passes. The caller must not change the list.
func (e *Expr) Keys() (keys []schema.Key, limited, sufficient bool) {
	if e == nil {
		return nil, false, false
	}
	return e.keys.list, e.keys.limited, e.keys.sufficient
}

// ReadsOnly reports whether e reads nothing of a row but one attribute, which may be -1 for none.
func (e *Expr) ReadsOnly(attr int) bool { return e == nil || !e.root.readsOther(attr) }

func (n *node) readsOther(attr int) bool {
	if n.op == opIntKey || n.op == opStringKey || n.op == opPath || n.op == opAttr && n.attr != attr {
		return true
	}
	return slices.ContainsFunc(n.args, func(arg node) bool { return arg.readsOther(attr) })
}

// Encode writes e, nil too, so that it can be decoded without the schema.
func (e *Expr) Encode(w *codec.Writer) {
	if w.Bool(e != nil); e != nil {
		e.root.encode(w)
	}
}

func (n *node) encode(w *codec.Writer) {
	w.Byte(byte(n.op))
	if n.isComparison() { // It has no attribute, and releases before compat.Stamped leave that byte zero.
		w.Bool(n.strict)
	} else {
		w.Byte(byte(n.attr))
	}
	if n.op == opPath {
		w.Bool(n.dynamic)
	}
	w.Count(len(n.values))
	for _, v := range n.values {
		v.Encode(w)
	}
	w.Count(len(n.args))
	for i := range n.args {
		n.args[i].encode(w)
	}
}

// Decode reads what Encode wrote. The Expr does not point into the input.
func Decode(r *codec.Reader) *Expr {
	if !r.Bool() {
		return nil
	}
	root := decode(r, 1)
	if r.Err() != nil {
		return nil
	}
	return newExpr(root)
}

func decode(r *codec.Reader, depth int) node {
	n := node{op: op(r.Byte())}
	if n.isComparison() {
		n.strict = r.Bool()
	} else {
		n.attr = int(r.Byte())
	}
	if n.op == opPath {
		n.dynamic = r.Bool()
	}
	n.values = make([]schema.Value, r.Count(1))
	for i := range n.values {
		n.values[i].Decode(r)
		n.values[i].Bytes = append([]byte(nil), n.values[i].Bytes...)
	}
	for count := r.Count(4); count > 0 && depth < maxDepth && r.Err() == nil; count-- {
		n.args = append(n.args, decode(r, depth+1))
	}
	if n.op == opSpatial {
		_ = n.prepareSpatial() // If it fails, n is not well formed.
	}
	if n.matchesText() {
		_ = n.prepareText() // likewise
	}
	if !n.wellFormed() {
		r.Fail("the filter is malformed or too deep")
	}
	return n
}
