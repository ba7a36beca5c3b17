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
	// floorPatience is how long the floor waits for an owner while the logs have room to spare.
	// Old files are not deleted meanwhile. Once the logs are filling, it waits only for lateAfter.
	floorPatience = 30 * time.Second
	// bulkLoadPatience takes the place of lateAfter in a bulk load, for an owner that answers.
	// Every copy is then somewhat behind, and the wait slows the writers to a pace that all can follow.
	bulkLoadPatience = 5 * time.Second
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
func (p *Planner) noteStruggle(h *host, failure string) {
	h.failure = failure
	empty := len(h.loaded) == 0 && h.serves != nil && !p.loading()
	if len(h.missing) == 0 || failure == "" && !empty {
		h.struggling = time.Time{}
	} else if h.struggling.IsZero() {
		h.struggling = p.now
	}
}

// watchLag notes which nodes are behind, and which of those are impaired.
func (p *Planner) watchLag() {
	struggling := 0
	for _, h := range p.hosts.all {
		if p.view.Number == 0 || h.serves != nil && h.serves.Number >= p.view.Number {
			h.behind = time.Time{}
		} else if h.behind.IsZero() {
			h.behind = p.now
		}
		if !h.struggling.IsZero() {
			struggling++
		}
	}
	// If many struggle, the fault is in the store or the load, and moving regions would add to it.
	widespread := struggling > max(1, len(p.hosts.all)/3)
	for _, h := range p.hosts.all {
		if widespread && !h.struggling.IsZero() {
			h.struggling = p.now
		}
		if !h.struggling.IsZero() && !h.behind.IsZero() && p.now.Sub(h.struggling) >= impairedAfter {
			p.impair(h)
		}
		if !h.impaired.IsZero() && p.due(h.impaired) {
			h.impaired = time.Time{}
			p.moving.review()
		}
	}
}

// impair begins a node's probation, or renews it. At most a third of the nodes are on probation. The regions
// of one may be what fills the next one's disk or memory, and so they could all end up on the last two.
func (p *Planner) impair(h *host) {
	if h.impaired.IsZero() {
		others := 0
		for _, other := range p.hosts.all {
			if !other.impaired.IsZero() {
				others++
			}
		}
		if others >= max(1, len(p.hosts.all)/3) {
			return
		}
		h.probation = min(max(firstProbation, 2*h.probation), longestProbation)
		p.log.Warn("query node cannot keep up, so its regions will move", "node", h.addr, "error", h.failure, "probation", h.probation.String())
		p.moving.review()
	}
	h.impaired = p.now.Add(h.probation)
}

func (p *Planner) isImpaired(node transport.Addr) bool {
	h := p.hosts.byAddr[node]
	return h != nil && !h.impaired.IsZero()
}

// eligible returns those of some query nodes that should hold regions. Impaired and drained
// ones are left out, as long as enough remain for every copy.
func (p *Planner) eligible(nodes []transport.Addr) []transport.Addr {
	if slices.ContainsFunc(nodes, p.isImpaired) {
		if rest := slices.DeleteFunc(slices.Clone(nodes), p.isImpaired); len(rest) >= copies {
			nodes = rest
		}
	}
	return p.spareDrained(nodes, copies)
}

// passedOver reports whether an owner has lagged for so long that nothing should wait for it.
func (p *Planner) passedOver(owner transport.Addr) bool {
	h := p.hosts.byAddr[owner]
	if h == nil {
		return p.sealing.crowded // It is not listed, and will soon count as down.
	}
	patience := floorPatience
	if p.sealing.crowded {
		patience = lateAfter
		if p.loading() && !h.falters(p.now) {
			patience = bulkLoadPatience
		}
	}
	return !h.behind.IsZero() && p.now.Sub(h.behind) >= patience
}
