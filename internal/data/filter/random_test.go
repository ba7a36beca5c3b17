package filter

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file draws random filters together with their meaning, as docs/compatibility.md gives it.
// The model shares no code with the package. It never parses a filter, it reads JSON with
// encoding/json, and it holds every number as a big.Rat.

// A value in the model is nil for null, absent, a bool, a string, a *big.Rat, a []any or a modelRow.
type (
	modelRow = map[string]any
	absent   struct{}
)

var (
	everyType = []schema.Field{
		{Name: "flag", Type: schema.Bool}, {Name: "i8", Type: schema.Int8}, {Name: "i16", Type: schema.Int16},
		{Name: "i32", Type: schema.Int32}, {Name: "i64", Type: schema.Int64}, {Name: "f32", Type: schema.Float},
		{Name: "f64", Type: schema.Double}, {Name: "title", Type: schema.String}, {Name: "info", Type: schema.JSON},
		{Name: schema.DynamicField, Type: schema.JSON},
	}
	awkwardFloats = []string{
		"0.0", "0.1", "0.5", "-2.5", "75.0", "1e3", "19.99", "1e-300", "5e-324", "16777217.0", "1800000060.0", "1e11", "4503599627370495.5",
		"9007199254740992.0", "9007199254740993.0", "1e18", "1.000000000000000001e18", "9223372036854775808.0", "-9223372036854775808.0", "1e19", "-1e30", "1e308",
	}
	awkwardStrings = []string{"", "red", "Red", "red bike", "50%_off", `a"b'c\`, "<é世🙂>", "two\nlines", "\ufffd", "\x00"}
)

type generator struct {
	*rand.Rand
	schema    *schema.Schema
	templates map[string]Template
}

func oneOf[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) integer() int64 {
	return oneOf[int64](g, 0, 0, 0, 75, 1<<24, 1800000000, 1<<53, -1<<53, 1e18, math.MaxInt64-3, math.MinInt64+3) + g.Int64N(7) - 3
}

func (g *generator) json(depth int) string {
	switch kind := g.IntN(10); {
	case depth > 0 && kind < 7:
		member := func() string {
			return oneOf(g, `"a"`, `"a"`, `"\u0061"`, `"b"`) + ": " + g.json(depth-1-g.IntN(depth))
		}
		return "{" + member() + " , " + member() + "}"
	case kind == 0:
		return "[" + g.json(0) + "," + g.json(0) + "]"
	case kind == 1:
		return oneOf(g, "null", "true", "false", "[]", "18446744073709551615", "18446744073709551614", "-9223372036854775809")
	case kind == 2:
		return quoteJSON(oneOf(g, awkwardStrings...))
	case kind%2 == 0:
		return oneOf(g, awkwardFloats...)
	}
	return fmt.Sprint(g.integer())
}

func quoteJSON(s string) string {
	text, _ := json.Marshal(s)
	return string(text)
}

func exactDouble(x float64) *big.Rat { return new(big.Rat).SetFloat64(x) }

func nearestDouble(n *big.Rat) float64 {
	x, _ := n.Float64()
	return x
}

// numberIn returns what the text of a number means.
func numberIn(text string) *big.Rat {
	n, _ := new(big.Rat).SetString(text)
	if n.IsInt() && (n.Num().IsInt64() || !strings.ContainsAny(text, ".e")) {
		return n
	}
	return exactDouble(nearestDouble(n))
}

func modelOfJSON(text string) any {
	var resolve func(v any) any
	resolve = func(v any) any {
		switch v := v.(type) {
		case json.Number:
			return numberIn(v.String())
		case []any:
			for i := range v {
				v[i] = resolve(v[i])
			}
		case modelRow:
			for name := range v {
				v[name] = resolve(v[name])
			}
		}
		return v
	}
	var v any
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&v); err != nil {
		panic(err)
	}
	return resolve(v)
}

// value draws a field's value, as it is stored and as the model has it.
func (g *generator) value(f schema.Field) (schema.Value, any) {
	switch f.Type {
	case schema.Bool:
		b := oneOf(g, true, false)
		return schema.BoolValue(b), b
	case schema.Float, schema.Double:
		x, _ := strconv.ParseFloat(oneOf(g, oneOf(g, awkwardFloats...), fmt.Sprint(g.integer())), 64)
		if f.Type == schema.Float {
			x = float64(float32(min(x, math.MaxFloat32)))
		}
		return schema.Value{Type: f.Type, Float: x}, exactDouble(x)
	case schema.String:
		s := oneOf(g, awkwardStrings...)
		return schema.Value{Type: f.Type, Bytes: []byte(s)}, s
	case schema.JSON:
		text := g.json(g.IntN(3))
		if f.Name == schema.DynamicField {
			text = fmt.Sprintf(`{"a":%s,%s:%s}`, text, oneOf(g, `"a"`, `"b"`, `"c"`), g.json(0))
		}
		return schema.Value{Type: f.Type, Bytes: []byte(text)}, modelOfJSON(text)
	}
	unused := 64 - 8<<(f.Type-schema.Int8)
	n := g.integer() << unused >> unused
	return schema.Value{Type: schema.Int64, Int: n}, new(big.Rat).SetInt64(n)
}

func (g *generator) row() (schema.Row, modelRow) {
	key, modelKey := g.value(g.schema.Key)
	model, values := modelRow{"id": modelKey}, make([]schema.Value, len(everyType))
	for i, f := range everyType {
		if g.IntN(6) > 0 {
			values[i], model[f.Name] = g.value(f)
		}
	}
	return schema.Row{Key: schema.Key{Int: key.Int, Str: string(key.Bytes)}, Attrs: schema.AppendAttrs(nil, values)}, model
}

// phrase is a part of a filter. A condition's value is a bool, or nil if it is unknown.
type phrase struct {
	text       string
	precedence int
	value      func(modelRow) any
	integer    bool        // it is made of declared integers only
	hasPower   bool        // it includes a power
	field      schema.Type // if it is a declared field
	written    string      // if it is a constant with a point or an exponent
}

// These are the precedences, loosest first.
const (
	ofOr = iota
	ofAnd
	ofNot
	ofComparison
	ofSum
	ofProduct
	ofSign
	ofPower
	ofAtom
)

// within returns the text, in parentheses only if it needs them.
func (p phrase) within(precedence int) string {
	if p.precedence < precedence {
		return "(" + p.text + ")"
	}
	return p.text
}

func (g *generator) field(names ...string) phrase {
	f := g.schema.Key
	if i := g.schema.Attr(oneOf(g, names...)); i >= 0 {
		f = everyType[i]
	}
	return phrase{
		text: f.Name, precedence: ofAtom, field: f.Type, integer: f.Type >= schema.Int8 && f.Type <= schema.Int64,
		value: func(row modelRow) any { return row[f.Name] },
	}
}

func (g *generator) path() phrase {
	steps := oneOf(g, nil, []any{"a"}, []any{"a"}, []any{"b"}, []any{"a", "a"}, []any{"a", 1}, []any{0})
	text, root, written := "info", "info", steps
	if g.IntN(2) == 0 {
		name := oneOf(g, "a", "b")
		written = steps[min(1, len(steps)):]
		text, root, steps = oneOf(g, name, `$meta["`+name+`"]`), schema.DynamicField, append([]any{name}, written...)
	}
	for _, step := range written {
		text += fmt.Sprintf("[%#v]", step)
	}
	return phrase{text: text, precedence: ofAtom, value: func(row modelRow) any {
		v := row[root]
		if v == nil && root == "info" {
			return nil
		}
		for _, step := range steps {
			members, _ := v.(modelRow)
			items, _ := v.([]any)
			if name, ok := step.(string); ok {
				v = members[name]
			} else if v = nil; step.(int) < len(items) {
				v = items[step.(int)]
			}
		}
		if v == nil {
			return absent{}
		}
		return v
	}}
}

func constant(text string, v any) phrase {
	p := phrase{text: text, precedence: ofAtom, value: func(modelRow) any { return v }}
	if text[0] == '-' {
		p.precedence = ofSign
	}
	return p
}

func (g *generator) template(t Template) string {
	name := fmt.Sprint("t", len(g.templates))
	g.templates[name] = t
	return "{" + name + "}"
}

func (g *generator) numberConstant() phrase {
	if g.IntN(2) == 0 {
		text := oneOf(g, awkwardFloats...)
		p := constant(text, numberIn(text))
		p.written = text
		return p
	}
	n := g.integer()
	p := constant(oneOf(g, fmt.Sprint(n), g.template(Template{Values: []schema.Value{{Type: schema.Int64, Int: n}}})), new(big.Rat).SetInt64(n))
	p.integer = true
	return p
}

func (g *generator) stringConstant() phrase {
	s := oneOf(g, awkwardStrings...)
	return constant(oneOf(g, quoteJSON(s), strconv.Quote(s), g.template(Template{Values: []schema.Value{{Type: schema.String, Bytes: []byte(s)}}})), s)
}

func (g *generator) numberField() phrase {
	if g.IntN(4) == 0 {
		return g.path()
	}
	if g.schema.Key.Type == schema.Int64 && g.IntN(2) == 0 {
		return g.field("id")
	}
	return g.field("i8", "i16", "i32", "i64", "i64", "f32", "f64")
}

// number draws arithmetic that reads at least one field.
func (g *generator) number(depth int) phrase {
	if depth == 0 {
		return g.numberField()
	}
	a, b, operator := g.number(depth-1), g.numberConstant(), oneOf(g, "+", "-", "*", "/", "%")
	switch kind := g.IntN(10); {
	case kind == 0:
		negated := arithmeticOf(constant("0", new(big.Rat)), "-", a)
		negated.text, negated.precedence, negated.integer = "-"+a.within(ofSign), ofSign, a.integer
		return negated
	case kind == 1 && a.integer:
		return powerOf(a, g.Int64N(4))
	case kind == 2:
		base := constant("10", big.NewRat(10, 1))
		base.integer = true
		b = powerOf(base, g.Int64N(19))
	case kind < 5:
		b = g.number(g.IntN(depth))
	}
	if g.IntN(4) == 0 {
		a, b = b, a
	}
	return arithmeticOf(a, operator, b)
}

func powerOf(base phrase, exponent int64) phrase {
	b := constant(fmt.Sprint(exponent), big.NewRat(exponent, 1))
	b.integer = true
	return arithmeticOf(base, "**", b)
}

func arithmeticOf(a phrase, operator string, b phrase) phrase {
	p := phrase{precedence: map[string]int{"+": ofSum, "-": ofSum, "*": ofProduct, "/": ofProduct, "%": ofProduct, "**": ofPower}[operator]}
	p.text, p.integer = fmt.Sprint(a.within(p.precedence), " ", operator, " ", b.within(p.precedence+1)), a.integer && b.integer
	p.hasPower = operator == "**" || a.hasPower || b.hasPower
	if operator == "/" && p.hasPower {
		p.integer = false
	}
	if operator == "**" {
		p.text = a.within(ofAtom) + "**" + b.text
	}
	p.value = func(row modelRow) any {
		left, right := a.value(row), b.value(row)
		x, _ := left.(*big.Rat)
		y, _ := right.(*big.Rat)
		switch {
		case left == nil || right == nil:
			return nil
		case x == nil || y == nil:
			return absent{}
		}
		return resultOf(x, operator, y, p.integer)
	}
	return p
}

func resultOf(x *big.Rat, operator string, y *big.Rat, integers bool) any {
	z := new(big.Rat)
	switch operator {
	case "+":
		z.Add(x, y)
	case "-":
		z.Sub(x, y)
	case "*":
		z.Mul(x, y)
	case "**":
		z.SetInt64(1)
		for range y.Num().Int64() {
			z.Mul(z, x)
		}
	default:
		if y.Sign() == 0 {
			return nil
		}
		z.Quo(x, y)
		if integers || operator == "%" {
			z.SetInt(new(big.Int).Quo(z.Num(), z.Denom()))
		}
		if operator == "%" {
			z.Sub(x, z.Mul(z, y))
		}
	}
	small := func(n *big.Rat) bool { return math.Abs(nearestDouble(n)) < 1<<52 }
	smallDouble := func(n *big.Rat) bool { return small(n) && exactDouble(nearestDouble(n)).Cmp(n) == 0 }
	switch {
	case smallDouble(x) && smallDouble(y) && small(z):
		return exactDouble(nearestDouble(z))
	case math.IsInf(nearestDouble(z), 0) || max(z.Num().BitLen(), z.Denom().BitLen()) > 2200:
		return nil
	}
	return z
}

// valueBeside returns p's value when it is compared with other.
func (p phrase) valueBeside(other phrase, row modelRow) any {
	if p.written == "" || other.field != schema.Float && other.field != schema.Double {
		return p.value(row)
	}
	x, _ := strconv.ParseFloat(p.written, 64)
	printed, _ := strconv.ParseFloat(fmt.Sprint(float32(x)), 64)
	if other.field == schema.Float && float32(x) != 0 && (math.Abs(x) < 1<<24 || printed == x) {
		x = float64(float32(x))
	}
	return exactDouble(x)
}

// relationOf compares two values. The result is unknown for those of different types.
func relationOf(a any, relation string, b any) any {
	if a == nil || b == nil {
		return nil
	}
	order, ordered := 0, false
	switch x := a.(type) {
	case []any, modelRow:
		if reflect.TypeOf(a) == reflect.TypeOf(b) && (relation == "==" || relation == "!=") {
			return (fmt.Sprint(a) == fmt.Sprint(b)) == (relation == "==")
		}
	case *big.Rat:
		if y, ok := b.(*big.Rat); ok {
			order, ordered = x.Cmp(y), true
		}
	case string, bool:
		order, ordered = strings.Compare(fmt.Sprint(a), fmt.Sprint(b)), fmt.Sprintf("%T", a) == fmt.Sprintf("%T", b)
	}
	if !ordered {
		return nil
	}
	if relation == "!=" {
		return order != 0
	}
	return strings.Contains(relation, "<=>"[order+1:order+2])
}

// subject draws something to test, and a way to draw constants that it can be compared with.
func (g *generator) subject() (phrase, func() phrase) {
	boolean := func() phrase { return oneOf(g, constant("true", true), constant("False", false)) }
	switch g.IntN(12) {
	case 0:
		return g.field("flag"), boolean
	case 1:
		return g.stringField(), g.stringConstant
	case 2, 3:
		return g.path(), func() phrase { return oneOf(g, boolean, g.stringConstant, g.numberConstant, g.numberConstant)() }
	}
	return g.number(oneOf(g, 0, 0, 1, 1, 2, 3)), g.numberConstant
}

func (g *generator) stringField() phrase {
	if g.schema.Key.Type == schema.String {
		return g.field("id", "title")
	}
	return g.field("title")
}

func test(text string, subject phrase, holds func(v any) any) phrase {
	return phrase{text: text, precedence: ofComparison, value: func(row modelRow) any {
		if v := subject.value(row); v != nil {
			return holds(v)
		}
		return nil
	}}
}

func (g *generator) leaf() phrase {
	a, draw := g.subject()
	b, c := draw(), draw()
	equal := func(v any, p phrase) any { return relationOf(v, "==", p.valueBeside(a, nil)) }
	switch g.IntN(14) {
	case 0, 1, 2:
		word := oneOf(g, "in", "not in")
		return test(fmt.Sprintf("%s %s [%s, %s]", a.text, word, b.text, c.text), a, func(v any) any {
			switch x, y := equal(v, b), equal(v, c); {
			case x == true || y == true:
				return word == "in"
			case x == nil || y == nil:
				return nil
			}
			return word != "in"
		})
	case 3:
		words := oneOf(g, "is null", "is not null")
		return phrase{text: a.text + " " + words, precedence: ofComparison, value: func(row modelRow) any {
			v := a.value(row)
			_, isAbsent := v.(absent)
			return (v == nil || isAbsent) == (words == "is null")
		}}
	case 4:
		a, part := oneOf(g, g.stringField(), g.path()), oneOf(g, "red", "世", "e")
		return test(a.text+` like "%`+part+`%"`, a, func(v any) any {
			s, ok := v.(string)
			if !ok {
				return nil
			}
			return strings.Contains(s, part)
		})
	case 5:
		a, b := g.path(), g.numberConstant()
		return test(fmt.Sprintf("json_contains(%s, %s)", a.text, b.text), a, func(v any) any {
			items, ok := v.([]any)
			if !ok {
				return nil
			}
			return slices.ContainsFunc(items, func(item any) bool { return relationOf(item, "==", b.value(nil)) == true })
		})
	case 6:
		a := g.path()
		return test("array_length("+a.text+") != 2", a, func(v any) any {
			items, ok := v.([]any)
			if !ok {
				return nil
			}
			return len(items) != 2
		})
	case 7, 8:
		a, b = g.number(g.IntN(3)), g.number(g.IntN(2))
	case 9:
		a, b = b, a
	}
	relation := oneOf(g, "==", "!=", "<", "<=", ">", ">=")
	return phrase{text: a.text + " " + relation + " " + b.text, precedence: ofComparison, value: func(row modelRow) any {
		return relationOf(a.valueBeside(b, row), relation, b.valueBeside(a, row))
	}}
}

// keyList draws a test of the key, so that there is something for Expr.Keys to find.
func (g *generator) keyList() phrase {
	var list Template
	var keys []any
	for range g.IntN(40) {
		v, key := g.value(g.schema.Key)
		list.Values, keys = append(list.Values, v), append(keys, key)
	}
	list.List = true
	return test("id in "+g.template(list), g.field("id"), func(v any) any {
		return slices.ContainsFunc(keys, func(key any) bool { return relationOf(key, "==", v) == true })
	})
}

func (g *generator) condition(depth int, leaf func() phrase) phrase {
	if depth == 0 {
		return leaf()
	}
	a := g.condition(depth-1, leaf)
	if g.IntN(4) == 0 {
		return phrase{text: "not " + a.within(ofNot), precedence: ofNot, value: func(row modelRow) any {
			if v := a.value(row); v != nil {
				return v == false
			}
			return nil
		}}
	}
	b, precedence := g.condition(g.IntN(depth), leaf), oneOf(g, ofOr, ofAnd)
	decisive, word := precedence == ofOr, []string{ofOr: " or ", ofAnd: " and "}[precedence]
	return phrase{text: a.within(precedence) + word + b.within(precedence), precedence: precedence, value: func(row modelRow) any {
		switch x, y := a.value(row), b.value(row); {
		case x == decisive || y == decisive:
			return decisive
		case x == nil || y == nil:
			return nil
		}
		return !decisive
	}}
}

// admittedByIndexes builds a scalar index of each operand of a filter, and says which rows they let through.
func admittedByIndexes(e *Expr, rows []schema.Row) (admitted []bool) {
	sieve := e.Sieve()
	columns, ranks := make([]*Column, len(sieve.Tests)), make([][]Rank, len(sieve.Tests))
	for i, test := range sieve.Tests {
		for _, row := range rows {
			ranks[i] = append(ranks[i], test.Rank(row.Key, row.Attrs))
		}
		columns[i] = NewColumn(slices.Clone(ranks[i]), []int{len(rows)})
		for _, rank := range ranks[i] {
			columns[i].Add(0, columns[i].Mark(rank))
		}
	}
	var sifter Sifter
	sifter.Reset(sieve, columns)
	set, _ := sifter.Sift(columns, 0, len(rows))
	for n := range rows {
		admitted = append(admitted, set[n/32]>>(n%32)&1 != 0 && sieve.Admits(ranks, n))
	}
	return admitted
}

func TestRandomFiltersAgreeWithExactArithmetic(t *testing.T) {
	const filters, rowCount = 2500, 48
	for _, keyType := range []schema.Type{schema.Int64, schema.String} {
		g := &generator{Rand: rand.New(rand.NewPCG(19, uint64(keyType)))}
		g.schema = &schema.Schema{Key: schema.Field{Name: "id", Type: keyType}, Vector: "vector", Attrs: everyType, Dynamic: true}
		rows, models, refused, passed := make([]schema.Row, rowCount), make([]modelRow, rowCount), 0, 0
		for n := range filters {
			for i := 0; i < rowCount && n%50 == 0; i++ {
				rows[i], models[i] = g.row()
			}
			g.templates = map[string]Template{}
			where := g.condition(oneOf(g, 0, 0, 0, 1, 2), g.leaf)
			if n%10 == 0 {
				where = g.condition(4, func() phrase { return oneOf(g, g.keyList, g.keyList, g.keyList, g.leaf)() })
			}
			e, err := Parse(where.text, g.schema, g.templates)
			if err != nil {
				if !strings.Contains(err.Error(), "drops its fraction") && !strings.Contains(err.Error(), "division by zero") {
					t.Fatalf("%s is refused: %v", where.text, err)
				}
				refused++
				continue
			}
			passed += checkAgainstModel(t, roundTrip(t, e), where, rows, models)
		}
		if refused > filters/10 || passed < filters*rowCount/10 {
			t.Errorf("%d of %d filters were refused, and %d rows passed", refused, filters, passed)
		}
	}
}

// checkAgainstModel tests every way in which a filter selects rows, and returns how many pass.
func checkAgainstModel(t *testing.T, e *Expr, where phrase, rows []schema.Row, models []modelRow) (passed int) {
	t.Helper()
	keys, limited, sufficient := e.Keys()
	if !slices.IsSortedFunc(keys, schema.Key.Compare) || len(slices.Compact(slices.Clone(keys))) != len(keys) {
		t.Fatalf("%s lists the keys %v", where.text, keys)
	}
	admitted, keyRange := admittedByIndexes(e, rows), e.KeyRange()
	for i, row := range rows {
		want, listed, fault := where.value(models[i]) == true, slices.Contains(keys, row.Key), ""
		switch {
		case e.Match(row.Key, row.Attrs) != want:
			fault = "Match"
		case want && !admitted[i]:
			fault = "the scalar indexes"
		case want && limited && !listed || !want && sufficient && listed:
			fault = "Keys"
		case want && (keyRange.Below(row.Key) || keyRange.Above(row.Key)):
			fault = "KeyRange"
		case want:
			passed++
		}
		if fault != "" {
			t.Fatalf("%s should be %v, but is not by %s, in the row %.2000s", where.text, want, fault, fmt.Sprint(models[i]))
		}
	}
	return passed
}
