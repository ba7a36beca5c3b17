package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// compactions is how often every row is routed afresh and every region then
// clustered again, to come near the state of a cluster that has run for a while.
const compactions = 3

// catalogue is the data, indexed.
type catalogue struct {
	*data
	table   *ivf.Table
	indexes []*rabitq.Index
}

// region is some rows and their cells.
type region struct {
	rows      []uint32
	cells     []uint32
	centroids []float32
}

func buildCatalogue(d *data) *catalogue {
	// Each row's region and cell. The centroids follow from those.
	places := cached(fmt.Sprintf("cells-%v-%d-%d.u32", d.metric, *rowsPerCell, *regionRows), d.cluster)
	regions := make([]region, slices.Max(places[:*rows])+1)
	for row, r := range places[:*rows] {
		regions[r].rows, regions[r].cells = append(regions[r].rows, uint32(row)), append(regions[r].cells, places[*rows+row])
	}
	parallel(len(regions), func(r int) { regions[r].findCentres(d) })

	return newCatalogue(d, d.tableOf(regions), regions)
}

func newCatalogue(d *data, table *ivf.Table, regions []region) *catalogue {
	c := &catalogue{data: d, table: table, indexes: make([]*rabitq.Index, len(regions))}
	spent := parallel(len(regions), func(r int) { c.indexes[r] = regions[r].encode(d) })
	var bytes int64
	for _, x := range c.indexes {
		bytes += x.Bytes()
	}
	fmt.Printf("%d rows, %d cells, %d regions; a row takes %.1f bytes and %.2f µs to fetch and encode\n",
		*rows, c.table.Cells(), len(regions), float64(bytes)/float64(*rows), perRow(spent))
	return c
}

func perRow(spent time.Duration) float64 { return spent.Seconds() * 1e6 / float64(*rows) }

// cluster begins with one cell a region, drawn from a sample of the rows.
func (d *data) cluster() []uint32 {
	const sampling = 20
	coarse, _ := ivf.Partition(d.vectors[:*rows/sampling**dim], *dim,
		ivf.Options{Metric: d.metric, RowsPerCell: *regionRows / sampling})
	var regions []region
	for centroid := range slices.Chunk(coarse, *dim) {
		regions = append(regions, region{centroids: centroid})
	}
	places := make([]uint32, 2**rows)
	for range 1 + compactions {
		table := d.tableOf(regions)
		routing := parallel(*rows, func(i int) { places[i] = uint32(table.Nearest(d.row(i)).Region) })
		for r := range regions {
			regions[r].rows = nil
		}
		for row, r := range places[:*rows] {
			regions[r].rows = append(regions[r].rows, uint32(row))
		}
		clustering := parallel(len(regions), func(r int) { regions[r].partition(d) })
		fmt.Printf("a row takes %.1f µs to route and %.1f µs to cluster\n", perRow(routing), perRow(clustering))
	}
	for _, r := range regions {
		for i, row := range r.rows {
			places[*rows+int(row)] = r.cells[i]
		}
	}
	return places
}

func (d *data) tableOf(regions []region) *ivf.Table {
	pieces := make([]*ivf.RegionCentroids, len(regions))
	parallel(len(regions), func(r int) { pieces[r] = ivf.NewRegionCentroids(*dim, regions[r].centroids) })
	return ivf.NewTable(d.metric, pieces)
}

func (r *region) partition(d *data) {
	vectors := make([]float32, 0, len(r.rows)**dim)
	for _, row := range r.rows {
		vectors = append(vectors, d.row(int(row))...)
	}
	r.centroids, r.cells = ivf.Partition(vectors, *dim, ivf.Options{Metric: d.metric, RowsPerCell: *rowsPerCell, Warm: r.centroids})
}

func (r *region) members() (byCell [][]uint32) {
	for i, c := range r.cells {
		for int(c) >= len(byCell) {
			byCell = append(byCell, nil)
		}
		byCell[c] = append(byCell[c], r.rows[i])
	}
	return byCell
}

func (r *region) findCentres(d *data) {
	placed := make([]float32, *dim)
	for _, members := range r.members() {
		centroid := make([]float32, *dim)
		for _, row := range members {
			d.metric.Place(placed, d.row(int(row)))
			for j, x := range placed {
				centroid[j] += x / float32(len(members))
			}
		}
		r.centroids = append(r.centroids, centroid...)
	}
}

func (r *region) encode(d *data) *rabitq.Index {
	x := rabitq.New(d.metric, *dim, r.centroids)
	for c, members := range r.members() {
		for _, row := range members {
			x.Add(c, row, d.row(int(row)))
		}
	}
	return x
}
