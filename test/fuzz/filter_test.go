package fuzz

import (
	"cmp"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// filter is an expression, and its meaning as docs/compatibility.md gives it. The zero
// value passes every row.
type filter struct {
	text      string
	templates object
	test      func(row object) truth
	usesKey   bool
	operands  []operand
}

func (f filter) passes(row object) bool { return f.test == nil || f.test(row) == yes }

func (f filter) String() string {
	if len(f.templates) == 0 {
		return fmt.Sprintf("`%.300s`", f.text)
	}
	return fmt.Sprintf("`%.300s` with %.200s", f.text, encodeJSON(f.templates))
}

// truth is SQL's three-valued logic, ordered so that "and" is the minimum.
type truth int

const (
	no truth = iota
	unknown
	yes
)

// condition is a part of a filter.
type condition struct {
	text string
	test func(row object) truth
}

// operand is a field, or a path into one.
type operand struct {
	field
	text  string
	value func(row object) any
	// declared says that the field is in the schema, and so can be null.
	declared bool
}

// where returns a condition on the operand's value. A null field makes it unknown,
// while a missing JSON value is passed to holds as nil.
func (o operand) where(text string, holds func(v any) bool) condition {
	return condition{text, func(row object) truth {
		switch v := o.value(row); {
		case o.declared && row[o.name] == nil:
			return unknown
		case holds(v):
			return yes
		}
		return no
	}}
}

// whereTyped is where for a comparison with some constants. It is unknown, unless it holds, for a value that lacks the type of any.
func (o operand) whereTyped(text string, constants []any, holds func(v any) bool) condition {
	untyped := o.where(text, holds)
	return condition{text, func(row object) truth {
		result, v := untyped.test(row), o.value(row)
		if result == no && slices.ContainsFunc(constants, func(c any) bool { return !sameType(v, c) }) {
			return unknown
		}
		return result
	}}
}

func sameType(a, b any) bool {
	_, comparable := compareValues(a, b)
	return comparable || reflect.TypeOf(a) == reflect.TypeOf(b)
}

// filterBuilder draws the parts of one filter.
type filterBuilder struct {
	*caller
	templates object
	usesKey   bool
	operands  []operand
}

func (c *caller) buildFilter(draw func(*filterBuilder) condition) filter {
	b := &filterBuilder{caller: c, templates: object{}}
	root := draw(b)
	return filter{root.text, b.templates, root.test, b.usesKey, b.operands}
}

func (c *caller) randomFilter() filter {
	return c.buildFilter(func(b *filterBuilder) condition { return b.tree(pick(c.Rand, 0, 0, 1, 1, 3)) })
}

// optionalFilter returns no filter a third of the time.
func (c *caller) optionalFilter() filter {
	if oneIn(c.Rand, 3) {
		return filter{}
	}
	return c.randomFilter()
}

// keyFilter passes the rows with the given keys.
func (c *caller) keyFilter(keys []any) filter {
	set := map[any]bool{}
	for _, key := range keys {
		set[key] = true
	}
	return c.buildFilter(func(b *filterBuilder) condition {
		return b.operandOf(c.model.spec.key).where(keyField+" in "+b.list(keys), func(key any) bool { return set[key] })
	})
}

func (b *filterBuilder) tree(depth int) condition {
	if depth == 0 {
		return b.leaf()
	}
	left := b.tree(b.IntN(depth))
	if oneIn(b.Rand, 4) {
		return condition{pick(b.Rand, "not ", "!") + "(" + left.text + ")", func(row object) truth { return yes - left.test(row) }}
	}
	right := b.tree(depth - 1)
	join := func(words ...string) string {
		return fmt.Sprintf("(%s) %s (%s)", left.text, pick(b.Rand, words...), right.text)
	}
	if oneIn(b.Rand, 2) {
		return condition{join("and", "&&"), func(row object) truth { return min(left.test(row), right.test(row)) }}
	}
	return condition{join("or", "||"), func(row object) truth { return max(left.test(row), right.test(row)) }}
}

func (b *filterBuilder) operandOf(f field) operand {
	b.usesKey = b.usesKey || f.name == keyField
	return operand{f, f.name, func(row object) any { return row[f.name] }, !slices.Contains(dynamicFields, f.name)}
}

func (b *filterBuilder) operand() operand {
	s := b.model.spec
	fields := slices.Concat([]field{s.key}, s.fields)
	if s.dynamic {
		fields = append(fields, convert(dynamicFields, s.field)...)
	}
	o := b.operandOf(pick(b.Rand, fields...))
	if o.kind != schemapb.DataType_JSON {
		return o
	}
	for _, step := range pick(b.Rand, nil, []any{"a"}, []any{"a"}, []any{"tags"}, []any{"tags", 1}, []any{"size", "eu"}, []any{0}) {
		parent := o.value
		o.text += fmt.Sprintf("[%s]", encodeJSON(step))
		o.value = func(row object) any { return child(parent(row), step) }
	}
	b.operands = append(b.operands, o)
	return o
}

func child(parent, step any) any {
	if name, ok := step.(string); ok {
		members, _ := parent.(object)
		return members[name]
	}
	if list, _ := parent.([]any); step.(int) < len(list) {
		return list[step.(int)]
	}
	return nil
}

// constant draws a value to compare with an operand.
func (b *filterBuilder) constant(o operand) any {
	switch {
	case o.name == keyField:
		return b.randomKeys(1)[0]
	case o.kind == schemapb.DataType_JSON:
		return randomJSONScalar(b.Rand)
	case o.kind == schemapb.DataType_VarChar:
		return randomString(b.Rand)
	case integerBits[o.kind] > 0 && oneIn(b.Rand, 6):
		return pick[any](b.Rand, 2.5, -0.5, 1e19, int64(1)<<40)
	}
	return o.random(b.Rand)
}

// literal writes a value into the filter, or into a template.
func (b *filterBuilder) literal(v any) string {
	// JSON writes a large float as an integer, which would not fit in 64 bits.
	if _, float := v.(float64); !float && oneIn(b.Rand, 5) {
		return b.template(v)
	}
	return spell(v)
}

func spell(v any) string {
	if x, float := v.(float64); float {
		return strconv.FormatFloat(x, 'g', -1, 64)
	}
	return string(encodeJSON(v))
}

func (b *filterBuilder) template(v any) string {
	name := fmt.Sprint("t", len(b.templates))
	b.templates[name] = v
	return "{" + name + "}"
}

func (b *filterBuilder) list(values []any) string {
	allOf := func(kind reflect.Kind) bool {
		return !slices.ContainsFunc(values, func(v any) bool { return reflect.TypeOf(v).Kind() != kind })
	}
	if len(values) > 0 && (allOf(reflect.Int64) || allOf(reflect.String)) && oneIn(b.Rand, 3) {
		return b.template(values)
	}
	return "[" + strings.Join(convert(values, spell), ", ") + "]"
}

func (b *filterBuilder) constants(o operand) (values []any) {
	for range pick(b.Rand, 1, 2, 5, 30) {
		values = append(values, b.constant(o))
	}
	return values
}

// leafKinds are the kinds of simple condition, each with the operands that it takes.
var leafKinds = []struct {
	takes func(schemapb.DataType) bool
	draw  func(*filterBuilder, operand) condition
}{
	{anyType, (*filterBuilder).comparison},
	{anyType, (*filterBuilder).comparison},
	{anyType, (*filterBuilder).membership},
	{anyType, (*filterBuilder).nullTest},
	{isNumber, (*filterBuilder).between},
	{isNumber, (*filterBuilder).twoFields},
	{func(t schemapb.DataType) bool { return integerBits[t] > 0 }, (*filterBuilder).remainder},
	{func(t schemapb.DataType) bool { return t == schemapb.DataType_VarChar || isJSON(t) }, (*filterBuilder).like},
	{isJSON, (*filterBuilder).contains},
	{isJSON, (*filterBuilder).arrayLength},
}

func anyType(schemapb.DataType) bool  { return true }
func isJSON(t schemapb.DataType) bool { return t == schemapb.DataType_JSON }
func isNumber(t schemapb.DataType) bool {
	return integerBits[t] > 0 || t == schemapb.DataType_Float || t == schemapb.DataType_Double
}

func (b *filterBuilder) leaf() condition {
	if s := b.model.spec; s.further && oneIn(b.Rand, 3) {
		return b.onText(b.operandOf(s.field(textField)))
	}
	o := b.operand()
	if leaf, ok := b.typedLeaf(o); ok {
		return leaf
	}
	for {
		if kind := pick(b.Rand, leafKinds...); kind.takes(o.kind) {
			return kind.draw(b, o)
		}
	}
}

var relations = []string{"==", "!=", "<", "<=", ">", ">="}

// related compares two values. Values of different types are in no relation.
func related(a any, relation string, b any) bool {
	order, comparable := compareValues(a, b)
	if relation == "!=" {
		return comparable && order != 0
	}
	return comparable && strings.Contains(relation, []string{"<", "=", ">"}[order+1])
}

func compareValues(a, b any) (order int, comparable bool) {
	switch x := a.(type) {
	case string:
		y, ok := b.(string)
		return cmp.Compare(x, y), ok
	case bool:
		y, ok := b.(bool)
		return cmp.Compare(strconv.FormatBool(x), strconv.FormatBool(y)), ok
	case int64:
		if y, ok := b.(int64); ok {
			return cmp.Compare(x, y), true
		}
	}
	x, y := exactNumber(a), exactNumber(b)
	if x == nil || y == nil {
		return 0, false
	}
	return x.Cmp(y), true
}

func exactNumber(v any) *big.Float {
	switch v := v.(type) {
	case int64:
		return new(big.Float).SetInt64(v)
	case float64:
		return big.NewFloat(v)
	}
	return nil
}

func (b *filterBuilder) comparison(o operand) condition {
	constant, relation := b.constant(o), pick(b.Rand, relations...)
	if _, boolean := constant.(bool); boolean {
		relation = pick(b.Rand, "==", "!=")
	}
	return o.whereTyped(fmt.Sprintf("%s %s %s", o.text, relation, b.literal(constant)), []any{constant}, func(v any) bool { return related(v, relation, constant) })
}

func (b *filterBuilder) between(o operand) condition {
	low, high := b.constant(o), b.constant(o)
	return o.where(fmt.Sprintf("%s < %s <= %s", b.literal(low), o.text, b.literal(high)), func(v any) bool {
		return related(low, "<", v) && related(v, "<=", high)
	})
}

func (b *filterBuilder) twoFields(o operand) condition {
	other, relation := b.operand(), pick(b.Rand, relations...)
	if !isNumber(other.kind) {
		other = o
	}
	return condition{fmt.Sprintf("%s %s %s", o.text, relation, other.text), func(row object) truth {
		right := other.value(row)
		if right == nil {
			return unknown
		}
		return o.where("", func(left any) bool { return related(left, relation, right) }).test(row)
	}}
}

func holdsValue(list []any, v any) bool {
	return slices.ContainsFunc(list, func(item any) bool { return related(item, "==", v) })
}

func (b *filterBuilder) membership(o operand) condition {
	values, word := b.constants(o), pick(b.Rand, "in", "not in")
	in := o.whereTyped(fmt.Sprintf("%s %s %s", o.text, word, b.list(values)), values, func(v any) bool { return holdsValue(values, v) })
	if word == "in" {
		return in
	}
	return condition{in.text, func(row object) truth { return yes - in.test(row) }}
}

func (b *filterBuilder) nullTest(o operand) condition {
	words := pick(b.Rand, "is null", "is not null")
	return condition{o.text + " " + words, func(row object) truth {
		if (o.value(row) == nil) == (words == "is null") {
			return yes
		}
		return no
	}}
}

func (b *filterBuilder) remainder(o operand) condition {
	divisor, rest, relation := pick[int64](b.Rand, 2, 7, 100), b.Int64N(3), pick(b.Rand, relations...)
	return o.where(fmt.Sprintf("%s %% %d %s %d", o.text, divisor, relation, rest), func(v any) bool { return related(v.(int64)%divisor, relation, rest) })
}

func (b *filterBuilder) like(o operand) condition {
	part := pick(b.Rand, "red", "bike", "k1", "7", "世")
	forms := map[string]func(s, part string) bool{part + "%": strings.HasPrefix, "%" + part: strings.HasSuffix, "%" + part + "%": strings.Contains}
	pattern := pick(b.Rand, part+"%", "%"+part, "%"+part+"%")
	return o.whereTyped(fmt.Sprintf("%s like %s", o.text, spell(pattern)), []any{""}, func(v any) bool {
		s, ok := v.(string)
		return ok && forms[pattern](s, part)
	})
}

func (b *filterBuilder) contains(o operand) condition {
	wanted, function := []any{b.constant(o), b.constant(o)}, pick(b.Rand, "json_contains", "json_contains_any", "json_contains_all")
	argument := b.list(wanted)
	if function == "json_contains" {
		wanted[1] = wanted[0]
		argument = spell(wanted[0])
	}
	return o.whereTyped(fmt.Sprintf("%s(%s, %s)", function, o.text, argument), []any{[]any{}}, func(v any) bool {
		list, _ := v.([]any)
		if function == "json_contains_all" {
			return holdsValue(list, wanted[0]) && holdsValue(list, wanted[1])
		}
		return holdsValue(list, wanted[0]) || holdsValue(list, wanted[1])
	})
}

func (b *filterBuilder) arrayLength(o operand) condition {
	length := b.IntN(4)
	return o.whereTyped(fmt.Sprintf("array_length(%s) == %d", o.text, length), []any{[]any{}}, func(v any) bool {
		list, ok := v.([]any)
		return ok && len(list) == length
	})
}
