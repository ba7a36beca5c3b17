package planner

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// prepare brings each node to the newest view, proposed or published. A node
// has one Prepare at a time, so a slow one skips views and builds no queue.
func (p *Planner) prepare() {
	v := cmp.Or(p.publishing.next, p.view)
	for _, h := range p.hosts.all {
		if v.Number == 0 || h.call != 0 || h.has(v) && !h.suspect && !p.wantsHeat(h) || !p.due(h.retry) {
			continue
		}
		h.suspect, h.asked = false, p.now
		share := p.hosts.shareOf(v, h.addr)
		h.call = p.call(Call{To: h.addr, Kind: protocol.KindPrepare, Request: share, Timeout: prepareTimeout}, func(reply any, err error) {
			if err == nil {
				p.observe(h, v, share, reply.(protocol.Prepared))
				p.noteFailedLoads(share, reply.(protocol.Prepared))
				p.excuse(h, v, reply.(protocol.Prepared))
				err = h.note(p.now, share, reply.(protocol.Prepared))
				p.noteStruggle(h, reply.(protocol.Prepared).Failure)
				if err != nil && !h.behind.IsZero() {
					p.impair(h) // It would otherwise seem well again as soon as it had lost its regions.
				}
			} else {
				h.struggling, h.failure = time.Time{}, ""
			}
			if h.err == nil {
				h.since = p.now
			}
			h.call, h.err = 0, err
			h.silent = err != nil && (h.silent || isSilence(err))
			switch {
			case err != nil:
				h.failed, h.retry = v.Stamp, p.now.Add(retryPause)
			case !h.has(v):
				h.retry = p.now.Add(askAgain)
			case p.publishing.recent(v) || v.Stamp == p.view.Stamp:
				h.serves, h.reborn = v, false
			}
		})
	}
}

// excuse counts any step of a long load as headway, while the node lacks a region that
// no other has either. When a whole cluster starts, they all take minutes, and the first
// to finish must not be given the regions of all the rest.
func (p *Planner) excuse(h *host, v *view.View, prepared protocol.Prepared) {
	unserved := func(id view.RegionID) bool {
		r := v.Region(id)
		return r != nil && !slices.ContainsFunc(r.Owners, func(o transport.Addr) bool { return p.hosts.byAddr[o].lends(id) })
	}
	if prepared.Steps != h.steps && slices.ContainsFunc(h.missing, unserved) {
		h.headway = p.now
	}
}

// note records which regions of its share, v, the node can serve. It fails if
// the node has long made no headway with the rest.
func (h *host) note(now time.Time, v *view.View, prepared protocol.Prepared) error {
	h.prepared, h.loaded = v, make(map[view.RegionID]bool, len(prepared.Regions))
	for _, state := range prepared.Regions {
		h.loaded[state.ID] = true
	}
	var missing []view.RegionID
	for _, r := range v.Regions {
		if !h.loaded[r.ID] {
			missing = append(missing, r.ID)
		}
	}
	// A missing region that has been compacted or moved away counts only if the node has been loading.
	working := prepared.Steps != h.steps
	arrived := func(id view.RegionID) bool { return h.loaded[id] || working && !slices.Contains(missing, id) }
	if len(h.missing) == 0 || len(missing) == 0 || slices.ContainsFunc(h.missing, arrived) {
		h.headway = now
	}
	h.missing, h.steps = missing, prepared.Steps
	if now.Sub(h.headway) > loadTimeout {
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

// slowest returns the oldest view on which any of v's owners relies: v if they all have it,
// and nil if there is one of which nothing is known. It ignores those that are passed over.
func (p *Planner) slowest(v *view.View, owners iter.Seq[transport.Addr]) *view.View {
	oldest := v
	for owner := range owners {
		switch h := p.hosts.byAddr[owner]; {
		case h.has(v) || p.passedOver(owner):
		case h == nil || h.serves == nil:
			return nil
		case h.serves.Number < oldest.Number:
			oldest = h.serves
		}
	}
	return oldest
}

// preload has a node load regions, which need not be in a view yet. If they are
// moving, a published view lists them, and otherwise that number is 0.
func (p *Planner) preload(node transport.Addr, moving view.Number, regions []view.Region, done func(error)) CallID {
	draft := &view.View{Collection: p.collection.ID, Number: moving, Regions: regions}
	return p.call(Call{To: node, Kind: protocol.KindPreload, Request: draft, Timeout: loadTimeout}, func(_ any, err error) { done(err) })
}
