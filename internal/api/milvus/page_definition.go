package milvus

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// Each page of an iterator is compiled under the current definition, and read at the first page's snapshot.
// So a page is refused if its name, its metric, its partitions or one of its fields meant something else at that snapshot.

// maxChangeLead is how far ahead of the logs the time of a change may be. Any later one is from a wrong clock.
const maxChangeLead = 2 * time.Second

// These stand where a field's name does in catalog.Collection.RedefinedAt.
const zoneSubject, loadedSubject = "(time zone)", "(loaded partitions)"

type pageRequest interface {
	GetOutputFields() []string
	GetPartitionNames() []string
}

// redefinedAt returns when a page last changed its meaning.
func (s *server) redefinedAt(ctx context.Context, c *collection, o *options, r pageRequest, source string) (at hlc.Timestamp) {
	if o.collectionID == 0 { // An ID is better evidence, and has been checked.
		at = c.Created()
	}
	if o.collectionID == 0 && c.Naming.NamedIn != 0 {
		for _, move := range s.gateway.Catalog(ctx).MovesOf(c.fullName) {
			if move.From != c.ID {
				at = max(at, move.At)
			}
		}
	}
	for name := range filter.Names(source) {
		at = max(at, c.RedefinedAt(name))
		if f := c.field(name); f != nil && f.Type == schema.Timestamp {
			at = max(at, c.RedefinedAt(zoneSubject))
		}
	}
	for _, name := range r.GetOutputFields() {
		at = max(at, c.RedefinedAt(name))
	}
	if len(r.GetPartitionNames()) == 0 {
		at = max(at, c.RedefinedAt(loadedSubject))
	}
	for _, name := range r.GetPartitionNames() {
		if p, found := c.Partition(name); found {
			at = max(at, hlc.At(time.UnixMicro(p.ID)))
		}
	}
	return at
}

// checkPageDefinition refuses a later page whose snapshot precedes its definition. A first page waits until its snapshot cannot.
// Source is its filter, with any other field that it uses. It sets o.declaredLater, for checkShadowed.
func (s *server) checkPageDefinition(ctx context.Context, c *collection, page *gateway.Page, o *options, r pageRequest, source string) error {
	if page == nil {
		return nil
	}
	if page.Snapshot == 0 && len(c.DroppedPartitions) > 0 { // Later pages leave out only the partitions that were dropped before it.
		if err := s.gateway.DateDrops(ctx, c.ID); err != nil {
			return err
		}
	}
	changed := s.redefinedAt(ctx, c, o, r, source)
	o.declaredLater = map[string]bool{}
	for _, f := range c.fields {
		switch at := c.RedefinedAt(f.Name); {
		case !c.wasDynamic(f):
		case page.Snapshot == 0:
			changed = max(changed, at)
		case page.Snapshot <= at:
			o.declaredLater[f.Name] = true
		}
	}
	for changed != 0 && page.Snapshot <= changed {
		now, err := s.gateway.Now(ctx, c.ID)
		switch {
		case err != nil || changed > now.Add(maxChangeLead):
			return err
		case page.Snapshot != 0:
			return invalid("since this iterator began, %q has passed to another collection, or its metric, time zone or partitions "+
				"or a field that the iterator names have changed; start a new iterator", c.Name)
		case now > changed:
			return nil
		}
		if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// checkShadowed refuses a page with a dynamic field that a field declared since its snapshot would hide.
func (out *output) checkShadowed(dynamic []byte) error {
	if len(out.declaredLater) > 0 && len(filter.SelectMembers(dynamic, out.declaredLater)) > len("{}") {
		return invalid("since this iterator began, one of the dynamic fields that it returns has been declared in %q; start a new iterator", out.Name)
	}
	return nil
}

// releasedPartitions returns, by ID, whether a read that names no partition leaves each out. While all are released, reads fail instead.
func (c *collection) releasedPartitions() map[int64]bool {
	released := map[int64]bool{}
	for _, p := range c.Partitions {
		released[p.ID] = p.Released && !c.Released
	}
	return released
}
