package filter

import (
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxShapeBytes is about where a shape is cut off. Filters that agree that far share one.
const maxShapeBytes = 120

var operatorNames = [...]string{
	opAnd: "and", opOr: "or", opNot: "not", opIsNull: "is_null", opIn: "in", opLike: "like",
	opContainsAny: "contains_any", opContainsAll: "contains_all", opLength: "length",
	opEqual: "eq", opLess: "lt", opAtMost: "le",
	opAdd: "add", opSubtract: "sub", opMultiply: "mul", opDivide: "div", opQuotient: "quo", opModulo: "mod", opPower: "pow",
	opSpatial: "spatial", opElement: "element", opShiftTime: "shift", opBucket: "bucket",
	opTextMatch: "text_match", opPhraseMatch: "phrase_match",
}

// Shape describes a filter without its values, for example "and(in(category),lt(price,?))".
// Searches whose filters have one shape are likely to behave alike. A nil filter's is empty.
func (e *Expr) Shape(s *schema.Schema) string {
	if e == nil {
		return ""
	}
	return string(e.root.appendShape(make([]byte, 0, 2*maxShapeBytes), s))
}

func (n *node) appendShape(shape []byte, s *schema.Schema) []byte {
	switch n.op {
	case opLiteral:
		return append(shape, '?')
	case opIntKey, opStringKey:
		return append(shape, s.Key.Name...)
	case opAttr:
		return appendAttrName(shape, s, n.attr)
	case opPath:
		shape = appendAttrName(shape, s, n.attr)
		for _, step := range n.values {
			if len(shape) < maxShapeBytes {
				shape = append(strconv.AppendQuote(append(shape, '['), string(step.Bytes[:min(len(step.Bytes), 32)])), ']')
			}
		}
		return shape
	}
	shape = append(append(shape, operatorNames[n.op]...), '(')
	for i := 0; i < len(n.args) && len(shape) < maxShapeBytes; i++ {
		if i > 0 {
			shape = append(shape, ',')
		}
		shape = n.args[i].appendShape(shape, s)
	}
	return append(shape, ')')
}

// appendAttrName gives a field's position if it was added after s.
func appendAttrName(shape []byte, s *schema.Schema, attr int) []byte {
	if attr >= len(s.Attrs) {
		return strconv.AppendInt(append(shape, "field_"...), int64(attr), 10)
	}
	return append(shape, s.Attrs[attr].Name...)
}
