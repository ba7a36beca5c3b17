package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// purgeInterval separates two looks for expired rows.
	purgeInterval = 5 * time.Second
	// purgeTurn is how long one collection may keep the others waiting. What it has deleted by then stays deleted.
	purgeTurn = time.Minute
)

// Purge deletes the rows that a collection's definition hides: those that have expired, and those of dropped
// partitions. They go as a client's deletes do, so restores and retries leave them down, and compaction erases them.
func (g *Gateway) Purge(ctx context.Context, id catalog.ID) error {
	for {
		if err := g.AwaitTTL(ctx, id); err != nil {
			return err
		}
		def := g.State.Catalog().Get(id)
		if def == nil || !def.HidesRows() {
			return nil
		}
		err := g.purge(ctx, def)
		if !errors.Is(err, ErrDecodeAgain) {
			return err
		}
		if err := g.Refresh(ctx); err != nil {
			return err
		}
	}
}

func (g *Gateway) purge(ctx context.Context, def *catalog.Collection) error {
	if err := failpoint.Hit("gateway/purge"); err != nil {
		return err
	}
	// The catalog will stop hiding these rows, so the logs must first stop taking more of them.
	final := len(def.DroppedPartitions)+len(def.Expired) > 0
	if final {
		if err := g.Fence(ctx, def); err != nil {
			return err
		}
	}
	// A drop of a partition is a client's takedown, so unlike expiry it goes to the collection's successor too.
	for done := len(def.DroppedPartitions) == 0; !done; {
		var err error
		if done, err = g.deleteAll(Decoded(ctx, def.Name, def), def, def.InDroppedPartitions()); err != nil {
			return err
		}
	}
	logTime, err := g.Now(ctx, def.ID)
	if err != nil {
		return err
	}
	now := failpoint.Wall()
	if logTime.Time().Before(now) { // One clock that is ahead must not delete rows early.
		now = logTime.Time()
	}
	for hidden, done := def.Visible(now).Not(), false; !done; {
		if done, err = g.deleteAll(Decoded(ctx, "", def), def, hidden); err != nil || !final {
			return err
		}
	}
	// A row may have been missed only because another purge, not yet acknowledged, had deleted it.
	if _, err := g.Write(ctx, def.ID, Mutation{Confirm: true}); err != nil {
		return err
	}
	return g.change(ctx, func(c *catalog.Catalog) error {
		if current := c.Get(def.ID); current != nil {
			current.ForgetPurged(def)
		}
		return nil
	})
}

// deleteAll makes one pass over the rows that pass a filter. It reports false if it has left
// any alone, because they were written between its read and its delete.
func (g *Gateway) deleteAll(ctx context.Context, def *catalog.Collection, which *filter.Expr) (done bool, err error) {
	limit, done := min(read.MaxLimit, scanPageBytes/max(def.Schema.Key.MaxLength, 1)), true
	for rest := which; ; {
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{read.Scan(rest, limit)}})
		if err != nil {
			return false, err
		}
		if answer.Epoch > def.Epoch && def.Properties.TTL != (catalog.TTL{}) {
			return false, DecodeAgainError(false) // Rows may now live longer.
		}
		hits := answer.Results[0].Hits
		keys := make([]schema.Key, len(hits))
		for i := range hits {
			keys[i] = hits[i].Key
		}
		for len(keys) > 0 {
			n := ConditionalBatch(keys)
			_, skipped, err := g.WriteIf(ctx, def.ID, Mutation{Deletes: keys[:n]}, protocol.Condition{UnchangedSince: answer.Snapshot})
			if err != nil {
				return false, err
			}
			keys, done = keys[n:], done && len(skipped) == 0
		}
		if len(hits) < limit {
			return done, nil
		}
		rest = which.After(&def.Schema, hits[limit-1].Key)
	}
}

// Purger is the part of a gateway that purges in the background. It also finishes a drop of a partition whose caller has gone.
type Purger struct{ Gateway *Gateway }

// Ready reports true, since no call waits for a Purger.
func (Purger) Ready() bool { return true }

// Run returns when ctx ends.
func (p Purger) Run(ctx context.Context) error {
	g := p.Gateway
	for wait.Sleep(ctx, purgeInterval) == nil {
		g.finishAbandonedMoves(ctx)
		for _, def := range g.State.Catalog().Collections {
			if !def.HidesRows() || def.Dropping() || def.Restoring() || !g.purges(def.ID) {
				continue
			}
			turn, cancel := context.WithTimeout(ctx, purgeTurn)
			if err := g.Purge(turn, def.ID); err != nil && ctx.Err() == nil {
				g.Log.Warn("some expired or dropped rows are hidden, but not yet deleted", "collection", def.Name, "error", err)
			}
			cancel()
		}
	}
	return nil
}

// purges reports whether a collection falls to this gateway, by rendezvous hashing. Two that purge at once only waste work.
func (g *Gateway) purges(id catalog.ID) bool {
	own := codec.Mix(xxhash.Sum64String(string(g.Net.Self())) + uint64(id))
	for _, m := range g.Meta.Members() {
		if m.Serves(meta.GatewayRole) && codec.Mix(xxhash.Sum64String(string(m.Addr))+uint64(id)) > own {
			return false
		}
	}
	return true
}
