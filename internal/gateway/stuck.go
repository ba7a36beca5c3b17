package gateway

import (
	"time"

	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/view"
)

// A gateway that cannot use the object store is stuck on an old view. It goes on answering from that
// view, for which the query nodes must keep it, and its mirrors must keep every write since. When
// either costs too much it gives the view up, and says that it cannot read the collection.
const (
	// maxStuckBytes is how much the mirrors of all stuck collections may hold that the shards have trimmed.
	maxStuckBytes = 192 << 20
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

// limitBacklog bounds what the mirrors keep for a view that is stuck, and returns how many bytes that is.
func (c *collection) limitBacklog(budget int) int {
	mirrors, floors := c.logs.Mirrors(), c.logs.Floors()
	held := c.views()
	if len(held) == 0 {
		return c.backlog.limit(0, mirrors, floors, budget, time.Now())
	}
	bytes := c.backlog.limit(held[0].Frontier, mirrors, floors, budget, time.Now())
	for _, mirror := range mirrors {
		if floor, _ := mirror.Bounds(); floor > held[0].Frontier {
			held[0].givenUp.Store(true)
		}
	}
	return bytes
}

// stuck reports whether the newest view that the gateway holds is too old to be read.
func (c *collection) stuck() bool {
	held := c.views()
	return len(held) > 0 && held[0].givenUp.Load()
}
