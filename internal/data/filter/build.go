package filter

import (
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file makes the filters that Tidewater adds to a client's, for partitions and expiry.

// And returns a filter for the rows that pass both. Either may be nil.
// However often it is applied, the result is at most one level deeper than what was parsed.
func (e *Expr) And(other *Expr) *Expr {
	switch {
	case e == nil:
		return other
	case other == nil:
		return e
	}
	return e.and(other.root)
}

// and puts a condition before those of e, which may be nil.
func (e *Expr) and(first node) *Expr {
	if e == nil {
		return newExpr(first)
	}
	both := node{op: opAnd}
	for _, n := range []node{first, e.root} {
		if n.op == opAnd {
			both.args = append(both.args, n.args...)
		} else {
			both.args = append(both.args, n)
		}
	}
	return newExpr(both)
}

// Not returns a filter for the rows for which e, which must not be nil, is false.
func (e *Expr) Not() *Expr { return newExpr(node{op: opNot, args: []node{e.root}}) }

// attrNode reads attribute i, which must not be JSON.
func attrNode(s *schema.Schema, i int) node {
	n := node{op: opAttr, attr: i}
	if backfill := s.Attrs[i].Filled(schema.Value{}); !backfill.Null() {
		n.values = []schema.Value{backfill}
	}
	return n
}

// AttrIn returns a filter for the rows whose integer attribute i has one of some values.
func AttrIn(s *schema.Schema, i int, values []int64) *Expr { return integersOf(attrNode(s, i), values) }

// BucketIn returns a filter for the rows whose attribute i, an Int64 or a String, hashes to one of some of n buckets.
func BucketIn(s *schema.Schema, i, n int, buckets []int64) *Expr {
	return integersOf(node{op: opBucket, args: []node{attrNode(s, i)}, values: []schema.Value{integer(int64(n))}}, buckets)
}

func integersOf(operand node, integers []int64) *Expr {
	in := node{op: opIn, args: []node{operand}}
	for _, n := range integers {
		in.values = append(in.values, integer(n))
	}
	in.values = sortedSet(in.values)
	return newExpr(in)
}

func bucketOf(v schema.Value, buckets int64) schema.Value {
	return integer(int64(schema.Key{Int: v.Int, Str: transient(v.Bytes)}.Shard(int(buckets))))
}

// NullOrAbove returns a filter for the rows in which any of some Timestamp attributes is null or over a bound.
func NullOrAbove(s *schema.Schema, bound int64, attrs ...int) *Expr {
	either := node{op: opOr}
	for _, i := range attrs {
		attr := attrNode(s, i)
		either.args = append(either.args, node{op: opLess, args: []node{literal(integer(bound)).node, attr}}, node{op: opIsNull, args: []node{attr}})
	}
	return newExpr(either)
}
