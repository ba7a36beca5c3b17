package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// mergeFanIn deltas of one tier make one of the next. Each tier writes the
	// surviving rows once more, so it is wide: three tiers hold two hours of seals.
	mergeFanIn = 16
	// mergeBytes bounds a merge, which an index node holds in memory. Deltas of
	// which fewer than minMerge fit are large enough as they are.
	mergeBytes, minMerge = 256 << 20, 4
	// trimBelow is the share of its regions that still need a delta, below which it is rewritten without
	// the others' sections. Repeating that writes a row 2/3 of a time more, on average.
	trimBelow = 0.4
)

// merger rewrites runs of deltas as one, where writes are too light for checkpoints to keep them few.
type merger struct {
	*env
	calls        *dispatcher
	ingest       *ingest
	workers      *workerPool
	compactor    *compactor
	checkpointer *checkpointer

	deltaUse deltaUse
	merging
}

// merging is the state of the one merge of deltas that may be in progress.
type merging struct {
	running   bool
	createdIn view.Number
	merged    *view.Delta
	proposed  bool
	notBefore time.Time
	fruitless mergeSearch // the last that found nothing, which need not be repeated at every step
}

// mergeSearch is all that decides which deltas are worth merging.
type mergeSearch struct {
	view    view.Number
	settled int
	loading bool
}

// merge keeps down the number of files that it takes to load a region, and the space that they take.
func (m *merger) merge() {
	m.deltaUse.update(m.view)
	if m.running || len(m.workers.alive) == 0 || !m.reachedOrWake(m.notBefore) {
		return
	}
	search := mergeSearch{m.view.Number, len(m.settledDeltas()), m.ingest.bulkLoad()}
	if search == m.fruitless {
		return
	}
	deltas, bytes := m.mostlyObsolete()
	if deltas == nil && !m.ingest.bulkLoad() && !m.checkpointer.comesSoon() {
		deltas, bytes = m.mergeable()
	}
	if deltas == nil {
		m.fruitless = search
	}
	if deltas == nil || !m.compactor.hasRoom(bytes) {
		return
	}
	m.running, m.createdIn = true, m.currentNumber()
	regions := m.view.Regions
	m.calls.send(&hedgedCall{
		nodes: m.workers.idlest(), kind: protocol.KindMergeJob, hedgeDelay: allow(10*time.Second, 2*bytes),
		request: func() any {
			return protocol.MergeJob{Job: m.workers.job(m.createdIn), Regions: regions, Deltas: deltas}
		},
		done: func(_, reply any, err error) {
			if err != nil {
				m.log.Warn("cannot merge deltas", "error", err)
				m.merging = merging{notBefore: m.now.Add(ejectionTime)}
				return
			}
			m.merged = new(reply.(view.Delta))
		},
	})
}

// settledDeltas returns the oldest deltas, up to the first that may not be rewritten yet.
func (m *merger) settledDeltas() []view.Delta {
	// Query nodes have applied what is under the floor. And no delta may straddle
	// a compaction's time: its remnant would regain rows that its outputs have.
	// The same goes for the time of a checkpoint.
	limit := m.checkpointer.oldestSnapshot(m.compactor.oldestSnapshot(m.view.Floor))
	return m.view.Deltas[:len(m.view.Deltas)-len(m.view.DeltasAfter(limit))]
}

// lastCheckpoint returns the time of the newest checkpoint, or 0. Deltas before it are never rewritten: they
// will soon go, and no delta may straddle a checkpoint.
func (m *merger) lastCheckpoint() hlc.Timestamp {
	if all := m.view.Checkpoints; len(all) > 0 {
		return all[len(all)-1].Through
	}
	return 0
}

// deltaUse estimates how much of each delta is still needed, from how many regions have a base
// older than its end. A new coordinator starts afresh, which only puts the rewriting off.
type deltaUse struct {
	view   view.Number
	deltas []view.Delta
	// These count those regions for each of deltas: when this planner first saw it, and now.
	initial, current []int
}

func (u *deltaUse) update(v *view.View) {
	if u.view == v.Number {
		return
	}
	bases := make([]hlc.Timestamp, len(v.Regions))
	for i := range v.Regions {
		bases[i] = v.Regions[i].Base
	}
	slices.Sort(bases)
	next := deltaUse{v.Number, v.Deltas, make([]int, len(v.Deltas)), make([]int, len(v.Deltas))}
	regions, old := 0, 0
	for i := range v.Deltas {
		d := &v.Deltas[i]
		for regions < len(bases) && bases[regions] < d.Through {
			regions++
		}
		for old < len(u.deltas) && u.deltas[old].Through < d.Through {
			old++
		}
		next.initial[i], next.current[i] = regions, regions
		if old < len(u.deltas) && u.deltas[old].File == d.File {
			next.initial[i] = max(regions, u.initial[old])
		}
	}
	*u = next
}

// mostlyObsolete returns the oldest run of large deltas that are worth rewriting just to drop the
// sections of regions that have since been compacted, or nil.
func (m *merger) mostlyObsolete() (run []view.Delta, bytes int) {
	for i, d := range m.settledDeltas() {
		obsolete := d.After >= m.lastCheckpoint() && float64(m.deltaUse.current[i]) < trimBelow*float64(m.deltaUse.initial[i])
		if obsolete && d.Bytes >= m.sealBytes()/4 && (run == nil || bytes+d.Bytes <= mergeBytes) {
			run, bytes = append(run, d), bytes+d.Bytes
		} else if run != nil {
			break
		}
	}
	return run, bytes
}

// mergeable returns the oldest run of deltas that is worth merging, or nil.
func (m *merger) mergeable() (run []view.Delta, bytes int) {
	deltas := m.settledDeltas()
	for first := range deltas {
		if deltas[first].After < m.lastCheckpoint() {
			continue
		}
		bytes = 0
		for n, d := range deltas[first:] {
			if d.Tier != deltas[first].Tier || bytes+d.Bytes > mergeBytes && n < minMerge {
				break
			}
			if bytes+d.Bytes > mergeBytes {
				return deltas[first : first+n], bytes
			}
			bytes += d.Bytes
			if n+1 == mergeFanIn {
				return deltas[first : first+n+1], bytes
			}
		}
	}
	return nil, 0
}

// applyEdit swaps the merged delta for those of its inputs that are still needed.
func (m *merger) applyEdit(next *view.View) bool {
	if m.merged == nil {
		return false
	}
	m.proposed = true
	input := func(d view.Delta) bool { return d.After >= m.merged.After && d.Through <= m.merged.Through }
	if first := slices.IndexFunc(next.Deltas, input); first >= 0 {
		next.Deltas = slices.Insert(slices.DeleteFunc(next.Deltas, input), first, *m.merged)
	}
	return true
}

func (m *merger) hasEdit() bool { return m.merged != nil }

func (m *merger) editPublished() { m.editWithdrawn(nil) }

func (m *merger) editWithdrawn(error) {
	if m.proposed {
		m.merging = merging{}
	}
}

func (m *merger) oldestWork(limit view.Number) view.Number {
	if m.running && !m.proposed {
		return min(limit, m.createdIn)
	}
	return limit
}
