package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file has what an import asks of a gateway. The rule itself is the shard leader's: see protocol.GuardFlags.AsOf.

// AsOfUnknown stands for the time of data that may be of any age.
const AsOfUnknown hlc.Timestamp = 1

// ErrTakedownsLost is the error of an import whose collection's record lacks some of the deletes since its data was read.
var ErrTakedownsLost = failure.Invalid.Errorf("the object store has lost part of the record of the deletes since the data was read, " +
	"so the rows cannot be checked; import data that was read after that loss, and give its time with --as-of")

// keysAtOnce bounds one read by key.
const keysAtOnce = 2048

// DeleteDroppedPartitions records the takedown of the rows that the drop of a partition has so far only hidden.
func (g *Gateway) DeleteDroppedPartitions(ctx context.Context, def *catalog.Collection) error {
	if len(def.DroppedPartitions) == 0 {
		return nil
	}
	return g.Purge(ctx, def.ID)
}

// TakenDown returns those of some keys that an import of data read at asOf must leave out: the banned ones, and those
// whose last change is a later takedown. With hlc.Max it returns just the former. It writes nothing, and needs compat.Stamped.
func (g *Gateway) TakenDown(ctx context.Context, id catalog.ID, keys []schema.Key, asOf hlc.Timestamp) ([]schema.Key, error) {
	c, err := g.Writable(ctx, id)
	if err != nil {
		return nil, err
	}
	ask := shardclient.Write{Parts: keysByShard(keys, len(c.Def().Shards)), BanMode: protocol.SkipBanned}
	ask.Retry.DryRun, ask.Retry.AsOf = true, asOf
	_, down, err := c.Logs.Write(ctx, ask)
	if errors.Is(err, shardclient.ErrSuperseded) {
		return nil, ErrTakedownsLost
	}
	return down, g.Explain(id, err)
}

// Unlisted returns those of some keys that have no row.
func (g *Gateway) Unlisted(ctx context.Context, def *catalog.Collection, keys []schema.Key) (map[schema.Key]bool, error) {
	unlisted := keySet(keys)
	for some := range slices.Chunk(sortedKeys(keys), keysAtOnce) {
		which := def.Visible(g.ExpiryTime(def)).Among(&def.Schema, some)
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{read.Scan(which, len(some))}})
		if err != nil {
			return nil, err
		}
		for _, hit := range answer.Results[0].Hits {
			delete(unlisted, hit.Key)
		}
	}
	return unlisted, nil
}
