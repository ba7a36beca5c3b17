// Package schema describes a collection's rows: a key, the vector that places the row, and
// attributes that hold every other field, further vectors included.
package schema

// MaxDim is the largest dimension of a vector.
const MaxDim = 4096

// FieldID identifies a field within its collection, whatever its name or position. Clients see it too.
type FieldID int64

// FirstFieldID is where the numbering of a collection's fields starts, as in Milvus.
const FirstFieldID FieldID = 100

// Field is one named column.
type Field struct {
	ID        FieldID `json:"ID"`
	Name      string  `json:"Name"`
	Type      Type    `json:"Type"`
	MaxLength int     `json:"MaxLength,omitempty"` // of a String, or of each String in an Array, in bytes
	// Element is the type of an Array's elements, and MaxCapacity is the most that it can have.
	Element     Type `json:"Element,omitempty"`
	MaxCapacity int  `json:"MaxCapacity,omitempty"`
	// Lowered, unless nil, has tighter limits for new values. MaxLength and MaxCapacity never fall, so every stored row meets those.
	Lowered *Limits `json:"Lowered,omitempty"`
	// Backfill is the encoded value that a null in this field is read as. It is set if the field was added, with a
	// default, to a collection that may have had rows. Those rows are never rewritten. See Filled.
	Backfill []byte `json:"Backfill,omitempty"`
	// Nullable lets a row have no value for the field. It is off unless the client's schema asks for it, since the schema
	// is the client's to choose. Set it for optional fields. See journal/bugs/bug-018-null-json-field.md.
	Nullable bool `json:"Nullable,omitempty"`

	// Dim is the dimension of a Dense or a Binary vector, and Precision is the type of a Dense one's elements.
	Dim       int       `json:"Dim,omitempty"`
	Precision Precision `json:"Precision,omitempty"`
	// Analyzer has the analyzer_params of a String that is analysed, and is otherwise empty. Match lets filters match its terms.
	Analyzer string `json:"Analyzer,omitempty"`
	Match    bool   `json:"Match,omitempty"`
	// BM25Of names the String whose text a search of this Sparse field scores. See Computed.
	BM25Of string `json:"BM25Of,omitempty"`
}

// Filled returns what a value that is stored in f stands for.
func (f *Field) Filled(stored Value) Value {
	if stored.Null() {
		return Attr(f.Backfill, 0)
	}
	return stored
}

// Hidden reports whether f is one of Tidewater's own fields, which clients neither write nor read.
func (f *Field) Hidden() bool {
	return f.Name == PartitionField || f.Name == WrittenField || f.IsStamp()
}

// IsStamp reports whether f is one of the hidden fields of a row's stamp, which no export has.
func (f *Field) IsStamp() bool {
	return f.Name == StampField || f.Name == ListedField || f.Name == ListedAtField || f.Name == SuccessorTimeField
}

// The hidden fields. A collection gains each when it first needs it.
const (
	// PartitionField is an Int64 with the ID of a row's partition, or null for the default partition.
	PartitionField = "$partition"
	// WrittenField is the Timestamp from which a row's time to live is counted.
	WrittenField = "$written"
	// StampField is an Int64 that every write of a row renews at random, unless it is a copy that derives it from its original's.
	StampField = "$stamp"
	// ListedField comes with StampField. It is an Int64 with the catalog version of the definition under which
	// the row was last listed, or 0 if that was before the field was added. Edits keep it.
	ListedField = "$listed"
	// ListedAtField follows those two after a forced recovery. It is an Int64 with the log's time of the key's last listing, or 0 if
	// that was before the field was added. An import counts as a listing at the time when its data was read. Edits keep it.
	ListedAtField = "$listed_at"
	// SuccessorTimeField is an Int64 with the time in the successor's logs at which the row was last listed,
	// or 0 if that was before an alias passed to the successor. Edits keep it.
	SuccessorTimeField = "$successor_time"
)

// ListedByImport returns the ListedAtField, which is at some position, of a row that was read at asOf and replaces another.
func ListedByImport(replaced []byte, attr int, asOf int64) Value {
	return Value{Type: Int64, Int: max(asOf, Attr(replaced, attr).Int)}
}

// Schema is immutable. A later definition of its collection may have more Attrs, other limits on
// their values and another Timezone. A row that is stored is valid under each later schema.
type Schema struct {
	Key Field `json:"Key"` // Int64 or String
	// AutoID spares clients from making unique keys. It is off unless the client's schema asks for it, and an insert with
	// auto IDs cannot have a retry ID. Set it only for rows that have no key of their own. See journal/api/api.md.
	AutoID   bool    `json:"AutoID"` // the gateway chooses the keys
	Vector   string  `json:"Vector"`
	VectorID FieldID `json:"VectorID"`
	Dim      int     `json:"Dim"`
	// Precision is the type of the vector's elements.
	Precision Precision `json:"Precision,omitempty"`
	// Timezone is the IANA name of the zone in which times are shown, and read if they have no offset. Empty means UTC.
	Timezone string `json:"Timezone,omitempty"`
	// Attrs are the other fields, in the order in which a row encodes them. A field keeps its position
	// for good. A row that ends early has null in the rest, so appending a nullable field changes no stored row.
	Attrs []Field `json:"Attrs"`
	// Dynamic says that one of Attrs is the JSON field DynamicField, which holds whatever fields the schema does not name.
	// Rows can then have new fields without a new schema. It is off unless the client's schema asks for it, as the Go
	// client's and REST's quick setup do. A filter matches such a field in about 270 ns, and a key in 43. Set it when the
	// fields are not all known in advance. See journal/api/api.md.
	Dynamic bool `json:"Dynamic"`
}

// DynamicField is the name under which Milvus clients send dynamic fields.
const DynamicField = "$meta"

// Attr returns the position in Attrs of the field with that name, or -1.
func (s *Schema) Attr(name string) int {
	for i := range s.Attrs {
		if s.Attrs[i].Name == name {
			return i
		}
	}
	return -1
}

// DynamicAttr returns the position in Attrs of the dynamic field, or -1.
func (s *Schema) DynamicAttr() int { return s.Attr(DynamicField) }

// NextFieldID returns the ID for a field that is being added.
func (s *Schema) NextFieldID() FieldID {
	last := max(FirstFieldID-1, s.Key.ID, s.VectorID)
	for _, f := range s.Attrs {
		last = max(last, f.ID)
	}
	return last + 1
}
