package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Among hundreds of nodes some are always late, and a region that loses its last owner must
// be replayed from every delta, while no view can be published. So a large cluster is slower
// to believe in the losses that would cost it most.
const (
	// manyHosts makes a cluster large. It is then the store and the couriers that run short.
	manyHosts = 100
	// benefitOfDoubt outlasts the opening of hundreds of links, and the rebuilding of etcd.
	benefitOfDoubt = 20 * time.Second
	// When one owner in massLoss seems lost, the fault is likelier to be at this end.
	massLoss = 20
	// lateAfter is twice the longest that a node keeps a Prepare.
	lateAfter = time.Second
)

// losses are the owners of the published view that seem to be down.
type losses struct {
	view   *view.View
	owners []transport.Addr // all of view's
	since  map[transport.Addr]time.Time

	mass      bool // too many to believe, so far
	massUntil time.Time
}

// large reports whether there are hundreds of query nodes, or were when the view was made.
func (q *queryNodes) large() bool { return max(len(q.all), len(q.losses.owners)) > manyHosts }

func (q *queryNodes) watchLosses() {
	s := &q.losses
	if s.view != q.view {
		s.view, s.owners = q.view, q.view.Owners()
	}
	before := s.since
	s.since, s.mass = nil, false
	if !q.large() {
		return
	}
	s.since = map[transport.Addr]time.Time{}
	doubted, failing := 0, 0
	for _, owner := range s.owners {
		if q.seemsDown(owner) {
			s.since[owner] = cmp.Or(before[owner], q.now)
		} else if q.byAddr[owner].falters(q.now) {
			failing++
		}
		if q.doubted(owner) {
			doubted++
		}
	}
	// Nodes neither go nor return all at once. Those that are only failing count, so that the
	// first are not lost before the rest, and the last have some time to follow the others back.
	if (doubted+failing)*massLoss > max(len(s.owners), manyHosts) {
		s.massUntil = q.now.Add(2 * downAfter)
	}
	s.mass = doubted > 0 && !q.reachedOrWake(s.massUntil)
}

// falters reports whether a node shows any sign of trouble.
func (h *host) falters(now time.Time) bool {
	return h == nil || h.err != nil || h.unlisted || h.call != 0 && now.Sub(h.asked) > lateAfter
}

func (q *queryNodes) seemsDown(addr transport.Addr) bool {
	if h := q.byAddr[addr]; h != nil {
		return h.down
	}
	return q.settled
}

// doubted reports whether an owner has seemed down for too short a time to be sure.
func (q *queryNodes) doubted(addr transport.Addr) bool {
	since, ok := q.losses.since[addr]
	return ok && !q.reachedOrWake(since.Add(benefitOfDoubt))
}

// down reports whether the copies on a node count as lost.
func (q *queryNodes) down(addr transport.Addr) bool {
	return q.seemsDown(addr) && !(q.losses.mass && q.doubted(addr))
}

// mayLose reports whether survivors might leave out an owner. It saves asking about every region.
func (q *queryNodes) mayLose(owner transport.Addr) bool {
	h := q.byAddr[owner]
	return q.down(owner) || h != nil && h.restarted
}

// survivors returns the owners that a region keeps.
func (q *queryNodes) survivors(r *view.Region) []transport.Addr {
	lost := func(owner transport.Addr) bool { return q.down(owner) || q.forfeits(owner, r) }
	if !slices.ContainsFunc(r.Owners, lost) {
		return r.Owners
	}
	left := slices.DeleteFunc(slices.Clone(r.Owners), lost)
	if len(left) == 0 && slices.ContainsFunc(r.Owners, q.doubted) {
		return r.Owners
	}
	return left
}

// forfeits reports whether a node that has restarted loses a region to a move. It would
// hold the floor down until it had borrowed them all again, one link after another.
func (q *queryNodes) forfeits(owner transport.Addr, r *view.Region) bool {
	h := q.byAddr[owner]
	return h != nil && h.restarted && q.large() && !h.loaded[r.ID] &&
		slices.ContainsFunc(r.Owners, func(other transport.Addr) bool { return q.byAddr[other].lends(r.ID) })
}

// lends reports whether a node was last known to have a region, and to be well.
func (h *host) lends(id view.RegionID) bool { return h != nil && h.err == nil && h.loaded[id] }
