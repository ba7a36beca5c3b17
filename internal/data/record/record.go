// Package record turns the rows of a data file, whatever its format, into the rows of a collection.
//
// Invariant: a value keeps its meaning or is refused, and a row that is built is one that the public API
// would have accepted.
package record

import (
	"bytes"
	"fmt"
	"time"
)

// Record is one row of a file, or a struct or map within one. Each value is nil, a bool, an int64, a float32, a float64,
// a string, a list ([]any, or []float32 or []float64 if it has no nulls), a Record, or one of the types below.
type Record struct {
	Names  []string
	Values []any
	// Exported marks a row of an export. It may fill hidden fields, and keeps its nulls. Its JSON was
	// accepted once, perhaps by an earlier version, so it is not held to the rules for new JSON.
	Exported bool
}

// Text is a cell of a format without types. The field that it goes to says how it is read.
type Text string

// JSON is a member of a row in a JSON file: valid text with no space around it. It can fill a field of any type.
type JSON []byte

// Document is the valid text in a column whose own type is JSON. It is kept byte for byte.
type Document []byte

func (d Document) value() JSON { return bytes.TrimSpace(d) }

// Decimal is an exact number, in digits with an optional sign and point.
type Decimal string

// Binary is bytes that the file does not mark as text.
type Binary []byte

// Time is an instant, or a date or clock reading that is held as if it were in UTC.
type Time struct {
	At   time.Time
	Kind TimeKind
}

// TimeKind says what a Time is. Its value is the layout that spells it.
type TimeKind string

// The kinds of Time.
const (
	Instant   TimeKind = time.RFC3339Nano
	LocalTime TimeKind = "2006-01-02T15:04:05.999999999"
	Date      TimeKind = time.DateOnly
	TimeOfDay TimeKind = "15:04:05.999999999" // on the first day of 1970
)

func (t Time) String() string { return t.At.UTC().Format(string(t.Kind)) }

// Source passes records to visit, in order. A record is valid only during its visit.
// The source adds the record's position to an error that visit returns.
type Source func(visit func(Record) error) error

// describe names a value in an error.
func describe(value any) string {
	switch x := value.(type) {
	case string, Text:
		return fmt.Sprintf("the text %.60q", x)
	case JSON, Document:
		return fmt.Sprintf("the JSON value %.60s", x)
	case Binary:
		return "unmarked binary (BYTE_ARRAY)"
	case Time:
		return "a date or time"
	case Record:
		return "a struct"
	case []any, []float32, []float64:
		return "a list"
	case nil:
		return "null"
	}
	return fmt.Sprintf("the value %v", value)
}
