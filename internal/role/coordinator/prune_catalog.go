package coordinator

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// pruneCatalogEvery is also the least time for which a version outlives its successor,
	// which is ample for its writer to confirm that it was published.
	pruneCatalogEvery = 15 * time.Second
	// pruneCatalogTimeout bounds one round. The next goes on from where it stopped.
	pruneCatalogTimeout = 10 * time.Minute
)

// pruneCatalog deletes old versions of the catalog. It makes no request until a whole block is due.
func (s *Server) pruneCatalog(ctx context.Context) {
	var pruned uint64 // blocks
	for {
		keep := s.node.State.Catalog().Version
		if wait.Sleep(ctx, pruneCatalogEvery) != nil {
			return
		}
		if keep/catalog.PruneBlock == pruned {
			continue
		}
		round, cancel := context.WithTimeout(ctx, pruneCatalogTimeout)
		err := s.node.State.PruneCatalog(round, keep)
		cancel()
		if err == nil {
			pruned = keep / catalog.PruneBlock
		} else if ctx.Err() == nil {
			s.node.Log.Warn("cannot prune the catalog", "error", err)
		}
	}
}
