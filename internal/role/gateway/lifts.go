package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// sendLifts records lifts in the collection that has a Decoded context's name. A lift means the same in every
// collection and may be repeated, so all are sent again if the name moves or the definition changes.
func (g *Gateway) sendLifts(ctx context.Context, lifts []ban.Record) (err error) {
	name, partly := attemptOf(ctx).name, false
	batches := slices.Collect(slices.Chunk(lifts, bansPerWrite))
	for next := 0; next < len(batches) && err == nil; {
		err = g.sendLiftBatch(ctx, batches[next])
		partly = partly || err == nil || errors.Is(err, failure.Unknown)
		next++
		if errors.Is(err, ErrNameMoved) || errors.Is(err, ErrDecodeAgain) {
			holder, lookupErr := g.Collection(ctx, name)
			next, err = 0, lookupErr
			if err == nil {
				ctx = Decoded(ctx, name, holder)
			}
		}
	}
	if err != nil && partly && !errors.Is(err, failure.Unknown) {
		return failure.Unknown.Errorf("some of the bans may have been lifted, and then: %v", err)
	}
	return err
}

func (g *Gateway) sendLiftBatch(ctx context.Context, lifts []ban.Record) error {
	def := attemptOf(ctx).def
	c, err := g.AwaitOpen(ctx, def.ID)
	if err != nil {
		return err
	}
	shards := len(def.Shards)
	w := shardclient.Write{Parts: make([]schema.Write, shards), Bans: make([][]ban.Record, shards), BanMode: protocol.DeleteBanned}
	for _, lift := range lifts {
		shard := lift.Key.Shard(shards)
		w.Bans[shard] = append(w.Bans[shard], lift)
	}
	_, _, err = g.send(ctx, c, w)
	return g.Explain(def.ID, err)
}
