package indexer

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

// Seal makes a region of each shard's new rows, and one delta of all their changed keys.
func Seal(ctx context.Context, store blob.Store, job protocol.SealJob) (protocol.Sealed, error) {
	changed, regions := make([][]segment.Changed, len(job.Seals)), make([][]view.Region, len(job.Seals))
	var shards errgroup.Group
	for shard, file := range job.Seals {
		shards.Go(func() error {
			seal, err := segment.ReadSeal(ctx, store, file)
			if err == nil {
				changed[shard] = seal.Changed
				regions[shard], err = writeRegion(ctx, store, job.Job, shard, job.Through, seal.Rows)
			}
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return protocol.Sealed{}, err
	}
	delta := view.Delta{File: job.Prefix + ".delta", After: job.After, Through: job.Through}
	err := segment.WriteDelta(ctx, store, delta.File, slices.Concat(changed...), nil)
	return protocol.Sealed{Regions: slices.Concat(regions...), Delta: delta}, err
}

// Compact rewrites the inputs' live rows as one region.
func Compact(ctx context.Context, store blob.Store, job protocol.CompactJob) (result protocol.Compacted, err error) {
	if err := failpoint.Hit("compact/before"); err != nil {
		return result, err
	}
	holdings, err := segment.Replay(ctx, store, job.Inputs, job.Deltas)
	if err != nil {
		return result, err
	}
	var rows schema.Rows
	for _, h := range holdings {
		result.Dropped += h.Dropped
		rows.Keys, rows.Attrs = append(rows.Keys, h.Keys...), append(rows.Attrs, h.Attrs...)
		rows.Vectors = append(rows.Vectors, h.Vectors...)
	}
	if result.Regions, err = writeRegion(ctx, store, job.Job, job.Inputs[0].Shard, job.Frontier, rows); err != nil {
		return result, err
	}
	return result, failpoint.Hit("compact/after")
}

// writeRegion clusters rows and stores them as one region, or none if there are none.
func writeRegion(ctx context.Context, store blob.Store, job protocol.Job, shard int, base hlc.Timestamp, rows schema.Rows) ([]view.Region, error) {
	if rows.Len() == 0 {
		return nil, nil
	}
	r := view.Region{
		File: fmt.Sprintf("%s-%d.base", job.Prefix, shard), Shard: shard, Base: base,
		Rows: rows.Len(), Normalized: job.Metric == vector.Cosine,
	}
	centres, cells := router.Partition(rows.Vectors, job.Dim, router.Options{Metric: job.Metric, Seed: xxhash.Sum64String(r.File)})
	return []view.Region{r}, segment.WriteBase(ctx, store, r.File, &segment.Region{Centres: centres, Block: segment.Block{Rows: rows, Cells: cells}})
}
