package filter

import (
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file reads what the operators stand between: values, fields, calls and lists.

func (p *parser) operand() term {
	p.use(operandBytes)
	if p.operands++; p.operands > maxOperands {
		p.fail("it has over %d terms; use in with a list", maxOperands)
	}
	if v, ok := p.literal(); ok {
		return literal(v)
	}
	switch {
	case p.token == "-" || p.token == "+": // As in Milvus and in mathematics, -2**2 is -(2**2).
		return p.arithmetic(operators[p.next()], literal(integer(0)), p.nested((*parser).power))
	case p.accept("("):
		t := p.nested((*parser).disjunction)
		p.expect(")")
		return t
	case p.token == "[" || p.token == "{" && p.templates[p.peek()].List:
		return p.listValue()
	case p.accept("{"):
		if t := p.template(); len(t.Values) == 1 {
			return literal(t.Values[0])
		}
		p.fail("a template has no value")
	case strings.EqualFold(p.token, "null"):
		p.fail(`null is tested with "is null"`)
	case p.token != "" && isLetter(p.token[0]):
		name := p.next()
		if p.accept("(") {
			return p.call(strings.ToLower(name))
		}
		if strings.EqualFold(name, "iso") && isString(p.token) {
			return p.isoLiteral()
		}
		return p.field(name)
	}
	p.unexpected("a field or a value")
	return term{}
}

func (p *parser) call(function string) (t term) {
	switch function {
	case "array_length":
		t = p.arrayCall(function, opLength, false)
	case "json_contains", "array_contains":
		t = p.arrayCall(function, opContainsAny, false)
	case "json_contains_any", "array_contains_any":
		t = p.arrayCall(function, opContainsAny, true)
	case "json_contains_all", "array_contains_all":
		t = p.arrayCall(function, opContainsAll, true)
	case "text_match":
		t = p.textCall(function, opTextMatch)
	case "phrase_match":
		t = p.textCall(function, opPhraseMatch)
	default:
		relation, known := spatialFunctions[function]
		if !known {
			p.failWith(failure.Unsupported, "function %.40s is not supported", function)
		}
		t = p.spatialCall(function, relation)
	}
	p.expect(")")
	return t
}

func (p *parser) field(name string) term {
	s := p.schema
	t := term{node: node{op: opAttr, attr: s.Attr(name)}, name: name, depth: 1}
	switch {
	case name == s.Key.Name:
		t.op, t.attr, t.typ = opIntKey, 0, s.Key.Type
		if t.typ == schema.String {
			t.op = opStringKey
		}
	case name == s.Vector || t.attr >= 0 && s.Attrs[t.attr].Type.IsVector():
		p.fail("vector field %q cannot be filtered", name)
	case t.attr >= 0 && !s.Attrs[t.attr].Hidden():
		t.node, t.typ, t.element = attrNode(s, t.attr), s.Attrs[t.attr].Type, s.Attrs[t.attr].Element
	case s.Dynamic:
		t.attr, t.typ, t.values = s.DynamicAttr(), schema.JSON, []schema.Value{text(name)}
	default:
		p.fail("field %.40q does not exist", name)
	}
	if t.typ == schema.JSON {
		t.op, t.dynamic = opPath, t.attr == s.DynamicAttr()
	}
	for p.accept("[") {
		step := p.constant()
		if t.typ == schema.Array {
			t = p.subscript(t, step)
			p.expect("]")
			continue
		}
		if t.op != opPath || step.Type != schema.String && (step.Type != schema.Int64 || step.Int < 0) {
			p.fail("%.40s[…] needs an Array or a JSON field, and a string or a position", name)
		}
		t.values = append(t.values, step)
		p.count(1)
		p.expect("]")
	}
	return t
}

// constant reads an expression that names no field.
func (p *parser) constant() schema.Value {
	t := p.nested((*parser).sum)
	if p.err != nil || t.op != opLiteral {
		p.fail("expected a constant")
		return schema.Value{}
	}
	if t.truncated {
		p.fail(truncatedMessage)
	}
	return t.values[0]
}

// list returns values that the caller may reorder.
func (p *parser) list() []schema.Value {
	if p.accept("{") {
		t := p.template()
		if p.count(len(t.Values)); !t.List {
			p.fail("the template's value must be a list")
		}
		p.truncatedList = p.truncatedList || t.MayBeTruncated
		p.use(len(t.Values) * ValueBytes)
		if p.err != nil {
			return nil
		}
		return slices.Clone(t.Values)
	}
	p.expect("[")
	rest, _, _ := strings.Cut(p.source[p.start:], "]")
	expected := min(strings.Count(rest, ",")+1, MaxValues)
	p.use(expected * ValueBytes)
	if p.err != nil {
		return nil
	}
	values := make([]schema.Value, 0, expected)
	for p.token != "" && p.token != "]" {
		if len(values) >= expected { // A string in the list has a bracket in it.
			p.use(2 * ValueBytes)
		}
		values = append(values, p.item())
		if len(values)%valuesPerCheck == 0 {
			p.reserveUsed()
		}
		if p.count(1); !p.accept(",") {
			break
		}
	}
	p.expect("]")
	return values
}

// item reads a constant, by a short cut if it is a plain literal, as in every
// delete and get.
func (p *parser) item() schema.Value {
	before := p.lexer
	if v, ok := p.literal(); ok && (p.token == "," || p.token == "]") {
		return v
	}
	p.lexer = before
	return p.constant()
}

func (p *parser) count(values int) {
	if p.values += values; p.values > MaxValues {
		p.fail("it lists over %d values", MaxValues)
	}
}

// template reads what follows "{".
func (p *parser) template() Template {
	t, ok := p.templates[p.token]
	if !ok {
		p.fail("template {%.40s} has no value", p.token)
	}
	for i := range t.Values {
		p.templateBytes += len(t.Values[i].Bytes)
		p.use(len(t.Values[i].Bytes)) // Each use is a copy, once the filter is encoded.
	}
	if p.templateBytes > maxTemplateBytes {
		p.fail("its templates add over %d MiB of strings", maxTemplateBytes>>20)
	}
	p.limitRepeats(p.token, t)
	p.next()
	p.expect("}")
	return t
}

// limitRepeats counts one use of a template.
func (p *parser) limitRepeats(name string, t Template) {
	size := (&node{values: t.Values}).size()
	if !p.used[name] {
		if p.used == nil {
			p.used = make(map[string]bool)
		}
		p.used[name] = true
		p.firstBytes += size
		return
	}
	p.repeatBytes += size
	if p.repeatBytes > freeRepeatBytes+maxRepeats*p.firstBytes {
		p.fail("by being repeated, its templates add over %d MiB plus %d times their own size", freeRepeatBytes>>20, maxRepeats)
	}
}
