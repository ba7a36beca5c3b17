// Package schema describes a collection's rows: a key, one vector, and
// attributes that hold every other field.
package schema

// Type is the type of a key or an attribute.
type Type uint8

// The types.
const (
	Bool Type = iota + 1
	Int8
	Int16
	Int32
	Int64
	Float
	Double
	String
	JSON
)

// MaxDim is the largest dimension of a vector.
const MaxDim = 4096

// Field is one named column.
type Field struct {
	Name      string
	Type      Type
	MaxLength int  `json:",omitempty"` // of a String, in bytes
	Nullable  bool `json:",omitempty"`
}

// Schema never changes once its collection exists.
type Schema struct {
	Key    Field // Int64 or String
	AutoID bool  // the gateway chooses the keys
	Vector string
	Dim    int
	// Attrs are the other fields, in the order in which a row encodes them.
	Attrs []Field
	// Dynamic says that the last of Attrs is the JSON field DynamicField, which
	// holds whatever fields the schema does not name.
	Dynamic bool
}

// DynamicField is the name under which Milvus clients send dynamic fields.
const DynamicField = "$meta"
