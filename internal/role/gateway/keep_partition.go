package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// An upsert that names no partition leaves each row in the one that it is in. The gateway reads the partitions, and each
// leader corrects those of the keys that have changed since, as it does for an edit. See journal/api/upserts-keep-partitions.md.
// An import inherits the time of a key's last listing in the same way, if its collection keeps those.

// partitionLookupKeys is how many rows' attributes one read fetches.
const partitionLookupKeys = 1024

// Upsert is WriteIf for rows that name no partition. Reserve is Query.Reserve for the rows that it reads.
func (g *Gateway) Upsert(ctx context.Context, id catalog.ID, m Mutation, condition protocol.Condition, reserve func(int64) error) (hlc.Timestamp, []schema.Key, error) {
	return g.writeInheriting(ctx, id, m, condition, true, reserve)
}

// WriteImported is WriteIf for a batch of an import, or Upsert if its rows name no partition.
func (g *Gateway) WriteImported(ctx context.Context, id catalog.ID, m Mutation, keepPartitions bool) (hlc.Timestamp, []schema.Key, error) {
	return g.writeInheriting(ctx, id, m, protocol.Condition{}, keepPartitions, nil)
}

// inheritance has the positions of the attributes that rows take from those which they replace. One that they do not take is -1.
type inheritance struct{ partition, listedAt int }

var noInheritance = inheritance{-1, -1}

func (g *Gateway) inheritanceOf(def *catalog.Collection, m *Mutation, keepPartitions bool) inheritance {
	kept := noInheritance
	if def != nil && keepPartitions && len(def.Partitions) > 1 && g.Allows(compat.Stamped) {
		kept.partition = def.Schema.Attr(schema.PartitionField)
	}
	if def != nil && m.Retry.AsOf != 0 {
		kept.listedAt = def.Schema.Attr(schema.ListedAtField)
	}
	return kept
}

func (g *Gateway) writeInheriting(ctx context.Context, id catalog.ID, m Mutation, condition protocol.Condition, keepPartitions bool, reserve func(int64) error) (at hlc.Timestamp, skipped []schema.Key, _ error) {
	def := attemptOf(ctx).def // The write applies only while the partitions and fields are those of this definition.
	kept := g.inheritanceOf(def, &m, keepPartitions)
	if kept == noInheritance {
		return g.WriteIf(ctx, id, m, condition)
	}
	nameWrite(&m.Retry)
	for reads, sent := 1, m.Rows; ; reads++ {
		t, left, err := g.tryUpsert(ctx, def, m, condition, kept, reserve)
		at, skipped = max(at, t), append(skipped, left...)
		stale, isStale := errors.AsType[*shardclient.StaleError](err)
		if isStale && reads < maxEditReads {
			m.Rows = rowsOfShards(&sent, stale.Shards, len(def.Shards))
			continue
		}
		if isStale {
			err = failure.Unavailable.Errorf("%v, %d times over; name the partition, or upsert fewer rows at once", stale, reads)
		}
		if errors.Is(err, ErrDecodeAgain) && at != 0 {
			err = attemptOf(ctx).interrupt(true)
		}
		if err != nil && at != 0 && !errors.Is(err, failure.Unknown) {
			err = shardclient.PartlyApplied(err)
		}
		return at, skipped, err
	}
}

func (g *Gateway) tryUpsert(ctx context.Context, def *catalog.Collection, m Mutation, condition protocol.Condition, kept inheritance, reserve func(int64) error) (hlc.Timestamp, []schema.Key, error) {
	visible := def.Visible(g.ExpiryTime(def))
	replaced, readAt, err := g.readReplaced(ctx, def, m.Rows.Keys, reserve)
	if err != nil {
		return 0, nil, err
	}
	if err := failpoint.Hit("upsert/read"); err != nil {
		return 0, nil, err
	}
	m.Rows.Attrs = slices.Clone(m.Rows.Attrs)
	for i, key := range m.Rows.Keys {
		old, found := replaced[key]
		if found && kept.partition >= 0 && visible.Match(key, old) && schema.Attr(old, kept.partition).Int != 0 {
			m.Rows.Attrs[i] = schema.WithAttr(m.Rows.Attrs[i], kept.partition, schema.Attr(old, kept.partition))
		}
		if kept.listedAt >= 0 {
			m.Rows.Attrs[i] = schema.WithAttr(m.Rows.Attrs[i], kept.listedAt, schema.ListedByImport(old, kept.listedAt, int64(m.Retry.AsOf)))
		}
	}
	// A condition skips a key that has changed.
	if !condition.Set() && (m.Retry.AsOf == 0 || g.Allows(compat.Audited)) {
		m.inherit = &protocol.Edit{Inherits: true, Inherited: kept.partition, ReadAt: readAt}
	}
	return g.WriteIf(ctx, def.ID, m, condition)
}

// readReplaced returns the attributes of some keys' rows, hidden ones included, and the earliest snapshot that it read.
func (g *Gateway) readReplaced(ctx context.Context, def *catalog.Collection, keys []schema.Key, reserve func(int64) error) (map[schema.Key][]byte, hlc.Timestamp, error) {
	replaced := map[schema.Key][]byte{}
	var readAt hlc.Timestamp
	for batch := range slices.Chunk(sortedKeys(keys), partitionLookupKeys) {
		request := read.Scan((*filter.Expr)(nil).Among(&def.Schema, batch), len(batch))
		request.WantAttrs = true
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{request}, Reserve: reserve})
		if err == nil && answer.Epoch > def.Epoch { // The write is then decoded again, if that matters.
			err = g.Refresh(ctx)
		}
		if err != nil && failure.CodeOf(err) == failure.Internal {
			err = failure.Unavailable.Errorf("cannot read the rows to replace: %v", err)
		}
		if err != nil {
			return nil, 0, err
		}
		if readAt == 0 {
			readAt = answer.Snapshot
		}
		for _, hit := range answer.Results[0].Hits {
			replaced[hit.Key] = hit.Attrs
		}
	}
	return replaced, readAt, nil
}

func rowsOfShards(rows *schema.Rows, wanted []int, shards int) (selected schema.Rows) {
	for i, key := range rows.Keys {
		if slices.Contains(wanted, key.Shard(shards)) {
			selected.Append(rows.Row(i))
		}
	}
	return selected
}

// edits returns the shardclient.Write.Edits for the parts of m.
func (m *Mutation) edits(parts []schema.Write) []*protocol.Edit {
	if m.inherit == nil {
		return nil
	}
	edits := make([]*protocol.Edit, len(parts))
	for i := range parts {
		if parts[i].Rows.Len() > 0 {
			edits[i] = m.inherit
		}
	}
	return edits
}
