package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// bansPerWrite ends one write of bans. Those are not staged, so a leader checks and logs each in a single step.
const bansPerWrite = 8192

// banBatch returns how many of the keys the next write of bans should take.
func banBatch(keys []schema.Key) int { return ConditionalBatch(keys[:min(bansPerWrite, len(keys))]) }

// bans returns the records that each of m's parts adds to its shard's log, or nil if there are none, and the mode of the write.
func (m *Mutation) bans(parts []schema.Write, def *catalog.Collection, cluster string) (records [][]ban.Record, mode protocol.BanMode) {
	switch {
	case m.SkipBanned:
		return nil, protocol.SkipBanned
	case m.Ban == nil:
		return nil, protocol.RefuseBanned
	}
	order := *m.Ban
	order.Note.Root, order.Note.Collection = string(def.Root(cluster)), def.Name
	for _, part := range parts {
		records = append(records, order.Records(part.Deletes))
	}
	return records, protocol.DeleteBanned
}

// keyTypeOf returns the type of a collection's keys, or 0 if the collection has gone.
func (g *Gateway) keyTypeOf(id catalog.ID) schema.Type {
	if def := g.State.Catalog().Get(id); def != nil {
		return def.Schema.Key.Type
	}
	return 0
}

// Ban deletes keys and bans them, whether or not they have rows. Repeating an order changes nothing,
// even after it has been lifted. It then fails, so that a caller never takes a key for banned when it is not.
func (g *Gateway) Ban(ctx context.Context, id catalog.ID, keys []schema.Key, order *ban.Order) (hlc.Timestamp, error) {
	return g.BanGuarded(ctx, id, keys, order, shardclient.Retry{})
}

// BanGuarded is Ban for a call that may be a retry with a new order. The guard must have no ID.
func (g *Gateway) BanGuarded(ctx context.Context, id catalog.ID, keys []schema.Key, order *ban.Order, retry shardclient.Retry) (at hlc.Timestamp, err error) {
	for done := 0; done < len(keys); {
		n := banBatch(keys[done:])
		t, lifted, err := g.WriteIf(ctx, id, Mutation{Deletes: keys[done : done+n], Ban: order, Retry: retry}, protocol.Condition{})
		if retry.Fingerprint != 0 { // The next batch is no repeat of this one.
			retry.Fingerprint = max((retry.Fingerprint+1)%protocol.FingerprintLimit, 1)
		}
		if err == nil {
			at, done = max(at, t), done+n-len(lifted)
		}
		if err == nil && len(lifted) > 0 {
			err = failure.Invalid.Errorf("ban %v of key %.200s has been lifted; use a new ID to ban the key again", order.ID, lifted[0].Spell(g.keyTypeOf(id)))
		}
		if errors.Is(err, ErrDecodeAgain) && done > 0 {
			return 0, DecodeAgainError(true)
		}
		if err != nil && done > 0 {
			return 0, failure.Unknown.Errorf("%d keys were banned, and then: %v", done, err)
		}
		if err != nil {
			return 0, err
		}
	}
	return at, nil
}

// Lift lifts those bans of some keys that have one of the IDs. It returns each key's bans as they then stand.
// It fails, and lifts nothing, if an ID is not that of any of the keys' bans. The context must be Decoded, and the lift follows its name.
func (g *Gateway) Lift(ctx context.Context, def *catalog.Collection, keys []schema.Key, ids []ban.ID, note ban.Note) ([][]ban.Ban, error) {
	snapshot, err := g.Bans(ctx, def.Name)
	if err != nil {
		return nil, err
	}
	found, err := snapshot.Find(ctx, keys)
	if err != nil {
		return nil, failure.Unavailable.Errorf("cannot read the bans: %v", err)
	}
	known := make(map[ban.ID]bool, len(ids))
	for _, id := range ids {
		known[id] = false
	}
	var lifts []ban.Record
	for _, bans := range found {
		for i, b := range bans {
			if _, named := known[b.ID]; !named {
				continue
			}
			known[b.ID] = true
			if b.Lift == nil {
				bans[i].Lift = &note
			}
			// An earlier lift is repeated, since its call may have failed before it reached an heir.
			lifts = append(lifts, ban.Record{Key: b.Key, ID: b.ID, Lifted: true, Note: bans[i].Lift})
		}
	}
	if i := slices.IndexFunc(ids, func(id ban.ID) bool { return !known[id] }); i >= 0 {
		return nil, failure.Invalid.Errorf("none of these keys has a ban with the ID %v", ids[i])
	}
	return found, g.sendLifts(ctx, lifts)
}

// AddBans puts records in a collection's logs, even while it is being restored. It deletes no row.
func (g *Gateway) AddBans(ctx context.Context, id catalog.ID, records []ban.Record) error {
	return g.addBans(ctx, id, records, false)
}

// addBans can also delete, in the same writes, the rows of the integer keys that the records leave banned.
func (g *Gateway) addBans(ctx context.Context, id catalog.ID, records []ban.Record, deleteIntegers bool) error {
	c, err := g.AwaitOpen(ctx, id)
	if err != nil {
		return err
	}
	records = append(ban.Converted(c.Def().Schema.Key.Type, records), records...)
	shards, added := len(c.Def().Shards), 0
	for some := range slices.Chunk(records, bansPerWrite) {
		w := shardclient.Write{Parts: make([]schema.Write, shards), Bans: make([][]ban.Record, shards), BanMode: protocol.DeleteBanned}
		w.Audit = g.auditOfCopiedBan(ctx)
		for _, r := range some {
			shard := r.Key.Shard(shards)
			w.Bans[shard] = append(w.Bans[shard], r)
			if !deleteIntegers || r.Lifted {
				continue
			}
			if key, ok := r.Key.IntKey(); ok {
				w.Parts[shard].Deletes = append(w.Parts[shard].Deletes, key)
			}
		}
		_, _, err := c.Logs.Write(ctx, w)
		if err != nil && added > 0 {
			return failure.Unknown.Errorf("%d bans were recorded, and then: %v", added, err)
		}
		if err != nil {
			return g.Explain(id, err)
		}
		added += len(some)
	}
	return nil
}

// Bans returns every ban and lift under a name that was acknowledged before the call. No collection need have the name now.
func (g *Gateway) Bans(ctx context.Context, name string) (ban.Snapshot, error) {
	snapshot := ban.Snapshot{Ledger: ban.NewLedger(g.Store, name)}
	if err := catalog.CheckName(name); err != nil {
		return snapshot, err
	}
	if err := g.Refresh(ctx); err != nil {
		return snapshot, err
	}
	if def := g.State.Catalog().Resolve(name); def != nil {
		return g.bansInLedger(ctx, def.RecordName())
	}
	return g.freeNameBans(ctx, name)
}

// bansInLedger returns a ledger with the unsealed bans of the collection that adds to it, if there is one.
func (g *Gateway) bansInLedger(ctx context.Context, recordName string) (ban.Snapshot, error) {
	snapshot := ban.Snapshot{Ledger: ban.NewLedger(g.Store, recordName)}
	def := g.State.Catalog().RecordOwner(recordName)
	if def == nil {
		return snapshot, nil
	}
	if def.Dropping() {
		return snapshot, g.FinishDrop(ctx, def)
	}
	c, err := g.AwaitOpen(ctx, def.ID)
	if err != nil {
		return snapshot, err
	}
	snapshot.Unsealed, err = c.UnsealedBans(ctx)
	return snapshot, g.Explain(def.ID, err)
}
