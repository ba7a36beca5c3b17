package schema

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// FieldOp is what an Edit does to one field of each row.
type FieldOp struct {
	Attr     int // the field's position in Schema.Attrs, which never changes
	Kind     OpKind
	Capacity int    // the field's MaxCapacity
	Backfill []byte // the field's Backfill
}

// OpKind is a way to combine a stored value with a patch's operand. The last three do nothing if the operand is null.
type OpKind uint8

// The kinds of op.
const (
	Set            OpKind = iota
	Require               // changes nothing, but a row with another integer than the operand counts as taken down
	MergeJSON             // the operand's members replace those of the same name in a JSON object
	AppendElements        // to an array
	RemoveElements        // from an array, wherever they occur
)

// Op returns an op on attribute i.
func (s *Schema) Op(i int, kind OpKind) FieldOp {
	f := &s.Attrs[i]
	op := FieldOp{Attr: i, Kind: kind, Capacity: f.MaxCapacity, Backfill: f.Backfill}
	if f.Lowered != nil {
		op.Capacity = f.Lowered.MaxCapacity
	}
	return op
}

func (op *FieldOp) filled(stored Value) Value {
	field := Field{Backfill: op.Backfill}
	return field.Filled(stored)
}

// inScope reports whether a row meets every Require op.
func (e *Edit) inScope(row, patch Row) bool {
	return !slices.ContainsFunc(e.Ops, func(op FieldOp) bool {
		return op.Kind == Require && Attr(row.Attrs, op.Attr).Int != Attr(patch.Attrs, op.Attr).Int
	})
}

// patch returns what a patch makes of a row. Fields that the edit does not know of are kept.
func (e *Edit) patch(row, patch Row) (Row, error) {
	var valueRoom, operandRoom [16]Value
	values, operands := e.appendValues(valueRoom[:0], row.Attrs), e.appendValues(operandRoom[:0], patch.Attrs)
	for _, op := range e.Ops {
		value, fits := op.combine(values[op.Attr], operands[op.Attr])
		if !fits {
			return Row{}, &OverflowError{row.Key, op}
		}
		values[op.Attr] = value
	}
	row.Attrs = AppendAttrs(make([]byte, 0, len(row.Attrs)+len(patch.Attrs)), values)
	if len(patch.Vector) > 0 {
		row.Vector = patch.Vector
	}
	return row, nil
}

// newRow returns the row that a patch inserts.
func (e *Edit) newRow(patch Row) Row {
	for _, op := range e.Ops {
		if op.Kind == RemoveElements && !Attr(patch.Attrs, op.Attr).Null() {
			values := e.appendValues(nil, patch.Attrs)
			values[op.Attr] = ArrayValue(nil)
			patch.Attrs = AppendAttrs(nil, values)
		}
	}
	return patch
}

// appendValues decodes attributes, and adds nulls until every op's field has a value.
func (e *Edit) appendValues(values []Value, attrs []byte) []Value {
	for r := codec.NewReader(attrs); r.Len() > 0; {
		values = append(values, readValue(r))
	}
	for _, op := range e.Ops {
		for len(values) <= op.Attr {
			values = append(values, Value{})
		}
	}
	return values
}

// combine returns a field's new value, and whether that is within the field's limits.
func (op *FieldOp) combine(stored, operand Value) (_ Value, fits bool) {
	switch {
	case op.Kind == Set || op.Kind == Require:
		return operand, true
	case operand.Null():
		return stored, true
	case op.Kind == MergeJSON:
		merged := mergeJSON(stored, operand)
		return merged, len(merged.Bytes) <= MaxJSON
	case op.Kind == AppendElements:
		joined := Value{Type: Array, Bytes: slices.Concat(op.filled(stored).Bytes, operand.Bytes)}
		return joined, joined.Len() <= op.Capacity
	}
	return removeElements(op.filled(stored), operand), true
}

// mergeJSON merges two objects, each of which was checked when a client sent it.
func mergeJSON(stored, operand Value) Value {
	var members map[string]json.RawMessage
	if json.Unmarshal(stored.Bytes, &members) != nil || len(members) == 0 {
		return operand
	}
	_ = json.Unmarshal(operand.Bytes, &members)
	return objectValue(members)
}

func objectValue(members map[string]json.RawMessage) Value {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(members)
	return Value{Type: JSON, Bytes: bytes.TrimSpace(text.Bytes())}
}

func removeElements(stored, operand Value) Value {
	if stored.Null() {
		return stored
	}
	type element struct {
		integer int64
		float   float64
		text    string
	}
	unwanted := map[element]bool{}
	for v := range operand.Elements() {
		unwanted[element{v.Int, v.Float, string(v.Bytes)}] = true
	}
	return ArrayValue(slices.DeleteFunc(slices.Collect(stored.Elements()), func(v Value) bool {
		return unwanted[element{v.Int, v.Float, string(v.Bytes)}]
	}))
}

// WithDynamicFields adds to a row's dynamic fields those of another collection's row that it lacks, and that s does not name.
// The result may be longer than MaxJSON.
func (s *Schema) WithDynamicFields(own, other Value) Value {
	var members, given map[string]json.RawMessage
	if bytes.Equal(own.Bytes, other.Bytes) || json.Unmarshal(other.Bytes, &members) != nil {
		return own
	}
	_ = json.Unmarshal(own.Bytes, &given) // A null has none.
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool {
		return given[name] != nil || s.Attr(name) >= 0 || name == s.Key.Name || name == s.Vector
	})
	if len(members) == 0 {
		return own
	}
	maps.Copy(members, given)
	return objectValue(members)
}
