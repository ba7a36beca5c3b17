package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// An expired row, like a row of a dropped partition, is first hidden by a filter on every read, and
// then purged by ordinary deletes. See journal/api/time-to-live.md.

// MaxTTLSeconds is a hundred years, as in Milvus.
const MaxTTLSeconds = 3155760000

// MaxIdleLag is how far the timestamps of an idle log may be behind the clocks.
const MaxIdleLag = time.Second

// TTL says when a collection's rows expire. With the zero value they never do.
type TTL struct {
	// Seconds is how long a row lives after it was last written.
	Seconds int64 `json:"Seconds,omitempty"`
	// Field names a Timestamp field that holds each row's own expiry, or null for none.
	Field string `json:"Field,omitempty"`
}

// cutoff returns the field that decides whether a row has expired, and its last value that has. The field is empty if none does.
func (t TTL) cutoff(now time.Time) (field string, through int64) {
	if t.Seconds > 0 {
		return schema.WrittenField, now.UnixMicro() - t.Seconds*1e6
	}
	return t.Field, now.UnixMicro()
}

// SetTTL changes when rows expire. Those that have expired by now stay so. Rows that were written
// before the collection first had a TTL have no time of their own, and count as written then.
// The old TTL ends no later than the logs' time, so that no wrong clock but theirs expires a row early.
func (c *Collection) SetTTL(ttl TTL, now, logTime time.Time) error {
	if ttl == c.Properties.TTL {
		return nil
	}
	if ttl.Seconds > 0 && ttl.Field != "" {
		return failure.Invalid.Errorf("rows can expire after some seconds or at the time in a field, but not both")
	}
	if i := c.Schema.Attr(ttl.Field); ttl.Field != "" && (i < 0 || c.Schema.Attrs[i].Type != schema.Timestamp || c.Schema.Attrs[i].Hidden()) {
		return failure.Invalid.Errorf("the ttl_field %.80q is not a Timestamptz field of the collection", ttl.Field)
	}
	c.keepExpired(c.Properties.TTL, now, logTime)
	c.Properties.TTL = ttl
	if c.TTLSince < 0 {
		c.TTLSince = now.UnixMicro()
	}
	c.Schema.AddHidden(schema.WrittenField, schema.Timestamp, now.UnixMicro())
	return nil
}

// BeginStamping has rows hold their times of writing, ahead of the collection's first TTL.
func (c *Collection) BeginStamping(now time.Time) {
	if !c.StampsRows() {
		c.Schema.AddHidden(schema.WrittenField, schema.Timestamp, now.UnixMicro())
		c.TTLSince = -1
	}
}

// StampsRows reports whether c's rows hold their times of writing, as they do from its first TTL on.
func (c *Collection) StampsRows() bool { return c.Schema.Attr(schema.WrittenField) >= 0 }

// keepExpired hides for good the rows that a TTL has expired by now.
func (c *Collection) keepExpired(ttl TTL, now, logTime time.Time) {
	ended := time.UnixMicro(min(now.UnixMicro(), logTime.Add(MaxIdleLag).UnixMicro()))
	if field, through := ttl.cutoff(ended); field != "" {
		c.Expired = maps.Collect(maps.All(c.Expired))
		c.Expired[field] = max(c.Expired[field], through)
	}
}

// InheritExpired hides for good the rows that a TTL had expired when it ended in another collection. It takes the times as SetTTL does.
func (c *Collection) InheritExpired(ttl TTL, now, logTime time.Time) {
	c.keepExpired(ttl, now, logTime)
}

// Relaxes reports whether some row may live longer under t than under an earlier TTL.
func (t TTL) Relaxes(earlier TTL) bool {
	return t != earlier && earlier != TTL{} && (t.Seconds == 0 || t.Seconds > earlier.Seconds)
}

// TTLIsEnding reports whether c has an EndingTTL that reads must wait for.
func (c *Collection) TTLIsEnding() bool { return c.EndingTTL != TTL{} && !c.Dropping() }

// EndTTL is called once no gateway hides rows by c's EndingTTL. It takes the times as SetTTL does.
func (c *Collection) EndTTL(now, logTime time.Time) {
	c.keepExpired(c.EndingTTL, now, logTime)
	c.EndingTTL = TTL{}
}

// HidesRows reports whether some stored rows may be hidden from clients.
func (c *Collection) HidesRows() bool {
	return c.Properties.TTL != TTL{} || len(c.Expired) > 0 || len(c.DroppedPartitions) > 0
}

// Visible returns a filter for the rows that have neither expired nor been dropped with their partition.
// It is true or false of every row, so its negation gives the rows to purge. It is nil unless c HidesRows.
func (c *Collection) Visible(now time.Time) *filter.Expr { return c.Unexpired(now).And(c.undropped()) }

// Unexpired returns a filter for the rows that have not expired, or nil for all.
func (c *Collection) Unexpired(now time.Time) (visible *filter.Expr) {
	s := &c.Schema
	visible = c.WithinTTL(now)
	for _, field := range slices.Sorted(maps.Keys(c.Expired)) {
		visible = visible.And(filter.NullOrAbove(s, c.sparingEarlyRows(field, c.Expired[field]), s.Attr(field), s.Attr(schema.WrittenField)))
	}
	return visible
}

// WithinTTL is Unexpired without the rows' fates under any earlier TTL.
func (c *Collection) WithinTTL(now time.Time) *filter.Expr {
	field, through := c.Properties.TTL.cutoff(now)
	if field == "" {
		return nil
	}
	return filter.NullOrAbove(&c.Schema, c.sparingEarlyRows(field, through), c.Schema.Attr(field))
}

// AgedFrom returns the time from which a row with some stamp ages. Both are in microseconds.
func (c *Collection) AgedFrom(stamp int64) int64 {
	if c.sparingEarlyRows(schema.WrittenField, stamp) < stamp {
		return c.TTLSince
	}
	return stamp
}

// sparingEarlyRows holds back a cutoff until it reaches TTLSince, for the rows that have no stamp or were stamped ahead of the first TTL.
// Only copies have earlier stamps than those, and they keep their originals' ages.
func (c *Collection) sparingEarlyRows(field string, through int64) int64 {
	if field != schema.WrittenField || through >= c.TTLSince {
		return through
	}
	return min(through, c.Schema.Attrs[c.Schema.Attr(field)].Filled(schema.Value{}).Int-1)
}

// undropped returns a filter for the rows that have not been dropped with their partition, or nil for all.
func (c *Collection) undropped() *filter.Expr {
	if len(c.DroppedPartitions) == 0 {
		return nil
	}
	return c.InPartitionIDs(c.DroppedPartitions).Not()
}

// InPartitionIDs returns a filter for the rows of some partitions, in a collection that has created one.
func (c *Collection) InPartitionIDs(ids []int64) *filter.Expr {
	return filter.AttrIn(&c.Schema, c.Schema.Attr(schema.PartitionField), ids)
}

// ForgetPurged is called once no row is left that an earlier definition of c hid. Reads then need not filter for those.
func (c *Collection) ForgetPurged(earlier *Collection) {
	c.DroppedPartitions = slices.DeleteFunc(slices.Clone(c.DroppedPartitions), func(id int64) bool {
		return slices.Contains(earlier.DroppedPartitions, id)
	})
	c.DropCauses = maps.Clone(c.DropCauses)
	maps.DeleteFunc(c.DropCauses, func(id int64, _ string) bool { return !slices.Contains(c.DroppedPartitions, id) })
	c.Expired = maps.Clone(c.Expired)
	maps.DeleteFunc(c.Expired, func(field string, through int64) bool { return through <= earlier.Expired[field] })
}
