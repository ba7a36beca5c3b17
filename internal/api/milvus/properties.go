package milvus

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// banProperty makes every delete in a collection a ban, so that a stock SDK's takedown is final. It is off by default because
// a program that deletes a row and writes it again would fail, and because each ban is kept for ever. Turn it on
// if every delete is a takedown. See journal/api/bans-api.md.
const banProperty = "tidewater.deletes_are_bans"

// checkProperties refuses any collection property that is not supported.
func checkProperties(properties []*commonpb.KeyValuePair) error {
	for _, p := range properties {
		if p.Key == banProperty && !isOff(p.Value) && !strings.EqualFold(p.Value, "true") {
			return invalid("the property %s must be true or false, not %.40q", banProperty, p.Value)
		}
	}
	return checkOptions("collection property", properties, banProperty)
}

// banPropertyIn returns the last value of banProperty in a list, and whether there is one.
func banPropertyIn(properties []*commonpb.KeyValuePair) (on, found bool) {
	for _, p := range properties {
		if p.Key == banProperty {
			on, found = !isOff(p.Value), true
		}
	}
	return on, found
}

func isBanProperty(p *commonpb.KeyValuePair) bool { return p.Key == banProperty }

// takeProperties removes the properties that have an effect from a declared schema, and returns them.
func takeProperties(declared *schemapb.CollectionSchema) catalog.Properties {
	on, _ := banPropertyIn(declared.Properties)
	if on {
		declared.Properties = slices.DeleteFunc(declared.Properties, isBanProperty)
	}
	return catalog.Properties{DeletesAreBans: on}
}

// showProperties is the reverse of takeProperties.
func showProperties(declared *schemapb.CollectionSchema, p catalog.Properties) {
	if p.DeletesAreBans {
		declared.Properties = append(slices.DeleteFunc(declared.Properties, isBanProperty), &commonpb.KeyValuePair{Key: banProperty, Value: "true"})
	}
}

// alterCollection sets or drops banProperty. Dropping it is guarded against retries as a release is, and setting it as a load is.
func (s *server) alterCollection(ctx context.Context, r *milvuspb.AlterCollectionRequest) (*commonpb.Status, error) {
	names := append(convert(r.Properties, (*commonpb.KeyValuePair).GetKey), r.DeleteKeys...)
	if len(names) == 0 {
		return nil, invalid("name a property to set or drop")
	}
	if i := slices.IndexFunc(names, func(name string) bool { return name != banProperty }); i >= 0 {
		return nil, unsupported("altering the collection property %.80q", names[i])
	}
	if err := checkProperties(r.Properties); err != nil {
		return nil, err
	}
	on, set := banPropertyIn(r.Properties)
	if set && len(r.DeleteKeys) > 0 {
		return nil, invalid("one call cannot both set and drop a property")
	}
	change := func(check func(*collection, catalog.Removal) error) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error {
			if c.Properties.DeletesAreBans == on {
				return nil
			}
			c.Properties.DeletesAreBans = on
			return check(c, catalog.BanPropertyDrop)
		})
	}
	if on {
		return success, s.guardAddition(ctx, "ban deletes in "+r.CollectionName, func(a addition) error { return change(a.checkLast) })
	}
	return success, s.guardRemoval(ctx, "stop banning deletes in "+r.CollectionName, func(r removal) error { return change(r.record) })
}

func (s *server) restAlterProperties(ctx context.Context, r struct {
	inCollection
	Properties object
}) (restReply, error) {
	return done(s.alterCollection(ctx, &milvuspb.AlterCollectionRequest{CollectionName: r.CollectionName, Properties: r.Properties.pairs()}))
}

func (s *server) restDropProperties(ctx context.Context, r struct {
	inCollection
	PropertyKeys []string
}) (restReply, error) {
	return done(s.alterCollection(ctx, &milvuspb.AlterCollectionRequest{CollectionName: r.CollectionName, DeleteKeys: r.PropertyKeys}))
}
