package backup

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 1331.
func TestARowIsNamedByItsValues(t *testing.T) {
	dynamic, price := schema.Field{Name: schema.DynamicField, Type: schema.JSON}, schema.Field{Name: "price", Type: schema.Int64, Nullable: true}
	object := func(text string) schema.Value { return schema.Value{Type: schema.JSON, Bytes: []byte(text)} }
	five := schema.Value{Type: schema.Int64, Int: 5}
	namer := func(defaults map[string]schema.Value, fields ...schema.Field) *rowNamer {
		return newRowNamer(&catalog.Collection{Schema: schema.Schema{Attrs: fields}}, defaults, 0)
	}
	row := func(x float32, values ...schema.Value) schema.Row {
		return schema.Row{Vector: []float32{x}, Attrs: schema.AppendAttrs(nil, values)}
	}
	first := namer(nil, dynamic)
	original := row(1, object(`{"a":1,"price":5}`))
	want := first.next(original)
	added := schema.Field{Name: "added", Type: schema.Int64, Nullable: true}
	for name, c := range map[string]struct {
		got  uint64
		same bool
	}{
		"columns in another order": {namer(nil, dynamic).next(row(1, object(`{"price":5,"a":1}`))), true},
		"a field declared":         {namer(nil, dynamic, price).next(row(1, object(`{"a":1}`), five)), true},
		"a field with a default":   {namer(map[string]schema.Value{"added": five}, dynamic, added).next(row(1, object(`{"a":1,"price":5}`), five)), true},
		"a further value":          {namer(nil, dynamic, added).next(row(1, object(`{"a":1,"price":5}`), five)), false},
		"values exchanged":         {namer(nil, dynamic).next(row(1, object(`{"a":5,"price":1}`))), false},
		"another vector":           {namer(nil, dynamic).next(row(2, object(`{"a":1,"price":5}`))), false},
		"a second equal row":       {first.next(original), false},
	} {
		if (c.got == want) != c.same {
			t.Errorf("%s: the name is %d, and the original's %d", name, c.got, want)
		}
	}
}
