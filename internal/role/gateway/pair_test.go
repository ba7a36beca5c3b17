package gateway

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestWhichCopiesDiffer(t *testing.T) {
	integer := func(n int64) schema.Value { return schema.Value{Type: schema.Int64, Int: n} }
	priced := func(price schema.Value) *schema.Row {
		return &schema.Row{Attrs: schema.AppendAttrs(nil, []schema.Value{integer(1), price})}
	}
	collection := func(id catalog.ID, price schema.Type, versionField string) side {
		fields := []schema.Field{{Name: "version", Type: schema.Int64}, {Name: "price", Type: price, Nullable: true}}
		return side{Collection: &catalog.Collection{ID: id, Schema: schema.Schema{Attrs: fields}, Naming: catalog.Naming{VersionField: versionField}}}
	}
	for name, c := range map[string]struct {
		oldVersion, nextVersion string
		added                   map[string]int
		price                   schema.Value
		same                    bool
	}{
		"widened":                  {price: integer(7), same: true},
		"widened and outdated":     {price: integer(8)},
		"changed on purpose":       {nextVersion: "version", price: integer(8), same: true},
		"removed on purpose":       {nextVersion: "version", same: true},
		"older than its field":     {nextVersion: "version", added: map[string]int{"price": 1}},
		"an earlier change's test": {oldVersion: "version", price: integer(8)},
	} {
		p := pair{old: collection(1, schema.Int32, c.oldVersion), next: collection(2, schema.Int64, c.nextVersion), fields: []string{"version", "price"}}
		p.next.added = c.added
		if got := p.sameFields(priced(integer(7)), priced(c.price)); got != c.same {
			t.Errorf("%s: sameFields is %t", name, got)
		}
	}
}

func TestANullIsCopiedOnlyAsItsFieldsDefault(t *testing.T) {
	integer := func(n int64) schema.Value { return schema.Value{Type: schema.Int64, Int: n} }
	row := func(v schema.Value) *schema.Row {
		return &schema.Row{Attrs: schema.AppendAttrs(nil, []schema.Value{v})}
	}
	for name, c := range map[string]struct {
		was, is  schema.Value
		ttlField string
		same     bool
	}{
		"the default":            {is: integer(1), same: true},
		"a removed value":        {is: integer(2)},
		"a value left out":       {was: integer(2), is: integer(1)},
		"an expiry it never had": {is: integer(1), ttlField: "f"},
	} {
		both := side{Collection: &catalog.Collection{Schema: schema.Schema{Attrs: []schema.Field{{Name: "f", Type: schema.Int64, Nullable: true}}}}}
		both.Properties.TTL.Field = c.ttlField
		p := pair{old: both, next: both, defaults: map[string]schema.Value{"f": integer(1)}}
		if got := p.sameField(row(c.was), row(c.is), "f", ownValue); got != c.same {
			t.Errorf("%s: sameField is %t", name, got)
		}
	}
}
