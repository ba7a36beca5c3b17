package serving

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A gateway that cannot use the object store is stuck on an old view. It goes on answering from that
// view, for which the query nodes must keep it, and its mirrors must keep every write since. When
// either costs too much it gives the view up, and says that it cannot read the collection. If no other gateway is
// up to date, it gets new views through other nodes instead: see followByProxy.
const (
	// maxStuckBytes is how much the mirrors of all stuck collections may hold that the shards have trimmed.
	maxStuckBytes = 192 << 20
	// maxLastResortBytes takes its place while no other gateway is up to date, so that clients have nowhere else to go.
	maxLastResortBytes = 1 << 30
	// stuckCheckEvery is the pause between checks of the views that are stuck.
	stuckCheckEvery = 500 * time.Millisecond
	// stuckAfter is far longer than it takes to open a view, even in a bulk load.
	stuckAfter = 5 * time.Second
	// recoveryGrace is how long a gateway gets to open a view once a long outage of the store has ended.
	recoveryGrace = 30 * time.Second
)

// viewLease decides whether the query nodes should keep a gateway's newest view.
type viewLease struct {
	announced view.Number // the highest heard of
	outdated  time.Time   // when a newer view was first announced, or zero
	ends      time.Time   // or zero
}

// wanted reports whether the gateway has for some time been unable to adopt a view that it has heard of.
// Query nodes get views from the meta nodes, and would stop serving the only one that this gateway has.
//
// A lease keeps deleted rows in the store, so it ends if views are still being published after
// maxLongRead. While none are, the store may be down for everybody, and no gateway could do better.
func (l *viewLease) wanted(held, announced view.Number, now time.Time) bool {
	if announced <= held {
		return false
	}
	if l.outdated.IsZero() {
		l.outdated = now
	}
	if announced > l.announced && l.ends.IsZero() && now.Sub(l.outdated) >= maxLongRead {
		l.ends = now.Add(recoveryGrace)
	}
	l.announced = announced
	return now.Sub(l.outdated) > longReadAfter && !l.ended(now)
}

func (l *viewLease) ended(now time.Time) bool { return !l.ends.IsZero() && now.After(l.ends) }

// backlogWatch notes for how long the shards have been trimmed past a gateway's newest view.
type backlogWatch struct {
	frontier hlc.Timestamp // of that view
	since    time.Time     // or zero
}

// limit trims the mirrors to their shards' floors, if the view with that frontier is stuck and needs more
// than budget bytes below them. It returns how many such bytes are left.
func (w *backlogWatch) limit(frontier hlc.Timestamp, mirrors []*growing.Segment, floors []hlc.Timestamp, budget int, now time.Time) (bytes int) {
	passed := false
	for _, floor := range floors {
		passed = passed || floor > frontier
	}
	if !passed || frontier != w.frontier {
		*w = backlogWatch{frontier: frontier}
	}
	if passed && w.since.IsZero() {
		w.since = now
	}
	if !passed || now.Sub(w.since) < stuckAfter {
		return 0
	}
	for i, floor := range floors {
		bytes += bytesBetween(mirrors[i:i+1], frontier, floor)
	}
	if bytes <= budget {
		return bytes
	}
	for i, floor := range floors {
		mirrors[i].Trim(floor)
	}
	return 0
}

// limitBacklog bounds what the mirrors keep for a view that is stuck, and takes that from the budget.
func (c *Collection) limitBacklog(budget *memoryBudget) {
	mirrors, floors, now := c.logs.Mirrors(), c.logs.Floors(), time.Now()
	held := c.views()
	if len(held) == 0 {
		budget.stuck -= c.backlog.limit(0, mirrors, floors, budget.stuck, now)
		return
	}
	newest, left := held[0], &budget.lastResort
	if newest.dispensable.Load() {
		left = &budget.stuck
	}
	*left -= c.backlog.limit(newest.Frontier, mirrors, floors, *left, now)
	// The shards' floors show a newer view even to a gateway that hears no announcements.
	if !c.backlog.since.IsZero() && now.Sub(c.backlog.since) > longReadAfter {
		newest.outdated.Store(true)
	}
	for _, mirror := range mirrors {
		if floor, _ := mirror.Bounds(); floor > newest.Frontier {
			newest.givenUp.Store(true)
		}
	}
}

// stuck reports whether the newest view that the gateway holds is too old to be read.
func (c *Collection) stuck() bool {
	held := c.views()
	return len(held) > 0 && (held[0].givenUp.Load() || held[0].unserved.Load())
}

// needsNewer reports whether the gateway has been unable to replace the view in good time.
func (v *heldView) needsNewer() bool { return v.outdated.Load() || v.givenUp.Load() }

// watchStuckViews finds out, until ctx ends, whether each outdated view can still be read, and whether
// another gateway has a better one. It sends nothing while all is well.
func (h *Host) watchStuckViews(ctx context.Context) {
	for wait.Sleep(ctx, stuckCheckEvery) == nil {
		open := *h.open.Load()
		var ids []catalog.ID
		var views []*heldView
		for id, c := range open {
			if held := c.views(); len(held) > 0 && held[0].needsNewer() {
				ids, views = append(ids, id), append(views, held[0])
			}
		}
		peers := h.OtherGateways
		if h.HasReplica() {
			peers = h.otherReplicas
		}
		elsewhere := askNodes(ctx, h.Net, peers(), protocol.UpToDateMethod, ids)
		for i, v := range views {
			v.dispensable.Store(slices.Contains(elsewhere, ids[i]))
			c := open[ids[i]]
			if !v.dispensable.Load() && (!h.State.Follows(ids[i]) || c.openError.Load() != nil) {
				c.proxied.Store(true)
			}
		}
		if rand.IntN(max(h.fanout.Gateways(), 1)) >= testersAtOnce {
			continue
		}
		_ = admission.Each(ctx, len(views), adoptionsAtOnce, func(ctx context.Context, i int) error {
			if views[i].givenUp.Load() {
				return nil
			}
			// A node that refuses a view has dropped it or restarted. One that does not answer may be
			// down for every gateway, and then is no reason to turn clients away from this one.
			err := open[ids[i]].testRead(ctx)
			views[i].unserved.Store(errors.Is(err, failure.NotServed) || fanout.Retryable(err) && views[i].dispensable.Load())
			return nil
		})
	}
}

// serveUpToDate handles protocol.KindUpToDate.
func (r *registry) serveUpToDate(_ context.Context, ids []catalog.ID) ([]catalog.ID, error) {
	open := *r.open.Load()
	return slices.DeleteFunc(ids, func(id catalog.ID) bool {
		return !open[id].available() || open[id].views()[0].outdated.Load() || open[id].proxied.Load()
	}), nil
}
