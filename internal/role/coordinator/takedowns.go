package coordinator

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/horizon"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// mergeTakedowns merges the small files that each seal adds to the record of takedowns.
// It runs apart from expireRecords, so that a long round does not hold up the horizon's clock.
func (s *Server) mergeTakedowns(ctx context.Context) {
	horizon.EveryStep(ctx, s.horizon, func(keep time.Duration) {
		round, cancel := context.WithTimeout(blob.Gently(ctx), expiryTimeout)
		defer cancel()
		if err := takedown.Merge(round, s.node.Store, keep/4, s.publishedThrough()); err != nil && ctx.Err() == nil {
			s.node.Log.Warn("cannot merge the record of takedowns", "error", err)
		}
	})
}

// publishedThrough returns a function that says up to when a collection's seals are final, as of now.
func (s *Server) publishedThrough() func(collection uint64) hlc.Timestamp {
	c, now := s.node.State.Catalog(), hlc.At(time.Now())
	frontiers := s.frontiers(c)
	return func(collection uint64) hlc.Timestamp {
		frontier, live := frontiers[catalog.ID(collection)]
		if !live && collection <= c.Version { // It has been dropped.
			return now
		}
		return frontier
	}
}

// frontiers returns the frontier of each of a catalog's collections, or 0 if its view is not known.
func (s *Server) frontiers(c *catalog.Catalog) map[catalog.ID]hlc.Timestamp {
	frontiers := map[catalog.ID]hlc.Timestamp{}
	for _, def := range c.Collections {
		frontiers[def.ID] = 0
		if v := s.node.State.View(def.ID); v != nil {
			frontiers[def.ID] = v.Frontier
		}
	}
	return frontiers
}
