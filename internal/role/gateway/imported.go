package gateway

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file has what an import asks of a gateway. The rule itself is the shard leader's: see protocol.GuardFlags.AsOf.

// AsOfUnknown stands for the time of data that may be of any age.
const AsOfUnknown hlc.Timestamp = 1

// ErrTakedownsLost is the error of an import whose collection's record lacks some of the deletes since its data was read.
var ErrTakedownsLost = failure.Invalid.Errorf("the object store has lost part of the record of the deletes since the data was read, " +
	"so the rows cannot be checked; import data that was read after that loss, and give its time with --as-of")

// DeleteDroppedPartitions records the takedown of the rows that the drop of a partition has so far only hidden.
func (g *Gateway) DeleteDroppedPartitions(ctx context.Context, def *catalog.Collection) error {
	if len(def.DroppedPartitions) == 0 {
		return nil
	}
	return g.Purge(ctx, def.ID)
}

// ImportStart returns the present time in a collection's logs, which follows every takedown that has been acknowledged there.
func (g *Gateway) ImportStart(ctx context.Context, def *catalog.Collection) (hlc.Timestamp, error) {
	if err := g.DeleteDroppedPartitions(ctx, def); err != nil {
		return 0, err
	}
	return g.presentIn(ctx, def.ID)
}

// hasGainedName reports whether a write is an import's, whose command has yet to read the takedowns of one of the collection's names.
func hasGainedName(def, decodedUnder *catalog.Collection, w *shardclient.Write) bool {
	return w.Retry.AsOf != 0 && !w.Retry.Unkeyed && def.NamedIn() > decodedUnder.NamedIn()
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

// Unlisted returns those of some keys that have no row. One that has only expired counts as listed.
func (g *Gateway) Unlisted(ctx context.Context, def *catalog.Collection, keys []schema.Key) (map[schema.Key]bool, error) {
	unlisted := keySet(keys)
	stored, err := g.storedKeys(ctx, def, nil, keys)
	for _, key := range stored {
		delete(unlisted, key)
	}
	return unlisted, err
}
