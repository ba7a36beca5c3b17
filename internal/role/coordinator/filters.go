package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// eraseFilters erases the filters that restored collections keep, dropped ones included, since they may quote a deleted row.
// Each goes at three quarters of the limit of erasure. The rest of the limit allows for a few failed rounds.
func (s *Server) eraseFilters(ctx context.Context, limit time.Duration) {
	defer s.unerased.Store(nil) // The next coordinator finds out for itself.
	life, pause := limit-limit/4, min(limit/16, sweepEvery)
	var firstSeen map[string]time.Time // A filter's own time is a gateway's, whose clock may be ahead.
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(blob.UsingReserve(ctx), sweepEvery)
		objects, unlisted := s.node.Store.List(round, "collections/")
		seen := map[string]time.Time{}
		err := takedown.EraseFilters(round, s.node.Store, objects, func(name string, at hlc.Timestamp) bool {
			first, known := firstSeen[name]
			if !known {
				first = time.Now()
			}
			seen[name] = first
			return max(time.Since(first), time.Since(at.Time())) >= life
		})
		cancel()
		if err != nil {
			s.unerased.CompareAndSwap(nil, &undeleted{err, time.Now()})
		} else if unlisted == nil {
			s.unerased.Store(nil)
		}
		if unlisted == nil {
			firstSeen = seen
		}
		if err := errors.Join(unlisted, err); err != nil && ctx.Err() == nil {
			s.node.Log.Warn("cannot erase the filters of deletes in restored collections", "error", err)
		}
		_ = wait.Sleep(ctx, pause)
	}
}
