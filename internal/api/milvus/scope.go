package milvus

import (
	"context"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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
	if r.GetNamespace() != "" {
		return nil, errNamespace
	}
	c, err = s.narrow(ctx, c, func(c *collection) (*collection, error) { return c.reading(r.GetPartitionNames()) })
	if err != nil {
		return nil, err
	}
	return s.inCallsZone(c, params)
}

// inCallsZone returns c in the timezone that a read's parameters name, if they name one.
func (s *server) inCallsZone(c *collection, params []*commonpb.KeyValuePair) (_ *collection, err error) {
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

var errNamespace = unsupported("a namespace")

// narrow applies a function that looks partitions up. Its refusal never reaches the logs, so that needs a current definition.
func (s *server) narrow(ctx context.Context, c *collection, limit func(*collection) (*collection, error)) (*collection, error) {
	if limited, err := limit(c); err == nil {
		return limited, nil
	}
	current, err := s.described(ctx, c.Name)
	if err != nil {
		return nil, err
	}
	if current.ID != c.ID {
		return nil, ops.ErrRedefined
	}
	return limit(current)
}

// reading returns c with the scope of a read of some partitions or, if it names none, of all that are loaded.
func (c *collection) reading(names []string) (*collection, error) {
	partitions, err := c.partitions(names)
	if err != nil {
		return nil, err
	}
	if c.Keyed() && partitions != nil {
		return nil, catalog.ErrKeyed
	}
	if c.Released {
		return nil, c.errNotLoaded()
	}
	if i := slices.IndexFunc(partitions, isReleased); i >= 0 {
		return nil, coded{invalid("partition not loaded[partition=%s]", partitions[i].Name), partitionNotLoaded}
	}
	if partitions == nil && c.PartlyReleased() {
		partitions = slices.DeleteFunc(slices.Clone(c.Partitions), isReleased)
	}
	if partitions == nil {
		return c, nil
	}
	scoped := *c
	scoped.scope = c.InPartitions(partitions)
	return &scoped, nil
}

// visibleIn returns a filter for the rows that clients may see in some partitions, or in all if those are nil.
func (c *collection) visibleIn(partitions []catalog.Partition, now time.Time) *filter.Expr {
	visible := c.Visible(now)
	if partitions == nil {
		return visible
	}
	return visible.And(c.InPartitions(partitions))
}

// writing returns c for a write that names a partition.
func (c *collection) writing(name string) (*collection, error) {
	if c.Keyed() {
		return nil, catalog.ErrKeyed
	}
	named, err := c.partitions([]string{name})
	scoped := *c
	scoped.target = named
	return &scoped, err
}

// inTarget limits a filter to the partition that a write names, if it names one.
func (c *collection) inTarget(which *filter.Expr) *filter.Expr {
	if c.target == nil {
		return which
	}
	return which.And(c.InPartitions(c.target))
}

// checkMovedKeys follows a delete in a named partition, and fails if that listed a key which is live in the default one.
// An insert that names no partition moves its row there, so the caller may believe that the row has been taken down.
// A filter that tests more than keys does not say that it expects each of their rows to go.
func (s *server) checkMovedKeys(ctx context.Context, c *collection, which *filter.Expr) error {
	if _, _, byKeysAlone := which.Keys(); !byKeysAlone || c.target == nil || c.target[0].ID == 0 {
		return nil
	}
	inDefault := which.And(c.visibleIn([]catalog.Partition{{}}, s.gateway.ExpiryTime(c.Collection)))
	answer, err := s.gateway.Read(ctx, c.ID, gateway.Query{Requests: []read.Request{read.Scan(inDefault, 1)}})
	if err != nil {
		return failure.Unknown.Errorf("the keys were deleted in partition %q, but could not be looked up in %q: %v", c.target[0].Name, catalog.DefaultPartition, err)
	}
	if len(answer.Results[0].Hits) == 0 {
		return nil
	}
	// It is no refusal, since this attempt or an earlier one may have deleted other rows.
	return failure.Unknown.Errorf("key %.200s was not deleted, since it is in %q and not in %q; an insert that names no partition moves its row there. "+
		"To take it down, name no partition", answer.Results[0].Hits[0].Key.Spell(c.Schema.Key.Type), catalog.DefaultPartition, c.target[0].Name)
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
