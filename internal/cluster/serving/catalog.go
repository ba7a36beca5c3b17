package serving

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// RefreshTimeout is how long a change of catalog waits for any one node or read.
	RefreshTimeout = time.Second
	// catalogReadTimeout bounds a read of the catalog that a call cannot do without.
	catalogReadTimeout = 5 * time.Second
)

// Refresh reads the catalog now.
func (r *registry) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogReadTimeout)
	defer cancel()
	if err := r.State.Refresh(ctx); err != nil {
		return failure.Unavailable.Errorf("cannot read the catalog: %v", err)
	}
	return nil
}

// Superseded reports whether the logs have told this gateway of a later epoch than def's.
func (r *registry) Superseded(def *catalog.Collection) bool {
	c := (*r.open.Load())[def.ID]
	return c != nil && c.Logs.Epoch() > def.Epoch
}

// Clock returns the present time, or that of the collection's logs if they are ahead of this gateway's clock.
func (r *registry) Clock(def *catalog.Collection) hlc.Timestamp {
	return max(hlc.At(time.Now()), r.LogTime(def))
}

// LogTime returns the latest time that a collection's logs have shown to this node, or zero.
func (r *registry) LogTime(def *catalog.Collection) (at hlc.Timestamp) {
	if c := (*r.open.Load())[def.ID]; c != nil {
		if c.remote != nil {
			return c.remote.Clock()
		}
		for _, mirror := range c.logs.Mirrors() {
			_, newest := mirror.Bounds()
			at = max(at, newest)
		}
	}
	return at
}
