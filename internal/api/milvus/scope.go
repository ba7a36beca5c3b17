package milvus

import (
	"context"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// scopedRead is a search or a query.
type scopedRead interface {
	GetCollectionName() string
	GetNamespace() string
	GetPartitionNames() []string
}

// readableIn returns a collection as one read sees it: limited to the read's partitions, and in its timezone.
func (s *server) readableIn(ctx context.Context, r scopedRead, params []*commonpb.KeyValuePair) (*collection, error) {
	c, err := s.readable(ctx, r.GetCollectionName())
	if err != nil {
		return nil, err
	}
	if err := checkScope(r.GetNamespace(), r.GetPartitionNames()...); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(c.Schema.Attrs, func(f schema.Field) bool { return f.Type == schema.Timestamp }) {
		return c, nil
	}
	err = s.eachParam(params, func(p param) (err error) {
		if p.key == timezoneKey {
			c, err = c.inZone(p.value)
		}
		return err
	})
	return c, err
}

// timezoneKey names a parameter of a read, and a property of a collection.
const timezoneKey = "timezone"

func (c *collection) inZone(name string) (*collection, error) {
	if _, err := schema.LoadZone(name); err != nil {
		return nil, err
	}
	zoned, def := *c, *c.Collection
	zoned.Collection, def.Schema.Timezone = &def, name
	return &zoned, nil
}
