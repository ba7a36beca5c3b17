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
	// or paused, and would return with its regions loaded. A call takes 4 s to fail, so this covers a cut of 10 s.
	silentDownAfter = 9 * time.Second
	// loadTimeout is the deadline of a load. A node that is still at it carries on.
	loadTimeout = time.Minute
	// A node answers a Prepare within half a second, with what it has by then.
	// prepareTimeout is the deadline, and askAgain the pause if it had not all.
	prepareTimeout = 5 * time.Second
	askAgain       = 10 * time.Millisecond
)

// hosts are the query nodes that etcd lists as alive, or that still answer.
type hosts struct {
	all     []*host
	byAddr  map[transport.Addr]*host
	settled bool // a node that is not listed by now is down
	cutOff  bool // see Planner.CutOff

	shared *view.View
	shares map[transport.Addr][]view.Region // shared's regions, by owner
}

// sharesOf returns v's regions by owner. A draft and the view that it becomes have the same.
func (s *hosts) sharesOf(v *view.View) map[transport.Addr][]view.Region {
	if s.shared == nil || s.shared.Number != v.Number || s.shared.Stamp != v.Stamp {
		s.shared, s.shares = v, view.Shares(v.Regions)
	}
	return s.shares
}

// shareOf returns v with only one node's regions.
func (s *hosts) shareOf(v *view.View, node transport.Addr) *view.View {
	share := *v
	share.Regions = s.sharesOf(v)[node]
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

	lowMemory bool // as it last said
	lag

	known   []*region         // of the regions in its last share
	probes  map[string]uint64 // each region's count, by file
	counted time.Time         // when it gave them

	err    error     // of the last Prepare
	failed uint64    // the stamp of the last view that it failed to prepare
	since  time.Time // when it began to fail
	silent bool      // some Prepare since then has had no answer, not even a refusal
	down   bool
	reborn bool // it has restarted, and has had no view whole since

	unlisted bool // etcd takes it for dead
	suspect  bool // and it has not been asked since
}

func (p *Planner) listHosts(members []meta.Member) {
	old := p.hosts.all
	listed := map[transport.Addr]*host{}
	p.hosts.all = nil
	for _, m := range members {
		if !m.Serves(meta.QueryRole) || listed[m.Addr] != nil {
			continue
		}
		h := p.hosts.byAddr[m.Addr]
		if h == nil || h.incarnation != m.Incarnation {
			h = &host{addr: m.Addr, incarnation: m.Incarnation, cores: m.Cores, reborn: h != nil}
		}
		p.hosts.all, listed[m.Addr], h.unlisted = append(p.hosts.all, h), h, false
	}
	// When etcd falters, hundreds of leases can lapse together. So a node that holds
	// regions is asked again, and keeps them until it fails to answer.
	for _, h := range old {
		if listed[h.addr] == nil && (h.err == nil || h.silent) && len(h.loaded) > 0 {
			h.unlisted, h.suspect = true, h.suspect || !h.unlisted
			p.hosts.all, listed[h.addr] = append(p.hosts.all, h), h
		}
	}
	p.hosts.byAddr = listed
	for _, h := range old {
		if listed[h.addr] != h {
			p.cancel(h.call)
		}
	}
	if !slices.Equal(old, p.hosts.all) {
		p.moving.review()
	}
}

// watchHosts decides which nodes are down.
func (p *Planner) watchHosts() {
	if !p.hosts.settled && p.due(p.started.Add(downAfter)) {
		p.hosts.settled = true
		p.moving.review()
	}
	p.hosts.cutOff = p.mostZonesAreSilent()
	awaited := p.awaitedHosts()
	p.hosts.all = slices.DeleteFunc(p.hosts.all, func(h *host) bool {
		gone := h.unlisted && h.err != nil && !awaited[h.addr]
		if gone {
			p.log.Info("query node is gone", "node", h.addr, "error", h.err)
			delete(p.hosts.byAddr, h.addr)
			p.cancel(h.call)
			p.moving.review()
		}
		return gone
	})
	for _, h := range p.hosts.all {
		// With no view to prepare, a node has no way to show that it has recovered.
		if h.err != nil && p.view.Number == 0 && p.publishing.next == nil && p.due(h.retry) {
			h.err = nil
		}
		down := h.err != nil && !awaited[h.addr] && (h.down || !p.hosts.cutOff) && p.due(h.since.Add(downAfter))
		if down != h.down {
			p.log.Info("query node changed state", "node", h.addr, "down", down, "error", h.err)
			h.down = down
			p.moving.review()
		}
	}
}

// CutOff reports whether the planner seems to be on the smaller side of a partition between zones,
// although etcd has yet to depose it. It then gives up on no node and proposes no view, since it would
// move every region to its own zone, where most gateways cannot reach them. Another node should coordinate.
func (p *Planner) CutOff() bool { return p.hosts.cutOff }

// mostZonesAreSilent counts the zones in which etcd lists query nodes as alive, and reports whether in most of them none answers.
func (p *Planner) mostZonesAreSilent() bool {
	if !slices.ContainsFunc(p.hosts.all, func(h *host) bool { return h.silent }) {
		return false
	}
	answers := map[string]bool{}
	for _, h := range p.hosts.all {
		if name := p.zones[h.addr]; name != "" && !h.unlisted {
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
func (p *Planner) awaitedHosts() map[transport.Addr]bool {
	awaited := map[transport.Addr]bool{}
	for _, h := range p.hosts.all {
		if h.err != nil && h.silent && !h.down && !p.due(h.since.Add(silentDownAfter)) {
			awaited[h.addr] = true
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	// What an owner has loaded is no guide here, since the view that it last prepared may replace the region.
	works := func(owner transport.Addr) bool {
		h := p.hosts.byAddr[owner]
		return h != nil && h.err == nil
	}
	for _, r := range p.view.Regions {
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
func (p *Planner) lacksRoom(node transport.Addr) bool {
	h := p.hosts.byAddr[node]
	return h != nil && h.lowMemory && p.zones[node] != ""
}

// isSilence reports whether a call failed for lack of any answer.
func isSilence(err error) bool {
	return errors.Is(err, transport.ErrSilent) || errors.Is(err, context.DeadlineExceeded)
}

// healthy returns the nodes that may be given a region.
func (p *Planner) healthy() (nodes []transport.Addr) {
	for _, h := range p.hosts.all {
		if h.err == nil && !p.hosts.cutOff {
			nodes = append(nodes, h.addr)
		}
	}
	return p.eligible(nodes)
}
