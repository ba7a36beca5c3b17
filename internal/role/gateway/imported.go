package gateway

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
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
	return g.wouldSkip(ctx, id, keys, protocol.GuardFlags{AsOf: asOf})
}

// wouldSkip returns the keys that a dry run lists under a guard with AsOf.
func (g *Gateway) wouldSkip(ctx context.Context, id catalog.ID, keys []schema.Key, guard protocol.GuardFlags) ([]schema.Key, error) {
	c, err := g.Writable(ctx, id)
	if err != nil {
		return nil, err
	}
	ask := shardclient.Write{Parts: keysByShard(keys, len(c.Def().Shards)), BanMode: protocol.SkipBanned}
	guard.DryRun = true
	ask.Retry.GuardFlags = guard
	_, down, err := c.Logs.Write(ctx, ask)
	if errors.Is(err, shardclient.ErrSuperseded) {
		return nil, ErrTakedownsLost
	}
	return down, g.Explain(id, err)
}

// HasBatch reports whether a collection has applied an import's batch with auto IDs, before its rows had names. It writes nothing, and needs compat.Stamped.
func (g *Gateway) HasBatch(ctx context.Context, id catalog.ID, fingerprint uint64) (bool, error) {
	c, err := g.Writable(ctx, id)
	if err != nil {
		return false, err
	}
	ask := shardclient.Write{Parts: make([]schema.Write, len(c.Def().Shards)), BanMode: protocol.SkipBanned}
	ask.Parts[fingerprint%uint64(len(ask.Parts))].Rows = schema.Rows{Keys: []schema.Key{{}}, Attrs: [][]byte{nil}} // The key has no part in the verdict.
	ask.Retry = shardclient.Retry{Fingerprint: fingerprint, GuardFlags: protocol.GuardFlags{DryRun: true, AsOf: AsOfUnknown, Unique: true, Unkeyed: true}}
	_, _, err = c.Logs.Write(ctx, ask)
	if errors.Is(err, shardclient.ErrSuperseded) {
		return true, nil
	}
	return false, g.Explain(id, err)
}

// NamesByShard returns the positions of those of some rows' names that belong to each shard which has any.
func NamesByShard(def *catalog.Collection, names []uint64) map[int][]int {
	byShard := map[int][]int{}
	for i, name := range names {
		shard := int(name % uint64(len(def.Shards)))
		byShard[shard] = append(byShard[shard], i)
	}
	return byShard
}

// NewRows returns the positions of those of some names that no imported row has had. It writes nothing, and needs compat.Audited.
func (g *Gateway) NewRows(ctx context.Context, def *catalog.Collection, names []uint64, asOf hlc.Timestamp) (positions []int, _ error) {
	c, err := g.Writable(ctx, def.ID)
	if err != nil {
		return nil, err
	}
	added := make([]bool, len(names))
	var asks panics.Group
	for shard, own := range NamesByShard(def, names) {
		ask := shardclient.Write{Parts: make([]schema.Write, len(def.Shards)), BanMode: protocol.SkipBanned}
		keys, asked := make([]schema.Key, len(own)), make([]uint64, len(own))
		for i, position := range own {
			keys[i], asked[i] = schema.Key{Int: int64(position)}, names[position]
		}
		ask.Parts[shard].Rows = schema.Rows{Keys: keys, Attrs: make([][]byte, len(keys))}
		ask.Retry.GuardFlags = protocol.NamedRows(asked, asOf)
		ask.Retry.DryRun = true
		asks.Go(func() error {
			_, found, err := c.Logs.Write(ctx, ask)
			for _, key := range found {
				added[key.Int] = true
			}
			return err
		})
	}
	err = asks.Wait()
	if errors.Is(err, shardclient.ErrSuperseded) {
		return nil, ErrTakedownsLost
	}
	for i := range names {
		if !added[i] {
			positions = append(positions, i)
		}
	}
	return positions, g.Explain(def.ID, err)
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
