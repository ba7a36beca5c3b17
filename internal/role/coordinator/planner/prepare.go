package planner

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// prepare brings each node to a view, proposed or published. A node
// has one Prepare at a time, so a slow one skips views and builds no queue.
func (q *queryNodes) prepare(v *view.View) {
	for _, h := range q.all {
		if v.Number == 0 || h.call != 0 || h.has(v) && !h.suspect && !q.wantsHeat(h) || !q.reachedOrWake(h.retry) {
			continue
		}
		h.suspect, h.asked = false, q.now
		share := q.shareOf(v, h.addr)
		h.call = q.calls.call(Call{To: h.addr, Kind: protocol.KindPrepare, Request: share, Timeout: prepareTimeout}, func(reply any, err error) {
			if err == nil {
				q.observe(h, v, share, reply.(protocol.Prepared))
				q.noteImages(h, reply.(protocol.Prepared).Images)
				q.damage.noteFailedLoads(share, reply.(protocol.Prepared))
				q.excuse(h, v, reply.(protocol.Prepared))
				err = h.note(q.now, share, reply.(protocol.Prepared))
				q.noteStruggle(h, reply.(protocol.Prepared).Failure)
				if err != nil && !h.behind.IsZero() {
					q.impair(h) // It would otherwise seem well again as soon as it had lost its regions.
				}
			} else {
				h.struggling, h.failure = time.Time{}, ""
			}
			if h.err == nil {
				h.since = q.now
			}
			h.call, h.err = 0, err
			h.silent = err != nil && (h.silent || isSilence(err))
			switch {
			case err != nil:
				h.failed, h.retry = v.Stamp, q.now.Add(retryPause)
			case !h.has(v):
				h.retry = q.now.Add(askAgain)
			case q.recent(v) || v.Stamp == q.view.Stamp:
				h.serves, h.restarted = v, false
			}
		})
	}
}

// excuse counts any step of a long load as headway, while the node lacks a region that
// no other has either. When a whole cluster starts, they all take minutes, and the first
// to finish must not be given the regions of all the rest.
func (q *queryNodes) excuse(h *host, v *view.View, prepared protocol.Prepared) {
	unserved := func(id view.RegionID) bool {
		r := v.Region(id)
		return r != nil && !slices.ContainsFunc(r.Owners, func(o transport.Addr) bool { return q.byAddr[o].lends(id) })
	}
	if prepared.Steps != h.steps && slices.ContainsFunc(h.missing, unserved) {
		h.headway = q.now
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
func (q *queryNodes) slowest(v *view.View, owners iter.Seq[transport.Addr]) *view.View {
	oldest := v
	for owner := range owners {
		switch h := q.byAddr[owner]; {
		case h.has(v) || q.passedOver(owner):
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
func (q *queryNodes) preload(node transport.Addr, moving view.Number, regions []view.Region, done func(error)) CallID {
	draft := &view.View{Collection: q.collection.ID, Number: moving, Regions: regions}
	return q.calls.call(Call{To: node, Kind: protocol.KindPreload, Request: draft, Timeout: loadTimeout}, func(_ any, err error) { done(err) })
}

// unservable returns the first region of v that no owner has loaded or is still loading, or nil.
// It runs at every step while a view is prepared, so it looks only at the shares of nodes that have failed.
func (q *queryNodes) unservable(v *view.View) (first *view.Region) {
	for owner, share := range q.sharesOf(v) {
		if h := q.byAddr[owner]; h != nil && h.failed != v.Stamp {
			continue
		}
		for i := range share {
			loaded, loading := q.copiesOf(v, share[i])
			if !loaded && !loading && (first == nil || share[i].ID < first.ID) {
				first = &share[i]
			}
		}
	}
	return first
}

// coverage reports whether every region of v has a loaded copy, and if so whether any copy is still
// loading. Only a node that lacks some of its share can make either answer differ from the usual.
func (q *queryNodes) coverage(v *view.View) (covered, waiting bool) {
	for owner, share := range q.sharesOf(v) {
		if q.byAddr[owner].has(v) {
			continue
		}
		for _, r := range share {
			loaded, loading := q.copiesOf(v, r)
			if !loaded {
				return false, false
			}
			waiting = waiting || loading
		}
	}
	return true, waiting
}

// copiesOf reports whether an owner has loaded r, and whether one is still loading it.
func (q *queryNodes) copiesOf(v *view.View, r view.Region) (loaded, loading bool) {
	for _, owner := range r.Owners {
		if h := q.byAddr[owner]; h.holds(v, r.ID) {
			loaded = true
		} else if h != nil && h.failed != v.Stamp {
			loading = true
		}
	}
	return loaded, loading
}
