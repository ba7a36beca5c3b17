package parquetio

import (
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

var shop = schema.Schema{
	Key: schema.Field{Name: "id", Type: schema.Int64}, Vector: "vector", Dim: 1, Dynamic: true,
	Attrs: []schema.Field{
		{Name: "count", Type: schema.Int64, Nullable: true}, {Name: "title", Type: schema.String, MaxLength: 99, Nullable: true},
		{Name: schema.DynamicField, Type: schema.JSON, Nullable: true},
	},
}

// foreignFile returns a file of one row of shop, with the dynamic field "n" and one more column.
func foreignFile(t *testing.T, name string, node parquet.Node, value parquet.Value) []byte {
	nodes := parquet.Group{"id": parquet.Int(64), "vector": parquet.List(parquet.Leaf(parquet.FloatType)), "$meta": parquet.JSON(), name: node}
	values := map[string]parquet.Value{"id": parquet.Int64Value(1), "vector": parquet.FloatValue(1), "$meta": parquet.ValueOf(`{"n":1}`), name: value}
	var file bytes.Buffer
	var row parquet.Row
	w := parquet.NewGenericWriter[any](&file, parquet.NewSchema("rows", nodes))
	for i, path := range w.Schema().Columns() {
		leaf, _ := w.Schema().Lookup(path...)
		row = append(row, values[path[0]].Level(0, leaf.MaxDefinitionLevel, i))
	}
	if _, err := w.WriteRows([]parquet.Row{row}); err != nil || w.Close() != nil {
		t.Fatal("cannot write", err)
	}
	return file.Bytes()
}

func TestColumnsKeepTheirMeaningOrAreRefused(t *testing.T) {
	binary, half := parquet.Leaf(parquet.ByteArrayType), parquet.Leaf(parquet.FixedLenByteArrayType(2))
	for _, c := range []struct {
		name          string
		node          parquet.Node
		value         parquet.Value
		refusal, kept string
	}{
		{name: "seller", node: parquet.UUID(), value: parquet.FixedLenByteArrayValue(bytes.Repeat([]byte{0x80}, 16)), kept: `"80808080-8080-8080-8080-808080808080"`},
		{name: "title", node: half, value: parquet.FixedLenByteArrayValue([]byte{0, 0x3c}), refusal: "FIXED_LEN"},
		{name: "photo", node: binary, value: parquet.ValueOf("abc"), refusal: "BYTE_ARRAY"},
		{name: "title", node: binary, value: parquet.ValueOf("\x80"), refusal: "UTF-8"},
		{name: "title", node: binary, value: parquet.ValueOf("bike"), kept: "bike"},
		{name: "note", node: parquet.String(), value: parquet.ValueOf("\x80"), refusal: "UTF-8"},
		{name: "day", node: parquet.Date(), value: parquet.Int32Value(20000), kept: `"day":"2024-10-04"`},
		{name: "count", node: parquet.Timestamp(parquet.Millisecond), value: parquet.Int64Value(1), refusal: "--time-unit"},
		{name: "title", node: parquet.Leaf(parquet.Int96Type), value: parquet.Int96Value([3]uint32{1, 0, 2440589}), kept: "1970-01-02T00:00:00.000000001Z"},
		{name: "size", node: parquet.JSON(), value: parquet.ValueOf(`{"eu":"<42"}`), kept: `{"n":1,"size":{"eu":"<42"}}`},
		{name: "size", node: parquet.JSON(), value: parquet.ValueOf(`"\ud83d"`), refusal: "surrogate"},
		{name: "n", node: parquet.Int(64), value: parquet.Int64Value(2), refusal: "both a column"},
		{name: "vector", node: parquet.List(parquet.List(parquet.Leaf(parquet.FloatType))), value: parquet.FloatValue(1), refusal: "one list"},
	} {
		rows, err := read(foreignFile(t, c.name, c.node, c.value), &shop)
		switch {
		case (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal):
			t.Errorf("%s of type %v: got %v, want %q", c.name, c.node.Type(), err, c.refusal)
		case err == nil && !bytes.Contains(rows.Attrs[0], []byte(c.kept)):
			t.Errorf("%s of type %v became %q", c.name, c.node.Type(), rows.Attrs[0])
		}
	}
}

func TestRowsThatAnEarlierVersionAcceptedStillReadBack(t *testing.T) {
	old := `{"a":"\ud83d","a":` + strings.Repeat("[", 1000) + strings.Repeat("]", 1000) + "}"
	var rows schema.Rows
	rows.Append(schema.Row{Vector: []float32{1}, Attrs: schema.AppendAttrs(nil, []schema.Value{2: {Type: schema.JSON, Bytes: []byte(old)}})})
	var file bytes.Buffer
	w, err := NewWriter(&file, &catalog.Collection{Name: "c", Schema: shop})
	if err != nil || w.Write(&rows) != nil || w.Close() != nil {
		t.Fatal("cannot write", err)
	}
	if got, err := read(file.Bytes(), &shop); err != nil || !bytes.Equal(got.Attrs[0], rows.Attrs[0]) {
		t.Errorf("the row did not read back: %v", err)
	}
}
