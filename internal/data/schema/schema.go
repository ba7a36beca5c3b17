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
	Name      string `json:"Name"`
	Type      Type   `json:"Type"`
	MaxLength int    `json:"MaxLength,omitempty"` // of a String, in bytes
	// Nullable lets a row have no value for the field; no gain was measured. It is off unless the client's schema asks
	// for it, since the schema is the client's to choose. Set it for optional fields. No journal entry discusses the
	// choice; journal/bugs/bug-018-null-json-field.md shows how filters treat a null.
	Nullable bool `json:"Nullable,omitempty"`
}

// Schema never changes once its collection exists.
type Schema struct {
	Key Field `json:"Key"` // Int64 or String
	// AutoID spares clients from making unique keys; no gain was measured. It is off unless the client's schema asks
	// for it, and an insert with auto IDs cannot have a retry ID. Set it only for rows that have no key of their own.
	// See journal/api/api.md.
	AutoID bool   `json:"AutoID"` // the gateway chooses the keys
	Vector string `json:"Vector"`
	Dim    int    `json:"Dim"`
	// Attrs are the other fields, in the order in which a row encodes them.
	Attrs []Field `json:"Attrs"`
	// Dynamic says that the last of Attrs is the JSON field DynamicField, which
	// holds whatever fields the schema does not name.
	// Rows can then have new fields without a new schema; that gain was not measured. It is off unless the client's
	// schema asks for it, as the Go client's and REST's quick setup do. A filter matches such a field in about 270 ns,
	// and a key in 43. Set it when the fields are not all known in advance. See journal/api/api.md.
	Dynamic bool `json:"Dynamic"`
}

// DynamicField is the name under which Milvus clients send dynamic fields.
const DynamicField = "$meta"
