package planner

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Fence publishes a view that changes nothing, and returns it. No view that was drafted before can then be
// published, even if its put is already on its way. Fence fails with blob.ErrRolledBack if the newest
// view has gone from the store, or is one that Resume would undo. A later view would hide that.
func Fence(ctx context.Context, store blob.Store, views *view.Ledger, stamp uint64) (*view.View, error) {
	for {
		latest, err := views.Latest(ctx)
		if err != nil {
			return nil, err
		}
		switch prev, err := revertTarget(ctx, store, views, latest, nil); {
		case err != nil:
			return nil, err
		case prev != nil:
			return nil, fmt.Errorf("%w: view %d lacks some of its new files", blob.ErrRolledBack, latest.Number)
		}
		next := *latest
		next.Number, next.Stamp = latest.Number+1, stamp
		if err := views.Publish(ctx, latest, &next); !errors.Is(err, blob.ErrExists) {
			return &next, err
		}
	}
}
