package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// viewFence is shared by one command's work on the shards of one collection, which need only one view between them.
type viewFence struct {
	mu        sync.Mutex // guards published, and is held while that is made
	published *view.View // or nil
}

// fenceViews sees that no seal from before the command is published afterwards. It would bring back rows that were given up,
// perhaps after a delete by filter had missed them. It fails if such a seal has been published since the assessment.
func (j *shardRecovery) fenceViews(ctx context.Context, a assessment) error {
	f := j.fence
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.published == nil || f.published.Frontier != a.sealed {
		v, err := planner.Fence(blob.UsingReserve(ctx), j.Store, j.State.Views(j.id.Collection), rand.Uint64())
		if errors.Is(err, blob.ErrRolledBack) {
			return nil // A coordinator cannot add to such a store's views either.
		} else if err != nil {
			return fmt.Errorf("cannot record the recovery among the collection's views: %w", err)
		}
		j.State.Published(v)
		f.published = v
	}
	if f.published.Frontier != a.sealed {
		return errors.New("its writes are still being sealed")
	}
	return nil
}
