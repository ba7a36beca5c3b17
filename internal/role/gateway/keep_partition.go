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
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// An upsert that names no partition leaves each row in the one that it is in. The gateway reads the partitions, and each
// leader corrects those of the keys that have changed since, as it does for an edit. See journal/api/upserts-keep-partitions.md.

// partitionLookupKeys is how many rows' attributes one read fetches.
const partitionLookupKeys = 1024

// Upsert is WriteIf for rows that name no partition. Reserve is Query.Reserve for the rows that it reads.
func (g *Gateway) Upsert(ctx context.Context, id catalog.ID, m Mutation, condition protocol.Condition, reserve func(int64) error) (at hlc.Timestamp, _ []schema.Key, _ error) {
	def := attemptOf(ctx).def // The write applies only while the partitions are those of this definition.
	if def == nil || len(def.Partitions) <= 1 || !g.Allows(compat.Stamped) {
		return g.WriteIf(ctx, id, m, condition)
	}
	nameWrite(&m.Retry)
	for reads, sent := 1, m.Rows; ; reads++ {
		t, skipped, err := g.tryUpsert(ctx, def, m, condition, reserve)
		at = max(at, t)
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

func (g *Gateway) tryUpsert(ctx context.Context, def *catalog.Collection, m Mutation, condition protocol.Condition, reserve func(int64) error) (hlc.Timestamp, []schema.Key, error) {
	partitions, readAt, err := g.readPartitions(ctx, def, m.Rows.Keys, reserve)
	if err != nil {
		return 0, nil, err
	}
	if err := failpoint.Hit("upsert/read"); err != nil {
		return 0, nil, err
	}
	attr := def.Schema.Attr(schema.PartitionField)
	m.Rows.Attrs = slices.Clone(m.Rows.Attrs)
	for i, key := range m.Rows.Keys {
		if partition := partitions[key]; partition != 0 {
			m.Rows.Attrs[i] = schema.WithAttr(m.Rows.Attrs[i], attr, schema.Value{Type: schema.Int64, Int: partition})
		}
	}
	// A condition skips a key that has changed. An import replaces all else in such a row with older data too.
	if !condition.Set() && m.Retry.AsOf == 0 {
		m.inherit = &protocol.Edit{Inherits: true, Inherited: attr, ReadAt: readAt}
	}
	return g.WriteIf(ctx, def.ID, m, condition)
}

// readPartitions returns the partitions of those keys that have visible rows, and the earliest snapshot that it read.
func (g *Gateway) readPartitions(ctx context.Context, def *catalog.Collection, keys []schema.Key, reserve func(int64) error) (map[schema.Key]int64, hlc.Timestamp, error) {
	partitions, attr := map[schema.Key]int64{}, def.Schema.Attr(schema.PartitionField)
	var readAt hlc.Timestamp
	for batch := range slices.Chunk(sortedKeys(keys), partitionLookupKeys) {
		request := read.Scan(def.Visible(g.ExpiryTime(def)).Among(&def.Schema, batch), len(batch))
		request.WantAttrs = true
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{request}, Reserve: reserve})
		if err == nil && answer.Epoch > def.Epoch { // The write is then decoded again, if that matters.
			err = g.Refresh(ctx)
		}
		if err != nil && failure.CodeOf(err) == failure.Internal {
			err = failure.Unavailable.Errorf("cannot read the partitions of the rows to replace: %v", err)
		}
		if err != nil {
			return nil, 0, err
		}
		if readAt == 0 {
			readAt = answer.Snapshot
		}
		for _, hit := range answer.Results[0].Hits {
			partitions[hit.Key] = schema.Attr(hit.Attrs, attr).Int
		}
	}
	return partitions, readAt, nil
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
