package planner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// downAfter is how long a query node may fail, or stay unlisted after the
	// planner starts, before its regions go elsewhere. A quick restart costs less
	// than the moves would.
	downAfter = 5 * time.Second
	// silentDownAfter takes its place for a node that does not answer at all. That one may be only cut off
	// or paused, and would return with its regions loaded. A call takes 4 s to fail, so this covers a partition of 10 s.
	silentDownAfter = 9 * time.Second
	// loadTimeout is the deadline of a load. A node that is still at it carries on.
	loadTimeout = time.Minute
	// A node answers a Prepare within half a second, with what it has by then.
	// prepareTimeout is the deadline, and askAgain the pause if it had not all.
	prepareTimeout = 5 * time.Second
	askAgain       = 10 * time.Millisecond
)

// queryNodes tracks the health of the query nodes that etcd lists as alive, or that still
// answer, and brings each of them to the newest view.
type queryNodes struct {
	*env
	calls  *dispatcher
	ingest *ingest
	stats  *regionStats
	damage *damageReports

	processors processorLoad

	losses  losses
	changed bool // some node has come, gone or changed state; see takeChanged
	all     []*host
	cores   int // of them all
	byAddr  map[transport.Addr]*host
	settled bool // a node that is not listed by now is down
	cutOff  bool // see Planner.CutOff

	shared *view.View
	shares map[transport.Addr][]view.Region // shared's regions, by owner
}

// sharesOf returns v's regions by owner. A draft and the view that it becomes have the same.
func (q *queryNodes) sharesOf(v *view.View) map[transport.Addr][]view.Region {
	if q.shared == nil || q.shared.Number != v.Number || q.shared.Stamp != v.Stamp {
		q.shared, q.shares = v, view.Shares(v.Regions)
	}
	return q.shares
}

// shareOf returns v with only one node's regions.
func (q *queryNodes) shareOf(v *view.View, node transport.Addr) *view.View {
	share := *v
	share.Regions = q.sharesOf(v)[node]
	return &share
}

type host struct {
	addr        transport.Addr
	incarnation uint64
	cores       int
	call        CallID    // the Prepare that it is working on, or 0
	asked       time.Time // when that was sent
	retry       time.Time // when it may be sent the next
	rested      time.Time // when it may be given a move, after one that failed

	prepared *view.View             // the last that it answered for, published or not
	loaded   map[view.RegionID]bool // its regions of that view that it can serve
	missing  []view.RegionID        // and the others
	headway  time.Time              // when a missing region last arrived
	steps    uint64                 // of loading, as it last counted them
	serves   *view.View             // the newest published view that it has whole

	spareMemory int64           // as it last said
	lowMemory   bool            // as it last said
	images      []view.RegionID // likewise; see noteImages
	lag

	known     []*region         // of the regions in its last share
	probes    map[string]uint64 // each region's count, by file
	counted   time.Time         // when it gave them
	probeRate float64           // a second, on all its regions, up to then

	err       error     // of the last Prepare
	failed    uint64    // the stamp of the last view that it failed to prepare
	since     time.Time // when it began to fail
	silent    bool      // some Prepare since then has had no answer, not even a refusal
	down      bool
	restarted bool // it has restarted, and has had no view whole since

	unlisted bool // etcd takes it for dead
	suspect  bool // and it has not been asked since
}

func (q *queryNodes) list(members []meta.Member) {
	old := q.all
	listed := map[transport.Addr]*host{}
	q.all = nil
	for _, m := range members {
		if !m.Serves(meta.QueryRole) || listed[m.Addr] != nil {
			continue
		}
		h := q.byAddr[m.Addr]
		if h == nil || h.incarnation != m.Incarnation {
			h = &host{addr: m.Addr, incarnation: m.Incarnation, cores: m.Cores, restarted: h != nil}
		}
		q.all, listed[m.Addr], h.unlisted = append(q.all, h), h, false
	}
	// When etcd falters, hundreds of leases can lapse together. So a node that holds
	// regions is asked again, and keeps them until it fails to answer.
	for _, h := range old {
		if listed[h.addr] == nil && (h.err == nil || h.silent) && len(h.loaded) > 0 {
			h.unlisted, h.suspect = true, h.suspect || !h.unlisted
			q.all, listed[h.addr] = append(q.all, h), h
		}
	}
	q.byAddr = listed
	for _, h := range old {
		if listed[h.addr] != h {
			q.calls.cancel(h.call)
		}
	}
	if !slices.Equal(old, q.all) {
		q.changed = true
	}
}

// watch updates the state of every node.
func (q *queryNodes) watch() {
	q.watchHosts()
	q.watchLoad()
	q.watchLag()
	q.watchLosses()
}

// takeChanged reports whether the nodes that can hold regions have changed since it last ran.
func (q *queryNodes) takeChanged() bool {
	changed := q.changed
	q.changed = false
	return changed
}

// notePublished takes account of a new view, which replaced prev.
func (q *queryNodes) notePublished(prev *view.View) {
	for _, h := range q.all {
		if h.has(q.view) {
			h.serves, h.restarted = q.view, false
		}
	}
	q.stats.notePublished(prev)
	q.damage.forgetRepaired()
}

// watchHosts decides which nodes are down.
func (q *queryNodes) watchHosts() {
	if !q.settled && q.reachedOrWake(q.started.Add(downAfter)) {
		q.settled = true
		q.changed = true
	}
	q.cutOff = q.mostZonesAreSilent()
	awaited := q.awaitedHosts()
	q.all = slices.DeleteFunc(q.all, func(h *host) bool {
		gone := h.unlisted && h.err != nil && !awaited[h.addr]
		if gone {
			q.log.Info("query node is gone", "node", h.addr, "error", h.err)
			delete(q.byAddr, h.addr)
			q.calls.cancel(h.call)
			q.changed = true
		}
		return gone
	})
	for _, h := range q.all {
		// With no view to prepare, a node has no way to show that it has recovered.
		if h.err != nil && q.view.Number == 0 && q.draft == nil && q.reachedOrWake(h.retry) {
			h.err = nil
		}
		down := h.err != nil && !awaited[h.addr] && (h.down || !q.cutOff) && q.reachedOrWake(h.since.Add(downAfter))
		if down != h.down {
			q.log.Info("query node changed state", "node", h.addr, "down", down, "error", h.err)
			h.down = down
			q.changed = true
		}
	}
}

// mostZonesAreSilent counts the zones in which etcd lists query nodes as alive, and reports whether in most of them none answers.
func (q *queryNodes) mostZonesAreSilent() bool {
	if !slices.ContainsFunc(q.all, func(h *host) bool { return h.silent }) {
		return false
	}
	answers := map[string]bool{}
	for _, h := range q.all {
		if name := q.zones[h.addr]; name != "" && !h.unlisted {
			answers[name] = answers[name] || !h.silent
		}
	}
	silent := 0
	for _, answered := range answers {
		if !answered {
			silent++
		}
	}
	return silent > 1 && 2*silent > len(answers)
}

// awaitedHosts returns the silent nodes that keep their regions for now. A node is not
// waited for if one of its regions has no other owner that works.
func (q *queryNodes) awaitedHosts() map[transport.Addr]bool {
	awaited := map[transport.Addr]bool{}
	for _, h := range q.all {
		if h.err != nil && h.silent && !h.down && !q.reachedOrWake(h.since.Add(silentDownAfter)) {
			awaited[h.addr] = true
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	// What an owner has loaded is no guide here, since the view that it last prepared may replace the region.
	works := func(owner transport.Addr) bool {
		h := q.byAddr[owner]
		return h != nil && h.err == nil
	}
	for _, r := range q.view.Regions {
		if !slices.ContainsFunc(r.Owners, works) {
			for _, owner := range r.Owners {
				delete(awaited, owner)
			}
		}
	}
	return awaited
}

// lacksRoom reports whether a node should be given no copy that a region can be served without. The loss
// of one zone in three adds half to what the rest hold, and a lone copy is better than running out of memory.
func (q *queryNodes) lacksRoom(node transport.Addr) bool {
	h := q.byAddr[node]
	return h != nil && h.lowMemory && q.zones[node] != ""
}

// isSilence reports whether a call failed for lack of any answer.
func isSilence(err error) bool {
	return errors.Is(err, transport.ErrSilent) || errors.Is(err, context.DeadlineExceeded)
}

// healthy returns the nodes that may be given a region.
func (q *queryNodes) healthy() (nodes []transport.Addr) {
	for _, h := range q.all {
		if h.err == nil && !q.cutOff {
			nodes = append(nodes, h.addr)
		}
	}
	return q.eligible(nodes)
}

// standing returns the query nodes that have not been declared down, including those whose calls are failing.
func (q *queryNodes) standing() (nodes []transport.Addr) {
	for _, h := range q.all {
		if !h.down {
			nodes = append(nodes, h.addr)
		}
	}
	return nodes
}
