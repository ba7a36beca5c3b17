package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// downAfter is how long a query node may fail, or stay unlisted after the
	// planner starts, before its regions go elsewhere. A quick restart costs less
	// than the moves would.
	downAfter = 5 * time.Second
	// loadTimeout is the deadline of a load. A node that is still at it carries on.
	loadTimeout = time.Minute
	// A node answers a Prepare within half a second, with what it has by then.
	// prepareTimeout is the deadline, and askAgain the pause if it had not all.
	prepareTimeout = 5 * time.Second
	askAgain       = 10 * time.Millisecond
)

// hosts are the query nodes that etcd lists as alive.
type hosts struct {
	all     []*host
	byAddr  map[transport.Addr]*host
	settled bool // a node that is not listed by now is down
}

type host struct {
	addr        transport.Addr
	incarnation uint64
	call        CallID    // the Prepare that it is working on, or 0
	retry       time.Time // when it may be sent the next

	prepared *view.View             // the last that it answered for, published or not
	loaded   map[view.RegionID]bool // its regions of that view that it can serve
	missing  []view.RegionID        // and the others
	headway  time.Time              // when a missing region last arrived
	serves   *view.View             // the newest published view that it has whole

	err    error     // of the last Prepare
	failed uint64    // the stamp of the last view that it failed to prepare
	since  time.Time // when it began to fail
	down   bool
}

func (p *Planner) listHosts(members []meta.Member) {
	old := p.hosts.all
	listed := map[transport.Addr]*host{}
	p.hosts.all = nil
	for _, m := range members {
		if !m.Alive || !m.Has("query") || listed[m.Addr] != nil {
			continue
		}
		h := p.hosts.byAddr[m.Addr]
		if h == nil || h.incarnation != m.Incarnation {
			h = &host{addr: m.Addr, incarnation: m.Incarnation}
		}
		p.hosts.all, listed[m.Addr] = append(p.hosts.all, h), h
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
	for _, h := range p.hosts.all {
		if down := h.err != nil && p.due(h.since.Add(downAfter)); down != h.down {
			p.log.Info("query node changed state", "node", h.addr, "down", down, "error", h.err)
			h.down = down
			p.moving.review()
		}
	}
}

// down reports whether the copies on a node count as lost.
func (p *Planner) down(addr transport.Addr) bool {
	if h := p.hosts.byAddr[addr]; h != nil {
		return h.down
	}
	return p.hosts.settled
}

// healthy returns the nodes that may be given a region.
func (p *Planner) healthy() (nodes []transport.Addr) {
	for _, h := range p.hosts.all {
		if h.err == nil {
			nodes = append(nodes, h.addr)
		}
	}
	return nodes
}

// prepare brings each node to the newest view, proposed or published. A node
// has one Prepare at a time, so a slow one skips views and builds no queue.
func (p *Planner) prepare() {
	v := cmp.Or(p.publishing.next, p.view)
	for _, h := range p.hosts.all {
		if v.Number == 0 || h.call != 0 || h.has(v) || !p.due(h.retry) {
			continue
		}
		h.call = p.call(Call{To: h.addr, Kind: protocol.KindPrepare, Request: v, Timeout: prepareTimeout}, func(reply any, err error) {
			if err == nil {
				p.observe(v, reply.(protocol.Prepared))
				err = h.note(p.now, v, reply.(protocol.Prepared))
			}
			if h.err == nil {
				h.since = p.now
			}
			h.call, h.err = 0, err
			switch {
			case err != nil:
				h.failed, h.retry = v.Stamp, p.now.Add(retryPause)
			case !h.has(v):
				h.retry = p.now.Add(askAgain)
			case p.publishing.recent(v) || v.Stamp == p.view.Stamp:
				h.serves = v
			}
		})
	}
}

// note records which regions of v the node can serve. It fails if the node has
// long made no headway with the rest.
func (h *host) note(now time.Time, v *view.View, prepared protocol.Prepared) error {
	h.prepared, h.loaded = v, map[view.RegionID]bool{}
	for _, state := range prepared.Regions {
		h.loaded[state.ID] = true
	}
	var missing []view.RegionID
	for _, r := range v.Regions {
		if slices.Contains(r.Owners, h.addr) && !h.loaded[r.ID] {
			missing = append(missing, r.ID)
		}
	}
	if len(h.missing) == 0 || slices.ContainsFunc(h.missing, func(id view.RegionID) bool { return !slices.Contains(missing, id) }) {
		h.headway = now
	}
	if h.missing = missing; now.Sub(h.headway) > loadTimeout {
		return fmt.Errorf("it has not loaded regions %v in %v", missing, loadTimeout)
	}
	return nil
}

// holds reports whether the node can serve one region of v.
func (h *host) holds(v *view.View, id view.RegionID) bool {
	return h.answered(v) && h.loaded[id]
}

// has reports whether the node can serve all its regions of v.
func (h *host) has(v *view.View) bool { return h.answered(v) && len(h.missing) == 0 }

func (h *host) answered(v *view.View) bool {
	return h != nil && h.err == nil && h.prepared != nil && h.prepared.Stamp == v.Stamp
}

// slowest returns the oldest view on which an owner of v's regions relies: v if
// they all have it, and nil if there is one of which nothing is known.
func (p *Planner) slowest(v *view.View) *view.View {
	oldest := v
	for _, r := range v.Regions {
		for _, owner := range r.Owners {
			switch h := p.hosts.byAddr[owner]; {
			case h.has(v):
			case h == nil || h.serves == nil:
				return nil
			case h.serves.Number < oldest.Number:
				oldest = h.serves
			}
		}
	}
	return oldest
}

// preload has a node load regions, which need not be in a view yet.
func (p *Planner) preload(node transport.Addr, regions []view.Region, done func(error)) CallID {
	draft := &view.View{Collection: p.collection.ID, Regions: regions}
	return p.call(Call{To: node, Kind: protocol.KindPreload, Request: draft, Timeout: loadTimeout}, func(_ any, err error) { done(err) })
}
