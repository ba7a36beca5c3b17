package indexer

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Compact rewrites a region: it drops dead rows, draws the cells again, splits
// them if they are too many for one region, and evicts those that belong next door.
func (w *Worker) Compact(ctx context.Context, job protocol.CompactJob) (result protocol.Compacted, err error) {
	if err := failpoint.Hit("compact/before"); err != nil {
		return result, err
	}
	v := job.View
	if v == nil || v.Region(job.Input) == nil {
		return result, failure.Invalid.Errorf("the job's view has no region %d", job.Input)
	}
	input := *v.Region(job.Input)
	holding, damaged, err := w.holding(ctx, job, input)
	if err != nil {
		return result, err
	}
	others := slices.DeleteFunc(slices.Clone(v.Regions), func(r view.Region) bool { return r.ID == input.ID })
	neighbours, err := w.atlases.Open(ctx, others, job.Dim, job.Metric)
	if err != nil {
		return result, err
	}
	kept := &holding.Region
	if !input.Suits(job.Metric) {
		kept.Centres = nil
	}
	parts, evicted := redraw(job.Job, kept, neighbours)
	// Rows may have been placed without regard to a damaged region, so no centroid is traced
	// to one of those, even if this node has them in its cache.
	sound := slices.DeleteFunc(slices.Clone(v.Regions), func(r view.Region) bool {
		_, isDamaged := slices.BinarySearch(job.Damaged, r.File)
		return isDamaged
	})
	before, err := w.atlases.Open(ctx, sound, job.Dim, job.Metric)
	if err != nil {
		return result, err
	}
	result.Damaged = append(damaged, neighbours.Damaged...)
	for i, part := range parts {
		part.Lineage = ivf.Lineage{Horizon: uint32(v.LastRegion), Sibling: uint32(i), Moves: before.Table.Trace(part.Centres, job.Dim)}
	}
	remnant := &segment.Region{Block: evicted}
	remnant.Precision = job.Precision

	result.Dropped = holding.Dropped
	result.Remnant = view.Region{ID: input.ID, File: job.Prefix + ".remnant", Base: v.Frontier, Rows: remnant.Len(), Bytes: remnant.Size()}
	if err := segment.WriteBase(ctx, w.store, result.Remnant.File, remnant); err != nil {
		return result, err
	}
	if result.Regions, err = w.writeRegions(ctx, job.Job, v.Frontier, parts); err != nil {
		return result, err
	}
	return result, failpoint.Hit("compact/after")
}

// redraw returns the regions that take the place of one, and the rows left over.
func redraw(job protocol.Job, region *segment.Region, neighbours *cellmap.Atlas) (parts []*segment.Region, evicted segment.Block) {
	alone := neighbours.Table.Cells() == 0
	if !alone && totalWeight(job, region)*thinFactor < float64(job.RegionRows) {
		return nil, region.Block
	}
	job.CellRows = drawCells(job, region)
	parts = split(job, region)
	if alone {
		return parts, evicted
	}
	for _, part := range parts {
		evict(job, part, neighbours, &evicted)
	}
	return slices.DeleteFunc(parts, func(part *segment.Region) bool { return part.Len() == 0 }), evicted
}
