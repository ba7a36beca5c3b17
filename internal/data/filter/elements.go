package filter

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A test of an Array field's elements passes a row if any element passes. A row then has several
// ranks. A region's index lists the row once for each. The growing side keeps only one Rank for
// the row, which is a Bloom filter of them. See journal/search/indexing-arrays.md.

// Each element takes as much room in an index as a whole scalar field does. A longer array than
// these is listed once, as undecided. The lower limit is for an index that nobody has created.
const (
	declaredElements   = 64
	undeclaredElements = 8
)

// weaveContains returns the mesh for the rows whose array has any or all of n's values.
func weaveContains(n *node) mesh {
	if n.op == opContainsAny {
		return elementsMesh(&n.args[0], n.values, undeclaredElements)
	}
	m := mesh{op: opAnd, args: []mesh{{}}}
	for i := range min(len(n.values), maxTests/2) {
		m.join(elementsMesh(&n.args[0], n.values[i:i+1], undeclaredElements))
	}
	return m
}

func elementsMesh(array *node, values []schema.Value, most int) mesh {
	if len(values) > maxListed {
		return mesh{}
	}
	t := &Test{operand: &node{op: opElements, args: []node{*array}}, MaxElements: most, may: spans{{rankUndecided, rankUndecided}}}
	for _, v := range values {
		rank := rankOf(v)
		t.may, t.bloom = append(t.may, span{rank, rank}), t.bloom|bloomBit(rank)
	}
	t.may = union(t.may, nil)
	return mesh{test: t.named()}
}

func bloomBit(rank Rank) Rank { return 1 << (codec.Mix(uint64(rank)) % 64) }

// bloomOf returns the Rank that stands for all of an array's elements.
func (r *row) bloomOf(array schema.Value) (bloom Rank) {
	r.meter.spend(arrayByteWork * len(array.Bytes))
	for v := range array.Elements() {
		bloom |= bloomBit(rankOf(v))
	}
	return bloom
}

// OfElements reports whether t tests each element of an array.
func (t *Test) OfElements() bool { return t.MaxElements > 0 }

// MayRepeatRows reports whether several of one row's entries in an index can pass t.
func (t *Test) MayRepeatRows() bool { return t.OfElements() && len(t.may) > 2 } // One span is rankUndecided.

// AppendElementRanks appends the ranks under which an index of elements lists a row.
func (t *Test) AppendElementRanks(ranks []Rank, attrs []byte) []Rank {
	start := len(ranks)
	for v := range schema.Attr(attrs, t.operand.args[0].attr).Elements() {
		if len(ranks)-start == t.MaxElements {
			return append(ranks[:start], rankUndecided)
		}
		ranks = append(ranks, rankOf(v))
	}
	return ranks
}
