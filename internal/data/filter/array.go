package filter

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file parses and evaluates conditions on Array fields, and on lists that stand as values.

// arrayByteWork is the cost of reading one byte of an array, and looking its element up.
const arrayByteWork = 8

// arrayCall reads the arguments of array_length, or of a function such as array_contains.
func (p *parser) arrayCall(function string, op op, takesList bool) term {
	array := p.nested((*parser).sum)
	if array.op != opPath && (array.op != opAttr || array.typ != schema.Array) {
		p.fail("%s needs an Array or a JSON field as its first argument", function)
	}
	if op == opLength {
		return p.apply(op, schema.Int64, array)
	}
	p.expect(",")
	t := p.apply(op, schema.Bool, array)
	if takesList {
		t.values = p.set(array.anyElement(), p.list())
	} else {
		t.values = p.set(array.anyElement(), []schema.Value{p.constant()})
	}
	return t
}

// anyElement stands for the elements of t when constants are compared with them.
func (t term) anyElement() term {
	if t.element == 0 {
		return term{typ: schema.JSON}
	}
	return term{node: node{op: opElement}, typ: t.element, name: t.name + "[…]"}
}

// subscript returns one element of an Array field. It is null in a row that has too few.
func (p *parser) subscript(array term, position schema.Value) term {
	if position.Type != schema.Int64 || position.Int < 0 {
		p.fail("%.40s[…] needs a position, from 0", array.name)
	}
	t := p.apply(opElement, array.element, array)
	t.name, t.values = array.anyElement().name, []schema.Value{position}
	return t
}

// listValue reads a list that stands as one value, as in tags == ["new", "rare"].
func (p *parser) listValue() term {
	list := schema.ArrayValue(p.list())
	p.use(len(list.Bytes))
	return literal(list)
}

// adaptList is term.adapt for each element of a list.
func (t term) adaptList(list schema.Value) schema.Value {
	elements, each := slices.Collect(list.Elements()), t.anyElement()
	for i, v := range elements {
		elements[i] = each.adapt(v)
	}
	return schema.ArrayValue(elements)
}

// checkElements refuses a list that could never equal an Array field.
func (p *parser) checkElements(array term, list schema.Value) {
	each := array.anyElement()
	for v := range list.Elements() {
		p.comparable(each, term{typ: typeOf(v)})
	}
}

func compareArrays(a, b schema.Value) int {
	left, right := codec.NewReader(a.Bytes), codec.NewReader(b.Bytes)
	for left.Len() > 0 && right.Len() > 0 {
		var x, y schema.Value
		x.Decode(left)
		y.Decode(right)
		if c := compare(x, y); c != 0 {
			return c
		}
	}
	return cmp.Compare(left.Len(), right.Len())
}

// isListed is inSet, except that a JSON array is also compared with the lists, which end the set.
func (r *row) isListed(set []schema.Value, v schema.Value) bool {
	if !isArray(v) {
		return inSet(set, v)
	}
	for i := len(set) - 1; i >= 0 && set[i].Type == schema.Array && r.meter.Err() == nil; i-- {
		if r.equalsList(v, set[i]) {
			return true
		}
	}
	return false
}

// equalsList compares a JSON array with a list.
func (r *row) equalsList(array, list schema.Value) bool {
	if !r.meter.spend(operandWork + jsonByteWork*len(array.Bytes)) {
		return false
	}
	item, rest := nextJSON(array.Bytes[1:])
	for wanted := codec.NewReader(list.Bytes); wanted.Len() > 0; item, rest = nextJSON(rest) {
		var want schema.Value
		want.Decode(wanted)
		got := r.parseElement(item)
		if want.Type == schema.Array && isArray(got) {
			if !r.equalsList(got, want) {
				return false
			}
		} else if !r.related(opEqual, got, want) {
			return false
		}
	}
	return item == nil
}
