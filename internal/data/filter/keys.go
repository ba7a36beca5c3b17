package filter

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// keySet is what Expr.Keys returns.
type keySet struct {
	list                []schema.Key
	limited, sufficient bool
}

// keys works out which keys can pass n. The parser has already turned
// "key == x" into "key in [x]".
func (n *node) keys() keySet {
	set := n.appendKeys(nil)
	if !set.limited {
		return keySet{}
	}
	if n.op != opIn { // whose values are in order already
		set.list = sortedKeys(set.list)
	}
	return set
}

func sortedKeys(keys []schema.Key) []schema.Key {
	slices.SortFunc(keys, schema.Key.Compare)
	return slices.Compact(keys)
}

// appendKeys appends the keys that can pass n to a list, in any order and perhaps repeated. If they
// are not limited it appends none. Every level of a filter shares the list, and none sorts or copies all
// that is below it, so the work does not grow with the depth.
func (n *node) appendKeys(list []schema.Key) keySet {
	switch n.op {
	case opIn:
		return n.appendListedKeys(list)
	case opAnd:
		return n.appendCommonKeys(list)
	case opOr:
		return n.appendAllKeys(list)
	}
	return keySet{list: list}
}

func (n *node) appendListedKeys(list []schema.Key) keySet {
	kind := n.args[0].op
	if kind != opIntKey && kind != opStringKey {
		return keySet{list: list}
	}
	list = slices.Grow(list, len(n.values))
	for _, v := range n.values {
		if kind == opStringKey {
			list = append(list, schema.Key{Str: string(v.Bytes)})
		} else if key, ok := asInteger(v); ok {
			list = append(list, schema.Key{Int: key})
		}
	}
	return keySet{list, true, true}
}

func (n *node) appendCommonKeys(list []schema.Key) keySet {
	start, common := len(list), keySet{list: list, sufficient: true}
	for i := range n.args {
		end := len(common.list)
		set := n.args[i].appendKeys(common.list)
		if set.limited && common.limited {
			set.list = append(set.list[:start], commonKeys(set.list[start:end], set.list[end:])...)
		}
		common = keySet{set.list, common.limited || set.limited, common.sufficient && set.sufficient}
	}
	return common
}

// commonKeys returns the keys in both lists, which it reorders. The result is no longer than the
// shorter list, so the work on a key is paid for by dropping it or another.
func commonKeys(a, b []schema.Key) []schema.Key {
	if len(a) > len(b) {
		a, b = b, a
	}
	a = sortedKeys(a)
	return sortedKeys(slices.DeleteFunc(b, func(key schema.Key) bool {
		_, found := slices.BinarySearchFunc(a, key, schema.Key.Compare)
		return !found
	}))
}

func (n *node) appendAllKeys(list []schema.Key) keySet {
	all := keySet{list, true, true}
	for i := range n.args {
		set := n.args[i].appendKeys(all.list)
		if !set.limited {
			return keySet{list: set.list[:len(list)]}
		}
		all.list, all.sufficient = set.list, all.sufficient && set.sufficient
	}
	return all
}

// After returns a filter for the rows that pass e and have a key above the one
// given, with which a scan can go on from where it stopped.
func (e *Expr) After(s *schema.Schema, key schema.Key) *Expr {
	last, field := literal(integer(key.Int)).node, node{op: opIntKey}
	if s.Key.Type == schema.String {
		last, field = literal(text(key.Str)).node, node{op: opStringKey}
	}
	return e.and(node{op: opLess, args: []node{last, field}})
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
	return e.and(listed)
}

// KeyRange is the keys from Min to Max, both included. The least and greatest integers stand
// for no bound, which suits string keys too, since Key.Compare puts them all at zero.
type KeyRange struct{ Min, Max schema.Key }

// KeyRange returns a range outside which no key can pass e. Keys inside it may fail too.
func (e *Expr) KeyRange() KeyRange {
	keys := KeyRange{Min: schema.Key{Int: math.MinInt64}, Max: schema.Key{Int: math.MaxInt64}}
	if e != nil {
		e.root.narrowRange(&keys)
	}
	return keys
}

// narrowRange applies the comparisons of the key with a constant that n requires.
func (n *node) narrowRange(keys *KeyRange) {
	switch n.op {
	case opAnd:
		for i := range n.args {
			n.args[i].narrowRange(keys)
		}
	case opLess, opAtMost:
		if bound, ok := n.args[0].asKeyFor(&n.args[1]); ok && !keys.Below(bound) {
			keys.Min = bound
		}
		if bound, ok := n.args[1].asKeyFor(&n.args[0]); ok {
			keys.LimitTo(bound)
		}
	}
}

// asKeyFor returns n as a key, if field is the key and n is a constant of its type.
func (n *node) asKeyFor(field *node) (key schema.Key, ok bool) {
	switch {
	case n.op != opLiteral:
	case field.op == opIntKey && n.values[0].Type == schema.Int64:
		return schema.Key{Int: n.values[0].Int}, true
	case field.op == opStringKey && n.values[0].Type == schema.String:
		return schema.Key{Str: string(n.values[0].Bytes)}, true
	}
	return schema.Key{}, false
}

// Below reports whether a key comes before the range.
func (r *KeyRange) Below(key schema.Key) bool { return key.Compare(r.Min) < 0 }

// Above reports whether a key comes after the range.
func (r *KeyRange) Above(key schema.Key) bool { return key.Compare(r.Max) > 0 }

// LimitTo leaves the keys after one out of the range.
func (r *KeyRange) LimitTo(key schema.Key) {
	if !r.Above(key) {
		r.Max = key
	}
}
