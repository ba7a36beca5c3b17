package serving

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// If a gateway is stuck on an old view and no other is up to date, clients have nowhere else to go. It then
// reads the catalog, the views and the centroids through other nodes, until its own reads of the store succeed.

// proxyTimeout bounds one attempt to read the catalog or a view through other nodes.
const proxyTimeout = 10 * time.Second

// followByProxy keeps the collections that need it up to date, until ctx ends. It sends nothing while all is well.
func (h *Host) followByProxy(ctx context.Context) {
	catalogs := catalog.NewLedger(h.proxy)
	ledgers := map[catalog.ID]*view.Ledger{}
	for wait.Sleep(ctx, stuckCheckEvery) == nil {
		var ids []catalog.ID
		next := map[catalog.ID]*view.Ledger{}
		for id, c := range *h.open.Load() {
			if !c.proxied.Load() {
				continue
			}
			if !c.views()[0].needsNewer() && h.State.Follows(id) {
				c.proxied.Store(false)
				continue
			}
			ids, next[id] = append(ids, id), ledgers[id]
			if next[id] == nil {
				h.Log.Warn("reading views through other nodes", "collection", c.name)
				next[id] = view.NewLedger(h.proxy, id)
			}
		}
		ledgers = next
		if len(ids) == 0 {
			continue
		}
		// The node already reports that it cannot read the store, so failures are only tried again.
		_ = admission.Each(ctx, len(ids)+1, adoptionsAtOnce, func(ctx context.Context, i int) error {
			ctx, cancel := context.WithTimeout(ctx, proxyTimeout)
			defer cancel()
			if i == 0 {
				_ = h.State.RefreshFrom(ctx, catalogs)
				return nil
			}
			id := ids[i-1]
			defer h.Panics.Recover(h.State.Catalog().NameOf(id), "reading a view through another node", new(error))
			_ = h.State.ReadViewFrom(ctx, ledgers[id], id)
			return nil
		})
	}
}

// openAtlas reads the centroids of a view's new regions: through other nodes if the collection is proxied, and
// from the store if it is not or if that fails.
func (c *Collection) openAtlas(ctx context.Context, v *view.View, def *catalog.Collection) (*cellmap.Atlas, error) {
	if c.proxied.Load() {
		ctx, cancel := context.WithTimeout(ctx, atlasPatience)
		defer cancel()
		if cells, err := c.host.atlases.OpenFrom(ctx, c.host.proxy, v.Regions, def.Schema.Dim, def.Metric); err == nil {
			return cells, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, atlasPatience)
	defer cancel()
	return c.host.atlases.Open(ctx, v.Regions, def.Schema.Dim, def.Metric)
}
