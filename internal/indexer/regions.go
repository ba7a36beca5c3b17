package indexer

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/placement"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

func newBlock(rows, dim int) segment.Block {
	return segment.Block{
		Rows:  schema.Rows{Keys: make([]schema.Key, 0, rows), Vectors: make([]float32, 0, rows*dim), Attrs: make([][]byte, 0, rows)},
		Cells: make([]uint32, 0, rows),
	}
}

// drawCells clusters a region's rows, starting from the centres it has, if any.
func drawCells(job protocol.Job, region *segment.Region) {
	region.Centres, region.Cells = router.Partition(region.Vectors, job.Dim, router.Options{
		Metric: job.Metric, RowsPerCell: job.CellRows, Seed: xxhash.Sum64String(job.Prefix), Warm: region.Centres,
	})
}

// writeRegions stores some cells as the fewest regions that can hold them.
func (w *Worker) writeRegions(ctx context.Context, job protocol.Job, base hlc.Timestamp, whole *segment.Region) (regions []view.Region, err error) {
	for i, part := range split(job, whole) {
		r := view.Region{
			File: fmt.Sprintf("%s-%d.base", job.Prefix, i), Base: base, Rows: part.Len(), Bytes: part.Size(),
			Normalized: job.Metric == vector.Cosine, Sketch: placement.Sketch(middle(part, job.Dim)),
		}
		if err := segment.WriteBase(ctx, w.store, r.File, part); err != nil {
			return nil, err
		}
		regions = append(regions, r)
	}
	return regions, nil
}

// split divides cells into groups of neighbours. It leaves out empty cells.
func split(job protocol.Job, whole *segment.Region) []*segment.Region {
	if whole.Len() == 0 {
		return nil
	}
	sizes := make([]float64, len(whole.Centres)/job.Dim)
	for _, cell := range whole.Cells {
		sizes[cell]++
	}
	parts := make([]*segment.Region, (whole.Len()+job.RegionRows-1)/job.RegionRows)
	if len(parts) == 1 && !slices.Contains(sizes, 0) {
		return []*segment.Region{whole}
	}
	for i := range parts {
		parts[i] = &segment.Region{Block: newBlock(min(whole.Len(), whole.Len()/len(parts)*6/5), job.Dim)}
	}
	groups, numbers := router.Group(whole.Centres, job.Dim, sizes, len(parts)), make([]uint32, len(sizes))
	for cell, group := range groups {
		if part := parts[group]; sizes[cell] > 0 {
			numbers[cell] = uint32(len(part.Centres) / job.Dim)
			part.Centres = append(part.Centres, whole.Centres[cell*job.Dim:][:job.Dim]...)
		}
	}
	for i, cell := range whole.Cells {
		parts[groups[cell]].Add(whole.Row(i), numbers[cell])
	}
	return slices.DeleteFunc(parts, func(part *segment.Region) bool { return part.Len() == 0 })
}

// middle returns the mean of a region's centres.
func middle(region *segment.Region, dim int) []float32 {
	mean, cells := make([]float32, dim), float32(len(region.Centres)/dim)
	for i, x := range region.Centres {
		mean[i%dim] += x / cells
	}
	return mean
}
