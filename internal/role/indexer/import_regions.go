package indexer

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// This file has the stages of a bulk import that decide where each row goes. All the cells are drawn, from
// a sample, before any row is placed. So each row is in its nearest cell of the whole collection.

const (
	// importFillPercent leaves an imported region room for the sample's error, and for some inserts.
	importFillPercent = 85
	// maxOverfill bounds the memory for one region, in regions of the greatest size, if its sample was misleading.
	maxOverfill = 8
)

// trainGroups divides vector space into groups, each small enough for one task to draw its cells. They are the cells of its one region.
func (w *Worker) trainGroups(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, err error) {
	sample, _, err := w.gatherSample(ctx, task)
	if err != nil {
		return result, err
	}
	job := task.Job
	job.CellRows = max(1, sample.Len()/task.Parts)
	drawCells(job, sample)
	result.Regions, err = w.writeRegions(ctx, job, 0, []*segment.Region{{Centres: sample.Centres}})
	return result, err
}

// gatherSample reads a task's sample. If that outweighs two regions, it keeps only one row in so many.
func (w *Worker) gatherSample(ctx context.Context, task protocol.ImportTask) (sample *segment.Region, oneIn int, err error) {
	section, random := task.Part, randomFor(task)
	if task.Stage == protocol.ImportGroup {
		section = chunkSample
	}
	sample, oneIn = &segment.Region{}, 1
	total := 0.0
	err = w.gather(ctx, task.Inputs, section, func(_ int, rows *segment.Block) error {
		for i := range rows.Len() {
			if random.IntN(oneIn) != 0 {
				continue
			}
			sample.AddCopy(rows.Row(i), 0)
			total += weight(task.Job, rows.Row(i))
			if total > float64(2*task.RegionRows) {
				sample.Retain(func(i int) bool { return i%2 == 0 })
				oneIn, total = 2*oneIn, totalWeight(task.Job, sample)
			}
		}
		return nil
	})
	return sample, oneIn, err
}

// sampleChunk sorts a sample of a chunk's rows by group.
func (w *Worker) sampleChunk(ctx context.Context, task protocol.ImportTask) (protocol.ImportResult, error) {
	routed, err := w.routeKept(ctx, task)
	if err != nil || routed[0].Len() == 0 {
		return protocol.ImportResult{}, err
	}
	sample := &routed[0].Block
	groups := numberedSections(int(slices.Max(sample.Cells)) + 1)
	for i, group := range sample.Cells {
		groups[group].Add(sample.Row(i), 0)
	}
	return w.scatter(ctx, task, groups)
}

// trainCells draws a group's cells and regions, at the scale of its sample.
func (w *Worker) trainCells(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, err error) {
	sample, thinned, err := w.gatherSample(ctx, task)
	if err != nil {
		return result, err
	}
	job, scale := task.Job, task.OneIn*thinned
	job.CellRows = max(1, job.CellRows/scale)
	job.RegionRows = max(1, job.RegionRows*importFillPercent/100/scale)
	job.RegionBytes = max(1, job.RegionBytes*importFillPercent/100/scale)
	drawCells(job, sample)
	parts := split(job, sample)
	for _, part := range parts {
		part.Block = segment.Block{}
	}
	result.Regions, err = w.writeRegions(ctx, job, 0, parts)
	return result, err
}

// routeChunk sorts a chunk's rows by region.
func (w *Worker) routeChunk(ctx context.Context, task protocol.ImportTask) (protocol.ImportResult, error) {
	sections, err := w.routeKept(ctx, task)
	if err != nil {
		return protocol.ImportResult{}, err
	}
	return w.scatter(ctx, task, sections)
}

// routeKept routes the first of a chunk's kept rows, and one in task.OneIn of the rest.
func (w *Worker) routeKept(ctx context.Context, task protocol.ImportTask) ([]segment.Section, error) {
	atlas, err := w.atlases.Open(ctx, task.Centroids, task.Dim, task.Metric)
	if err != nil {
		return nil, err
	}
	if len(atlas.Damaged) > 0 {
		return nil, &segment.DamageError{File: atlas.Damaged[0], Cause: errors.New("its centroids cannot be read")}
	}
	rows, err := w.keptRows(ctx, task)
	if err != nil {
		return nil, err
	}
	sample, random := rows[:0], randomFor(task)
	for i, row := range rows {
		if i == 0 || random.IntN(task.OneIn) == 0 {
			sample = append(sample, row)
		}
	}
	return route(atlas, sample, task.Dim, cpu.Compaction), nil
}

// buildRegion writes a region's base file.
func (w *Worker) buildRegion(ctx context.Context, task protocol.ImportTask) (result protocol.ImportResult, err error) {
	cells, err := segment.OpenBase(ctx, w.store, task.Centroids[0].File)
	if err != nil {
		return result, err
	}
	var blocks []*segment.Block
	count, bytes := 0, 0
	err = w.gather(ctx, task.Inputs, task.Centroids[0].ID, func(_ int, rows *segment.Block) error {
		blocks, count, bytes = append(blocks, rows), count+rows.Len(), bytes+rows.Size()
		if bytes > maxOverfill*task.RegionBytes {
			return failure.Invalid.Errorf("over %d rows have vectors too alike to be divided into regions; use 'tidewater import'", count)
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	region := &segment.Region{Centres: cells.Centres, Block: newBlock(count, task.Dim)}
	for _, rows := range blocks {
		for i, cell := range rows.Cells {
			region.Add(rows.Row(i), cell)
		}
	}
	dropEmptyCells(region, task.Dim)
	region.Lineage.Sibling = uint32(task.Part)
	result.Regions, err = w.writeRegions(ctx, task.Job, 0, []*segment.Region{region})
	return result, err
}
