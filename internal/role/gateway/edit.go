package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// MaxEditRows is the most patches that one edit may have.
	MaxEditRows = read.MaxLimit
	// These bound the edits that begin from a Bounded read. The
	// rows of a larger one may have just been loaded, and a leader patches only so many again.
	maxBoundedRows, maxBoundedBytes = 128, 16 << 10
	// maxEditReads is how often an edit reads its rows before it gives up on shards that call them stale.
	maxEditReads = 16
)

// Edit is one call's partial update. Its patches must be valid.
type Edit struct {
	schema.Edit
	// Whole says that the call did not ask for a partial update.
	Whole bool
	Retry shardclient.Retry
	// Reserve is Query.Reserve for the rows that are read.
	Reserve func(total int64) error
	// ages has the times of writing of the rows that the edit must not renew.
	ages map[schema.Key]schema.Value
}

// edit is Edit for patches that are judged by their own collection alone.
func (g *Gateway) edit(ctx context.Context, id catalog.ID, e Edit) (at hlc.Timestamp, skipped []schema.Key, err error) {
	c, err := g.Writable(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	defer c.RecoverPanic("an edit", &err)
	if c.Def().Metric != vector.Cosine {
		if err := checkMagnitudes(&e.Patches); err != nil {
			return 0, nil, err
		}
	}
	if err := attemptOf(ctx).identify(&e.Retry); err != nil {
		return 0, nil, err
	}
	e.Retry.Restored = c.Def().RestoredFromElsewhere(g.Net.Cluster())
	e.Retry.Imported = g.newestDefinition(c).BulkImportBase()
	e.Retry.Version = g.versionOfEdit(g.newestDefinition(c), &e)
	c.Def().Schema.Place(&e.Patches)
	g.fillHiddenOfEdit(ctx, g.newestDefinition(c), &e)
	// Any snapshot gives the right result, since the leaders allow for what follows it. An edit
	// that may well be refused reads the newest, so that no shard applies its part if another will not.
	strong := e.Patches.Len() > maxBoundedRows || e.Patches.Size() > maxBoundedBytes || e.OnMissing == schema.FailMissing || !e.Idempotent()
	// Leaders know nothing of expiry, and a recent write may have set a row's end to the past.
	strong = strong || g.newestDefinition(c).Properties.TTL.Field != ""
	for reads := 1; ; reads++ {
		t, left, err := g.tryEdit(ctx, c, &e, strong)
		at, skipped = max(at, t), append(skipped, left...)
		stale, isStale := errors.AsType[*shardclient.StaleError](err)
		if isStale && reads < maxEditReads {
			shards := len(c.Def().Shards)
			e.Edit = e.Select(func(key schema.Key) bool { return slices.Contains(stale.Shards, key.Shard(shards)) })
			strong = true
			continue
		}
		if isStale {
			err = failure.Unavailable.Errorf("%v, %d times over; edit fewer rows at once", stale, reads)
		}
		if errors.Is(err, ErrDecodeAgain) && at != 0 {
			err = attemptOf(ctx).interrupt(true)
		}
		if err != nil && at != 0 && !errors.Is(err, failure.Unknown) {
			err = shardclient.PartlyApplied(err)
		}
		return at, skipped, g.Explain(id, err)
	}
}

// tryEdit reads the rows, patches them, and sends the results with the patches.
func (g *Gateway) tryEdit(ctx context.Context, c *serving.Collection, e *Edit, strong bool) (hlc.Timestamp, []schema.Key, error) {
	found, readAt, err := g.readForEdit(ctx, g.newestDefinition(c), e, strong)
	if err != nil {
		return 0, nil, err
	}
	if err := failpoint.Hit("edit/read"); err != nil {
		return 0, nil, err
	}
	def := g.newestDefinition(c)
	w, err := shardclient.NewEdit(&e.Edit, found, def.Visible(g.ExpiryTime(def)), readAt, len(c.Def().Shards))
	if err != nil && !strong {
		return g.tryEdit(ctx, c, e, true)
	}
	if refusal := editRefusal(c.Def(), &w, err); refusal != nil {
		return 0, nil, refuseUnlessApplied(ctx, c, e, refusal)
	}
	w.Retry, w.BanMode = e.Retry, protocol.SkipBanned
	if e.Retry.CheckFirst {
		parts := keysByShard(e.Patches.Keys, len(w.Parts)) // A shard records the call even if it has none of the rows.
		if shardclient.SpansShards(parts) {
			err = dryRun(ctx, c, parts, e.Retry, w.BanMode)
		}
		if err != nil {
			return 0, nil, err
		}
	}
	g.vouchForEdit(ctx, def, e, found, w.Parts)
	newest := c.Newest()
	for i := range w.Parts {
		g.date(g.newestDefinition(c), &w.Parts[i].Rows)
		keepAges(g.newestDefinition(c), &w.Parts[i].Rows, e.ages)
		w.Parts[i].Tags = newest.Tag(&w.Parts[i].Rows)
	}
	return g.send(ctx, c, w)
}

// readForEdit returns the whole rows of an edit's keys, hidden ones included, and the snapshot at which
// it read them. The gateway then has a definition that is as new as that snapshot.
func (g *Gateway) readForEdit(ctx context.Context, def *catalog.Collection, e *Edit, strong bool) (map[schema.Key]schema.Row, hlc.Timestamp, error) {
	keys := slices.Compact(slices.SortedFunc(slices.Values(e.Patches.Keys), schema.Key.Compare))
	request := read.Scan((*filter.Expr)(nil).Among(&def.Schema, keys), len(keys))
	request.WantAttrs, request.WantVector = true, len(e.Patches.Vectors) == 0
	q := Query{Requests: []read.Request{request}, Reserve: e.Reserve}
	if !strong {
		q.Freshness = shardclient.Freshness{Level: shardclient.Bounded, Bound: shardclient.DefaultBound}
	}
	answer, err := g.Read(ctx, def.ID, q)
	if err == nil && answer.Epoch > def.Epoch {
		err = g.Refresh(ctx)
	}
	if err == nil {
		err = g.AwaitTTL(ctx, def.ID)
	}
	if err != nil && failure.CodeOf(err) == failure.Internal {
		err = failure.Unavailable.Errorf("cannot read the rows to edit: %v", err) // Nothing has been sent, so this is a refusal.
	}
	if err != nil {
		return nil, 0, err
	}
	found := make(map[schema.Key]schema.Row, len(keys))
	for _, hit := range answer.Results[0].Hits {
		found[hit.Key] = hit.Row
	}
	return found, answer.Snapshot, nil
}

// editRefusal says why an edit cannot apply to the rows that were read, given what shardclient.NewEdit returned.
func editRefusal(def *catalog.Collection, w *shardclient.Write, err error) error {
	if overflow, ok := errors.AsType[*schema.OverflowError](err); ok {
		return failure.Invalid.Errorf("field %q: %s", def.Schema.Attrs[overflow.Op.Attr].Name, overflow.Describe(def.Schema.Key.Type))
	}
	if err != nil {
		return failure.TooLarge.Errorf("the rows to edit are over %d MiB on one shard; edit fewer at once", shardclient.MaxEditBytes>>20)
	}
	var missing []schema.Key
	for _, part := range w.Edits {
		if part != nil && part.OnMissing == schema.FailMissing {
			missing = append(missing, part.Missing...)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	slices.SortFunc(missing, schema.Key.Compare)
	return shardclient.ErrRowsMissing(def.Schema.Key.Type, missing)
}

// refuseUnlessApplied returns refusal, unless an earlier attempt at the call may have applied.
// That attempt may itself be what filled an array.
func refuseUnlessApplied(ctx context.Context, c *serving.Collection, e *Edit, refusal error) error {
	retry := e.Retry
	retry.DryRun, retry.Unkeyed = true, !e.Idempotent()
	parts := keysByShard(e.Patches.Keys, len(c.Def().Shards))
	applied, _, err := c.Logs.Write(ctx, shardclient.Write{Parts: parts, Retry: retry, BanMode: protocol.SkipBanned})
	switch {
	case err != nil:
		return err
	case applied != 0:
		return failure.Unknown.Errorf("an earlier attempt at this call was applied, on some shards at least, and now: %v", refusal)
	}
	return refusal
}
