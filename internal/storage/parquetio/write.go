// Package parquetio turns rows into Parquet files, and Parquet files into rows.
//
// Invariant: what is written reads back bit for bit, and a row that is read is
// one that the public API would have accepted.
package parquetio

import (
	"encoding/json"
	"io"
	"iter"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The keys of a file's metadata. A file from elsewhere has neither.
const (
	versionKey    = "tidewater.version"
	collectionKey = "tidewater.collection"
	// An export has these two as well, unless it is from ca3a802a or earlier.
	clusterKey, timeKey = "tidewater.cluster", "tidewater.timestamp"
	// An export has its count of rows, unless it is from 9f9d0494 or earlier.
	rowsKey = "tidewater.rows"
	// Version 1 kept most of the definition in its notes. See catalog.Collection.UnmarshalJSON.
	firstVersion, version = "1", "2"
)

var nodes = map[schema.Type]parquet.Node{
	schema.Bool: parquet.Leaf(parquet.BooleanType),
	schema.Int8: parquet.Int(8), schema.Int16: parquet.Int(16), schema.Int32: parquet.Int(32), schema.Int64: parquet.Int(64),
	schema.Float: parquet.Leaf(parquet.FloatType), schema.Double: parquet.Leaf(parquet.DoubleType),
	schema.String: parquet.String(), schema.JSON: parquet.JSON(),
	schema.Timestamp: parquet.Timestamp(parquet.Microsecond),
	schema.Geometry:  parquet.String(), // in WKT, as Milvus imports it
	schema.Sparse:    parquet.String(), // in JSON, likewise
}

// Writer writes one file, with a column for each of a collection's fields.
type Writer struct {
	file   *parquet.GenericWriter[any]
	schema *schema.Schema
	rows   int64
	dated  bool
}

// NewWriter begins a file, which carries the collection's definition.
func NewWriter(out io.Writer, def *catalog.Collection) (*Writer, error) {
	return newWriter(out, def, &def.Schema)
}

// NewExportWriter is NewWriter for a file that leaves out the rows' stamps.
func NewExportWriter(out io.Writer, def *catalog.Collection) (*Writer, error) {
	return newWriter(out, def.WithoutStamps(), &def.Schema)
}

// newWriter writes def's fields, from rows that have another schema with at least those.
func newWriter(out io.Writer, def *catalog.Collection, ofRows *schema.Schema) (*Writer, error) {
	s := &def.Schema
	group := parquet.Group{s.Vector: parquet.List(nodes[schema.Float])}
	if s.Precision != schema.Float32Vector { // Every reader knows floats, and their unused bits compress away.
		group[s.Vector] = parquet.List(parquet.Compressed(nodes[schema.Float], &parquet.Zstd))
	}
	delete(group, schema.PlacementField)
	for _, f := range append([]schema.Field{s.Key}, s.Attrs...) {
		if f.Computed() {
			continue
		}
		node := nodeOf(&f)
		if group[f.Name] = node; f.Nullable {
			group[f.Name] = parquet.Optional(node)
		}
	}
	text, err := json.Marshal(def)
	return &Writer{schema: ofRows, file: parquet.NewGenericWriter[any](out, parquet.NewSchema(def.Name, group),
		parquet.KeyValueMetadata(versionKey, version), parquet.KeyValueMetadata(collectionKey, string(text)))}, err
}

// Snapshot says where and when an export's rows were read.
type Snapshot struct {
	Cluster string
	Time    hlc.Timestamp
}

// SetSnapshot adds that to the file.
func (w *Writer) SetSnapshot(s Snapshot) {
	w.dated = true
	w.file.SetKeyValueMetadata(clusterKey, s.Cluster)
	w.file.SetKeyValueMetadata(timeKey, strconv.FormatUint(uint64(s.Time), 10))
}

func nodeOf(f *schema.Field) parquet.Node {
	switch f.Type {
	case schema.Array:
		return parquet.List(parquet.Compressed(nodes[f.Element], &parquet.Zstd))
	case schema.Dense:
		return parquet.List(parquet.Compressed(nodes[schema.Float], &parquet.Zstd))
	case schema.Binary:
		return parquet.List(parquet.Compressed(parquet.Uint(8), &parquet.Zstd))
	}
	return parquet.Compressed(nodes[f.Type], &parquet.Zstd)
}

// Write adds the rows as one row group.
func (w *Writer) Write(rows *schema.Rows) error {
	var values parquet.Row
	fields := w.file.Schema().Fields()
	for i := range rows.Len() {
		values = values[:0]
		for column, f := range fields {
			values = w.appendField(values, column, f, rows.Row(i))
		}
		if _, err := w.file.WriteRows([]parquet.Row{values}); err != nil {
			return err
		}
	}
	w.rows += int64(rows.Len())
	return w.file.Flush()
}

func (w *Writer) appendField(values parquet.Row, column int, f parquet.Field, row schema.Row) parquet.Row {
	v := schema.Value{Type: w.schema.Key.Type, Int: row.Key.Int, Bytes: []byte(row.Key.Str)}
	field := &w.schema.Key
	switch f.Name() {
	case w.schema.Vector:
		values = slices.Grow(values, len(row.Vector))
		for i, x := range row.Vector {
			values = append(values, parquet.FloatValue(x).Level(min(i, 1), 1, column))
		}
		return values
	case w.schema.Key.Name:
	default:
		attr := w.schema.Attr(f.Name())
		field = &w.schema.Attrs[attr]
		v = field.Filled(schema.Attr(row.Attrs, attr))
	}
	depth := 0
	if f.Optional() && !v.Null() {
		depth = 1
	}
	switch {
	case field.Type == schema.Array:
		kind := nodes[field.Element].Type().Kind()
		return appendList(values, column, depth, v.Elements(), func(element schema.Value) parquet.Value { return valueOf(element, kind) })
	case field.Type == schema.Dense:
		return appendList(values, column, depth, slices.Values(v.Floats(field.Precision)), parquet.FloatValue)
	case field.Type == schema.Binary:
		return appendList(values, column, depth, slices.Values(v.Bytes), func(b byte) parquet.Value { return parquet.Int32Value(int32(b)) })
	case v.Type == schema.Sparse:
		v.Bytes = schema.FormatSparse(v)
	case v.Type == schema.Geometry:
		v.Bytes = geo.Format(v.Bytes)
	}
	return append(values, valueOf(v, f.Type().Kind()).Level(0, depth, column))
}

// appendList appends a list. A null or an empty one is a single null, at the definition level of the list itself.
func appendList[T any](values parquet.Row, column, depth int, elements iter.Seq[T], convert func(T) parquet.Value) parquet.Row {
	repetition := 0
	for element := range elements {
		values, repetition = append(values, convert(element).Level(repetition, depth+1, column)), 1
	}
	if repetition == 0 {
		return append(values, parquet.NullValue().Level(0, depth, column))
	}
	return values
}

func valueOf(v schema.Value, kind parquet.Kind) parquet.Value {
	if v.Null() {
		return parquet.NullValue()
	}
	switch kind {
	case parquet.Boolean:
		return parquet.BooleanValue(v.Int != 0)
	case parquet.Int32:
		return parquet.Int32Value(int32(v.Int))
	case parquet.Int64:
		return parquet.Int64Value(v.Int)
	case parquet.Float:
		return parquet.FloatValue(float32(v.Float))
	case parquet.Double:
		return parquet.DoubleValue(v.Float)
	}
	return parquet.ByteArrayValue(v.Bytes)
}

// Close finishes the file.
func (w *Writer) Close() error {
	if w.dated {
		w.file.SetKeyValueMetadata(rowsKey, strconv.FormatInt(w.rows, 10))
	}
	return w.file.Close()
}
