package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// Cells are drawn from one row in cellSampling, which is 64 rows for each. See journal/handoff/bulk-import.md.
	cellSampling = 4
	// groupSampleRows are sampled for each region's worth of rows, to draw the groups from.
	groupSampleRows = 128
	// A key takes keyOverhead bytes beside its text while duplicates are removed. Text is expected to average under longKey.
	keyOverhead, longKey = 200, 1024
)

// importBuild is one attempt at building an import's regions.
type importBuild struct {
	*importRun
	def    *catalog.Collection
	job    protocol.Job
	counts catalog.ImportCounts
	// asOf is the time since which takedowns count against the rows. It is hlc.Max if they have auto IDs.
	asOf hlc.Timestamp
}

// run returns regions that lack bases, IDs and owners.
func (b *importBuild) run(ctx context.Context) ([]view.Region, error) {
	splits, err := b.inspect(ctx)
	if err != nil || b.counts.Read == 0 {
		return nil, err
	}
	b.asOf, err = dataTime(b.def, splits, b.node.Net.Cluster())
	if err != nil {
		return nil, err
	}
	keyBytes := b.counts.Read * int64(keyOverhead+min(b.def.Schema.Key.MaxLength, longKey))
	buckets := max(int(keyBytes/int64(b.job.RegionBytes))+1, min(len(splits), len(b.indexNodes())))
	chunks, err := b.stage(ctx, protocol.ImportScan, len(splits), func(i int) protocol.ImportTask {
		return protocol.ImportTask{Collection: b.def, Split: splits[i], AsOf: b.asOf, Parts: buckets, OneIn: max(1, b.job.RegionRows/groupSampleRows)}
	})
	if err != nil {
		return nil, err
	}
	kept, err := b.stage(ctx, protocol.ImportDedupe, buckets, func(i int) protocol.ImportTask {
		now := failpoint.Wall()
		return protocol.ImportTask{
			Collection: b.def, Inputs: chunks.Files, Part: view.RegionID(i), Parts: buckets,
			Deletes: deletesSince(b.def, b.asOf), Expired: catalog.Remembered(hlc.At(now), b.node.State.Catalog().EffectiveHorizon(now)),
		}
	})
	b.counts.Imported, b.counts.Banned, b.counts.TakenDown = kept.Kept, kept.Banned, kept.TakenDown
	if err != nil || kept.Kept == 0 {
		return nil, err
	}
	cells, err := b.train(ctx, chunks, kept)
	if err != nil {
		return nil, err
	}
	routed, err := b.route(ctx, protocol.ImportRoute, chunks, kept, cells, 1)
	if err != nil {
		return nil, err
	}
	built, err := b.stage(ctx, protocol.ImportBuild, len(routed.Parts), func(i int) protocol.ImportTask {
		return protocol.ImportTask{Inputs: routed.Files, Part: view.RegionID(i), Centroids: []view.Region{cells[routed.Parts[i]-1]}}
	})
	if err != nil {
		return nil, err
	}
	if rows := (&view.View{Regions: built.Regions}).StoredRows(); rows != kept.Kept {
		return nil, fmt.Errorf("the regions have %d rows, and should have %d", rows, kept.Kept)
	}
	return built.Regions, nil
}

// inspect finds the input's splits, counts their rows, and gives them auto IDs if they need any.
func (b *importBuild) inspect(ctx context.Context) ([]protocol.ImportSplit, error) {
	listing, cancel := context.WithTimeout(ctx, importTaskTimeout)
	defer cancel()
	files, err := dataset.FindStored(listing, b.node.Store, b.def.ActiveImport().Paths)
	if err != nil {
		return nil, err
	}
	found, err := b.stage(ctx, protocol.ImportInspect, len(files), func(i int) protocol.ImportTask {
		return protocol.ImportTask{Collection: b.def, Split: protocol.ImportSplit{File: files[i]}}
	})
	if err != nil {
		return nil, err
	}
	for _, split := range found.Splits {
		b.counts.Read += split.Rows
		if b.counts.Read > parquetio.MaxRows {
			return nil, failure.Invalid.Errorf("the files count more than %d rows, which is the limit", int64(parquetio.MaxRows))
		}
	}
	b.progress.Rows = b.counts.Read
	if !b.def.Schema.AutoID {
		return found.Splits, nil
	}
	return found.Splits, b.updateCatalog(ctx, catalog.ImportRunning, func(c *catalog.Catalog, def *catalog.Collection) {
		next, end := c.ReserveAutoIDs(def)
		for i := range found.Splits {
			found.Splits[i].FirstAutoID = next
			next += found.Splits[i].Rows
		}
		for end < next { // Blocks that are reserved together are adjacent.
			_, end = c.ReserveAutoIDs(def)
		}
	})
}

// train returns regions that have all the collection's cells, and no rows.
func (b *importBuild) train(ctx context.Context, chunks, kept protocol.ImportResult) ([]view.Region, error) {
	if err := b.ask(ctx, func(p *planner.Planner) { b.job.CellRows = p.CellRowsFor(kept.Kept) }); err != nil {
		return nil, err
	}
	bytes := chunks.Bytes / b.counts.Read * kept.Kept
	regions := int(max(kept.Kept/int64(b.job.RegionRows), bytes/int64(b.job.RegionBytes)))
	oneIn := min(max(regions, 1), cellSampling)
	groups, err := b.stage(ctx, protocol.ImportGroup, 1, func(int) protocol.ImportTask {
		return protocol.ImportTask{Inputs: chunks.Files, Parts: regions/cellSampling + 1} // A group's sample then weighs a region.
	})
	if err != nil {
		return nil, err
	}
	sample, err := b.route(ctx, protocol.ImportSample, chunks, kept, groups.Regions, oneIn)
	if err != nil {
		return nil, err
	}
	cells, err := b.stage(ctx, protocol.ImportTrain, len(sample.Parts), func(i int) protocol.ImportTask {
		return protocol.ImportTask{Inputs: sample.Files, Part: sample.Parts[i], OneIn: oneIn}
	})
	return cells.Regions, err
}

// route numbers some regions from 1, and has one in so many of the kept rows routed to their cells.
func (b *importBuild) route(ctx context.Context, stage protocol.ImportStage, chunks, kept protocol.ImportResult, to []view.Region, oneIn int) (protocol.ImportResult, error) {
	for i := range to {
		to[i].ID, to[i].Sketch = view.RegionID(i+1), nil
	}
	return b.stage(ctx, stage, len(chunks.Files), func(i int) protocol.ImportTask {
		return protocol.ImportTask{Chunk: chunks.Files[i], Inputs: kept.Files, Part: view.RegionID(i), Centroids: to, OneIn: oneIn}
	})
}

// combine adds up a stage's results, in the order of its tasks.
func combine(results []protocol.ImportResult) (all protocol.ImportResult) {
	parts := map[view.RegionID]bool{}
	for _, r := range results {
		all.Splits = append(all.Splits, r.Splits...)
		all.Files = append(all.Files, r.Files...)
		all.Regions = append(all.Regions, r.Regions...)
		all.Bytes += r.Bytes
		all.Kept += r.Kept
		all.Banned += r.Banned
		all.TakenDown += r.TakenDown
		for _, part := range r.Parts {
			parts[part] = true
		}
	}
	all.Parts = slices.Sorted(maps.Keys(parts))
	return all
}
