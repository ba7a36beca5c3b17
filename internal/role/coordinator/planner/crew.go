package planner

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
)

const (
	// maxCrew index nodes keep up with a large collection, unless it is being loaded. More
	// would each have to read the centres of every region, a gigabyte, and keep them current.
	maxCrew = 8
	// leastShare is the fewest rows of a seal, for each query node, that are worth its
	// own requests to the object store. By default that is 66 nodes.
	leastShare = 1500
	// nodesPerCourier are sent about as many bytes as their courier reads.
	nodesPerCourier = 200
)

// indexers are the index nodes.
type indexers struct {
	// Both lists have the longest known first, but are reordered so that the start of
	// alive and the end of forCouriers each span the zones.
	alive, forCouriers []transport.Addr
	known              map[transport.Addr]*indexNode
}

type indexNode struct {
	seniority   int
	incarnation uint64
	cores       int
	seasoned    bool // it has finished a job, so it has the regions' centres
}

func (s *indexers) list(members []meta.Member, zones zone.Map) {
	s.alive = nil
	for _, m := range members {
		if !m.Serves(meta.IndexRole) {
			continue
		}
		n := cmp.Or(s.known[m.Addr], &indexNode{seniority: len(s.known)})
		n.seasoned = n.seasoned && n.incarnation == m.Incarnation
		n.incarnation, n.cores = m.Incarnation, m.Cores
		s.known[m.Addr], s.alive = n, append(s.alive, m.Addr)
	}
	slices.SortFunc(s.alive, func(a, b transport.Addr) int { return cmp.Compare(s.known[a].seniority, s.known[b].seniority) })
	newestFirst := slices.Clone(s.alive)
	slices.Reverse(newestFirst)
	s.alive, s.forCouriers = zones.Interleave(s.alive), zones.Interleave(newestFirst)
	slices.Reverse(s.forCouriers)
}

// steady reports whether jobs are kept to a few index nodes.
func (p *Planner) steady() bool { return p.large() && (!p.loading() || p.searched()) }

// crew returns the index nodes that are given jobs.
func (p *Planner) crew() []transport.Addr {
	crew := p.spareDrained(p.indexers.alive, 1)
	if len(crew) > maxCrew && p.steady() {
		return crew[:maxCrew]
	}
	return crew
}

// compactionSlots returns how many compactions the crew would accept at once. Each that
// is refused is offered to every node in turn.
func (p *Planner) compactionSlots() (slots int) {
	for _, addr := range p.crew() {
		slots += min(jobsPerIndexer, cmp.Or(p.indexers.known[addr].cores*3/2, jobsPerIndexer))
	}
	return slots
}

// idlest returns the crew, those with the fewest of our jobs first.
func (p *Planner) idlest() []transport.Addr {
	jobs := map[transport.Addr]int{}
	for _, call := range p.calls.open {
		jobs[call.to]++
	}
	return slices.SortedStableFunc(slices.Values(p.crew()), func(a, b transport.Addr) int { return cmp.Compare(jobs[a], jobs[b]) })
}

// readiest is idlest for a seal, which cannot wait while a new node reads the centres.
func (p *Planner) readiest() []transport.Addr {
	var ready, rest []transport.Addr
	steady := p.steady()
	for _, addr := range p.idlest() {
		if p.indexers.known[addr].seasoned || !steady {
			ready = append(ready, addr)
		} else {
			rest = append(rest, addr)
		}
	}
	return append(ready, rest...)
}

// Couriers returns the index node that hands new deltas to a query node, and a stand-in in
// another zone, if the query nodes are many. They are the newest, who get jobs last or
// never, and they stay the same until the nodes change.
func (p *Planner) Couriers(node transport.Addr) (chosen []transport.Addr) {
	hosts, all := len(p.hosts.all), p.spareDrained(p.indexers.forCouriers, 1)
	if hosts*leastShare <= p.policy.SealRows {
		return nil
	}
	couriers := all[max(0, len(all)-2-hosts/nodesPerCourier):]
	first := int(xxhash.Sum64String(string(node)) >> 33)
	for i := range couriers {
		chosen = append(chosen, couriers[(first+i)%len(couriers)])
	}
	return p.zones.Interleave(chosen)[:min(2, len(chosen))]
}
