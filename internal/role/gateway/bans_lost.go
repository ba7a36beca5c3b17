package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// CheckBans fails with a *ban.Loss if a name lacks bans that one of its ledgers once had.
// It precedes a copy of the name's bans, in which no loss would show.
func (g *Gateway) CheckBans(ctx context.Context, name string) error {
	if def := g.State.Catalog().Resolve(name); def != nil {
		return ban.NewLedger(g.Store, def.RecordName()).Check(ctx)
	}
	return g.checkFreeNameBans(ctx, name, "")
}

// checkFreeNameBans is CheckBans for a name that no collection has. It passes over one ledger.
func (g *Gateway) checkFreeNameBans(ctx context.Context, name, except string) error {
	ledgers, _, err := g.freeNameLedgers(ctx, name)
	if err != nil {
		return err
	}
	ledgers = slices.DeleteFunc(ledgers, func(ledger string) bool { return ledger == except || ledger == name && g.earlierOwner(name) != nil })
	for _, ledger := range ledgers {
		if err := ban.NewLedger(g.Store, ledger).CheckAbandoned(ctx, g.BanSource(name)); err != nil {
			return err
		}
	}
	return nil
}

// FindBans is ban.Snapshot.Find for a client. It fails rather than say that a key is not banned, if its ban may have been lost.
func (g *Gateway) FindBans(ctx context.Context, name string, keys []schema.Key) ([][]ban.Ban, error) {
	snapshot, err := g.Bans(ctx, name)
	if err != nil {
		return nil, err
	}
	found, err := snapshot.Find(ctx, keys)
	unbanned := func(bans []ban.Ban) bool {
		return !slices.ContainsFunc(bans, func(b ban.Ban) bool { return b.Lift == nil })
	}
	if err == nil && slices.ContainsFunc(found, unbanned) {
		err = g.checkChangedBans(ctx, name)
	}
	return found, errReadingBans(err)
}

// ListBans is ban.Snapshot.Page for a client. It fails if some of the bans have been lost.
func (g *Gateway) ListBans(ctx context.Context, name string, after ban.Digest, limit int) ([]ban.Ban, ban.Digest, error) {
	snapshot, err := g.Bans(ctx, name)
	if err != nil {
		return nil, ban.Digest{}, err
	}
	bans, next, err := snapshot.Page(ctx, after, limit)
	if err == nil {
		err = g.checkChangedBans(ctx, name)
	}
	return bans, next, errReadingBans(err)
}

func errReadingBans(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ban.ErrLost):
		return failure.Invalid.Errorf("cannot read the bans: %v", err)
	}
	return failure.Unavailable.Errorf("cannot read the bans: %v", err)
}

// checkChangedBans is CheckBans for a lookup. That reads a whole ledger, so it is not repeated until a live collection's has changed.
func (g *Gateway) checkChangedBans(ctx context.Context, name string) error {
	check := func(ctx context.Context) error {
		if err := g.CheckBans(ctx, name); !errors.Is(err, blob.ErrDamaged) {
			return err
		}
		return nil // A lookup that needs the damaged part has reported it.
	}
	def := g.State.Catalog().Resolve(name)
	if def == nil {
		return check(ctx)
	}
	fingerprint, err := ban.NewLedger(g.Store, def.RecordName()).Fingerprint(ctx)
	if passed, _ := g.wholeBans.Load(def.RecordName()); err != nil || passed == fingerprint {
		return err
	}
	err = g.shareWork(ctx, fingerprint, check)
	if err == nil {
		g.wholeBans.Store(def.RecordName(), fingerprint)
	}
	return err
}
