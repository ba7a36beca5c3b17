package admin

import (
	"context"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// forceRecorder puts one command's forces in the catalog. Those that arrive
// during an update share the next, since hundreds of shards may be forced at once.
type forceRecorder struct {
	state *cluster.State

	updating sync.Mutex
	mu       sync.Mutex // guards next
	next     *forceBatch
}

type forceBatch struct {
	kept map[catalog.ShardID]hlc.Timestamp
	done bool
	err  error
}

// record calls catalog.Catalog.AddForce, and returns the collection's epoch from then on.
func (r *forceRecorder) record(ctx context.Context, id catalog.ShardID, kept hlc.Timestamp) (catalog.Epoch, error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &forceBatch{kept: map[catalog.ShardID]hlc.Timestamp{}}
	}
	batch := r.next
	batch.kept[id] = kept
	r.mu.Unlock()

	r.updating.Lock()
	defer r.updating.Unlock()
	if !batch.done {
		r.mu.Lock()
		r.next = nil
		r.mu.Unlock()
		batch.done, batch.err = true, r.state.Update(blob.UsingReserve(ctx), batch.addTo)
	}
	def := r.state.Catalog().Get(id.Collection)
	if def == nil {
		return 0, batch.err
	}
	return def.Epoch, batch.err
}

func (b *forceBatch) addTo(c *catalog.Catalog) error {
	for id, kept := range b.kept {
		if def := c.Get(id.Collection); def != nil && !def.Dropping() {
			c.AddForce(def, id.Index, kept)
		}
	}
	return nil
}
