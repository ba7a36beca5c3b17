package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file passes a client's takedowns on to a collection's successor and heirs. The collection judges each first,
// so only the keys that it took down go further. If the gateway dies in between, the call's repeat or the switch makes up for it.

// forwardTimeout bounds a forward, which goes on when its caller has left.
const forwardTimeout = 10 * time.Second

// sendAndForward is sendUnder, followed by the forward of whatever that took down.
func (g *Gateway) sendAndForward(ctx context.Context, c *serving.Collection, def *catalog.Collection, w shardclient.Write) (hlc.Timestamp, []schema.Key, error) {
	targets := g.forwardTargets(def, &w)
	if len(targets) == 0 {
		return sendUnder(ctx, c, def, w)
	}
	_, keys := keysOf(&w)
	records := slices.Concat(w.Bans...)
	at, skipped, err := sendUnder(ctx, c, def, w)
	if errors.Is(err, shardclient.ErrSuperseded) && len(keys) > 0 && slices.ContainsFunc(targets, def.AwaitsSwitchTo) {
		// The caller acknowledges a repeat whose rows are gone, though its first attempt may have stopped halfway.
		among := func(next *catalog.Collection) *filter.Expr {
			return (*filter.Expr)(nil).Among(&next.Schema, sortedKeys(keys))
		}
		err = cmp.Or(g.ForwardAgain(ctx, def, among), err)
	}
	if err != nil {
		return at, skipped, err
	}
	spared := make(map[ban.Digest]bool, len(skipped))
	for _, key := range skipped {
		spared[ban.DigestOf(key)] = true
	}
	if len(spared) > 0 {
		keys = slices.DeleteFunc(keys, func(key schema.Key) bool { return spared[ban.DigestOf(key)] })
		records = slices.DeleteFunc(records, func(r ban.Record) bool { return spared[r.Key] })
	}
	if len(keys)+len(records) == 0 {
		return at, skipped, nil
	}
	ctx, cancel := outliveCaller(ctx)
	defer cancel()
	for _, target := range targets {
		switch attr := judgingAttr(def, target, &w); {
		case attr >= 0:
			err = g.forwardVersioned(ctx, target, attr, keys, &w)
		case w.Retry.Version.Absent:
			err = g.forwardAbsent(ctx, c, def, target, at, keys, w)
		default:
			err = g.forwardTo(ctx, def, target, at, keys, records, &w)
		}
		if err != nil && !g.State.Catalog().Closed(target.ID) {
			return at, skipped, errNotForwarded(def, target, err)
		}
	}
	return at, skipped, nil
}

// outliveCaller returns a context that ends forwardTimeout after ctx does.
func outliveCaller(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(forwardTimeout, cancel) })
	return longer, func() {
		stop()
		cancel()
	}
}

// forwardTargets returns the collections that get the takedowns in a write to def.
func (g *Gateway) forwardTargets(def *catalog.Collection, w *shardclient.Write) (targets []*catalog.Collection) {
	if w.Retry.DryRun || w.Retry.AuditOnly || def.Naming.Successor == 0 && len(def.Naming.BanHeirs) == 0 {
		return nil
	}
	for _, target := range g.State.Catalog().Collections {
		inherits := target.ID == def.Naming.Successor || w.Bans != nil && slices.Contains(def.Naming.BanHeirs, target.ID)
		if inherits && !target.Dropping() && target.Schema.Key.Type == def.Schema.Key.Type {
			targets = append(targets, target)
		}
	}
	return targets
}

// forwardTo forwards a takedown that def applied at some time. A delete that is held up can erase the copy of a later listing, and
// only a switch that has yet to compare that key would notice. So one that a switch has overtaken is judged by the originals again.
func (g *Gateway) forwardTo(ctx context.Context, def, target *catalog.Collection, at hlc.Timestamp, keys []schema.Key, records []ban.Record, w *shardclient.Write) error {
	var before catalog.Epoch
	if w.Bans == nil && def.AwaitsSwitchTo(target) && len(def.Naming.Aliases) > 0 {
		before = epochAfter(target)
	}
	err := g.takeDownIn(ctx, target, before, keys, records, w)
	// The client's guard takes a copy for a later listing. But def has let the takedown through, and decides until the switch.
	refused := errors.Is(err, shardclient.ErrSuperseded) && def.AwaitsSwitchTo(target)
	if refused && w.Bans != nil {
		unguarded := *w
		unguarded.Retry = shardclient.Retry{}
		unguarded.Retry.Cause = w.Retry.Cause
		return g.takeDownIn(ctx, target, before, keys, records, &unguarded)
	}
	if !refused && !errors.Is(err, shardclient.ErrRedefined) {
		return err
	}
	if err := g.Refresh(ctx); err != nil {
		return err
	}
	p, err := g.pairOf(def.ID, target.ID)
	if err != nil {
		return err
	}
	if moves := g.State.Catalog().MovesOf(attemptOf(ctx).name); len(moves) > 0 && !p.old.HasName(attemptOf(ctx).name) {
		return p.repeatDeletes(ctx, keys, max(at, moves[len(moves)-1].At))
	}
	return p.deleteTakenDown(ctx, (*filter.Expr)(nil).Among(&p.next.Schema, sortedKeys(keys)))
}

// takeDownIn gives another collection some of w's deletes and records of bans.
func (g *Gateway) takeDownIn(ctx context.Context, target *catalog.Collection, before catalog.Epoch, keys []schema.Key, records []ban.Record, w *shardclient.Write) error {
	if err := failpoint.Hit("takedown/forward"); err != nil {
		return err
	}
	c, err := g.Writable(ctx, target.ID)
	if err != nil {
		return err
	}
	shards := len(target.Shards)
	copied := shardclient.Write{Parts: split(Mutation{Deletes: keys}, shards), BanMode: w.BanMode, Audit: w.Audit}
	if !w.Condition.Set() {
		copied.Retry = w.Retry
	}
	copied.Retry.BeforeEpoch, copied.Retry.Version = before, w.Retry.Version
	if w.Bans != nil {
		copied.Bans = make([][]ban.Record, shards)
		for _, record := range records {
			shard := record.Key.Shard(shards)
			copied.Bans[shard] = append(copied.Bans[shard], record)
		}
	}
	_, _, err = c.Logs.Write(ctx, copied)
	return g.Explain(target.ID, err)
}

// repeatBans follows a switch. A ban by filter may have been cut short since the bans were copied, and its repeat found no row to forward.
func (g *Gateway) repeatBans(ctx context.Context, from, to *catalog.Collection) error {
	if err := g.copyBans(ctx, g.BanSource(from.Name), to); err != nil {
		return failure.Unknown.Errorf("the name has moved, but a ban that failed during this call may have reached only %q: %v", from.Name, err)
	}
	return nil
}

// ForwardAgain deletes the rows of def's successor that pass a filter, if def has taken their keys down. It precedes the acknowledgement
// of a takedown that may have found nothing to do, since an earlier attempt may have applied in def and gone no further.
func (g *Gateway) ForwardAgain(ctx context.Context, def *catalog.Collection, which func(successor *catalog.Collection) *filter.Expr) error {
	p, err := g.pairOf(def.ID, def.Naming.Successor)
	if err != nil || !p.old.AwaitsSwitchTo(p.next.Collection) && len(p.old.Naming.Aliases) == 0 {
		return nil // There is no successor, or it has taken over.
	}
	if matching := which(p.next.Collection); matching != nil {
		err = p.deleteTakenDown(ctx, matching)
	}
	if errors.Is(err, ErrDecodeAgain) {
		return g.ForwardAgain(ctx, def, which)
	}
	if err != nil && !g.State.Catalog().Closed(p.next.ID) {
		return errNotForwarded(def, p.next.Collection, err)
	}
	return nil
}

func errNotForwarded(def, target *catalog.Collection, err error) error {
	return failure.Unknown.Errorf("collection %q has the change, but %q may not: %v", def.Name, target.Name, err)
}
