package schema

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Limits on a schema and its values. Those on names, fields, strings and JSON
// are Milvus's defaults, so that data moves between the two.
const (
	MaxName   = 255
	MaxFields = 64
	MaxString = 65535
	MaxJSON   = 65536
	// MaxNorm keeps every squared distance, and sums of thousands of them, far
	// inside float32, which ends at 3e38.
	MaxNorm = 1e15
	// MinNorm keeps the square of a vector that is not zero from underflowing.
	MinNorm = 1e-18
)

// Check says what, if anything, is wrong with a schema.
func (s *Schema) Check() error {
	if err := s.checkVectorFields(); err != nil {
		return err
	}
	switch {
	case s.Key.Type != Int64 && s.Key.Type != String:
		return failure.Invalid.Errorf("the primary key must be one Int64 or VarChar field")
	case s.Key.Nullable:
		return failure.Invalid.Errorf("primary key %q cannot be nullable", s.Key.Name)
	case s.Dim < 1 || s.Dim > MaxDim:
		return failure.Invalid.Errorf("field %q has dimension %d, outside 1 to %d", s.Vector, s.Dim, MaxDim)
	case !s.Precision.Known():
		return failure.Invalid.Errorf("field %q has an unknown type of vector", s.Vector)
	}
	if _, err := LoadZone(s.Timezone); err != nil {
		return err
	}
	named, count := []Field{s.Key, {Name: s.Vector}}, 2
	if s.PlacedByKey() {
		named, count = named[:1], 1
	}
	for i, f := range s.Attrs {
		if f.Hidden() {
			continue
		}
		count++
		if !s.Dynamic || i != s.DynamicAttr() {
			named = append(named, f)
		}
	}
	if count > MaxFields {
		return failure.Invalid.Errorf("the schema has %d fields, over the limit of %d", count, MaxFields)
	}
	seen := make(map[string]bool)
	for _, f := range named {
		if err := CheckName("field", f.Name); err != nil {
			return err
		}
		if seen[f.Name] {
			return failure.Invalid.Errorf("duplicate field name %q", f.Name)
		}
		seen[f.Name] = true
		if err := f.checkLimits(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Field) checkLimits() error {
	switch {
	case f.Type == Array && !f.Element.CanBeElement():
		return failure.Invalid.Errorf("array field %q needs an element_type of Bool, Int8 to Int64, Float, Double or VarChar", f.Name)
	case f.Type == Array && (f.MaxCapacity < 1 || f.MaxCapacity > MaxCapacity):
		return failure.Invalid.Errorf("array field %q needs a max_capacity from 1 to %d", f.Name, MaxCapacity)
	case (f.Type == String || f.Element == String) && (f.MaxLength < 1 || f.MaxLength > MaxString):
		return failure.Invalid.Errorf("field %q needs a max_length from 1 to %d", f.Name, MaxString)
	}
	return nil
}

// CheckName refuses a name, of the kind of thing given, that is not an identifier.
func CheckName(kind, name string) error {
	if name == "" || len(name) > MaxName {
		return failure.Invalid.Errorf("a %s name must have 1 to %d characters", kind, MaxName)
	}
	for i, c := range []byte(name) {
		if letter := c|0x20 >= 'a' && c|0x20 <= 'z'; !letter && c != '_' && (i == 0 || c < '0' || c > '9') {
			return failure.Invalid.Errorf("%s name %q must be letters, digits and underscores, and not start with a digit", kind, name)
		}
	}
	return nil
}

// Check says why v, which is null or of f's type, does not fit f. The error
// names neither the field nor the row.
func (f *Field) Check(v Value) error {
	if v.Null() {
		if !f.Nullable {
			return failure.Invalid.With("the value is null, and the field is not nullable")
		}
		return nil
	}
	if f.Computed() {
		return invalid("a BM25 function computes it from field %q, so a row cannot give it", f.BM25Of)
	}
	if f.Type == Array {
		return f.checkArray(v)
	}
	if check := types[f.Type].check; check != nil {
		return check(f, v)
	}
	return nil
}

// CheckVector says why no distance to v could be computed. The error names
// neither the field nor the row.
func CheckVector(v []float32) error {
	var squared float32
	for _, x := range v {
		squared += x * x
	}
	if squared <= MaxNorm*MaxNorm { // false for NaN too
		return nil
	}
	for i, x := range v {
		if x-x != 0 {
			return invalid("element %d of the vector is %v; NaN and Inf are not allowed", i, x)
		}
	}
	return invalid("the vector's norm is over %g, so its distances would overflow", MaxNorm)
}

// CheckMagnitude refuses a vector that is not zero, but is so short that it would be indexed as if it were.
// That does not apply under COSINE, which indexes only its direction.
func CheckMagnitude(v []float32) error {
	var squared float64
	for _, x := range v {
		squared += float64(x) * float64(x)
		if squared >= MinNorm*MinNorm {
			return nil
		}
	}
	if squared == 0 {
		return nil
	}
	return invalid("the vector's norm is under %g, so its distances would underflow; scale the vectors up", MinNorm)
}

func invalid(format string, args ...any) error {
	return failure.Invalid.With(fmt.Sprintf(format, args...))
}
