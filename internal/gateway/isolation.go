package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/wait"
)

// A gateway can hold a collection's views and follow its logs, and still fail every read for want of
// another service. That service may be down or slow for every gateway, so this one becomes unready
// only while another proves, by prompt reads of its own, that clients are better off there.

// watchIsolation keeps g.readiness.isolatedChecks up to date until ctx ends. It sends nothing while all is well.
func (g *Gateway) watchIsolation(ctx context.Context) {
	for wait.Sleep(ctx, outageCheckEvery) == nil {
		var names []string
		for _, c := range g.outdatedCollections() {
			g.State.Poll() // so that it is ready again as soon as the store is back
			names = append(names, c.name)
		}
		if len(askOtherGateways(ctx, g, protocol.KindProveRead, names)) > 0 {
			g.readiness.isolatedChecks.Add(1)
		} else {
			g.readiness.isolatedChecks.Store(0)
		}
	}
}

// outdatedCollections returns those whose calls are being refused, because they have changed and the catalog cannot be read.
func (g *Gateway) outdatedCollections() (outdated []*collection) {
	if g.State.CatalogWait(time.Now()) < refreshPatience {
		return nil
	}
	for _, c := range *g.open.Load() {
		if g.superseded(c.def.Load()) {
			outdated = append(outdated, c)
		}
	}
	return outdated
}

// serveProveRead handles protocol.KindProveRead. A gateway that has troubles of its own names
// nothing, so that two cannot both become unready in favour of each other.
func (g *Gateway) serveProveRead(ctx context.Context, names []string) ([]string, error) {
	if !g.Ready() || len(g.outdatedCollections()) > 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, outageCheckEvery)
	defer cancel()
	if err := g.refresh(ctx); err != nil {
		return nil, err
	}
	open := *g.open.Load()
	for _, def := range g.State.Catalog().Collections {
		if c := open[def.ID]; slices.Contains(names, def.Name) && c.available() && !g.superseded(def) {
			return []string{def.Name}, c.testRead(ctx)
		}
	}
	return nil, nil
}
