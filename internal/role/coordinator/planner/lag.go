package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A view is published once every region has one loaded copy. The floor waits for the other copies,
// so that an older view can still be served if the first copy is lost. That is worth less than taking
// inserts, so an owner that lags is passed over, and one that keeps lagging gives up its regions.
// Neither can cause a wrong answer: a query node serves exactly the view that a read names, or refuses.
const (
	// floorTimeout is how long the floor waits for an owner while the logs have room to spare.
	// Old files are not deleted meanwhile. Once the logs are filling, it waits only for lateAfter.
	floorTimeout = 30 * time.Second
	// bulkLoadFloorTimeout takes the place of lateAfter in a bulk load, for an owner that answers.
	// Every copy is then somewhat behind, and the wait slows the writers to a pace that all can follow.
	bulkLoadFloorTimeout = 5 * time.Second
	// impairedAfter is how long a node may answer that it cannot load, before its regions are moved.
	impairedAfter = 2 * downAfter
	// An impaired node is given no regions for a time that doubles with each relapse, between these.
	firstProbation, longestProbation = time.Minute, 16 * time.Minute
)

// lag is how far a query node is from doing its job.
type lag struct {
	behind     time.Time     // since when it has lacked part of the newest published view, or zero
	failure    string        // why it cannot load, as it last said
	struggling time.Time     // since when each of its answers has shown a failure, or nothing loaded; or zero
	probation  time.Duration // the length of the last
	impaired   time.Time     // when that ends, or zero if it has
}

// noteStruggle looks at a node's answer to a Prepare. One that is loading for the first time, or in
// a bulk load, may have nothing to show for minutes, and counts as struggling only if it reports a failure.
func (q *queryNodes) noteStruggle(h *host, failure string) {
	h.failure = failure
	empty := len(h.loaded) == 0 && h.serves != nil && !q.ingest.bulkLoad()
	if len(h.missing) == 0 || failure == "" && !empty {
		h.struggling = time.Time{}
	} else if h.struggling.IsZero() {
		h.struggling = q.now
	}
}

// watchLag notes which nodes are behind, and which of those are impaired.
func (q *queryNodes) watchLag() {
	struggling := 0
	for _, h := range q.all {
		if q.view.Number == 0 || h.serves != nil && h.serves.Number >= q.view.Number {
			h.behind = time.Time{}
		} else if h.behind.IsZero() {
			h.behind = q.now
		}
		if !h.struggling.IsZero() {
			struggling++
		}
	}
	// If many struggle, the fault is in the store or the load, and moving regions would add to it.
	widespread := struggling > max(1, len(q.all)/3)
	for _, h := range q.all {
		if widespread && !h.struggling.IsZero() {
			h.struggling = q.now
		}
		if !h.struggling.IsZero() && !h.behind.IsZero() && q.now.Sub(h.struggling) >= impairedAfter {
			q.impair(h)
		}
		if !h.impaired.IsZero() && q.reachedOrWake(h.impaired) {
			h.impaired = time.Time{}
			q.changed = true
		}
	}
}

// impair begins a node's probation, or renews it. At most a third of the nodes are on probation. The regions
// of one may be what fills the next one's disk or memory, and so they could all end up on the last two.
func (q *queryNodes) impair(h *host) {
	if h.impaired.IsZero() {
		others := 0
		for _, other := range q.all {
			if !other.impaired.IsZero() {
				others++
			}
		}
		if others >= max(1, len(q.all)/3) {
			return
		}
		h.probation = min(max(firstProbation, 2*h.probation), longestProbation)
		q.log.Warn("query node cannot keep up, so its regions will move", "node", h.addr, "error", h.failure, "probation", h.probation.String())
		q.changed = true
	}
	h.impaired = q.now.Add(h.probation)
}

func (q *queryNodes) isImpaired(node transport.Addr) bool {
	h := q.byAddr[node]
	return h != nil && !h.impaired.IsZero()
}

// eligible returns those of some query nodes that should hold regions. Impaired and drained
// ones are left out, as long as enough remain for every copy.
func (q *queryNodes) eligible(nodes []transport.Addr) []transport.Addr {
	if slices.ContainsFunc(nodes, q.isImpaired) {
		if rest := slices.DeleteFunc(slices.Clone(nodes), q.isImpaired); len(rest) >= copies {
			nodes = rest
		}
	}
	return q.spareDrained(nodes, copies)
}

// passedOver reports whether an owner has lagged for so long that nothing should wait for it.
func (q *queryNodes) passedOver(owner transport.Addr) bool {
	h := q.byAddr[owner]
	if h == nil {
		return q.ingest.crowded // It is not listed, and will soon count as down.
	}
	timeout := floorTimeout
	if q.ingest.crowded {
		timeout = lateAfter
		if q.ingest.bulkLoad() && !h.falters(q.now) {
			timeout = bulkLoadFloorTimeout
		}
	}
	return !h.behind.IsZero() && q.now.Sub(h.behind) >= timeout
}
