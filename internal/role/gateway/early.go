package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// headStart is the sealed side's first answer to a search, asked for while the
// search waited for its barrier. What a view holds does not depend on the
// snapshot, so it is what the search would have been told afterwards.
type headStart struct {
	searchPlan
	view   *heldView
	sealed sealedAnswer
	err    error
}

// acquire returns a snapshot for q, and a head start if one was worth taking.
// Between machines a barrier and a search each take several round trips.
func (c *collection) acquire(ctx context.Context, q Query) (at shardclient.Snapshot, head *headStart, err error) {
	if !q.startsEarly() {
		at, err = c.logs.Acquire(ctx, q.Freshness)
		return at, nil, err
	}
	pending := c.logs.Request(q.Freshness)
	s := search{collection: c, view: c.views()[0], request: q.Requests[0], patience: q.patience}
	head = s.startEarly(ctx, q.target())
	at, err = pending.Wait(ctx)
	return at, head, err
}

// startsEarly reports whether q must wait for a barrier, and then begins with one ask of
// a size known beforehand.
func (q Query) startsEarly() bool {
	if q.Freshness.Level != shardclient.Strong || len(q.Requests) != 1 {
		return false
	}
	r := &q.Requests[0]
	return r.Approximate() && !byKey(r.Filter) && !r.Floor.Set
}

// startEarly returns nil for a search that is too slow to gain by it.
func (s *search) startEarly(ctx context.Context, target float64) *headStart {
	s.plan(target)
	if s.pace() != quick {
		return nil
	}
	head := &headStart{view: s.view}
	if head.err = s.g.searches.Acquire(ctx); head.err == nil {
		s.hasSlot = true
		defer s.releaseSlot()
		request := s.request
		request.Collector = request.FirstAsk()
		head.sealed, head.err = s.askSealed(ctx, request)
	}
	head.searchPlan = s.searchPlan
	return head
}
