package gateway

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// CheckBans fails with a *ban.Loss if a name lacks bans that one of its ledgers once had.
// It precedes a copy of the name's bans, in which no loss would show.
func (g *Gateway) CheckBans(ctx context.Context, name string) error {
	if def := g.State.Catalog().Resolve(name); def != nil {
		return ban.NewLedger(g.Store, def.RecordName()).CheckWithin(ctx, g.BanSource(name))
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
		if err := ban.NewLedger(g.Store, ledger).CheckWithin(ctx, g.BanSource(name)); err != nil {
			return err
		}
	}
	return nil
}
