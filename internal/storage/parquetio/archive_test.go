package parquetio

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func read(data []byte, s *schema.Schema) (all schema.Rows, err error) {
	f, err := Open(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return all, err
	}
	err = f.Read(s, func(rows *schema.Rows) error {
		for i := range rows.Len() {
			all.Append(rows.Row(i))
		}
		return nil
	})
	return all, err
}

func TestEveryTypeReadsBackExactly(t *testing.T) {
	s := schema.Schema{Key: schema.Field{Name: "k", Type: schema.String, MaxLength: 9}, Vector: "v", Dim: 3, Dynamic: true}
	values := []schema.Value{
		schema.BoolValue(true), {Type: schema.Int64, Int: -128}, {Type: schema.Int64, Int: -32768}, {Type: schema.Int64, Int: math.MinInt32},
		{Type: schema.Int64, Int: math.MinInt64}, {Type: schema.Float, Float: float64(float32(0.1))}, {Type: schema.Double, Float: 0.1},
		{Type: schema.String, Bytes: []byte("né")}, {Type: schema.JSON, Bytes: []byte(`[1, "<"]`)}, {Type: schema.JSON, Bytes: []byte(`{"b":1, "a":2}`)},
	}
	for kind := schema.Bool; kind <= schema.JSON; kind++ {
		s.Attrs = append(s.Attrs, schema.Field{Name: fmt.Sprint("f", kind), Type: kind, MaxLength: 9, Nullable: kind != schema.Bool})
	}
	s.Attrs = append(s.Attrs, schema.Field{Name: schema.DynamicField, Type: schema.JSON, Nullable: true})
	var rows, twice schema.Rows
	for i := range 1000 {
		attrs := schema.AppendAttrs(nil, values[:1+i%len(values)])
		rows.Append(schema.Row{Key: schema.Key{Str: fmt.Sprint(i)}, Vector: []float32{float32(i), -0.1, 1e-40}, Attrs: attrs})
	}
	var file bytes.Buffer
	w, err := NewWriter(&file, &catalog.Collection{Name: "c", Schema: s})
	if err != nil || w.Write(&rows) != nil || w.Write(&rows) != nil || w.Close() != nil {
		t.Fatal("cannot write", err)
	}
	for i := range 2000 {
		twice.Append(rows.Row(i % 1000))
	}
	if got, err := read(file.Bytes(), &s); err != nil || !reflect.DeepEqual(got, twice) {
		t.Fatalf("read %d rows that differ: %v", got.Len(), err)
	}
}

func TestAFileFromElsewhere(t *testing.T) {
	type row struct {
		ID     uint32    `parquet:"id"`
		Vector []float64 `parquet:"vector,list"`
		Colour string    `parquet:"colour"`
	}
	s := schema.Schema{
		Key: schema.Field{Name: "id", Type: schema.Int64}, Vector: "vector", Dim: 2, Dynamic: true,
		Attrs: []schema.Field{{Name: schema.DynamicField, Type: schema.JSON, Nullable: true}},
	}
	try := func(r row, options ...parquet.WriterOption) (schema.Rows, error) {
		var file bytes.Buffer
		if err := parquet.Write(&file, []row{r}, options...); err != nil {
			t.Fatal(err)
		}
		return read(file.Bytes(), &s)
	}
	refused := func(why string, r row, options ...parquet.WriterOption) {
		t.Helper()
		if _, err := try(r, options...); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
	good := row{math.MaxUint32, []float64{1, 2}, "red"}
	rows, err := try(good)
	if err != nil || rows.Keys[0].Int != math.MaxUint32 || string(schema.Attr(rows.Attrs[0], 0).Bytes) != `{"colour":"red"}` {
		t.Errorf("got %+v, %v", rows, err)
	}
	refused(`row 1: field "vector" has dimension 2`, row{Vector: []float64{1}})
	refused(`row 1: field "vector"`, row{Vector: []float64{1, math.NaN()}})
	refused("has version 3", good, parquet.KeyValueMetadata(versionKey, "3"))
	s.Dynamic, s.Attrs = false, nil
	refused(`no field "colour"`, good)
}
