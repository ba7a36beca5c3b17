package schema

import (
	"slices"
)

// The changes here leave the old Attrs alone, since earlier definitions share them.

// Add appends a field, and gives it the next ID.
func (s *Schema) Add(f Field) {
	f.ID = s.NextFieldID()
	s.Attrs = append(slices.Clip(s.Attrs), f)
}

// AddHidden appends a hidden field, unless s has it. The rows that exist read as having some integer there.
func (s *Schema) AddHidden(name string, t Type, backfill int64) {
	if s.Attr(name) < 0 {
		s.Add(Field{Name: name, Type: t, Nullable: true, Backfill: AppendAttrs(nil, []Value{{Type: Int64, Int: backfill}})})
	}
}

// EnableDynamic appends the dynamic field, unless s has it.
func (s *Schema) EnableDynamic() {
	if !s.Dynamic {
		s.Dynamic = true
		s.Add(Field{Name: DynamicField, Type: JSON, Nullable: true})
	}
}

// SetLimits gives the key, or the attribute with a name, the limits that new values must meet.
func (s *Schema) SetLimits(name string, maxLength, maxCapacity int) error {
	f := &s.Key
	if i := s.Attr(name); i >= 0 {
		s.Attrs = slices.Clone(s.Attrs)
		f = &s.Attrs[i]
	}
	limited := Field{Name: name, Type: f.Type, Element: f.Element, MaxLength: maxLength, MaxCapacity: maxCapacity}
	if err := limited.checkLimits(); err != nil {
		return err
	}
	f.MaxLength, f.MaxCapacity = max(f.MaxLength, maxLength), max(f.MaxCapacity, maxCapacity)
	f.Lowered = nil
	if maxLength < f.MaxLength || maxCapacity < f.MaxCapacity {
		f.Lowered = &Limits{maxLength, maxCapacity}
	}
	return nil
}

// Limits are those of a Field.
type Limits struct {
	MaxLength   int `json:"MaxLength,omitempty"`
	MaxCapacity int `json:"MaxCapacity,omitempty"`
}

// WithAttr returns a copy of a row's attributes with a value in one of them.
func WithAttr(attrs []byte, attr int, v Value) []byte {
	one := Rows{Attrs: [][]byte{attrs}}
	one.SetAttr(attr, v)
	return one.Attrs[0]
}

// SetAttr gives every row a value in one attribute. It leaves the memory of the old attributes alone.
func (b *Rows) SetAttr(attr int, v Value) {
	var all []byte
	var values []Value
	b.Attrs = slices.Clone(b.Attrs)
	for i, old := range b.Attrs {
		values = slices.AppendSeq(values[:0], Value{Bytes: old}.Elements()) // A row is encoded as an array is.
		for len(values) <= attr {
			values = append(values, Value{})
		}
		values[attr] = v
		start := len(all)
		all = AppendAttrs(all, values)
		b.Attrs[i] = all[start:len(all):len(all)]
	}
}
