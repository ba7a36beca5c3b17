package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file decides which ledgers hold the bans of a free name: the name's import ledger and, until
// the call that freed the name has copied it there, its last holder's.
//
// The ledger that is called after the name may belong to a collection that was renamed long ago. A link to the
// import ledger marks the name's links as complete, and that ledger then counts only if it is linked too.

// suffixed returns the name of a ledger that no client can name. A file's name may have 255 bytes.
func suffixed(name, suffix string) string {
	return name[:min(len(name), 200)] + catalog.RecordSuffix + suffix
}

// importLedger returns the ledger, which no collection ever owns, for the bans that a name has while it is free.
func importLedger(name string) string {
	sum := sha256.Sum256([]byte(name))
	return suffixed(name, fmt.Sprintf("imports%x", sum[:8]))
}

// marksLinks reports whether every gateway knows what a link to the import ledger means.
func (g *Gateway) marksLinks() bool { return g.State.Catalog().Allows(compat.Fenced) }

// linkedImports stands in for importLedger while a name has no mark. Any release finds it, by an ordinary link.
func linkedImports(name string) string { return importLedger(name) + "linked" }

// freeNameLedgers returns the ledgers that hold a free name's bans. Call clearLinks once the name's next holder has them all.
func (g *Gateway) freeNameLedgers(ctx context.Context, name string) (ledgers []string, clearLinks func() error, err error) {
	ledgers, clearLinks, err = ban.NewLedger(g.Store, name).Links(ctx)
	if !slices.Contains(ledgers, importLedger(name)) {
		ledgers = append(ledgers, name, importLedger(name))
	}
	slices.Sort(ledgers)
	return slices.Compact(ledgers), clearLinks, err
}

// freeNameBans is Bans for a name that no collection has. After an error, the snapshot has what could be read.
func (g *Gateway) freeNameBans(ctx context.Context, name string) (ban.Snapshot, error) {
	ledgers, _, err := g.freeNameLedgers(ctx, name)
	if err != nil {
		return ban.Snapshot{Ledger: ban.NewLedger(g.Store, name)}, err
	}
	first := 0
	if ledgers[0] == name && g.earlierOwner(name) != nil {
		first = 1 // There is always the import ledger.
	}
	snapshot, err := g.bansInLedger(ctx, ledgers[first])
	if err != nil {
		return snapshot, err
	}
	err = g.nameSource(name, slices.Delete(ledgers, first, first+1))(ctx, func(records []ban.Record) error {
		snapshot.Unsealed = append(snapshot.Unsealed, records...)
		return nil
	})
	return snapshot, err
}

// earlierOwner returns the live collection whose ledger is called after a name, if another has had that name since.
func (g *Gateway) earlierOwner(name string) *catalog.Collection {
	current := g.State.Catalog()
	owner, last := current.RecordOwner(name), lastHolder(current, name)
	if owner == nil || last == 0 || last == owner.ID {
		return nil
	}
	return owner
}

// nameSource is ledgerSource for some of a name's ledgers. Of an earlierOwner's it has only the bans
// that were made elsewhere, since 9c5d3a5 put there those that it imported under the free name.
func (g *Gateway) nameSource(name string, ledgers []string) ban.Source {
	owner, i := g.earlierOwner(name), slices.Index(ledgers, name)
	if owner == nil || i < 0 {
		return g.ledgerSource(ledgers...)
	}
	root := string(owner.Root(g.Net.Cluster()))
	imported := func(ctx context.Context, visit func([]ban.Record) error) error {
		return g.ledgerSource(name).InForce()(ctx, func(records []ban.Record) error {
			return visit(slices.DeleteFunc(records, func(r ban.Record) bool { return r.Note.Root == root && r.Note.Collection != name }))
		})
	}
	return ban.Concat(imported, g.ledgerSource(slices.Concat(ledgers[:i], ledgers[i+1:])...))
}

// ledgerSource returns the records of some ledgers, with those that their owners have yet to seal.
func (g *Gateway) ledgerSource(ledgers ...string) ban.Source {
	return func(ctx context.Context, visit func([]ban.Record) error) error {
		for _, ledger := range ledgers {
			snapshot, err := g.bansInLedger(ctx, ledger)
			if err == nil {
				err = snapshot.Each(ctx, visit)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// linkBans links a name to a ledger, and then marks its links as complete.
func (g *Gateway) linkBans(ctx context.Context, name, ledger string) error {
	ctx, own := blob.UsingReserve(ctx), ban.NewLedger(g.Store, name)
	if err := own.Link(ctx, ledger); err != nil || !g.marksLinks() {
		return err
	}
	return own.Link(ctx, importLedger(name))
}

// importUnderFreeName stores records for a name's next holder, where no other collection reads them.
func (g *Gateway) importUnderFreeName(ctx context.Context, name string, records []ban.Record) error {
	ledgers, _, err := g.freeNameLedgers(ctx, name)
	if err != nil {
		return err
	}
	ledger := name
	if !slices.Contains(ledgers, name) {
		ledger = importLedger(name)
	} else if g.State.Catalog().RecordOwner(name) != nil {
		ledger = linkedImports(name)
		if err := ban.NewLedger(g.Store, name).Link(ctx, ledger); err != nil {
			return err
		}
	}
	return ban.NewLedger(g.Store, ledger).AddAndCompact(ctx, records)
}

// checkBansWhole precedes a change by which a live collection gives up a name. The next holder gets
// a copy of its bans, in which no loss would show. Any other fault is left for that copy to report.
func (g *Gateway) checkBansWhole(ctx context.Context, def *catalog.Collection, name string) error {
	if _, err := ban.NewLedger(g.Store, def.RecordName()).LoadWhole(ctx, ban.All); errors.Is(err, ban.ErrLost) {
		return errBansLost(name, err)
	}
	return nil
}

func errBansLost(name string, loss error) error {
	return failure.Invalid.Errorf("the name %q has not moved, because some of its bans would not follow it: %v", name, loss)
}

// leaveBans sees to it that the next holder of a name which def is about to give up inherits def's bans, and no earlier holder's.
func (g *Gateway) leaveBans(ctx context.Context, def *catalog.Collection, name string) error {
	earlier, clearEarlier, err := ban.NewLedger(g.Store, name).Links(ctx)
	if err == nil && (len(earlier) > 0 || name != def.RecordName()) {
		err = g.linkBans(ctx, name, def.RecordName())
	}
	if err == nil && len(earlier) > 0 {
		// If the name has moved since def was read, those links may be a later holder's.
		err = g.Refresh(ctx)
		if holder := g.State.Catalog().Resolve(name); err == nil && holder != nil && holder.ID == def.ID {
			err = clearEarlier()
		}
	}
	if err != nil {
		return failure.Unavailable.Errorf("cannot leave the bans of %q to its next holder: %v", name, err)
	}
	return nil
}

// detachBans follows the change that freed a name. It copies the name's bans to its import ledger and removes its other links,
// so that what the last holder bans or lifts from now on is that collection's own affair. It may be repeated.
func (g *Gateway) detachBans(ctx context.Context, name string) error {
	if !g.marksLinks() {
		return nil
	}
	ctx, own := blob.UsingReserve(ctx), ban.NewLedger(g.Store, name)
	clearLinks, err := own.LinksExcept(ctx, importLedger(name)) // First, since a later link may be a later holder's.
	if err != nil {
		return err
	}
	current, err := g.CurrentCatalog(ctx)
	if err != nil || current.Resolve(name) != nil {
		return err
	}
	if err := g.fenceChanged(ctx, lastHolder(current, name)); err != nil {
		return err
	}
	if err := g.checkFreeNameBans(ctx, name, importLedger(name)); errors.Is(err, ban.ErrLost) {
		return nil // A drop must finish. The links stay, so the name's next holder finds the loss.
	} else if err != nil {
		return err
	}
	if _, err := ban.NewLedger(g.Store, importLedger(name)).Save(ctx, g.BanSource(name)); err != nil {
		return err
	}
	if err := own.Link(ctx, importLedger(name)); err != nil {
		return err
	}
	return clearLinks()
}

// finishLeaving returns once a collection that has given up a name takes no more writes under it, and has no more say in its bans.
func (g *Gateway) finishLeaving(ctx context.Context, id catalog.ID, name string) error {
	if err := g.finishMove(ctx, id); err != nil || id == 0 {
		return err
	}
	if err := g.detachBans(ctx, name); err != nil {
		return failure.Unknown.Errorf("the name %q is free, but still follows its last holder's bans; repeat the call: %v", name, err)
	}
	return nil
}

// prepareRecords returns the Naming of a collection that is about to be created, and fills its ledger with the bans of its name.
func (g *Gateway) prepareRecords(ctx context.Context, before *catalog.Catalog, def *catalog.Collection) (catalog.Naming, error) {
	name, naming := def.Name, catalog.Naming{Namesake: before.NamesakeOf(def.Name)}
	ledgers, clearLinks, err := g.freeNameLedgers(ctx, name)
	own := ban.NewLedger(g.Store, name)
	taken := before.RecordsInUse(name)
	if err == nil && !taken && !slices.Contains(ledgers, name) {
		var foreign int // records that a collection added after it had lost the name
		foreign, err = ban.Copy(ctx, []ban.Source{own.Source()}, g.BanSource(name), func([]ban.Record) error { return nil })
		taken = foreign > 0
	}
	if taken {
		naming.Records = suffixed(name, rand.Text()[:8])
	}
	if err == nil {
		err = g.checkFreeNameBans(ctx, name, cmp.Or(naming.Records, name)) // Its replicas check its own ledger.
	}
	if err == nil && !taken && def.Origin != nil { // A restore has had consent to any loss under its name, and its rows must go in.
		err = own.GiveUpLoss(ctx)
	}
	if errors.Is(err, ban.ErrLost) {
		return naming, errBansLost(name, err)
	}
	if err != nil {
		return naming, errBansUnread(name, err)
	}
	if err := g.checkKeyType(ctx, before, name, def); err != nil {
		return naming, err
	}
	if taken {
		_, err = ban.NewLedger(g.Store, naming.Records).Save(ctx, g.BanSource(name))
	} else {
		others := slices.DeleteFunc(ledgers, func(ledger string) bool { return ledger == name })
		_, err = own.Save(ctx, g.ledgerSource(others...))
		if err == nil {
			_ = clearLinks() // leaveBans replaces any that are left.
		}
	}
	if err == nil {
		ledger := ban.NewLedger(g.Store, cmp.Or(naming.Records, name))
		_, err = ledger.Save(ctx, ledger.Source().Converted(def.Schema.Key.Type))
		if def.Schema.Key.Type != schema.String && errors.Is(err, blob.ErrDamaged) {
			err = nil // The shards that can read their bans still serve, and the others report the damage.
		}
	}
	if err != nil {
		return naming, errBansUnread(name, err)
	}
	return naming, nil
}

func errBansUnread(name string, err error) error {
	return failure.Unavailable.Errorf("cannot read the bans that were made under the name %q: %v", name, err)
}
