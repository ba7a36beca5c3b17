package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Mutation is one call's write, which may span shards. Its rows must be valid.
type Mutation struct {
	Deletes []schema.Key
	Rows    schema.Rows
	// AuditOnly takes the place of Deletes for keys that are recorded as deleted, and left as they are. See protocol.GuardFlags.
	AuditOnly []schema.Key
	// Confirm is for a delete by filter: see shardclient.Write.
	Confirm bool
	Retry   shardclient.Retry
	// Ban, unless nil, also bans the keys that are deleted. See Gateway.Ban.
	Ban *ban.Order
	// SkipBanned leaves out the rows whose keys are banned, and WriteIf returns those keys. Without it, one such row fails the write.
	SkipBanned bool
	// Restore marks a restore's own write, which an incomplete collection accepts.
	Restore bool
	// dated says that the rows already have their times of writing and their stamps.
	dated bool
	// inherit is set by Upsert.
	inherit *protocol.Edit
}

// Write applies m and returns its timestamp, the highest if it spans shards.
func (g *Gateway) Write(ctx context.Context, id catalog.ID, m Mutation) (hlc.Timestamp, error) {
	at, _, err := g.WriteIf(ctx, id, m, protocol.Condition{})
	return at, err
}

// WriteIf is Write for only those keys of m that meet the condition. It also returns the others.
func (g *Gateway) WriteIf(ctx context.Context, id catalog.ID, m Mutation, condition protocol.Condition) (_ hlc.Timestamp, _ []schema.Key, err error) {
	open := g.Writable
	if m.Restore {
		open = g.AwaitOpen
	}
	c, err := open(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	defer c.RecoverPanic("a write", &err)
	failpoint.Panic("gateway/write", c.Def().Name)
	if !m.Restore && c.Def().Metric != vector.Cosine { // A backup's rows were accepted once, and must not be lost.
		if err := checkMagnitudes(&m.Rows); err != nil {
			return 0, nil, err
		}
	}
	if !m.Restore && !m.dated {
		g.fillHidden(g.newestDefinition(c), &m.Rows)
		g.vouchForRows(ctx, g.newestDefinition(c), &m.Rows)
	}
	// A delete that some shards took is never decoded again, and rows with auto IDs go to one shard.
	if m.Rows.Len() > 0 && (condition.FromClient || !condition.Set()) {
		if err := attemptOf(ctx).identify(&m.Retry); err != nil {
			return 0, nil, err
		}
	}
	var unnoted error
	if m.Retry.Version.Field != 0 {
		unnoted, err = g.beforeVersionedDelete(ctx, id)
		if err != nil {
			return 0, nil, err
		}
	}
	if len(m.AuditOnly) > 0 && g.Allows(compat.Audited) {
		m.Deletes, m.Retry.AuditOnly = m.AuditOnly, true
	}
	c.Def().Schema.Place(&m.Rows)
	parts, newest := split(m, len(c.Def().Shards)), c.Newest()
	m.Retry.Restored = c.Def().RestoredFromElsewhere(g.Net.Cluster())
	m.Retry.Imported = g.newestDefinition(c).BulkImportBase()
	if len(m.Deletes) > 0 {
		m.Retry.Cause = g.causeOf(ctx)
	}
	bans, banMode := m.bans(parts, c.Def(), g.Net.Cluster())
	if banMode == protocol.RefuseBanned && m.Rows.Len() > 0 {
		err = c.Logs.CheckBans(ctx, parts, m.Retry)
		if err != nil {
			return 0, nil, g.Explain(id, err)
		}
	}
	if m.Retry.CheckFirst && shardclient.SpansShards(parts) {
		err = dryRun(ctx, c, parts, m.Retry, protocol.RefuseBanned)
		if err != nil {
			return 0, nil, g.Explain(id, err)
		}
	}
	for i := range parts {
		parts[i].Tags = newest.Tag(&parts[i].Rows)
	}
	at, skipped, err := g.send(ctx, c, shardclient.Write{
		Parts: parts, Confirm: m.Confirm, Retry: m.Retry, Condition: condition, Edits: m.edits(parts), Bans: bans, BanMode: banMode, Audit: g.auditOf(ctx, &m),
	})
	return at, skipped, cmp.Or(g.Explain(id, err), unnoted)
}

// WriteRestored is WriteIf for a backup's keys or rows. They are in their stored form, so they mean the same under every definition.
func (g *Gateway) WriteRestored(ctx context.Context, id catalog.ID, m Mutation, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	c, err := g.AwaitOpen(ctx, id)
	if err != nil {
		return 0, nil, err
	}
	ctx = Decoded(ctx, "", g.newestDefinition(c))
	attemptOf(ctx).stored, m.Restore = true, true
	return g.WriteIf(ctx, id, m, condition)
}

func checkMagnitudes(rows *schema.Rows) error {
	for i := range rows.Len() {
		if err := schema.CheckMagnitude(rows.Row(i).Vector); err != nil {
			return failure.Invalid.Errorf("row %d: %w", i, err)
		}
	}
	return nil
}

// keysByShard returns the parts of a dry run that inserts some keys.
func keysByShard(keys []schema.Key, shards int) []schema.Write {
	parts := make([]schema.Write, shards)
	for _, key := range keys {
		rows := &parts[key.Shard(shards)].Rows
		rows.Keys = append(rows.Keys, key)
		rows.Attrs = append(rows.Attrs, nil)
	}
	return parts
}

// CheckInsert returns the error that the guard would give an insert of some keys, and writes nothing.
func (g *Gateway) CheckInsert(ctx context.Context, id catalog.ID, keys []schema.Key, retry shardclient.Retry) error {
	c, err := g.Writable(ctx, id)
	if err != nil {
		return err
	}
	parts := keysByShard(keys, len(c.Def().Shards))
	retry.DryRun, retry.Restored = true, c.Def().RestoredFromElsewhere(g.Net.Cluster())
	_, _, err = c.Logs.Write(ctx, shardclient.Write{Parts: parts, Retry: retry})
	return g.Explain(id, err)
}

// conditionalKeyBytes ends one conditional delete. Those are not staged, so a leader judges and logs each in a single step.
const conditionalKeyBytes = 1 << 20

// ConditionalBatch returns how many of the keys the next conditional delete should take.
func ConditionalBatch(keys []schema.Key) (n int) {
	for bytes := 0; n < len(keys) && bytes < conditionalKeyBytes; n++ {
		bytes += len(keys[n].Str)
	}
	return n
}

// dryRunTimeout keeps a shard that has no leader from holding up the other shards' parts of a delete.
const dryRunTimeout = 200 * time.Millisecond

// dryRun returns an error if some shard says that its part would be superseded. Nothing depends
// on a shard that does not answer, since each checks its part again when it comes to apply it.
func dryRun(ctx context.Context, c *serving.Collection, parts []schema.Write, retry shardclient.Retry, bans protocol.BanMode) error {
	ctx, cancel := wait.WithRunningTimeout(ctx, dryRunTimeout)
	defer cancel()
	retry.DryRun = true
	_, _, err := c.Logs.Write(ctx, shardclient.Write{Parts: slices.Clone(parts), Retry: retry, BanMode: bans})
	if errors.Is(err, shardclient.ErrSuperseded) {
		return err
	}
	return nil
}

// split returns each shard's part of m.
func split(m Mutation, shards int) []schema.Write {
	return (&schema.Write{Deletes: m.Deletes, Rows: m.Rows}).Split(shards)
}

// Now returns a timestamp at or after every write acknowledged so far.
func (g *Gateway) Now(ctx context.Context, id catalog.ID) (hlc.Timestamp, error) {
	c, err := g.Maintainable(ctx, id)
	if err != nil {
		return 0, err
	}
	at, err := c.Logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Strong})
	return at.Time, g.Explain(id, err)
}
