package indexer

import (
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

const (
	// A region is dissolved into its neighbours below 1/thinFactor of the greatest
	// size. That is far under the half that a split leaves, so neither undoes the
	// other. A cell is dissolved below the same share of the mean.
	thinFactor = 8
	// A cell is outlying if this many other regions have their middles nearer to
	// it than its own has. Queries near it may then never open its region.
	outlyingRank = 2
	// An outlying cell stays if its rows would be this many times farther, in
	// squared distance, from the cells next door. It is then a burst or a new
	// category, which needs cells of its own wherever they are.
	homesick = 2
	// rounding is the share of a vector's squared length within which distances
	// are noise. Without it, regions would pass identical rows round for ever.
	rounding = 1e-6
	// rowsAhead is how many rows the prefetches run ahead of the work.
	rowsAhead = 2
)

// evict takes out of a region the rows that have a nearer cell next door, and
// those of its thin and outlying cells. See journal/handoff/deletes-and-compaction.md.
func evict(job protocol.Job, region *segment.Region, neighbours *cellmap.Atlas, evicted *segment.Block) {
	centre := func(cell uint32) []float32 { return region.Centres[int(cell)*job.Dim:][:job.Dim] }
	sizes, point := cellSizes(region, job.Dim), make([]float32, job.Dim)
	misplaced, ties := make([]bool, region.Len()), make([]float32, len(sizes))
	var around ivf.Neighbourhood
	for cell, rows := range rowsByCell(region, len(sizes)) {
		around.Reset(neighbours.Table, centre(uint32(cell)))
		for n, i := range rows {
			if n+rowsAhead < len(rows) {
				kernel.Prefetch(region.Row(rows[n+rowsAhead]).Vector)
			}
			job.Metric.Place(point, region.Row(i).Vector)
			home, nextDoor := vector.SquaredL2(point, centre(uint32(cell))), around.Distance(point)+rounding*vector.Dot(point, point)
			misplaced[i], ties[cell] = nextDoor < home, ties[cell]+nextDoor-homesick*home
		}
	}
	middle, dissolved := cellmap.Middle(region.Centres, job.Dim), make([]bool, len(sizes))
	for cell := range uint32(len(sizes)) {
		outlying := neighbours.Nearer(centre(cell), vector.SquaredL2(centre(cell), middle)) >= outlyingRank
		dissolved[cell] = outlying && ties[cell] < 0 || int(sizes[cell])*thinFactor < job.CellRows
	}
	region.Retain(func(i int) bool {
		leaves := misplaced[i] || dissolved[region.Cells[i]]
		if leaves {
			evicted.Add(region.Row(i), 0)
		}
		return !leaves
	})
	dropEmptyCells(region, job.Dim)
}

func rowsByCell(region *segment.Region, cells int) [][]int {
	rows := make([][]int, cells)
	for i, cell := range region.Cells {
		rows[cell] = append(rows[cell], i)
	}
	return rows
}
