package schema

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// One dense vector places a row, and is Row.Vector. Any further vector is an attribute, so
// everything that stores, copies, edits or erases a row does the same for it.

// IsVector reports whether t is the type of a further vector.
func (t Type) IsVector() bool { return t == Dense || t == Binary || t == Sparse }

// HasFurtherVectors reports whether any attribute is a vector or the output of a BM25 function.
func (s *Schema) HasFurtherVectors() bool {
	return slices.ContainsFunc(s.Attrs, func(f Field) bool { return f.Type.IsVector() })
}

// Computed reports whether f is the output of a BM25 function. No row holds a value for it.
func (f *Field) Computed() bool { return f.BM25Of != "" }

// DenseValue returns a vector as a Dense field holds it. The precision must hold its elements exactly.
func DenseValue(v []float32, p Precision) Value { return Value{Type: Dense, Bytes: p.Pack(nil, v)} }

// Floats is the reverse of DenseValue.
func (v Value) Floats(p Precision) []float32 {
	floats := make([]float32, len(v.Bytes)/p.Size())
	p.Unpack(floats, v.Bytes)
	return floats
}

// VectorBytes returns the length of each value of a Dense or a Binary field.
func (f *Field) VectorBytes() int {
	if f.Type == Binary {
		return f.Dim / 8
	}
	return f.Dim * f.Precision.Size()
}

const (
	// MaxBinaryDim is the most bits in a Binary vector.
	MaxBinaryDim = 8 * MaxDim
	// MaxVectorFields is the most vector fields of all kinds, as in Milvus.
	MaxVectorFields = 10
)

func (s *Schema) checkVectorFields() error {
	count := 1
	if s.PlacedByKey() {
		count = 0
	}
	for _, f := range s.Attrs {
		switch {
		case f.Type == Dense && (f.Dim < 1 || f.Dim > MaxDim || !f.Precision.Known()):
			return failure.Invalid.Errorf("field %q has dimension %d, outside 1 to %d", f.Name, f.Dim, MaxDim)
		case f.Type == Binary && (f.Dim < 8 || f.Dim > MaxBinaryDim || f.Dim%8 != 0):
			return failure.Invalid.Errorf("binary field %q has dimension %d; it must be a multiple of 8, up to %d", f.Name, f.Dim, MaxBinaryDim)
		case f.Type.IsVector():
			count++
		}
	}
	if count < 1 || count > MaxVectorFields {
		return failure.Invalid.Errorf("the schema has %d vector fields; it needs 1 to %d, such as a FloatVector with a dimension", count, MaxVectorFields)
	}
	return nil
}

func checkVectorBytes(f *Field, v Value) error {
	if len(v.Bytes) != f.VectorBytes() {
		return invalid("the vector has dimension %d, not %d", len(v.Bytes)*f.Dim/f.VectorBytes(), f.Dim)
	}
	if f.Type == Binary {
		return nil
	}
	floats := v.Floats(f.Precision)
	return cmp.Or(CheckVector(floats), CheckMagnitude(floats))
}

// PlacementField is Schema.Vector in a collection that has no dense vector in every row. Clients never see it.
// Its vectors are hashes of the keys, so the regions divide the rows evenly, by key.
const PlacementField = "$placement"

// placementDim gives each element 16 bits of the hash.
const placementDim = 4

// PlaceByKey makes PlacementField the schema's vector.
func (s *Schema) PlaceByKey() { s.Vector, s.Dim = PlacementField, placementDim }

// PlacedByKey reports whether the schema's vector is PlacementField.
func (s *Schema) PlacedByKey() bool { return s.Vector == PlacementField }

// Place gives rows their vectors, in new memory, if those are made from their keys.
func (s *Schema) Place(rows *Rows) {
	if !s.PlacedByKey() {
		return
	}
	rows.Vectors = make([]float32, 0, placementDim*rows.Len())
	for _, key := range rows.Keys {
		hash := codec.Mix(key.Hash()) // Mixing it again keeps a row's region independent of its shard.
		for i := range placementDim {
			rows.Vectors = append(rows.Vectors, float32(int16(hash>>(16*i)))/(1<<15))
		}
	}
}
