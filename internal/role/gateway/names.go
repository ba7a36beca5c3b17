package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file moves names between collections. Before a collection takes a name it has every ban of that name, and
// shows none of its takedowns. The one that loses it refuses writes under it before the move is acknowledged.

// CatalogCall is what is known of a call that may be a late retry.
type CatalogCall struct {
	// ID is recorded with the change; see catalog.Drop.
	ID uint64
	// Check is given the version of the catalog that last gave the name its meaning, and the calls that have freed it. An error stops the call.
	Check func(made uint64, earlier []catalog.Drop) error
	// Permit, unless nil, is asked before one collection takes a name or takedowns from another. An error stops the call.
	Permit func(from, to *catalog.Collection) error
}

// permit asks Permit, unless from is nil because no collection has had the name, or that one has been dropped.
func (call CatalogCall) permit(from, to *catalog.Collection) error {
	if call.Permit == nil || from == nil {
		return nil
	}
	return call.Permit(from, to)
}

// errOvertaken says that a change was prepared for a catalog that has since changed under it.
var errOvertaken = errors.New("another call has changed the name")

// untilCurrent runs a change against the newest catalog, and again for as long as it is overtaken.
func (g *Gateway) untilCurrent(ctx context.Context, change func(*catalog.Catalog) error) error {
	for {
		if err := g.Refresh(ctx); err != nil {
			return err
		}
		if err := change(g.State.Catalog()); !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

// checkUnchanged returns errOvertaken unless some names have meant the same all the time since an earlier catalog.
// A bulk import counts as a change, since no check that follows a collection's logs sees its rows.
func checkUnchanged(earlier, now *catalog.Catalog, names ...string) error {
	for _, name := range names {
		was, is := earlier.Resolve(name), now.Resolve(name)
		freed := slices.ContainsFunc(now.DropsOf(name), func(d catalog.Drop) bool { return d.Version > earlier.Version })
		if freed || (was == nil) != (is == nil) || is != nil && (is.ID != was.ID || is.LastImport() != was.LastImport()) {
			return errOvertaken
		}
	}
	return nil
}

// findOwn returns the open collection whose own name is given.
func findOwn(c *catalog.Catalog, name string) (*catalog.Collection, error) {
	def, err := find(c, name)
	switch {
	case err != nil:
		return nil, err
	case def.Name != name:
		return nil, errIsAlias(name, def)
	case def.Dropping():
		return nil, failure.NotFound.Errorf("collection %q is being dropped", name)
	case def.Importing():
		return nil, failure.Invalid.Errorf("a bulk import is filling collection %q", name)
	case def.Restoring() || def.CatchingUp():
		return nil, failure.Invalid.Errorf("collection %q is being restored", name)
	}
	return def, nil
}

func errIsAlias(name string, def *catalog.Collection) error {
	return failure.Invalid.Errorf("%q is an alias of collection %q, and this call needs a collection's own name", name, def.Name)
}

// ErrNoAlias is matched by the error for an alias that does not exist.
var ErrNoAlias = errors.New("alias not found")

// NoAliasError returns that error.
func NoAliasError(alias string) error {
	return failure.Invalid.Errorf("%w[alias=%s]", ErrNoAlias, alias)
}

// findAlias returns the collection that has an alias.
func findAlias(c *catalog.Catalog, alias string) (*catalog.Collection, error) {
	def := c.Resolve(alias)
	if def == nil || def.Name == alias {
		return nil, NoAliasError(alias)
	}
	return def, nil
}

// CreateAlias gives a collection a free name as an alias. It succeeds if the collection has that alias already.
func (g *Gateway) CreateAlias(ctx context.Context, alias, collection string, call CatalogCall) error {
	return g.untilCurrent(ctx, func(before *catalog.Catalog) error {
		def, err := findOwn(before, collection)
		if err != nil {
			return err
		}
		if slices.Contains(def.Naming.Aliases, alias) {
			return g.fenceChanged(ctx, def.ID)
		}
		if err := cmp.Or(before.CheckFree(alias), def.CheckAliasRoom()); err != nil {
			return err
		}
		if err := call.permit(before.Get(lastHolder(before, alias)), def); err != nil {
			return err
		}
		if err := call.Check(0, before.DropsOf(alias)); err != nil {
			return err
		}
		return g.takeFreeName(ctx, before, def, alias, func(c *catalog.Catalog) error { return c.AddAlias(c.Get(def.ID), alias) })
	})
}

// Rename gives a collection a free name in place of its own.
func (g *Gateway) Rename(ctx context.Context, from, to string, call CatalogCall) error {
	return g.untilCurrent(ctx, func(before *catalog.Catalog) error {
		moves, renamed := before.MovesOf(from), before.Named(to)
		if n := len(moves); n > 0 && renamed != nil && moves[n-1].From == renamed.ID && before.Resolve(from) == nil {
			return g.finishLeaving(ctx, renamed.ID, from) // The call repeats the last rename.
		}
		def, err := findOwn(before, from)
		if err == nil {
			err = call.permit(before.Get(lastHolder(before, to)), def)
		}
		if err == nil {
			err = call.Check(def.NamedIn(), before.DropsOf(from))
		}
		if err == nil {
			err = before.CheckRename(def, to)
		}
		if err == nil {
			err = g.checkBansWhole(ctx, def, from)
		}
		if err == nil {
			err = g.leaveBans(ctx, def, from)
		}
		if err != nil {
			return err
		}
		err = g.takeFreeName(ctx, before, def, to, func(c *catalog.Catalog) error {
			return c.Rename(c.Get(def.ID), to, g.departure(def, call.ID))
		})
		if err != nil {
			return err
		}
		return g.finishLeaving(ctx, def.ID, from)
	})
}

// takeFreeName checks def against the takedowns of a free name, gives it the bans, and then publishes the change that gives it the name.
func (g *Gateway) takeFreeName(ctx context.Context, before *catalog.Catalog, def *catalog.Collection, name string, take func(*catalog.Catalog) error) (err error) {
	ledgers, clearLinks, err := g.freeNameLedgers(ctx, name)
	if err == nil {
		err = g.fenceChanged(ctx, lastHolder(before, name)) // It must have stopped taking bans under the name.
	}
	if err == nil {
		err = g.checkFreeNameBans(ctx, name, "")
	}
	if errors.Is(err, ban.ErrLost) {
		return errBansLost(name, err)
	}
	if err != nil {
		return errBansNotCopied(name, err)
	}
	t, err := g.checkTakedowns(ctx, before, name, def)
	if err != nil {
		return err
	}
	defer func() { t.end(err) }()
	err = g.copyBans(ctx, t.checkedBans(g.BanSource(name)), def)
	if err == nil {
		err = failpoint.Hit("alias/copied")
	}
	if err != nil {
		return errBansNotCopied(name, err)
	}
	if err := t.settleChanges(ctx); err != nil {
		return err
	}
	err = g.passName(ctx, name, before.Get(lastHolder(before, name)), def, t, func(c *catalog.Catalog) error {
		if err := checkUnchanged(before, c, name, def.Name); err != nil {
			return err
		}
		c.RecordMoveFromDrop(name, g.Clock(def))
		return take(c)
	})
	if err != nil {
		return err
	}
	_ = clearLinks() // One that is left only costs a later holder a read.
	// Bans may have been imported under the name while it was free.
	imports := slices.DeleteFunc(ledgers, func(ledger string) bool { return ledger != name && ledger != importLedger(name) })
	if taker := g.State.Catalog().Get(def.ID); taker != nil {
		err = g.copyBans(ctx, g.nameSource(name, append(imports, linkedImports(name))), taker)
	}
	if err != nil {
		return failure.Unknown.Errorf("the name %q has moved, but any sync or copy of bans that overlapped this call must be repeated: %v", name, err)
	}
	return g.finishMove(ctx, def.ID)
}

// AlterAlias switches an alias to another collection. Every call finds one collection or the other under it.
func (g *Gateway) AlterAlias(ctx context.Context, alias, collection string, call CatalogCall) error {
	return g.untilCurrent(ctx, func(before *catalog.Catalog) error {
		to, err := findOwn(before, collection)
		if err != nil {
			return err
		}
		from, err := findAlias(before, alias)
		if err != nil {
			return err
		}
		if from == to {
			return g.fenceChanged(ctx, to.ID, lastHolder(before, alias))
		}
		if err := call.permit(from, to); err != nil {
			return err
		}
		if err := cmp.Or(call.Check(from.AliasedIn(alias), before.DropsOf(alias)), to.CheckAliasRoom()); err != nil {
			return err
		}
		if err := g.checkBansWhole(ctx, from, alias); err != nil {
			return err
		}
		if err := g.renewSuccessor(ctx, before, from, to); err != nil {
			return err
		}
		t, err := g.checkTakedowns(ctx, before, alias, to)
		if err != nil {
			return err
		}
		err = g.switchAlias(ctx, before, alias, from, to, t, call)
		t.end(err)
		if err != nil {
			return err
		}
		if err := g.finishMove(ctx, from.ID, to.ID); err != nil {
			return err
		}
		return g.repeatBans(ctx, from, to)
	})
}

// switchAlias gives to the bans of an alias, and then publishes the switch. The takeover is nil for a declared successor.
func (g *Gateway) switchAlias(ctx context.Context, before *catalog.Catalog, alias string, from, to *catalog.Collection, t *takeover, call CatalogCall) error {
	// New bans go to both collections while the earlier ones are copied, so none is missing at the switch.
	guarded := t != nil && before.Allows(compat.Stamped)
	var taker catalog.Taker
	var err error
	if guarded {
		taker, err = g.markTaker(ctx, before, from, to)
	} else {
		err = g.forward(ctx, before, from, to, func(n *catalog.Naming) {
			n.BanHeirs = append(slices.DeleteFunc(n.BanHeirs, before.Dropped), to.ID)
		})
	}
	stopForwarding := func(n *catalog.Naming) (wasMarked bool) {
		if i := slices.Index(n.BanHeirs, to.ID); i >= 0 && !guarded {
			n.BanHeirs = slices.Delete(n.BanHeirs, i, i+1)
		}
		return n.RemoveTaker(taker)
	}
	if errors.Is(err, errOvertaken) {
		return err
	}
	err = errBansNotCopied(alias, err)
	if err == nil {
		err = t.settle(ctx)
	}
	if err == nil && guarded {
		err = errBansNotCopied(alias, g.copyBans(ctx, t.checkedBans(g.BanSource(alias)), to))
	}
	if err == nil {
		err = errBansNotCopied(alias, failpoint.Hit("alias/copied"))
	}
	if err == nil {
		err = t.settleChanges(ctx)
	}
	if err == nil && t != nil {
		err = errNotChecked(alias, failpoint.Hit("alias/compared"))
	}
	if err == nil {
		err = g.passName(ctx, alias, from, to, t, func(c *catalog.Catalog) error {
			if err := checkUnchanged(before, c, alias, to.Name); err != nil {
				return err
			}
			holder := c.Get(from.ID)
			isNewDrop := func(id int64) bool { return !slices.Contains(from.DroppedPartitions, id) } // Its purge may follow the switch.
			if marked := stopForwarding(&holder.Naming); guarded && (!marked || slices.ContainsFunc(holder.DroppedPartitions, isNewDrop)) {
				return errVetoed
			}
			c.RemoveAlias(holder, alias, g.departure(from, call.ID))
			return c.AddAlias(c.Get(to.ID), alias)
		})
	}
	if err != nil && !errors.Is(err, failure.Unknown) {
		lasting, cancel := outliveCaller(ctx)
		defer cancel()
		// If this fails too, an heir gets bans until either is dropped, and a taker until its mark is overdue.
		_ = g.editNaming(lasting, from.ID, func(n *catalog.Naming) { stopForwarding(n) })
	}
	return err
}

func (g *Gateway) editNaming(ctx context.Context, id catalog.ID, edit func(*catalog.Naming)) error {
	return g.change(ctx, func(c *catalog.Catalog) error {
		if def := c.Get(id); def != nil {
			edit(&def.Naming)
		}
		return nil
	})
}

// DropAlias frees an alias. It succeeds if there is none.
func (g *Gateway) DropAlias(ctx context.Context, alias string, call CatalogCall) error {
	return g.untilCurrent(ctx, func(before *catalog.Catalog) error {
		def, err := findAlias(before, alias)
		if err != nil {
			return g.finishLeaving(ctx, lastHolder(before, alias), alias)
		}
		err = call.Check(def.AliasedIn(alias), before.DropsOf(alias))
		if err == nil {
			err = g.checkBansWhole(ctx, def, alias)
		}
		if err == nil {
			err = g.leaveBans(ctx, def, alias)
		}
		if err != nil {
			return err
		}
		err = g.change(ctx, func(c *catalog.Catalog) error {
			if err := checkUnchanged(before, c, alias); err != nil {
				return err
			}
			c.RemoveAlias(c.Get(def.ID), alias, g.departure(def, call.ID))
			return nil
		})
		if err != nil {
			return err
		}
		return g.finishLeaving(ctx, def.ID, alias)
	})
}

// SetSuccessor has a collection's deletes and bans go to another as well from now on, and gives
// that one the earlier bans. An empty successor ends the forwarding.
func (g *Gateway) SetSuccessor(ctx context.Context, name, successor string, call CatalogCall) error {
	return g.untilCurrent(ctx, func(before *catalog.Catalog) error {
		from, err := findOwn(before, name)
		if err != nil {
			return err
		}
		to := &catalog.Collection{}
		if successor != "" {
			to, err = findOwn(before, successor)
			if err == nil {
				err = call.permit(from, to)
			}
			if err != nil {
				return err
			}
			if to == from || to.Schema.Key.Type != from.Schema.Key.Type {
				return failure.Invalid.Errorf("takedowns can be forwarded only to another collection with the same type of key")
			}
		}
		if old := from.Naming; old.Successor != to.ID && (old.Successor != 0 || old.SuccessorSetIn != 0) {
			// Nothing records the earlier calls' IDs, so this is taken to be a possible repeat of one.
			set := max(from.NamedIn(), cmp.Or(old.SuccessorSetIn, from.ChangedIn))
			if err := call.Check(set, []catalog.Drop{{Name: name}}); err != nil {
				return err
			}
		}
		return g.forward(ctx, before, from, to, before.SettingSuccessor(to.ID))
	})
}

// forward changes where a collection's takedowns go, waits until none can escape that, and gives to the earlier bans unless it is the zero value.
func (g *Gateway) forward(ctx context.Context, before *catalog.Catalog, from, to *catalog.Collection, edit func(*catalog.Naming)) error {
	err := g.change(ctx, func(c *catalog.Catalog) error {
		if err := checkUnchanged(before, c, from.Name, cmp.Or(to.Name, from.Name)); err != nil {
			return err
		}
		naming := &c.Get(from.ID).Naming
		earlier := naming.Successor
		edit(naming)
		if next := c.Get(naming.Successor); next != nil && next.ID != earlier && !from.MayBeRestoredBehind(next) {
			next.Naming.VersionField = "" // Another change of model begins.
		}
		if c.Allows(compat.Fenced) {
			naming.SuccessorSetIn = c.Version
		}
		c.Reroute(c.Get(from.ID))
		if to.ID != 0 && naming.Successor == to.ID && !c.Closed(to.ID) {
			c.AddStampsToPair(c.Get(from.ID), c.Get(to.ID))
		}
		return nil
	})
	if err == nil {
		err = g.fenceChanged(ctx, from.ID, to.ID)
	}
	if err != nil || to.ID == 0 {
		return err
	}
	if err := g.copyBans(ctx, g.BanSource(from.Name), to); err != nil {
		return failure.Unknown.Errorf("collection %q may lack some earlier bans; repeat the call: %v", to.Name, err)
	}
	return nil
}

// lastHolder returns the collection that last gave up a name, or zero. A call that repeats that change must see it fenced.
func lastHolder(c *catalog.Catalog, name string) catalog.ID {
	moves := c.MovesOf(name)
	if len(moves) == 0 {
		return 0
	}
	return moves[len(moves)-1].From
}

// fenceChanged returns once no gateway can use an earlier definition of those of some collections that exist.
func (g *Gateway) fenceChanged(ctx context.Context, ids ...catalog.ID) error {
	for _, id := range ids {
		def := g.State.Catalog().Get(id)
		if def == nil {
			continue
		}
		if err := g.Fence(ctx, def); err != nil {
			return failure.Unknown.Errorf("the change is in the catalog, but some gateways may not have it yet: %v", err)
		}
	}
	return nil
}

func (g *Gateway) departure(def *catalog.Collection, call uint64) catalog.Departure {
	return catalog.Departure{Cluster: g.Net.Cluster(), Call: call, At: g.Clock(def)}
}

// copyBans gives a collection some bans and lifts, and deletes the rows that are then banned.
func (g *Gateway) copyBans(ctx context.Context, from ban.Source, to *catalog.Collection) error {
	_, err := ban.Copy(ctx, []ban.Source{from}, g.BanSource(to.Name), func(records []ban.Record) error {
		return g.ImportBans(ctx, to.Name, records)
	})
	if err == nil {
		_, err = g.DeleteBannedRows(ctx, to.Name, false)
	}
	return err
}

// errBansNotCopied makes a refusal of any error.
func errBansNotCopied(name string, err error) error {
	if err == nil {
		return nil
	}
	return failure.Unavailable.Errorf("the name %q has not moved, because its bans could not be carried over: %v", name, err)
}
