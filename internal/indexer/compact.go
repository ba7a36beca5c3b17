package indexer

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// A region is dissolved into its neighbours below 1/thinFactor of the greatest
	// size. That is far under the half that a split leaves, so neither undoes the other.
	thinFactor = 8
)

// evictMargin is how much nearer, in squared distance, a cell next door must
// be for a row to move there.
var evictMargin = float32(0.9)

// Compact rewrites a region: it drops dead rows, draws the cells again, evicts
// the rows that are nearer to another region's, and splits what is left if that
// is too much for one.
func (w *Worker) Compact(ctx context.Context, job protocol.CompactJob) (result protocol.Compacted, err error) {
	if err := failpoint.Hit("compact/before"); err != nil {
		return result, err
	}
	v := job.View
	if v == nil || v.Region(job.Input) == nil {
		return result, failure.Invalid.Errorf("the job's view has no region %d", job.Input)
	}
	input := *v.Region(job.Input)
	holdings, err := segment.Replay(ctx, w.store, []view.Region{input}, v.Deltas)
	if err != nil {
		return result, err
	}
	others := slices.DeleteFunc(slices.Clone(v.Regions), func(r view.Region) bool { return r.ID == input.ID })
	neighbours, err := w.atlases.Open(ctx, others, job.Dim, job.Metric)
	if err != nil {
		return result, err
	}
	kept := &holdings[0].Region
	if !input.Suits(job.Metric) {
		kept.Centres = nil
	}
	remnant := &segment.Region{Block: redraw(job.Job, kept, neighbours.Table)}

	result.Dropped = holdings[0].Dropped
	result.Remnant = view.Region{ID: input.ID, File: job.Prefix + ".remnant", Base: v.Frontier, Rows: remnant.Len()}
	if err := segment.WriteBase(ctx, w.store, result.Remnant.File, remnant); err != nil {
		return result, err
	}
	if result.Regions, err = w.writeRegions(ctx, job.Job, v.Frontier, kept); err != nil {
		return result, err
	}
	return result, failpoint.Hit("compact/after")
}

// redraw gives a region new cells, and takes out the rows that should leave it.
func redraw(job protocol.Job, region *segment.Region, neighbours *router.Table) (evicted segment.Block) {
	alone := neighbours.Cells() == 0
	if !alone && region.Len()*thinFactor < job.RegionRows {
		evicted, region.Block = region.Block, segment.Block{}
		return evicted
	}
	if drawCells(job, region); alone {
		return evicted
	}
	unit := make([]float32, job.Dim)
	region.Retain(func(i int) bool {
		row := region.Row(i)
		point, nextDoor := row.Vector, neighbours.Nearest(row.Vector).Distance
		if job.Metric == vector.Cosine {
			vector.Normalize(unit, point)
			point, nextDoor = unit, 2*(nextDoor+1) // from a negated cosine to a squared distance
		}
		stays := nextDoor >= evictMargin*vector.SquaredL2(point, region.Centres[int(region.Cells[i])*job.Dim:][:job.Dim])
		if !stays {
			evicted.Add(row, 0)
		}
		return stays
	})
	return evicted
}
