package milvus

import (
	"encoding/json"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// An added field follows the dynamic one.
func TestAFieldAfterTheDynamicField(t *testing.T) {
	c, err := newCollection(&catalog.Collection{
		Declared: `{"enableDynamicField": true, "fields": [{"name": "id", "isPrimaryKey": true, "dataType": "Int64"},
			{"name": "v", "dataType": "FloatVector"}, {"name": "stock", "dataType": "Int64"}]}`,
		Schema: schema.Schema{
			Key: schema.Field{ID: 100, Name: "id", Type: schema.Int64}, VectorID: 101, Vector: "v", Dim: 1, Dynamic: true,
			Attrs: []schema.Field{
				{ID: 102, Name: schema.DynamicField, Type: schema.JSON, Nullable: true},
				{ID: 103, Name: "stock", Type: schema.Int64, Nullable: true},
			},
		},
	})
	if err != nil || c.field(schema.DynamicField).ID != 102 || c.vector.ID != 101 {
		t.Fatalf("%+v, %v", c, err)
	}
	columns, err := c.columnsOf([]json.RawMessage{[]byte(`{"id": 1, "v": [1], "stock": 7, "colour": "red"}`)})
	if err != nil {
		t.Fatal(err)
	}
	rows, err := c.rows(t.Context(), columns, 1, true)
	if err != nil {
		t.Fatal(err)
	}
	earlier := schema.AppendAttrs(nil, []schema.Value{jsonValue([]byte(`{"colour": "red"}`))})
	for text, attrs := range map[string][]byte{`colour == "red" and stock == 7`: rows.Attrs[0], `colour == "red" and stock is null`: earlier} {
		if e, err := filter.Parse(text, &c.Schema, nil); err != nil || !e.Match(rows.Keys[0], attrs) {
			t.Errorf("%s does not match %q: %v", text, attrs, err)
		}
	}
}
