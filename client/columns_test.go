package client

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// throughColumns writes a value to a nullable field, and reads it back.
func throughColumns(kind schemapb.DataType, value any) (any, error) {
	c := &Collection[int64]{
		key:     &schemapb.FieldSchema{Name: "id", DataType: schemapb.DataType_Int64},
		vector:  &schemapb.FieldSchema{Name: "vector", DataType: schemapb.DataType_FloatVector},
		scalars: []*schemapb.FieldSchema{{Name: "field", DataType: kind, Nullable: true}},
	}
	columns, err := c.columns([]Row[int64]{{Key: 1, Vector: []float32{1}, Fields: map[string]any{"field": value}}})
	if err != nil {
		return nil, err
	}
	hits, err := c.hits([]int64{1}, columns)
	if err != nil {
		return nil, err
	}
	return hits[0].Fields["field"], nil
}

// An optional value in Go is usually a pointer. A nil one must not be sent as 0, which a delete by `price < 1` would match.
func TestNilPointerIsNull(t *testing.T) {
	for _, c := range []struct {
		kind        schemapb.DataType
		value, want any
	}{
		{schemapb.DataType_Int64, (*int64)(nil), nil},
		{schemapb.DataType_Int64, new(int64(5)), int64(5)},
		{schemapb.DataType_Int8, (*int)(nil), nil},
		{schemapb.DataType_Bool, (*bool)(nil), nil},
		{schemapb.DataType_Double, (*float64)(nil), nil},
		{schemapb.DataType_VarChar, (*string)(nil), nil},
		{schemapb.DataType_VarChar, new("\ufffd \\ufffd"), "\ufffd \\ufffd"},
		{schemapb.DataType_JSON, json.RawMessage(nil), nil},
		{schemapb.DataType_JSON, map[string]any(nil), nil},
	} {
		if got, err := throughColumns(c.kind, c.value); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%#v in a field of type %v reads back as %#v: %v", c.value, c.kind, got, err)
		}
	}
}

func TestValuesThatJSONWouldChangeAreRefused(t *testing.T) {
	for _, c := range []struct {
		kind  schemapb.DataType
		value any
	}{
		{schemapb.DataType_Int64, float64(1 << 60)},
		{schemapb.DataType_Int32, float32(1 << 30)},
		{schemapb.DataType_VarChar, []byte("bike")},
		{schemapb.DataType_VarChar, new("bike \xf0\x9f")},
		{schemapb.DataType_JSON, map[string]any{"title": "bike \xf0\x9f"}},
	} {
		if got, err := throughColumns(c.kind, c.value); !errors.Is(err, ErrRefused) {
			t.Errorf("%#v in a field of type %v reads back as %#v: %v", c.value, c.kind, got, err)
		}
	}
}
