package gateway

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	maxSupersededCalls = 16
	// maxLoggedKeys bounds the keys in one line of the log.
	maxLoggedKeys = 100

	sparedMessage = "a returned replica's deletes spare these keys; take down again those that you have not relisted"
)

// applySuperseded serves protocol.SupersededMethod. It ignores the writes that the recovery knew of, and logs what it cannot apply.
func (g *Gateway) applySuperseded(ctx context.Context, old protocol.SupersededWrites) (none struct{}, err error) {
	lost, err := takedown.NewRecord(g.Store, uint64(old.Shard.Collection)).Lost(ctx, 0)
	if err != nil || len(lost) == 0 {
		return none, err
	}
	current, err := g.CurrentCatalog(ctx)
	if err != nil {
		return none, err
	}
	if !current.Allows(compat.Attributed) {
		return none, failure.Unavailable.Errorf("the upgrade of the cluster has not been finished")
	}
	def := current.Get(old.Shard.Collection)
	if def == nil || old.Shard.Index < 0 || old.Shard.Index >= len(def.Shards) {
		return none, failure.NotFound.Errorf("there is no shard %s", old.Shard.LogName())
	}
	ctx = Decoded(ctx, "", def)
	heirs := g.banHeirsSince(def, lost[0].After)
	var deletes int
	var spared, unbanned, written []schema.Key
	for _, w := range old.Writes {
		if w.Time <= lost[0].After {
			continue
		}
		ctx := audit.WithCause(ctx, w.Audit.As(audit.Returned))
		lifts, lifted, err := g.liftsSince(ctx, append(heirs, def), w)
		if err != nil {
			return none, err
		}
		w.Bans = append(lifts, w.Bans...)
		force := def.Shards[old.Shard.Index].ForceBefore(w.Time)
		skipped, err := g.deleteAgain(ctx, def, w, force)
		if err == nil && len(w.Bans) > 0 {
			err = g.banInHeirs(ctx, heirs, w)
		} else if err == nil {
			err = g.forwardSuperseded(ctx, def, w, force)
		}
		if err != nil {
			return none, err
		}
		deletes += len(w.Deletes) - len(skipped)
		spared, unbanned, written = append(spared, skipped...), append(unbanned, lifted...), append(written, w.Written...)
	}
	if deletes+len(written)+len(spared) > 0 {
		g.Log.Warn("a replica has returned with writes that a forced recovery gave up; its deletes are applied, except to keys that may have been listed since",
			"collection", def.Name, "deletes", deletes, "rows_not_applied", len(written), "spared", len(spared))
	}
	g.logKeys(sparedMessage, def, spared)
	g.logKeys("a returned replica's bans of these keys count as lifted, since they have been repeated and lifted", def, unbanned)
	g.logKeys("a returned replica's writes of these keys are not applied; send again those that you still want", def, written)
	return none, nil
}

func (g *Gateway) logKeys(message string, def *catalog.Collection, keys []schema.Key) {
	for some := range slices.Chunk(keys, maxLoggedKeys) {
		g.Log.Warn(message, "collection", def.Name, "keys", some)
	}
}

// liftsSince returns lifts for those of a write's bans that have been lifted since, in any of their holders, and their keys.
func (g *Gateway) liftsSince(ctx context.Context, holders []*catalog.Collection, w protocol.MirroredWrite) (lifts []ban.Record, keys []schema.Key, err error) {
	returned := make(map[ban.Digest][]ban.Record, len(w.Bans))
	for _, r := range w.Bans {
		if !r.Lifted {
			returned[r.Key] = append(returned[r.Key], r)
		}
	}
	if len(returned) == 0 {
		return nil, nil, nil
	}
	known := make([][]ban.Ban, len(w.Deletes))
	for _, holder := range holders {
		snapshot, err := g.Bans(ctx, holder.Name)
		if err != nil {
			return nil, nil, err
		}
		found, err := snapshot.Find(ctx, w.Deletes)
		if err != nil {
			return nil, nil, err
		}
		for i := range found {
			known[i] = append(known[i], found[i]...)
		}
	}
	for i, key := range w.Deletes {
		for _, r := range returned[ban.DigestOf(key)] {
			if note := liftOf(r, known[i]); note != nil {
				lifts, keys = append(lifts, ban.Record{Key: r.Key, ID: r.ID, Lifted: true, Note: note}), append(keys, key)
			}
		}
	}
	return lifts, keys, nil
}

// liftOf returns the lift that ends a returned ban, given its key's known bans, or nil. The operator was told to repeat
// the lost bans, and could not lift them. So a later ban of the key stands for one that is not among the known.
func liftOf(returned ban.Record, known []ban.Ban) (lift *ban.Note) {
	isKnown := slices.ContainsFunc(known, func(b ban.Ban) bool { return b.ID == returned.ID })
	for _, b := range known {
		if b.ID == returned.ID || !isKnown && b.Made.Time > returned.Note.Time && b.Made.Reason != ban.LostReason {
			if b.Lift == nil {
				return nil
			}
			lift = b.Lift
		}
	}
	return lift
}

// banHeirsSince returns the collections that would have got a ban which def took at some time: those
// to which it forwards bans, and those that have the names which it has given up since.
func (g *Gateway) banHeirsSince(def *catalog.Collection, since hlc.Timestamp) (heirs []*catalog.Collection) {
	c := g.State.Catalog()
	for _, other := range c.Collections {
		tookName := slices.ContainsFunc(c.Moves, func(m catalog.Move) bool { return m.From == def.ID && m.At > since && other.HasName(m.Name) })
		inherits := tookName || other.ID == def.Naming.Successor || slices.Contains(def.Naming.BanHeirs, other.ID)
		if inherits && other.ID != def.ID && !other.Dropping() && other.Schema.Key.Type == def.Schema.Key.Type {
			heirs = append(heirs, other)
		}
	}
	return heirs
}

func (g *Gateway) banInHeirs(ctx context.Context, heirs []*catalog.Collection, w protocol.MirroredWrite) error {
	for _, heir := range heirs {
		if err := g.AddBans(ctx, heir.ID, w.Bans); err != nil {
			return err
		}
		if _, err := g.DeleteIfBanned(ctx, heir.ID, w.Deletes); err != nil {
			return err
		}
	}
	return nil
}

// forwardSuperseded passes on a delete that def has judged, as sendAndForward does a client's.
// A successor that has taken over keeps the keys that have been listed there since.
func (g *Gateway) forwardSuperseded(ctx context.Context, def *catalog.Collection, w protocol.MirroredWrite, force catalog.Force) error {
	p, err := g.pairOf(def.ID, def.Naming.Successor)
	if err != nil || len(w.Deletes) == 0 || p.next.Schema.Key.Type != def.Schema.Key.Type {
		return nil
	}
	keys := slices.Clone(w.Deletes)
	if p.old.AwaitsSwitchTo(p.next.Collection) {
		return p.deleteTakenDown(ctx, (*filter.Expr)(nil).Among(&p.next.Schema, sortedKeys(keys)))
	}
	r := relisting{deleted: w.Time, since: w.Time}
	moves := g.State.Catalog().Moves
	if i := slices.IndexFunc(moves, func(m catalog.Move) bool { return m.From == def.ID && p.next.HasName(m.Name) }); i >= 0 {
		r.since = max(r.since, moves[i].At)
		if force.Version != 0 && moves[i].Version > force.Version { // Only then is it sure that the successor had stamps by the switch.
			r.version, r.timed = moves[i].Version, force.Timed
		}
	}
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		originals, err := p.readKeys(ctx, p.old, some, false)
		if err != nil {
			return err
		}
		gone := slices.DeleteFunc(some, func(key schema.Key) bool { return originals.rows[key] != nil })
		for shard, part := range split(Mutation{Deletes: gone}, len(p.next.Shards)) {
			spared, err := g.deleteReturned(p.ownWrites(ctx), p.next.Collection, part.Deletes, r.orByForceOf(p.next.Shards[shard]))
			if err != nil {
				return err
			}
			g.logKeys(sparedMessage, p.next.Collection, spared)
		}
	}
	return nil
}

// deleteAgain applies the bans and deletes of a write as of its own time, so that a key which has been listed again stays unless it is banned.
func (g *Gateway) deleteAgain(ctx context.Context, def *catalog.Collection, w protocol.MirroredWrite, force catalog.Force) (spared []schema.Key, err error) {
	if len(w.Bans) > 0 {
		if err := g.AddBans(ctx, def.ID, w.Bans); err != nil {
			return nil, err
		}
	}
	spared, err = g.deleteReturned(ctx, def, w.Deletes, relisting{w.Time, w.Time, force.Version, force.Timed})
	if err == nil && len(w.Bans) > 0 && len(spared) > 0 {
		_, err = g.DeleteIfBanned(ctx, def.ID, spared)
	}
	return spared, err
}
