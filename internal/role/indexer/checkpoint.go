package indexer

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Checkpoint writes a run and a deletion vector for each of a group of regions. It asks no
// query node for anything, so that their digests are an independent check on the result.
func (w *Worker) Checkpoint(ctx context.Context, job protocol.CheckpointJob) (result protocol.Checkpointed, err error) {
	if job.View == nil || len(job.Regions) == 0 {
		return result, failure.Invalid.Errorf("the job has no view or no regions")
	}
	regions := make([]view.Region, len(job.Regions))
	for i, id := range job.Regions {
		r := job.View.Region(id)
		if r == nil {
			return result, failure.Invalid.Errorf("the job's view has no region %d", id)
		}
		regions[i] = *r
	}
	checkpoint, summaries, err := segment.WriteCheckpoint(ctx, w.store, job.Prefix+view.CheckpointSuffix, job.View, regions)
	if err != nil {
		return result, err
	}
	result.Checkpoint = checkpoint
	for i, s := range summaries {
		result.Regions = append(result.Regions, protocol.RegionState{ID: job.Regions[i], Live: s.Live, Digest: s.Digest})
	}
	return result, failpoint.Hit("checkpoint/after")
}
