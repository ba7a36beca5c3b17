package planner

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// Each worker reads the centroids of every region, and keeps a table of them current. So in a large cluster, nodes that also
	// search get jobs only until there are minWorkers workers with workerCores in all, unless the collection is being loaded.
	minWorkers, workerCores = 8, 64
	// crowdPerWorker compactions under way are a rush, as after a bulk load, in which the object store is the limit.
	crowdPerWorker = 4
	// leastShare is the fewest rows of a seal, for each query node, that are worth its
	// own requests to the object store. By default that is 66 nodes.
	leastShare = 1500
	// nodesPerCourier are sent about as many bytes as their courier reads.
	nodesPerCourier = 200
	// minWorkersToReserve leaves compaction two nodes, which is what steady churn needs of links as fast as the seals'.
	minWorkersToReserve = 3
)

// workerPool chooses index nodes for jobs.
type workerPool struct {
	*env
	calls        *dispatcher
	ingest       *ingest
	nodes        *queryNodes
	debtPressure func() float64 // see compactor.pressure
	compactions  func() int     // how many are between their start and their commit

	// Both lists have the longest known first, but are reordered so that the start of
	// alive and the end of forCouriers each span the zones.
	alive, forCouriers []transport.Addr
	known              map[transport.Addr]*indexNode
	processors         processorLoad
}

type indexNode struct {
	seniority   int
	incarnation uint64
	cores       int
	searches    bool // it is a query node or a gateway too
	warm        bool // it has finished a job, so it has the regions' centroids
}

func (w *workerPool) list(members []meta.Member) {
	w.alive = nil
	for _, m := range members {
		if !m.Serves(meta.IndexRole) {
			continue
		}
		n := cmp.Or(w.known[m.Addr], &indexNode{seniority: len(w.known)})
		n.warm = n.warm && n.incarnation == m.Incarnation
		n.incarnation, n.cores = m.Incarnation, m.Cores
		n.searches = m.Serves(meta.QueryRole) || m.Serves(meta.GatewayRole)
		w.known[m.Addr], w.alive = n, append(w.alive, m.Addr)
	}
	slices.SortFunc(w.alive, func(a, b transport.Addr) int { return cmp.Compare(w.known[a].seniority, w.known[b].seniority) })
	newestFirst := slices.Clone(w.alive)
	slices.Reverse(newestFirst)
	w.alive, w.forCouriers = w.zones.Interleave(w.alive), w.zones.Interleave(newestFirst)
	slices.Reverse(w.forCouriers)
}

// noteSuccess learns from the reply to a hedged call.
func (w *workerPool) noteSuccess(node transport.Addr, reply any) {
	switch result := reply.(type) {
	case protocol.Sealed:
		w.processors.note(w.now, node, result.Busy)
	case protocol.Compacted:
		w.processors.note(w.now, node, result.Busy)
	default:
		return
	}
	if n := w.known[node]; n != nil {
		n.warm = true
	}
}

// steady reports whether jobs are kept from most of the index nodes that also search.
func (w *workerPool) steady() bool {
	return w.nodes.large() && !w.ingest.bulkLoad()
}

// active returns the index nodes that are given jobs.
func (w *workerPool) active() []transport.Addr {
	all := w.spareDrained(w.alive, 1)
	if len(all) <= minWorkers || !w.steady() {
		return all
	}
	var active []transport.Addr
	cores, couriers := 0, w.couriers()
	for _, searches := range []bool{false, true} {
		for i, addr := range all {
			if searches && len(active) >= minWorkers && cores >= workerCores {
				return active
			}
			// Couriers are spared if there are enough others, since every view waits for them.
			if n := w.known[addr]; n.searches == searches && (i < minWorkers || !slices.Contains(couriers, addr)) {
				active, cores = append(active, addr), cores+cmp.Or(n.cores, workerCores/minWorkers)
			}
		}
	}
	return active
}

// couriers returns the index nodes that hand new deltas to the query nodes, if those are many.
// They are the newest, and they stay the same until the nodes change.
func (w *workerPool) couriers() []transport.Addr {
	hosts, all := len(w.nodes.all), w.spareDrained(w.forCouriers, 1)
	if hosts*leastShare <= w.policy.SealRows {
		return nil
	}
	return all[max(0, len(all)-2-hosts/nodesPerCourier):]
}

// compactionSlots returns how many compactions the active workers would accept at once. Each that
// is refused is offered to every node in turn.
func (w *workerPool) compactionSlots() (slots int) {
	reserved := w.reserved()
	for _, addr := range w.active() {
		if addr == reserved {
			continue
		}
		slots += min(jobsPerIndexer, cmp.Or(w.known[addr].cores*3/2, jobsPerIndexer))
	}
	return slots
}

// reserved returns the worker that is kept for seals, or "". A checkpoint or a wave
// of compactions fills a worker's link, and a large delta would take several times as long to cross it.
// Once the debt nears its limit, compaction needs every worker.
func (w *workerPool) reserved() transport.Addr {
	if !w.ingest.heavy() || !w.remoteStore() || w.ingest.bulkLoad() || w.debtPressure() >= warningPressure {
		return ""
	}
	active := w.active()
	if len(active) < minWorkersToReserve {
		return ""
	}
	return active[int(w.collection.ID)%len(active)]
}

// idlest returns the active workers, those with the fewest of our jobs first, and the reserved one last.
func (w *workerPool) idlest() []transport.Addr {
	jobs := map[transport.Addr]int{w.reserved(): len(w.calls.open) + 1}
	for _, call := range w.calls.open {
		jobs[call.to]++
	}
	return slices.SortedStableFunc(slices.Values(w.active()), func(a, b transport.Addr) int { return cmp.Compare(jobs[a], jobs[b]) })
}

// readiest is idlest for a seal, which cannot wait while a new node reads the centroids. The reserved
// worker comes first for the first job of a batch, since it has nothing else to do, and so nothing else would warm it.
func (w *workerPool) readiest(firstOfBatch bool) []transport.Addr {
	var ready, rest []transport.Addr
	steady, reserved := w.steady(), w.reserved()
	for _, addr := range w.idlest() {
		if addr == reserved && firstOfBatch {
			ready = slices.Insert(ready, 0, addr)
		} else if w.known[addr].warm || !steady {
			ready = append(ready, addr)
		} else {
			rest = append(rest, addr)
		}
	}
	return append(ready, rest...)
}

// Couriers returns the index node that hands new deltas to a query node, and a backup in
// another zone, if the query nodes are many.
func (p *Planner) Couriers(node transport.Addr) (chosen []transport.Addr) {
	couriers := p.workers.couriers()
	first := int(xxhash.Sum64String(string(node)) >> 33)
	for i := range couriers {
		chosen = append(chosen, couriers[(first+i)%len(couriers)])
	}
	return p.zones.Interleave(chosen)[:min(2, len(chosen))]
}

// job returns the common part of a new attempt at a job that began under view born.
func (w *workerPool) job(createdIn view.Number) protocol.Job {
	return protocol.Job{
		Dim: w.collection.Schema.Dim, Precision: w.collection.Schema.Precision, Metric: w.collection.Metric,
		CellRows: w.cellRows(), RegionRows: w.policy.regionRows(), RegionBytes: w.regionBytes(),
		Prefix: w.filePrefix(createdIn),
		Offer:  w.rushing() && w.remoteStore(),
	}
}

// rushing reports whether handoff should be as fast as it can, at some cost in memory:
// in a bulk load, or the crowd of compactions that follows one.
func (w *workerPool) rushing() bool {
	return w.ingest.bulkLoad() || !w.ingest.searched && w.compactions() > crowdPerWorker*len(w.active())
}

// readyIndexers returns the active workers, less those that would first have to read the regions' centroids.
func (w *workerPool) readyIndexers() []transport.Addr {
	steady := w.steady()
	return slices.DeleteFunc(w.idlest(), func(addr transport.Addr) bool { return steady && !w.known[addr].warm })
}
