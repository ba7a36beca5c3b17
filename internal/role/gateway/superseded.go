package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	maxSupersededCalls = 16
	// maxLoggedKeys bounds the keys in one line of the log.
	maxLoggedKeys = 100
	// maxRelistedSearch bounds the time that one call spends on telling relisted keys from others, so that it ends before its deadline.
	maxRelistedSearch = 15 * time.Second
)

// applySuperseded serves protocol.SupersededMethod. It ignores the writes that the recovery knew of, and logs what it cannot apply.
func (g *Gateway) applySuperseded(ctx context.Context, old protocol.SupersededWrites) (none struct{}, err error) {
	id := old.Shard.Collection
	lost, err := takedown.NewRecord(g.Store, uint64(id)).Lost(ctx, 0)
	if err != nil || len(lost) == 0 {
		return none, err
	}
	def := g.State.Catalog().Get(id)
	if def == nil {
		return none, failure.NotFound.Errorf("there is no collection %d", id)
	}
	ctx = Decoded(ctx, "", def)
	var deletes, rows int
	var spared []schema.Key
	searchEnds := time.Now().Add(maxRelistedSearch)
	for _, w := range old.Writes {
		if w.Time <= lost[0].After {
			continue
		}
		skipped, err := g.deleteAgain(ctx, id, w)
		if err == nil {
			skipped, err = g.deleteLate(ctx, id, skipped, w.Time, searchEnds)
		}
		if err == nil {
			err = g.forwardSuperseded(ctx, def, w)
		}
		if err != nil {
			return none, err
		}
		deletes, rows, spared = deletes+len(w.Deletes)-len(skipped), rows+w.Rows, append(spared, skipped...)
	}
	if deletes+rows+len(spared) > 0 {
		g.Log.Warn("a replica has returned with writes that a forced recovery gave up; its deletes are applied, except to keys that may have changed since",
			"collection", def.Name, "deletes", deletes, "rows_not_applied", rows, "spared", len(spared), "spared_keys", spared[:min(len(spared), maxLoggedKeys)])
	}
	return none, nil
}

// forwardSuperseded passes on a write that def has judged, as sendAndForward does a client's.
// A successor that has taken over keeps the keys that have changed there since.
func (g *Gateway) forwardSuperseded(ctx context.Context, def *catalog.Collection, w protocol.MirroredWrite) error {
	p, err := g.pairOf(def.ID, def.Naming.Successor)
	if err != nil || len(w.Deletes) == 0 || p.next.Schema.Key.Type != def.Schema.Key.Type {
		return nil
	}
	if len(w.Bans) > 0 {
		if err := g.AddBans(ctx, p.next.ID, w.Bans); err != nil {
			return err
		}
		_, err := g.DeleteIfBanned(ctx, p.next.ID, w.Deletes)
		return err
	}
	keys := slices.Clone(w.Deletes)
	if p.old.AwaitsSwitchTo(p.next.Collection) {
		return p.deleteTakenDown(ctx, (*filter.Expr)(nil).Among(&p.next.Schema, sortedKeys(keys)))
	}
	since := w.Time
	moves := g.State.Catalog().Moves
	if i := slices.IndexFunc(moves, func(m catalog.Move) bool { return m.From == def.ID && p.next.HasName(m.Name) }); i >= 0 {
		since = max(since, moves[i].At)
	}
	return p.repeatDeletes(ctx, keys, since)
}

// deleteAgain applies the bans and deletes of a write as of its own time, so that a key which has been listed again stays unless it is banned.
func (g *Gateway) deleteAgain(ctx context.Context, id catalog.ID, w protocol.MirroredWrite) (spared []schema.Key, err error) {
	if len(w.Bans) > 0 {
		if err := g.AddBans(ctx, id, w.Bans); err != nil {
			return nil, err
		}
	}
	for keys := w.Deletes; len(keys) > 0; {
		n := banBatch(keys)
		_, skipped, err := g.WriteIf(ctx, id, Mutation{Deletes: keys[:n]}, protocol.Condition{UnchangedSince: w.Time, FromClient: true})
		if err == nil && len(w.Bans) > 0 && len(skipped) > 0 {
			_, err = g.DeleteIfBanned(ctx, id, skipped)
		}
		if err != nil {
			return nil, err
		}
		keys, spared = keys[n:], append(spared, skipped...)
	}
	return spared, nil
}

// deleteLate deletes keys as a late call from some time does. Unlike a condition, its guard looks up the writes that
// the shard has forgotten. It refuses all the keys if one has been written since, so they are then halved, until a deadline.
func (g *Gateway) deleteLate(ctx context.Context, id catalog.ID, keys []schema.Key, at hlc.Timestamp, until time.Time) (spared []schema.Key, err error) {
	asked := time.Now()
	if len(keys) == 0 || asked.After(until) {
		return keys, nil
	}
	now, err := g.Now(ctx, id)
	if err != nil {
		return nil, err
	}
	late := shardclient.Retry{Earliest: asked.Add(at.Time().Sub(now.Time())), GuardFlags: protocol.GuardFlags{Late: true, Strict: true}}
	_, _, err = g.WriteIf(ctx, id, Mutation{Deletes: keys, Retry: late}, protocol.Condition{})
	if !errors.Is(err, shardclient.ErrSuperseded) {
		return nil, err
	}
	if len(keys) == 1 {
		return keys, nil
	}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		left, err := g.deleteLate(ctx, id, half, at, until)
		if err != nil {
			return nil, err
		}
		spared = append(spared, left...)
	}
	return spared, nil
}
