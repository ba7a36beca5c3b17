package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// mergeFanIn deltas of one tier make one of the next. Each tier writes the
	// surviving rows once more, so it is wide: three tiers hold two hours of seals.
	mergeFanIn = 16
	// mergeBytes bounds a merge, which an index node holds in memory. Deltas of
	// which fewer than minMerge fit are large enough as they are.
	mergeBytes, minMerge = 256 << 20, 4
)

// merging is the state of the one merge of deltas that may be in progress.
type merging struct {
	running   bool
	born      view.Number
	merged    *view.Delta
	proposed  bool
	notBefore time.Time
}

// merge keeps down the number of files that it takes to load a region.
func (p *Planner) merge() {
	m := &p.merging
	if m.running || len(p.indexers.alive) == 0 || p.loading() || !p.due(m.notBefore) {
		return
	}
	deltas, bytes := p.mergeable()
	if deltas == nil || !p.hasRoom(bytes) {
		return
	}
	m.running, m.born = true, p.birth()
	regions := p.view.Regions
	p.send(&errand{
		nodes: p.idlest(), kind: protocol.KindMergeJob, patience: allow(10*time.Second, 2*bytes),
		request: func() any { return protocol.MergeJob{Job: p.job(m.born), Regions: regions, Deltas: deltas} },
		done: func(_, reply any, err error) {
			if err != nil {
				p.log.Warn("cannot merge deltas", "error", err)
				*m = merging{notBefore: p.now.Add(shunTime)}
				return
			}
			m.merged = new(reply.(view.Delta))
		},
	})
}

// mergeable returns the oldest run of deltas that is worth merging, or nil.
func (p *Planner) mergeable() (run []view.Delta, bytes int) {
	// Query nodes have applied what is under the floor. And no delta may straddle
	// a compaction's time: its remnant would regain rows that its outputs have.
	limit := p.view.Floor
	for _, c := range p.compactions.all {
		limit = min(limit, c.at)
	}
	deltas := p.view.Deltas[:len(p.view.Deltas)-len(p.view.DeltasAfter(limit))]
	for first := range deltas {
		bytes = 0
		for n, d := range deltas[first:] {
			if d.Tier != deltas[first].Tier || bytes+d.Bytes > mergeBytes && n < minMerge {
				break
			}
			if bytes+d.Bytes > mergeBytes {
				return deltas[first : first+n], bytes
			}
			if bytes += d.Bytes; n+1 == mergeFanIn {
				return deltas[first : first+n+1], bytes
			}
		}
	}
	return nil, 0
}

// applyMerge swaps the merged delta for those of its inputs that are still needed.
func (p *Planner) applyMerge(next *view.View) {
	m := &p.merging
	if m.merged == nil {
		return
	}
	m.proposed = true
	input := func(d view.Delta) bool { return d.After >= m.merged.After && d.Through <= m.merged.Through }
	if first := slices.IndexFunc(next.Deltas, input); first >= 0 {
		next.Deltas = slices.Insert(slices.DeleteFunc(next.Deltas, input), first, *m.merged)
	}
}
