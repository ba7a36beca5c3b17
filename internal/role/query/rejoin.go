package query

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// A node that stops loses its regions at once, and when it returns the views give it none. If it
// then said that it was ready, a rolling restart would go on to stop the only copy of those regions.
// So a node that has started is not ready until every region that lacks a copy has one again.
// It also waits for the damaged files that it has met to be mended, since a borrowed region is served but not durable.
const (
	// rejoinCheckEvery is the pause between looks at whether that is so.
	rejoinCheckEvery = 50 * time.Millisecond
	// rejoinPatience ends the wait if the node is given nothing to load, as when no node has memory for more copies.
	rejoinPatience = time.Minute
)

// rejoin sets s.rejoined once the wait is over. It is never cleared, since the loss of another node must not make this one unready.
func (s *Server) rejoin(ctx context.Context) {
	for busy := time.Now(); !s.checkRejoined() && wait.Sleep(ctx, rejoinCheckEvery) == nil; {
		for _, f := range s.allFollowers() {
			if f.isLoading() {
				busy = time.Now()
			}
		}
		if time.Since(busy) > rejoinPatience {
			s.rejoined.Store(true)
		}
	}
}

func (s *Server) checkRejoined() bool {
	if !s.rejoined.Load() && s.servesAll() && !s.copiesAreMissing() && !s.awaitsMending() {
		s.rejoined.Store(true)
	}
	return s.rejoined.Load()
}

// copiesAreMissing reports whether some region's only copy is on another node, and this node could hold the second.
func (s *Server) copiesAreMissing() bool {
	self, current := s.node.Net.Self(), s.node.State.Catalog()
	if s.partition != nil || slices.Contains(current.Drained, self) {
		return false
	}
	for _, c := range current.Collections {
		if s.node.State.HasLoneRegion(c.ID, self) {
			return true
		}
	}
	return false
}

func (f *follower) isLoading() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.loading) > 0 || len(f.preloads) > 0
}
