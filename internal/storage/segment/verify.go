package segment

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// VerifyStored reads what a load of a region needs from its base file and its checkpoints.
func VerifyStored(ctx context.Context, store blob.Store, r view.Region, v *view.View) error {
	stored, err := OpenStored(ctx, store, []view.Region{r}, v.Checkpoints)
	if err != nil {
		return err
	}
	return stored[0].Stream(ctx, stored[0].Dead(), func(*Block, []Origin) error { return nil })
}

// VerifyShares reads what a load of some regions needs from the deltas of v.
func VerifyShares(ctx context.Context, store blob.Store, regions []view.Region, v *view.View) error {
	starts, lowest := map[view.RegionID]hlc.Timestamp{}, hlc.Max
	for _, r := range regions {
		start := r.Base
		for _, run := range view.Runs(v.Checkpoints, r.ID) {
			start = run.Through
		}
		starts[r.ID], lowest = start, min(lowest, start)
	}
	read := func(ctx context.Context, delta view.Delta) (*Share, error) {
		return ReadShare(ctx, store, delta.File, func(id view.RegionID) bool {
			start, wanted := starts[id]
			return wanted && start < delta.Through
		})
	}
	return Ahead(ctx, v.DeltasAfter(lowest), spansAtOnce, read, func(_ view.Delta, _ *Share, err error) error { return err })
}
