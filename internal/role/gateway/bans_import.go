package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// scanPageBytes is about how much text the keys of one page of a scan for banned rows may have.
const scanPageBytes = 16 << 20

// ImportBans adds records that were made elsewhere to those of a name. It deletes the rows of integer keys,
// and leaves any others to DeleteBannedRows. No collection need have the name.
func (g *Gateway) ImportBans(ctx context.Context, name string, records []ban.Record) error {
	if _, err := g.Bans(ctx, name); err != nil {
		return err
	}
	def := g.State.Catalog().Resolve(name)
	if def == nil {
		if err := g.importUnderFreeName(ctx, name, records); err != nil {
			return err
		}
		// A collection that has been created meanwhile may have read the ledger already.
		if err := g.Refresh(ctx); err != nil {
			return err
		}
		def = g.State.Catalog().Resolve(name)
	}
	if def == nil {
		return nil
	}
	if err := g.importBansInto(ctx, def, records); err != nil {
		return err
	}
	return g.importBansIntoHeirs(ctx, name, def, records)
}

// importBansIntoHeirs gives the records that holder has just imported to its successor, and to any collection that
// is taking one of its aliases, or has taken the name. That one may have copied holder's bans already.
func (g *Gateway) importBansIntoHeirs(ctx context.Context, name string, holder *catalog.Collection, records []ban.Record) error {
	current, err := g.CurrentCatalog(ctx)
	if err != nil {
		return err
	}
	now := cmp.Or(current.Get(holder.ID), holder).Naming
	heirs := slices.Concat(holder.Naming.BanHeirs, now.BanHeirs, []catalog.ID{now.Successor})
	for _, taker := range slices.Concat(holder.Naming.Takers, now.Takers) {
		heirs = append(heirs, taker.ID)
	}
	for _, def := range current.Collections {
		inherits := slices.Contains(heirs, def.ID) || def.HasName(name) || slices.ContainsFunc(holder.Naming.Aliases, def.HasName)
		if !inherits || def.ID == holder.ID || def.Dropping() {
			continue
		}
		if err := g.importBansInto(ctx, def, records); err != nil {
			return err
		}
		if _, err := g.DeleteBannedRows(ctx, def.Name, false); err != nil {
			return err
		}
	}
	return nil
}

func (g *Gateway) importBansInto(ctx context.Context, def *catalog.Collection, records []ban.Record) error {
	if def.Schema.Key.Type == schema.String {
		if err := ban.NewLedger(g.Store, def.RecordName()).Remind(ctx); err != nil {
			return err
		}
	}
	return g.addBans(ctx, def.ID, records, def.Schema.Key.Type != schema.String)
}

// BanSource is Bans as a source.
func (g *Gateway) BanSource(name string) ban.Source {
	return func(ctx context.Context, visit func([]ban.Record) error) error {
		snapshot, err := g.Bans(ctx, name)
		if err != nil {
			return err
		}
		return snapshot.Each(ctx, visit)
	}
}

// DeleteBannedRows scans a collection's keys, and deletes the rows that imported bans cover. It returns how many there were.
// Unless always is set, it does nothing if no ban has been imported since the last scan.
func (g *Gateway) DeleteBannedRows(ctx context.Context, name string, always bool) (deleted int, err error) {
	if err := g.Refresh(ctx); err != nil {
		return 0, err
	}
	def := g.State.Catalog().Resolve(name)
	if def == nil {
		return 0, nil
	}
	owed, clearReminders, err := ban.NewLedger(g.Store, def.RecordName()).Reminded(ctx)
	if err != nil || !owed && !always {
		return 0, err
	}
	set, err := g.ledgerSource(def.RecordName()).Load(ctx)
	if err != nil {
		return 0, err
	}
	if def.Schema.Key.Type == schema.String {
		deleted, err = g.scanForBanned(ctx, def, ban.Union{set})
	}
	if err != nil {
		return deleted, err
	}
	return deleted, clearReminders()
}

func (g *Gateway) scanForBanned(ctx context.Context, def *catalog.Collection, bans ban.Union) (deleted int, err error) {
	err = g.eachKeyPage(ctx, def, func(keys []schema.Key) error {
		keys = slices.DeleteFunc(keys, func(key schema.Key) bool { return !bans.Banned(key) })
		n, err := g.DeleteIfBanned(ctx, def.ID, keys) // A ban may have been lifted since the scan began.
		deleted += n
		return err
	})
	return deleted, err
}

// eachKeyPage visits the keys of a collection's stored rows, in order.
func (g *Gateway) eachKeyPage(ctx context.Context, def *catalog.Collection, visit func([]schema.Key) error) error {
	request := read.Scan(nil, min(read.MaxLimit, scanPageBytes/max(def.Schema.Key.MaxLength, 1)))
	for {
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{request}})
		if err != nil {
			return err
		}
		hits := answer.Results[0].Hits
		keys := make([]schema.Key, len(hits))
		for i := range hits {
			keys[i] = hits[i].Key
		}
		if err := visit(keys); err != nil || len(hits) < request.Limit {
			return err
		}
		request.Filter = (*filter.Expr)(nil).After(&def.Schema, hits[len(hits)-1].Key)
	}
}

// DeleteIfBanned deletes those of some keys that are banned, and returns how many they are.
func (g *Gateway) DeleteIfBanned(ctx context.Context, id catalog.ID, keys []schema.Key) (deleted int, err error) {
	c, err := g.AwaitOpen(ctx, id)
	if err != nil {
		return 0, err
	}
	for len(keys) > 0 {
		n := banBatch(keys)
		parts := split(Mutation{Deletes: keys[:n]}, len(c.Def().Shards))
		_, spared, err := c.Logs.Write(ctx, shardclient.Write{Parts: parts, BanMode: protocol.DeleteBanned, Audit: g.auditOfCopiedBan(ctx)})
		if err != nil {
			return deleted, g.Explain(id, err)
		}
		deleted, keys = deleted+n-len(spared), keys[n:]
	}
	return deleted, nil
}
