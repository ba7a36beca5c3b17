package filter

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/schema"
)

// keySet is what Expr.Keys returns.
type keySet struct {
	list                []schema.Key
	limited, sufficient bool
}

// keys works out which keys can pass n. The parser has already turned
// "key == x" into "key in [x]".
func (n *node) keys() keySet {
	switch n.op {
	case opIn:
		return n.listedKeys()
	case opAnd:
		return n.commonKeys()
	case opOr:
		return n.allKeys()
	}
	return keySet{}
}

func (n *node) listedKeys() keySet {
	kind := n.args[0].op
	if kind != opIntKey && kind != opStringKey {
		return keySet{}
	}
	list := make([]schema.Key, 0, len(n.values))
	for _, v := range n.values {
		switch {
		case kind == opStringKey:
			list = append(list, schema.Key{Str: string(v.Bytes)})
		case v.Type == schema.Int64:
			list = append(list, schema.Key{Int: v.Int})
		case v.Float == math.Trunc(v.Float) && v.Float >= -1<<63 && v.Float < 1<<63:
			list = append(list, schema.Key{Int: int64(v.Float)})
		}
	}
	return keySet{list, true, true}
}

func (n *node) commonKeys() keySet {
	var common keySet
	sufficient := true
	for i := range n.args {
		set := n.args[i].keys()
		sufficient = sufficient && set.sufficient
		if set.limited && common.limited {
			set.list = slices.DeleteFunc(set.list, func(key schema.Key) bool {
				_, found := slices.BinarySearchFunc(common.list, key, schema.Key.Compare)
				return !found
			})
		}
		if set.limited {
			common = set
		}
	}
	common.sufficient = sufficient
	return common
}

func (n *node) allKeys() keySet {
	all := keySet{limited: true, sufficient: true}
	for i := range n.args {
		set := n.args[i].keys()
		if !set.limited {
			return keySet{}
		}
		all.list = append(all.list, set.list...)
		all.sufficient = all.sufficient && set.sufficient
	}
	slices.SortFunc(all.list, schema.Key.Compare)
	all.list = slices.Compact(all.list)
	return all
}

// After returns a filter for the rows that pass e and have a key above the one
// given, with which a scan can go on from where it stopped.
func (e *Expr) After(s *schema.Schema, key schema.Key) *Expr {
	last, field := literal(integer(key.Int)).node, node{op: opIntKey}
	if s.Key.Type == schema.String {
		last, field = literal(text(key.Str)).node, node{op: opStringKey}
	}
	above := node{op: opLess, args: []node{last, field}}
	if e == nil {
		return newExpr(above)
	}
	return newExpr(node{op: opAnd, args: []node{above, e.root}})
}

// Among returns a filter for the rows that pass e and have one of the keys, which must
// be in order and without repeats.
func (e *Expr) Among(s *schema.Schema, keys []schema.Key) *Expr {
	listed := node{op: opIn, args: []node{{op: opIntKey}}, values: make([]schema.Value, len(keys))}
	for i, key := range keys {
		listed.values[i] = integer(key.Int)
		if s.Key.Type == schema.String {
			listed.args[0].op, listed.values[i] = opStringKey, text(key.Str)
		}
	}
	return newExpr(node{op: opAnd, args: []node{listed, e.root}})
}
