package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file passes a name from a collection to its successor, once the two have the same rows. It scans both while it
// follows their changes. It then pauses the writing of rows to the old one, so that the last copies can land. Takedowns never wait.

const (
	// copyWait is how long a row may lack its copy before the switch is refused, and pausedWait is that time once writes are paused.
	copyWait, pausedWait = 5 * time.Second, 3 * time.Second
	// takenWait bounds the reading of catalog.Move.Taken, which a move can do without unless its name has had other holders.
	takenWait = 2 * time.Second
	// maxDiffering ends a comparison early, since so many copies cannot all be on their way.
	maxDiffering = 100_000
	// maxUnsettled bounds the keys that pile up while reads fail.
	maxUnsettled = 1 << 22
)

// passName publishes a change that gives to a name which from has, or last had. The takeover may be nil.
func (g *Gateway) passName(ctx context.Context, name string, from, to *catalog.Collection, t *takeover, move func(*catalog.Catalog) error) error {
	if err := g.passDeleteVersions(ctx, name, from, to); err != nil {
		return err
	}
	brief, stop := context.WithTimeout(ctx, takenWait)
	taken, err := g.Now(brief, to.ID)
	stop()
	if err != nil {
		taken = 0 // A resumed import then counts all of its deletes.
	}
	var settled hlc.Timestamp
	change := func(c *catalog.Catalog) error {
		err := move(c)
		if def := c.Get(to.ID); def != nil && c.Allows(compat.Retained) {
			def.Naming.Settled = max(def.Naming.Settled, settled)
		}
		c.RecordTaking(name, taken)
		if from != nil {
			c.NoteSwitch(from.ID, to.ID)
		}
		return err
	}
	if from == nil || !g.State.Catalog().ChecksSwitch(from, to) {
		now := g.State.Catalog().Get(to.ID)
		mayHaveCarried := now != nil && now.Naming.VersionedDeletes // Deletes that were carried are not among the unsealed ones.
		// Without that time, a standby could copy the name before the takedowns of its earlier holders.
		if taken == 0 && (mayHaveCarried || t != nil && len(t.record.tenures) > 0) && g.Allows(compat.Retained) {
			taken, err = g.Now(ctx, to.ID)
			if err != nil {
				return errNotChecked(name, err)
			}
		}
		if taken != 0 && (mayHaveCarried || g.mayHaveUnsealed(ctx, to.ID)) {
			settled = taken
		}
		return g.change(ctx, change)
	}
	if err := g.addStamps(ctx, from, to); err != nil {
		return errNotCompared(err)
	}
	h, err := g.takeHandover(ctx, from.ID, to.ID)
	if err != nil {
		return errNotCompared(err)
	}
	err = h.scan(ctx)
	if err != nil && canResume(err) {
		h.leave()
		return failure.Unavailable.Errorf("the name has not moved yet; this gateway goes on comparing the two collections, so repeat the call: %v", err)
	}
	defer h.close()
	lasting, cancel := outliveCaller(ctx)
	defer cancel()
	if err == nil {
		err = h.prepare(ctx)
	}
	err = errNotCompared(err)
	if err == nil {
		settled = h.comparedAt
		err = g.change(ctx, func(c *catalog.Catalog) error {
			if err := h.conclude(c); err != nil {
				return err
			}
			return change(c)
		})
	}
	if err != nil {
		_ = g.resumeWrites(lasting, h.from, h.pausedIn) // If this fails too, a write that waits ends the pause.
		return err
	}
	if err := h.finish(lasting); err != nil {
		return failure.Unknown.Errorf("the name has moved, but a takedown that failed during this call may have reached only %q: %v", from.Name, err)
	}
	return nil
}

// mayHaveUnsealed returns false if a published view is known to have all of a collection's writes, deletes and bans.
func (g *Gateway) mayHaveUnsealed(ctx context.Context, id catalog.ID) bool {
	ctx, stop := context.WithTimeout(ctx, takenWait)
	defer stop()
	c, err := g.Maintainable(ctx, id)
	if err != nil {
		return true
	}
	bans, errBans := c.UnsealedBans(ctx)
	written, deleted, errRows := c.UnsealedRows(ctx)
	if errBans != nil || errRows != nil || len(bans)+written+deleted > 0 {
		return true
	}
	// That count may be from a read replica that is behind. This is a strong read.
	recent, err := g.DeletesAfter(ctx, id, c.Newest().Frontier)
	return err != nil || len(recent.Changes) > 0
}

// renewSuccessor does nothing unless from's successor has been dropped. If to has been restored or made anew since the
// successor was created, it becomes the successor, so that the switch compares it. Any other switch is refused.
func (g *Gateway) renewSuccessor(ctx context.Context, before *catalog.Catalog, from, to *catalog.Collection) error {
	if !before.HasLostSuccessor(from) {
		return nil
	}
	remade := slices.ContainsFunc(before.DropsOf(to.Name), func(d catalog.Drop) bool { return d.Key != "" && d.Version > uint64(from.Naming.Successor) })
	if !remade || to.Schema.Key.Type != from.Schema.Key.Type {
		return failure.Invalid.Errorf("collection %q forwards its takedowns to a collection that has been dropped; "+
			"set its property tidewater.forward_takedowns_to again, or drop that property to switch without a check", from.Name)
	}
	return cmp.Or(g.forward(ctx, before, from, to, before.SettingSuccessor(to.ID)), errOvertaken)
}

// errNotCompared makes a refusal of any error that came before the name could move.
func errNotCompared(err error) error {
	if err == nil || errors.Is(err, failure.Invalid) || errors.Is(err, errOvertaken) {
		return err
	}
	return failure.Unavailable.Errorf("the name has not moved, because the two collections could not be compared: %v", err)
}

// handover is one attempt to pass a name on.
type handover struct {
	g          *Gateway
	from, to   catalog.ID
	changed    [2]*changedKeys // in from and in to
	pair       *pair           // as of the last comparison
	earlier    catalog.Move    // its catalog.Catalog.LastSwitch
	strictest  catalog.TTL     // the shortest that to has had in any comparison, which excused the most rows
	differing  map[schema.Key]bool
	unsettled  []schema.Key
	close      func()      // stops following the changes
	after      *schema.Key // the last that the scan has covered
	scanned    bool
	pausedIn   uint64
	comparedAt hlc.Timestamp // a snapshot of to, from before the name moved

	knowsCauses bool // every delete since it began has recorded its cause
}

func (h *handover) prepare(ctx context.Context) (err error) {
	if err := h.awaitCopies(ctx); err != nil {
		return err
	}
	if h.g.State.Catalog().Allows(compat.Fenced) {
		h.pausedIn, err = h.g.pauseWrites(ctx, h.from, h.to)
		if err == nil && h.earlier.Version != 0 { // The successor's writers are not paused, and may list a key again during the last comparison.
			h.comparedAt, err = h.g.Now(ctx, h.to)
		}
		if err == nil {
			err = h.awaitLastCopies(ctx)
		}
		if err != nil {
			return err
		}
	}
	if h.comparedAt == 0 {
		h.comparedAt, err = h.g.Now(ctx, h.to)
	}
	if err != nil {
		return err
	}
	return failpoint.Hit("alias/compared")
}

// withPair runs a step under the newest definitions, and again if they change under it.
func (h *handover) withPair(step func(*pair) error) (err error) {
	for {
		h.pair, err = h.g.pairOf(h.from, h.to)
		if err == nil {
			h.earlier = h.g.State.Catalog().LastSwitch(h.pair.old.Collection, h.pair.next.Collection)
			if ttl := h.pair.next.Properties.TTL; h.pair.shorterLife != nil && !ttl.Relaxes(h.strictest) {
				h.strictest = ttl
			}
			err = step(h.pair)
		}
		if !errors.Is(err, ErrDecodeAgain) {
			return err
		}
	}
}

// scan compares the keys that it has yet to, a page at a time, and those that have changed.
func (h *handover) scan(ctx context.Context) error {
	for {
		var suspects []schema.Key
		var through *schema.Key
		err := h.withPair(func(p *pair) (err error) {
			if !h.g.State.Catalog().ChecksSwitch(p.old.Collection, p.next.Collection) {
				return errOvertaken
			}
			if err := p.old.CheckSettingsOf(p.next.Collection, h.earlier.Version); err != nil || h.scanned {
				return err
			}
			suspects, through, err = p.scanPage(ctx, h.after)
			return cmp.Or(err, failpoint.Hit("alias/scanning"))
		})
		if err == nil {
			_, err = h.settle(ctx, suspects)
		}
		if err == nil && len(h.differing) > maxDiffering {
			_, err = h.settle(ctx, h.differingKeys())
		}
		if err == nil && len(h.differing) > maxDiffering {
			err = h.refusal(h.differingKeys())
		}
		if err != nil {
			return err
		}
		h.after, h.scanned = through, through == nil
		if h.scanned {
			return nil
		}
	}
}

func (h *handover) differingKeys() []schema.Key { return slices.Collect(maps.Keys(h.differing)) }

// settle reconciles some keys, and all that have changed since it last ran. It returns those that changed in the old collection.
// If it fails, the next run takes up its keys.
func (h *handover) settle(ctx context.Context, keys []schema.Key) (rewritten []schema.Key, _ error) {
	h.unsettled = append(h.unsettled, keys...)
	rewritten, err := h.changed[0].take(ctx)
	if err != nil {
		return nil, err
	}
	h.unsettled = append(h.unsettled, rewritten...)
	copied, err := h.changed[1].take(ctx)
	h.unsettled = sortedKeys(append(h.unsettled, copied...))
	if len(h.unsettled) > maxUnsettled {
		err = errChangesLost
	}
	if err != nil {
		return nil, err
	}
	return rewritten, h.withPair(func(p *pair) error {
		differing, err := p.reconcile(ctx, h.unsettled)
		if err == nil && h.earlier.Version != 0 {
			again := keySet(rewritten)
			differing, err = p.owedSince(ctx, differing, h.earlier.At, func(key schema.Key) bool { return again[key] || h.differing[key] })
		}
		if err != nil {
			return err
		}
		for _, key := range h.unsettled {
			delete(h.differing, key)
		}
		maps.Copy(h.differing, keySet(differing))
		h.unsettled = nil
		return nil
	})
}

// awaitCopies waits until each key that differs now has been copied or written again. A switch that is bound to fail thus pauses no write.
func (h *handover) awaitCopies(ctx context.Context) error {
	owed := h.differingKeys()
	for began := time.Now(); len(owed) > 0; {
		late := time.Since(began) > copyWait
		rewritten, err := h.settle(ctx, owed)
		if err != nil {
			return err
		}
		again := keySet(rewritten)
		owed = slices.DeleteFunc(owed, func(key schema.Key) bool { return again[key] || !h.differing[key] })
		if late && len(owed) > 0 {
			return h.refusal(owed)
		}
		if err := wait.Sleep(ctx, changesPause); err != nil {
			return err
		}
	}
	return nil
}

// awaitLastCopies waits until no key differs. A write that some shards had applied is not paused, and
// may end during a round. Its copy cannot precede that, so a second clean round leaves no such write out.
func (h *handover) awaitLastCopies(ctx context.Context) error {
	for began, clean := time.Now(), 0; clean < 2; {
		late := time.Since(began) > pausedWait
		if _, err := h.settle(ctx, h.differingKeys()); err != nil {
			return err
		}
		clean++
		if len(h.differing) == 0 {
			continue
		}
		if late {
			return h.refusal(h.differingKeys())
		}
		clean = 0
		if err := wait.Sleep(ctx, catalogPause); err != nil {
			return err
		}
	}
	return nil
}

func (h *handover) refusal(keys []schema.Key) error {
	return failure.Invalid.Errorf("the name has not moved, because %[1]q does not have the same rows as %[2]q, which forwards its takedowns there. "+
		"Copy each of these keys from the collection that has its newest row, and switch again. That may be %[1]q, if it has other writers or %[2]q was restored, "+
		"so delete a key there only if it was taken down or has expired. To switch without a check, drop the property tidewater.forward_takedowns_to. At least %[3]d differ: %[4]s",
		h.pair.next.Name, h.pair.old.Name, len(keys), schema.NameKeys(h.pair.next.Schema.Key.Type, sortedKeys(keys)))
}

// conclude is part of the change that moves the name. It ends the pause, and returns errOvertaken if the comparison no longer holds.
func (h *handover) conclude(c *catalog.Catalog) error {
	from, to := c.Get(h.from), c.Get(h.to)
	if from == nil || to == nil || from.Naming.PausedIn != h.pausedIn || !from.DecodesLike(h.pair.old.Collection) || !to.DecodesLike(h.pair.next.Collection) {
		return errOvertaken
	}
	if to.Properties.TTL.Relaxes(h.strictest) {
		return errOvertaken
	}
	from.Naming.PausedIn, from.Naming.SwitchOwed = 0, false
	from.DatePartitions(from.ChangedIn) // so that a later switch can tell which are new
	return from.CheckSettingsOf(to, h.earlier.Version)
}

// finish forwards the takedowns that followed the last comparison, in case one was cut short.
func (h *handover) finish(ctx context.Context) error {
	if err := h.g.fenceChanged(ctx, h.from); err != nil {
		return err
	}
	if h.earlier.Version != 0 && !h.knowsCauses {
		return nil // Before compat.Attributed a purge looks like a takedown, and the successor may have renewed its row.
	}
	keys, err := h.changed[0].takeTakedowns(ctx)
	if err != nil {
		return err
	}
	return h.withPair(func(p *pair) error { return p.repeatDeletes(ctx, keys, h.comparedAt) })
}
