package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// This file passes the versions of a collection's deleted keys to another that takes over its rows or its name.
// The catalog notes which collections have any, so that the others pay nothing for it.

// noteTimeout bounds the wait of a collection's first versioned delete for the object store.
const noteTimeout = time.Second

// versionOfEdit returns the part of an edit's guard that lets it list again a key whose delete had a lower version.
func (g *Gateway) versionOfEdit(def *catalog.Collection, e *Edit) protocol.Version {
	if e.Version.Compare == schema.AnyVersion || e.OnMissing != schema.InsertMissing || !g.Allows(compat.Retained) {
		return protocol.Version{}
	}
	return protocol.Version{Field: schema.VersionFieldOf(def.Schema.Attrs[e.Ops[e.Version.Op].Attr].Name)}
}

// noteVersionedDeletes records in the catalog that a collection may have some.
func (g *Gateway) noteVersionedDeletes(ctx context.Context, id catalog.ID) error {
	if def := g.State.Catalog().Get(id); def == nil || def.Naming.VersionedDeletes {
		return nil
	}
	return g.editNaming(ctx, id, func(n *catalog.Naming) { n.VersionedDeletes = true })
}

// beforeVersionedDelete refuses a versioned delete until the cluster's version allows it, and otherwise notes it.
// No takedown waits for the object store. If the note fails, the delete must apply and then fail with unnoted.
func (g *Gateway) beforeVersionedDelete(ctx context.Context, id catalog.ID) (unnoted, refusal error) {
	if !g.Allows(compat.Retained) {
		return nil, g.State.Catalog().Require(compat.Retained, "a versioned delete")
	}
	ctx, cancel := context.WithTimeout(ctx, noteTimeout)
	defer cancel()
	if err := g.noteVersionedDeletes(ctx, id); err != nil {
		return failure.Unknown.Errorf("the delete has applied, but backups may lack its version until it is repeated: %v", err), nil
	}
	return nil, nil
}

// forwardAbsent is forwardTo for a versioned delete of keys that had no rows. A key that def keeps down whatever
// its version goes on with none, since that takedown may be older than the forwarding, and so unknown to the target.
func (g *Gateway) forwardAbsent(ctx context.Context, c *serving.Collection, def, target *catalog.Collection, at hlc.Timestamp, keys []schema.Key, w shardclient.Write) error {
	ask := shardclient.Write{Parts: split(Mutation{Deletes: keys}, len(def.Shards))}
	ask.Retry.DryRun, ask.Retry.Version = true, w.Retry.Version
	_, final, err := c.Logs.Write(ctx, ask)
	if err != nil {
		return g.Explain(def.ID, err)
	}
	isFinal := keySet(final)
	if versioned := slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return isFinal[key] }); len(versioned) > 0 {
		err = g.forwardTo(ctx, def, target, at, versioned, nil, &w)
	}
	if err != nil || len(final) == 0 {
		return err
	}
	w.Retry.Version = protocol.Version{}
	return g.forwardTo(ctx, def, target, at, final, nil, &w)
}

// ExportDeletes passes to visit the sealed part of a collection's record of deletes. It may have been dropped.
func (g *Gateway) ExportDeletes(ctx context.Context, def *catalog.Collection, visit func(lastwrite.Excerpt) error) error {
	expiry := &lastwrite.Expiry{Store: g.Store, Horizon: g.Horizon, RefreshHorizon: g.State.Refresh}
	return lastwrite.Export(ctx, expiry, g.Dir, catalog.RecordOf{ID: def.ID, RecordName: def.RecordName()}, visit)
}

// CarryDeletes adds an excerpt to a collection's record of deletes, even while it is being restored. It deletes no row, and may be repeated.
func (g *Gateway) CarryDeletes(ctx context.Context, id catalog.ID, e lastwrite.Excerpt) error {
	c, err := g.AwaitOpen(ctx, id)
	if err == nil {
		err = g.noteVersionedDeletes(ctx, id)
	}
	if err != nil {
		return err
	}
	// A shard has a range of hashes, so the excerpt's keys belong to those whose ranges meet its own.
	shards := len(c.Def().Shards)
	for shard := e.Shard * shards / e.Shards; shard*e.Shards < (e.Shard+1)*shards; shard++ {
		w := shardclient.Write{Parts: make([]schema.Write, shards)}
		w.Retry.Carried = protocol.Carried{Shard: shard, Entries: string(e.Entries)}
		if _, _, err := c.Logs.Write(ctx, w); err != nil {
			return g.Explain(id, err)
		}
	}
	return nil
}

// passDeleteVersions precedes the move of a name. From is the last living collection to have had it, or nil. One that has been dropped may have had it since.
func (g *Gateway) passDeleteVersions(ctx context.Context, name string, from, to *catalog.Collection) error {
	if err := g.copyDeleteVersions(ctx, from, to); err != nil {
		return err
	}
	current := g.State.Catalog()
	if !current.Allows(compat.Retained) || current.Resolve(name) != nil {
		return nil
	}
	tenures, err := g.tenuresBefore(ctx, current, name, to)
	if err != nil {
		return errNotChecked(name, err)
	}
	if n := len(tenures); n > 0 && current.Get(tenures[n-1].Holder.ID) == nil {
		return g.copyDeleteVersions(ctx, tenures[n-1].Holder, to)
	}
	return nil
}

func (g *Gateway) copyDeleteVersions(ctx context.Context, from, to *catalog.Collection) error {
	if from == nil || from.ID == to.ID || !from.Naming.VersionedDeletes {
		return nil
	}
	_, err := g.RecordDeletes(ctx, from.ID)
	if err == nil {
		err = g.ExportDeletes(ctx, from, func(e lastwrite.Excerpt) error { return g.CarryDeletes(ctx, to.ID, e) })
	}
	if err != nil {
		return failure.Unavailable.Errorf("the name has not moved, because the versions of the keys that were deleted in %q could not be copied: %v", from.Name, err)
	}
	return nil
}
