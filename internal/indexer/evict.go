package indexer

import (
	"github.com/parcelbright/tidewater/internal/atlas"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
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
	// A row of any cell moves next door if a cell there is nearer by this ratio.
	evictMargin = 0.9
)

// evict takes out of a region the rows that belong in another.
func evict(job protocol.Job, region *segment.Region, neighbours *atlas.Atlas, evicted *segment.Block) {
	centre := func(cell uint32) []float32 { return region.Centres[int(cell)*job.Dim:][:job.Dim] }
	sizes, middle := cellSizes(region, job.Dim), atlas.Middle(region.Centres, job.Dim)
	outlying := make([]bool, len(sizes))
	for cell := range uint32(len(sizes)) {
		outlying[cell] = neighbours.Nearer(centre(cell), vector.SquaredL2(centre(cell), middle)) >= outlyingRank
	}
	// What the rows of each outlying cell would gain by leaving.
	gains, misplaced, point := make([]float32, len(sizes)), make([]bool, region.Len()), make([]float32, job.Dim)
	for i, cell := range region.Cells {
		if !outlying[cell] && evictMargin == 0 {
			continue
		}
		job.Metric.Place(point, region.Row(i).Vector)
		home, nextDoor := vector.SquaredL2(point, centre(cell)), neighbours.Table.Nearest(point).Distance
		if job.Metric == vector.Cosine {
			nextDoor = 2 * (nextDoor + 1) // from a negated cosine to a squared distance
		}
		gains[cell] += homesick*home - nextDoor
		misplaced[i] = nextDoor < evictMargin*home
	}

	region.Retain(func(i int) bool {
		cell := region.Cells[i]
		leaves := misplaced[i] || outlying[cell] && gains[cell] > 0 || int(sizes[cell])*thinFactor < job.CellRows
		if leaves {
			evicted.Add(region.Row(i), 0)
		}
		return !leaves
	})
	dropEmptyCells(region, job.Dim)
}
