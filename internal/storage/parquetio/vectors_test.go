package parquetio

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestFurtherVectorsReadBack(t *testing.T) {
	def := &catalog.Collection{Name: "listings", Schema: schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Attrs: []schema.Field{
		{Name: "title", Type: schema.String, MaxLength: 16, Analyzer: "{}"},
		{Name: "words", Type: schema.Sparse, Nullable: true, BM25Of: "title"},
		{Name: "learned", Type: schema.Sparse, Nullable: true},
		{Name: "hash", Type: schema.Binary, Dim: 16, Nullable: true},
		{Name: "meaning", Type: schema.Dense, Dim: 2, Precision: schema.BFloat16Vector, Nullable: true},
	}}}
	def.Schema.PlaceByKey()
	title := schema.Value{Type: schema.String, Bytes: []byte("bike")}
	learned := schema.SparseValue([]schema.SparseElement{{Index: 1<<32 - 2, Weight: 1e-40}, {Index: 0, Weight: 0.1}, {Index: 7, Weight: 3e14}})
	var rows schema.Rows
	for i, values := range [][]schema.Value{
		{title, {}, learned, {Type: schema.Binary, Bytes: []byte{0, 255}}, schema.DenseValue([]float32{-1.5, 256}, schema.BFloat16Vector)},
		{title, {}, schema.SparseValue(nil)},
		{title},
	} {
		rows.Append(schema.Row{Key: schema.Key{Int: int64(i)}, Attrs: schema.AppendAttrs(nil, values)})
	}
	def.Schema.Place(&rows)

	var out bytes.Buffer
	w, err := NewWriter(&out, def)
	if err := errors.Join(err, def.Schema.Check(), w.Write(&rows), w.Close()); err != nil {
		t.Fatal(err)
	}
	file, err := Open(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil {
		t.Fatal(err)
	}
	var got schema.Rows
	if err := file.Read(&file.Collection.Schema, func(read *schema.Rows) error { got = *read; return nil }); err != nil {
		t.Fatal(err)
	}
	def.Schema.Place(&got)
	if !reflect.DeepEqual(got, rows) {
		t.Fatalf("got %v, want %v", got, rows)
	}
}
