package filter

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Field is a scalar that rows can be ordered, grouped or summed by: the key, an attribute, a
// dynamic field, or a path into JSON. It is evaluated as a filter would, and without the schema.
type Field struct {
	Type schema.Type // JSON means that only the row can tell
	node node
}

// maxFieldName is far longer than a name with a usual path.
const maxFieldName = 1024

// ParseField reads a field as a filter spells it, such as price or info["size"].
func ParseField(source string, s *schema.Schema) (Field, error) {
	if len(source) > maxFieldName {
		return Field{}, fmt.Errorf("the field %.40q is over %d bytes long", source, maxFieldName)
	}
	p := parser{lexer: lexer{schema: s, source: source}, reserve: func(int64) error { return nil }}
	p.next()
	name := p.token
	switch {
	case schema.CheckName("field", name) != nil && name != schema.DynamicField:
		return Field{}, fmt.Errorf("%.80q is not the name of a field", source)
	case name == s.Vector || s.Attr(name) >= 0 && s.Attrs[s.Attr(name)].Type.IsVector():
		return Field{}, fmt.Errorf("field %q is a vector, not a scalar", name)
	case name != s.Key.Name && s.Attr(name) < 0 && !s.Dynamic:
		return Field{}, fmt.Errorf("field %q does not exist", name)
	}
	p.next()
	t := p.field(name)
	switch {
	case p.err != nil || p.token != "":
		return Field{}, fmt.Errorf("%.80q is neither a field nor a path into a JSON field", source)
	case t.typ == schema.JSON && len(t.values) == 0:
		return Field{}, fmt.Errorf("field %q is JSON, not a scalar; name a path into it, such as %s[\"size\"]", name, name)
	case t.typ != schema.JSON && t.typ.ValueType() > schema.String:
		return Field{}, fmt.Errorf("field %q is of type %v, not a scalar", name, t.typ)
	}
	return Field{Type: t.typ, node: t.node}, nil
}

// Value returns the field's value in a row, which is null if it has none. It may point into attrs.
func (f *Field) Value(key schema.Key, attrs []byte) schema.Value {
	r := row{key: key, attrs: attrs} // It is not released, because the value may point into its scratch.
	v := r.value(&f.node)
	if v.Type == schema.JSON && v.Bytes == nil {
		return schema.Value{}
	}
	return v
}

// CompareValues orders two values that are not null, as a filter's comparisons do.
func CompareValues(a, b schema.Value) int { return compare(a, b) }

// WithValues returns a filter for the rows that pass e and have one of some values, which may include null.
func (e *Expr) WithValues(f Field, values []schema.Value) *Expr {
	listed, null := f.among(values)
	if null {
		listed = node{op: opOr, args: []node{f.isNull(), listed}}
	}
	return e.and(listed)
}

// WithoutValues returns a filter for the rows that pass e, but not e.WithValues.
func (e *Expr) WithoutValues(f Field, values []schema.Value) *Expr {
	listed, null := f.among(values)
	unlisted := node{op: opNot, args: []node{listed}}
	if null {
		return e.and(node{op: opAnd, args: []node{{op: opNot, args: []node{f.isNull()}}, unlisted}})
	}
	return e.and(node{op: opOr, args: []node{unlisted, f.isNull()}})
}

// among returns a test for those values that are not null, and whether any is.
func (f *Field) among(values []schema.Value) (test node, null bool) {
	set := slices.DeleteFunc(slices.Clone(values), schema.Value.Null)
	null = len(set) < len(values)
	return node{op: opIn, args: []node{f.node}, values: sortedSet(set)}, null
}

func (f *Field) isNull() node { return node{op: opIsNull, args: []node{f.node}} }

// Encode implements codec.Encoder.
func (f *Field) Encode(w *codec.Writer) {
	w.Byte(byte(f.Type))
	f.node.encode(w)
}

// DecodeField reads what Field.Encode wrote.
func DecodeField(r *codec.Reader) Field {
	return Field{Type: schema.Type(r.Byte()), node: decode(r, 1)}
}
