package main

import (
	"context"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// loadCatalogue indexes the first collection of a stopped cluster, with the cells and the lineages
// that its compactions left.
func loadCatalogue(metric vector.Metric) *catalogue {
	ctx := context.Background()
	store, err := blob.Open(*storeDir)
	check(err)
	v, err := view.Latest(ctx, store, 1)
	check(err)
	atlas, err := cellmap.NewCache(store).Open(ctx, v.Regions, *dim, metric)
	check(err)
	holdings, err := segment.Replay(ctx, store, v.Regions, v)
	check(err)
	d, regions := &data{metric: metric}, make([]region, len(atlas.Regions))
	d.vectors = make([]float32, 0, int(v.StoredRows())**dim)
	for i, h := range holdings {
		position, cells := atlas.Locate(v.Regions[i].ID)
		if cells == 0 {
			continue
		}
		r := &regions[position]
		r.cells, r.centroids = h.Cells, h.Centres
		for row := range h.Len() {
			r.rows = append(r.rows, uint32(len(d.vectors) / *dim + row))
		}
		d.vectors = append(d.vectors, h.Vectors...)
	}
	d.loadQueries(openSource())
	return newCatalogue(d, atlas.Table, regions)
}
