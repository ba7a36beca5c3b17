package client

import (
	"database/sql"
	"encoding/json"
	"errors"
	"net"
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
	hits, err := hitsOf(c.key.Name, c.vector.GetName(), []int64{1}, columns)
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
		{schemapb.DataType_JSON, new(json.RawMessage(`"bike"`)), "bike"},
		{schemapb.DataType_VarChar, net.IPv4(10, 0, 0, 1), "10.0.0.1"},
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
		{schemapb.DataType_VarChar, sql.RawBytes("bike")},
		{schemapb.DataType_JSON, []byte(`{"state":"listed"}`)},
		{schemapb.DataType_VarChar, new("bike \xf0\x9f")},
		{schemapb.DataType_JSON, map[string]any{"title": "bike \xf0\x9f"}},
	} {
		if got, err := throughColumns(c.kind, c.value); !errors.Is(err, ErrRefused) {
			t.Errorf("%#v in a field of type %v reads back as %#v: %v", c.value, c.kind, got, err)
		}
	}
}

// A nil slice or map is Go's usual empty one, so it must not keep a row from being written.
func TestNilSliceIsJSONNullInAFieldThatCannotBeNull(t *testing.T) {
	field := &schemapb.FieldSchema{Name: "tags", DataType: schemapb.DataType_JSON}
	c := &Collection[int64]{key: &schemapb.FieldSchema{DataType: schemapb.DataType_Int64}, vector: &schemapb.FieldSchema{}, scalars: []*schemapb.FieldSchema{field}}
	columns, err := c.columns([]Row[int64]{{Fields: map[string]any{"tags": []string(nil)}}, {}})
	if err != nil {
		t.Fatal(err)
	}
	tags := columns[2]
	if text := tags.GetScalars().GetJsonData().Data[0]; string(text) != "null" || !tags.ValidData[0] || tags.ValidData[1] {
		t.Errorf("a nil slice and a missing field are sent as %v", tags)
	}
}

// Bytes in base64 would not match a takedown by their text (bug 268).
func TestBytesAreRefusedAtAnyDepthOfADynamicField(t *testing.T) {
	c := &Collection[int64]{key: &schemapb.FieldSchema{DataType: schemapb.DataType_Int64}, vector: &schemapb.FieldSchema{}, dynamic: true}
	write := func(value any) error {
		_, err := c.columns([]Row[int64]{{Fields: map[string]any{"seller": value}}})
		return err
	}
	type seller struct {
		Name   []byte
		Unsent []byte `json:"-"`
	}
	name := []byte("mallory")
	for _, value := range []any{name, &name, sql.RawBytes(name), []any{1, name}, [1][]byte{name}, map[string]any{"a": &seller{Name: name}}} {
		if err := write(value); !errors.Is(err, ErrRefused) {
			t.Errorf("%#v gives %v", value, err)
		}
	}
	for _, value := range []any{nil, json.RawMessage(`"a"`), []net.IP{net.IPv4(10, 0, 0, 1)}, [2]byte{1, 2}, seller{Unsent: name}} {
		if err := write(value); err != nil {
			t.Errorf("%#v gives %v", value, err)
		}
	}
}

type (
	jsonByValue   []byte
	jsonByPointer []byte
)

func (t jsonByValue) MarshalJSON() ([]byte, error)    { return t, nil }
func (t *jsonByPointer) MarshalJSON() ([]byte, error) { return *t, nil }

// Bug 831.
func TestAnArrayMayBeOfANamedJSONType(t *testing.T) {
	f := &schemapb.FieldSchema{DataType: schemapb.DataType_Array, ElementType: schemapb.DataType_Int64, Nullable: true}
	for _, value := range []any{jsonByValue("[42]"), jsonByPointer("[42]"), []uint8{42}} {
		column, err := fieldColumn(f, []any{value, jsonByValue(nil)})
		if err != nil {
			t.Fatal(err)
		}
		first := elementsOf(column.GetScalars().GetArrayData().Data[0])
		if !reflect.DeepEqual(first, []int64{42}) || !reflect.DeepEqual(column.ValidData, []bool{true, false}) {
			t.Errorf("a %T gives the column %v", value, column)
		}
	}
}

func TestAnArrayMayBeRawJSON(t *testing.T) {
	f := &schemapb.FieldSchema{DataType: schemapb.DataType_Array, ElementType: schemapb.DataType_Int64, Nullable: true}
	column, err := fieldColumn(f, []any{json.RawMessage("[9007199254740993]"), json.RawMessage("[]"), json.RawMessage("null"), json.RawMessage(nil)})
	if err != nil {
		t.Fatal(err)
	}
	first := elementsOf(column.GetScalars().GetArrayData().Data[0])
	if !reflect.DeepEqual(first, []int64{1<<53 + 1}) || !reflect.DeepEqual(column.ValidData, []bool{true, true, false, false}) {
		t.Errorf("the column is %v", column)
	}
	for _, text := range []string{"", "5", "[null]", "[1.5]", "[1"} {
		if _, err := fieldColumn(f, []any{json.RawMessage(text)}); err == nil {
			t.Errorf("%q was taken for an array of integers", text)
		}
	}
}
