package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// purgeInterval separates two looks for expired rows.
	purgeInterval = 5 * time.Second
	// purgeSpread is the most that the collections of one round wait for each other in all.
	purgeSpread = 2 * time.Second
	// purgeTurn is the deadline of one purge. What it has deleted by then stays deleted.
	purgeTurn = time.Minute
	sealPoll  = 100 * time.Millisecond
)

// Purge deletes the rows that a collection's definition hides: those that have expired, and those of dropped
// partitions. They go as a client's deletes do, so restores and retries leave them down, and compaction erases them.
func (g *Gateway) Purge(ctx context.Context, id catalog.ID) error {
	var dating sync.WaitGroup // The deletes do not wait for the catalog.
	defer dating.Wait()
	dating.Go(func() {
		err := failpoint.Hit("gateway/date-drops")
		if err == nil {
			err = g.dateDrops(ctx, id, dateDropsWait)
		}
		if err != nil {
			g.Log.Debug("a partition's drop was not dated", "collection", id, "error", err)
		}
	})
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
	for cause, partitions := range dropsByCause(def) {
		dropping := Decoded(audit.WithCause(WithCause(ctx, schema.ByFilter), cause), def.Name, def)
		for done := false; !done; {
			var err error
			done, err = g.deleteAll(dropping, def, def.InPartitionIDs(partitions))
			if err != nil {
				return err
			}
		}
	}
	logTime, err := g.Now(ctx, def.ID)
	if err != nil {
		return err
	}
	// A delete cannot be undone, so it also waits for the logs' time, and for this gateway's clock even if that is outvoted.
	now := slices.MinFunc([]time.Time{g.ExpiryTime(def), logTime.Time(), failpoint.Wall()}, time.Time.Compare)
	ctx = audit.WithCause(WithCause(ctx, schema.Expiry), audit.NewCause(audit.Expiry, audit.TheCluster, ""))
	for hidden, done := def.Visible(now).Not(), false; !done; {
		if done, err = g.deleteAll(Decoded(ctx, "", def), def, hidden); err != nil || !final {
			return err
		}
	}
	// A row may have been missed only because another purge, not yet acknowledged, had deleted it.
	_, err = g.Write(ctx, def.ID, Mutation{Confirm: true})
	return err
}

// purgeAndForget is Purge, after which the catalog stops hiding the rows of dropped partitions and earlier TTLs.
// It first waits for their deletes to be sealed, since a forced recovery may give up any that are not.
func (g *Gateway) purgeAndForget(ctx context.Context, def *catalog.Collection) error {
	if err := g.Purge(ctx, def.ID); err != nil || len(def.DroppedPartitions)+len(def.Expired) == 0 {
		return err
	}
	purged, err := g.Now(ctx, def.ID)
	for err == nil {
		var state protocol.UpkeepState
		state, err = g.Upkeep(ctx, protocol.Upkeep{Collection: def.ID, Seal: purged})
		if state.Sealed || err != nil {
			break
		}
		err = wait.Sleep(ctx, sealPoll)
	}
	if err != nil {
		return err
	}
	final := *def
	final.Properties.TTL = catalog.TTL{}
	left, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{read.Scan(final.Visible(purged.Time()).Not(), 1)}})
	if err != nil || len(left.Results[0].Hits) > 0 { // A recovery came before the seal, and the next turn deletes them again.
		return err
	}
	if g.keepsFilters(def) { // The purge has not found the rows that a restore held.
		hidden := takedown.Filter{Time: purged, Encoded: codec.Marshal(final.Visible(purged.Time()).Not()), Lasting: true}
		if err := g.storeFilter(ctx, def.ID, hidden); err != nil {
			return err
		}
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
	var chores sync.WaitGroup
	defer panics.WaitOrExit(&chores)
	chores.Go(func() {
		filtersErased := map[catalog.ID]bool{}
		p.Gateway.Panics.Supervise(ctx, "", "the clearing of abandoned moves and old filters", func() {
			for wait.Sleep(ctx, purgeInterval) == nil {
				p.Gateway.finishAbandonedMoves(ctx)
				p.Gateway.clearAbandonedTakers(ctx)
				p.Gateway.eraseOldFilters(ctx, filtersErased)
			}
		})
	})
	chores.Go(func() { p.Gateway.watchEndingTTLs(ctx) })
	purgeInRounds(ctx, p.due, p.takeTurn)
	return nil
}

// purgeInRounds purges the collections that are due one after another, so that their scans do not come in a burst.
// A slow one is left to run beside the rest, and is passed over until it has ended.
func purgeInRounds(ctx context.Context, due func() []*catalog.Collection, purge func(context.Context, *catalog.Collection)) {
	var running sync.WaitGroup
	defer panics.WaitOrExit(&running)
	var busy sync.Map // of catalog.IDs
	for wait.Sleep(ctx, purgeInterval) == nil {
		defs := due()
		for _, def := range defs {
			if _, already := busy.LoadOrStore(def.ID, true); already {
				continue
			}
			done := make(chan struct{})
			running.Go(func() {
				defer close(done)
				defer busy.Delete(def.ID)
				purge(ctx, def)
			})
			select {
			case <-done:
			case <-time.After(purgeSpread / time.Duration(len(defs))):
			}
		}
	}
}

// due returns the collections that this gateway should purge.
func (p Purger) due() (defs []*catalog.Collection) {
	for _, def := range p.Gateway.State.Catalog().Collections {
		if def.HidesRows() && !def.Dropping() && !def.Restoring() && !def.Importing() && p.Gateway.purges(def.ID) {
			defs = append(defs, def)
		}
	}
	return defs
}

func (p Purger) takeTurn(ctx context.Context, def *catalog.Collection) {
	g := p.Gateway
	turn, cancel := context.WithTimeout(ctx, purgeTurn)
	defer cancel()
	_ = g.Panics.Catch(def.Name, "the purge", func() { // The monitor reports it, and the next round tries again.
		if err := g.purgeAndForget(turn, def); err != nil && ctx.Err() == nil {
			g.Log.Warn("some expired or dropped rows are hidden, but not yet deleted", "collection", def.Name, "error", err)
		}
	})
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
