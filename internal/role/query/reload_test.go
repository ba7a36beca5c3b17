package query

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestARegionGainsItsVectorsOnceThereIsRoom(t *testing.T) {
	h := start(t, 2, schema.Int64, vector.L2) // The cache has room for 107 rows.
	addRegion := func(first int) {
		var rows segment.Block
		for n := first; n < first+80; n++ {
			rows.Add(schema.Row{Key: h.key(n), Vector: h.floats(dim), Attrs: schema.AppendAttrs(nil, []schema.Value{{Type: schema.Int64}})}, 0)
		}
		w := h.draft()
		h.addRegion(w, rows)
		h.publish(w)
	}
	// needsStore is nil until the node serves the region in the published view.
	needsStore := func(id view.RegionID) *bool {
		v, err := h.server.follower(h.def.ID).pin(h.now.Stamp)
		if err != nil {
			return nil
		}
		defer v.unpin()
		if !v.Serves(id) {
			return nil
		}
		return new(v.NeedsStore())
	}
	addRegion(0)
	h.await("the first region", func() bool { return needsStore(1) != nil })
	addRegion(100)
	h.await("the second region", func() bool { return needsStore(2) != nil })
	if !*needsStore(2) {
		t.Fatal("both regions fit in the cache")
	}
	w := h.draft()
	w.Regions = w.Regions[1:]
	h.publish(w)
	h.await("the second region's vectors", func() bool {
		needs := needsStore(2)
		return needs != nil && !*needs
	})
	h.must(h.node.Store.Delete(t.Context(), w.Regions[0].File))
	got, err := h.read(w, w.owned(), read.Request{
		Source:     read.Source{From: read.AllRows},
		Collector:  read.Collector{Limit: 100},
		Projection: read.Projection{WantVector: true},
	})
	h.must(err)
	wrong := func(hit read.Hit) bool { return !slices.Equal(hit.Vector, w.rows[hit.Key].Vector) }
	if len(got.Hits) != 80 || slices.ContainsFunc(got.Hits, wrong) {
		t.Errorf("without the store, a scan got %v", got.Hits)
	}
}
