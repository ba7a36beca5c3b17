package indexer

import (
	"context"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func newBlock(rows, dim int) (b segment.Block) {
	b.Grow(rows, dim)
	return b
}

// minCellsPerRegion keeps every cell well below a region's limit in bytes, since a split moves whole cells.
const minCellsPerRegion = 4

// drawCells clusters a region's rows, starting from the centroids it has, if any. It returns the
// mean number of rows that it aimed for in a cell, which is below the job's if the rows are very wide.
func drawCells(job protocol.Job, region *segment.Region) (cellRows int) {
	for cellRows = job.CellRows; ; cellRows /= 2 {
		region.Centres, region.Cells = ivf.Partition(region.Vectors, job.Dim, ivf.Options{
			Metric: job.Metric, RowsPerCell: cellRows, Seed: xxhash.Sum64String(job.Prefix), Warm: region.Centres,
		})
		if cellRows <= 1 || !hasOversizedCell(job, region) {
			return cellRows
		}
	}
}

// hasOversizedCell reports whether a cell of several rows is too large in bytes.
func hasOversizedCell(job protocol.Job, region *segment.Region) bool {
	bytes := make([]int, len(region.Centres)/job.Dim)
	for i, cell := range region.Cells {
		size := region.Row(i).Size()
		if bytes[cell] > 0 && bytes[cell]+size > job.RegionBytes/minCellsPerRegion {
			return true
		}
		bytes[cell] += size
	}
	return false
}

// weight returns how many of a region's RegionRows a row uses up: one, or more if it is so
// wide that the region would reach RegionBytes first.
func weight(job protocol.Job, row schema.Row) float64 {
	return max(1, float64(row.Size())*float64(job.RegionRows)/float64(job.RegionBytes))
}

func totalWeight(job protocol.Job, region *segment.Region) (total float64) {
	for i := range region.Len() {
		total += weight(job, region.Row(i))
	}
	return total
}

func cellWeights(job protocol.Job, region *segment.Region) []float64 {
	weights := make([]float64, len(region.Centres)/job.Dim)
	for i, cell := range region.Cells {
		weights[cell] += weight(job, region.Row(i))
	}
	return weights
}

// basesAtOnce files are written together, each from a copy of its rows.
const basesAtOnce = 4

// writeRegions stores the base files of new regions.
func (w *Worker) writeRegions(ctx context.Context, job protocol.Job, base hlc.Timestamp, parts []*segment.Region) (regions []view.Region, err error) {
	var writes panics.Group
	writes.SetLimit(basesAtOnce)
	for i, part := range parts {
		r := view.Region{
			File: view.BaseFile(job.Prefix, i), Base: base, Rows: part.Len(), Bytes: part.Size(),
			Normalized: job.Metric == vector.Cosine, Sketch: placement.Sketch(cellmap.Middle(part.Centres, job.Dim)),
			Lengths: view.MeasureLengths(part.Vectors, job.Dim),
		}
		part.Precision = job.Precision
		writes.Go(func() error {
			return cpu.Run(cpu.Compaction, func() error { return segment.WriteBase(ctx, w.store, r.File, part) })
		})
		regions = append(regions, r)
	}
	return regions, writes.Wait()
}

// split divides cells into the fewest groups of neighbours that each fit a region.
// The parts take over the memory of the whole.
func split(job protocol.Job, whole *segment.Region) []*segment.Region {
	parts := make([]*segment.Region, int(math.Ceil(totalWeight(job, whole)/float64(job.RegionRows))))
	if len(parts) <= 1 {
		return []*segment.Region{whole}[:len(parts)]
	}
	for i := range parts {
		parts[i] = &segment.Region{}
	}
	groups := ivf.Group(whole.Centres, job.Dim, cellWeights(job, whole), len(parts))
	numbers := make([]uint32, len(groups))
	for cell, group := range groups {
		part := parts[group]
		numbers[cell] = uint32(len(part.Centres) / job.Dim)
		part.Centres = append(part.Centres, whole.Centres[cell*job.Dim:][:job.Dim]...)
	}
	// Each part's rows are swapped into a stretch of the whole's memory, since new pages cost more than moving rows.
	starts := make([]int, len(parts)+1)
	for _, cell := range whole.Cells {
		starts[groups[cell]+1]++
	}
	for group := range parts {
		starts[group+1] += starts[group]
	}
	next := slices.Clone(starts)
	for group, part := range parts {
		for next[group] < starts[group+1] {
			belongs := groups[whole.Cells[next[group]]]
			for belongs != group && groups[whole.Cells[next[belongs]]] == belongs {
				next[belongs]++
			}
			if belongs != group {
				whole.Swap(next[group], next[belongs])
			}
			next[belongs]++
		}
		part.Block = whole.Slice(starts[group], starts[group+1])
		for i, cell := range part.Cells {
			part.Cells[i] = numbers[cell]
		}
	}
	return slices.DeleteFunc(parts, func(part *segment.Region) bool { return part.Len() == 0 })
}

// dropEmptyCells removes the cells that have no rows, and numbers the rest again.
func dropEmptyCells(region *segment.Region, dim int) {
	sizes, kept := cellSizes(region, dim), 0
	numbers := make([]uint32, len(sizes))
	for cell, size := range sizes {
		if size > 0 {
			copy(region.Centres[kept*dim:], region.Centres[cell*dim:][:dim])
			numbers[cell], kept = uint32(kept), kept+1
		}
	}
	region.Centres = region.Centres[:kept*dim]
	for i, cell := range region.Cells {
		region.Cells[i] = numbers[cell]
	}
}

func cellSizes(region *segment.Region, dim int) []float64 {
	sizes := make([]float64, len(region.Centres)/dim)
	for _, cell := range region.Cells {
		sizes[cell]++
	}
	return sizes
}
