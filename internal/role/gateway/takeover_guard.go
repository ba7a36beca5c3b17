package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file covers the takedowns between a takeover's last check and the switch, without making them wait for it.
// The switch first marks the alias's holder with a catalog.Taker, and goes ahead only if the mark is still there.
// A takedown that finds the mark applies as usual. Before it is acknowledged it looks for its keys in the taker.
// It deletes them from a restored copy. For any other taker it removes the mark, which vetoes the switch.

const (
	// guardTimeout is how long a takedown waits for a taker before it vetoes the switch instead.
	guardTimeout = 2 * time.Second
	// takerLife is how long a mark stays whose maker may have died. It outlasts the copying of a name's bans.
	takerLife = 10 * time.Minute
)

// errVetoed has a switch begin again, which then finds the takedown's keys.
var errVetoed = fmt.Errorf("a takedown has stopped the switch: %w", errOvertaken)

// markTaker returns once every takedown in from guards to. It returns the mark even if it fails.
func (g *Gateway) markTaker(ctx context.Context, before *catalog.Catalog, from, to *catalog.Collection) (taker catalog.Taker, err error) {
	taker.ID = to.ID
	taker.HolderAt, err = g.Now(ctx, from.ID)
	if err == nil {
		taker.At, err = g.Now(ctx, to.ID)
	}
	if err != nil {
		return taker, err
	}
	err = g.change(ctx, func(c *catalog.Catalog) error {
		if err := checkUnchanged(before, c, from.Name, to.Name); err != nil {
			return err
		}
		def := c.Get(from.ID)
		taker.MarkedIn = c.Version
		def.Naming.Takers = append(slices.Clone(def.Naming.Takers), taker)
		c.Reroute(def)
		return nil
	})
	if err != nil {
		return taker, err
	}
	return taker, g.fenceChanged(ctx, from.ID)
}

// unmarkTaker returns once this gateway has a catalog without the mark.
func (g *Gateway) unmarkTaker(ctx context.Context, id catalog.ID, taker catalog.Taker) error {
	err := g.change(ctx, func(c *catalog.Catalog) error {
		if def := c.Get(id); def == nil || !def.Naming.RemoveTaker(taker) {
			return errOvertaken
		}
		return nil
	})
	if errors.Is(err, errOvertaken) {
		return g.Refresh(ctx)
	}
	return err
}

// clearAbandonedTakers also forgets how far the marks that are gone had been guarded.
func (g *Gateway) clearAbandonedTakers(ctx context.Context) {
	marked := false
	for _, def := range g.State.Catalog().Collections {
		for _, taker := range def.Naming.Takers {
			marked = true
			if g.purges(def.ID) && taker.MarkedIn < g.FirstVersionAfter(time.Now().Add(-takerLife)) {
				_ = g.unmarkTaker(ctx, def.ID, taker) // The next round tries again.
			}
		}
	}
	if !marked {
		g.guarded.Clear()
	}
}

// guardTakers follows a client's write to def, which has some Takers, and takes that write's outcome. It returns the one to report.
func (g *Gateway) guardTakers(ctx context.Context, def *catalog.Collection, w guardedWrite, skipped []schema.Key, outcome error) error {
	// The caller may acknowledge a superseded repeat, whose first attempt may have stopped short of this.
	if !w.isTakedown || outcome != nil && !errors.Is(outcome, shardclient.ErrSuperseded) {
		return outcome
	}
	spared := map[ban.Digest]bool{}
	for _, key := range skipped {
		spared[ban.DigestOf(key)] = true
	}
	w.bans = slices.DeleteFunc(w.bans, func(r ban.Record) bool { return outcome != nil || spared[r.Key] })
	for _, taker := range def.Naming.Takers {
		unguarded := g.guardTaker(ctx, def, taker, w)
		if unguarded == nil {
			continue
		}
		if err := g.unmarkTaker(ctx, def.ID, taker); err != nil {
			return failure.Unknown.Errorf("collection %q has the change, but one of its aliases may yet pass to a collection that lacks it: %v; %v", def.Name, unguarded, err)
		}
		if now := g.State.Catalog().Get(def.ID); now == nil || !now.HasName(attemptOf(ctx).name) {
			return errNameMoved(true)
		}
	}
	return outcome
}

// guardedWrite is what guardTakers needs of a write, which sending it may change.
type guardedWrite struct {
	isTakedown bool
	deletes    []schema.Key
	bans       []ban.Record
}

func guardedWriteOf(w *shardclient.Write) guardedWrite {
	_, deletes := keysOf(w)
	isTakedown := !w.Retry.DryRun && (len(deletes) > 0 || w.Bans != nil || w.Confirm)
	return guardedWrite{isTakedown, deletes, slices.Concat(w.Bans...)}
}

// guardProgress is the time in a holder's logs up to which one gateway has guarded a taker.
type guardProgress struct {
	sync.Mutex
	through hlc.Timestamp
}

// guardTaker returns nil if the taker shows none of the holder's takedowns since the mark, and has a write's bans.
// It covers other calls' takedowns too, since a delete by filter that is repeated no longer finds its keys.
func (g *Gateway) guardTaker(ctx context.Context, holder *catalog.Collection, taker catalog.Taker, w guardedWrite) error {
	ctx, cancel := context.WithTimeout(ctx, guardTimeout)
	defer cancel()
	if err := failpoint.Hit("takedown/forward"); err != nil {
		return err
	}
	to := g.State.Catalog().Get(taker.ID)
	if to == nil {
		return ErrDropped
	}
	if err := g.keepDown(ctx, holder, to, taker); err != nil || len(w.bans) == 0 {
		return err
	}
	if err := g.AddBans(ctx, to.ID, w.bans); err != nil {
		return err
	}
	written, err := g.shownKeys(ctx, to.ID, w.deletes) // since the check above
	if err == nil {
		_, err = g.DeleteIfBanned(ctx, to.ID, written)
	}
	return err
}

func (g *Gateway) keepDown(ctx context.Context, holder, to *catalog.Collection, taker catalog.Taker) error {
	shared, _ := g.guarded.LoadOrStore(taker, &guardProgress{through: taker.HolderAt})
	progress := shared.(*guardProgress)
	progress.Lock()
	defer progress.Unlock()
	recent, err := g.DeletesAfter(ctx, holder.ID, progress.through)
	if err != nil {
		return err
	}
	if recent.After > progress.through {
		return errChangesLost
	}
	var keys []schema.Key
	for _, change := range recent.Changes {
		if isTakedown(change.Cause) {
			keys = append(keys, change.Deletes...)
		}
	}
	shown, err := g.shownKeys(ctx, to.ID, keys)
	if err != nil {
		return err
	}
	relisted, err := g.storedKeys(ctx, holder, nil, keysFor(holder, shown))
	if err != nil {
		return err
	}
	listed := keySet(keysFor(to, relisted))
	shown = slices.DeleteFunc(shown, func(key schema.Key) bool { return listed[key] })
	for len(shown) > 0 && to.IsRestoredCopyOf(holder, g.Net.Cluster()) {
		// The name may have moved by now, so this must spare a key that has been listed again under it.
		n := ConditionalBatch(shown)
		_, skipped, err := g.WriteRestored(holding(ctx), to.ID, Mutation{Deletes: shown[:n]}, protocol.Condition{UnchangedSince: taker.At})
		if err == nil {
			skipped, err = g.shownKeys(ctx, to.ID, skipped)
		}
		if err != nil {
			return err
		}
		if len(skipped) > 0 {
			break
		}
		shown = shown[n:]
	}
	if len(shown) > 0 {
		return fmt.Errorf("%q has the keys %s", to.Name, schema.NameKeys(to.Schema.Key.Type, shown))
	}
	progress.through = recent.Through
	return nil
}
