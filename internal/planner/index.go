package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/view"
)

// index has an index node turn the first cut's seal files into a delta. Only
// these jobs change which regions there are, and they run one at a time, so each
// can route rows to exactly the regions of the view that will name its delta.
func (p *Planner) index() {
	if len(p.sealing.cuts) == 0 || len(p.indexers) == 0 {
		return
	}
	c := p.sealing.cuts[0]
	if !c.written() || c.indexing {
		return
	}
	job, bytes := protocol.SealJob{After: c.after, Through: c.through, Seals: c.seals}, c.bytes
	base := c.after
	for _, done := range p.compactions.all {
		if done.ready {
			done.cut, c.commits = c, append(c.commits, done)
			job.Remnants, base = append(job.Remnants, done.remnant), min(base, done.remnant.Base)
			bytes += done.input.Bytes / 4
		}
	}
	next := *p.view
	next.Regions = slices.Clone(next.Regions)
	c.commit(&next)
	job.Regions, job.Deltas = next.Regions, next.DeltasAfter(base)
	e := &errand{
		nodes: p.idlest(), kind: protocol.KindSealJob, patience: allow(2*time.Second, 2*bytes),
		request: func() any {
			job.Job = p.job(c.born)
			return job
		},
		done: func(_, reply any, err error) {
			if err != nil {
				p.sealAgain(c, "no index node could use the seal files", err)
				return
			}
			c.sealed = new(reply.(protocol.Sealed))
		},
	}
	c.indexing, c.errands = true, append(c.errands, e)
	p.send(e)
}

// needsCut reports whether a compaction is waiting for a seal that is not coming.
func (p *Planner) needsCut() bool {
	return slices.ContainsFunc(p.compactions.all, func(c *compaction) bool { return c.ready && c.cut == nil }) &&
		!slices.ContainsFunc(p.sealing.cuts, func(c *cut) bool { return !c.indexing })
}

// commit swaps the inputs of the cut's compactions for their outputs. It gives
// the same IDs when the job is sent as when its view is drafted.
func (c *cut) commit(next *view.View) {
	for _, done := range c.commits {
		next.Regions = slices.DeleteFunc(next.Regions, func(r view.Region) bool { return r.ID == done.input.ID })
		admit(next, done.outputs)
	}
}

// admit adds regions to a draft, under new IDs.
func admit(next *view.View, regions []view.Region) {
	for _, r := range regions {
		next.LastRegion++
		r.ID = next.LastRegion
		next.Regions = append(next.Regions, r)
	}
}

func (p *Planner) sealReady() bool {
	return len(p.sealing.cuts) > 0 && p.sealing.cuts[0].sealed != nil
}

func (p *Planner) applySeal(next *view.View) {
	if !p.sealReady() {
		return
	}
	c := p.sealing.cuts[0]
	c.proposed, next.Frontier = true, c.through
	next.Deltas = append(next.Deltas, c.sealed.Delta)
	c.commit(next)
	admit(next, c.sealed.Regions)
	for _, section := range c.sealed.Sections {
		next.Region(section.Region).Added += section.Rows
	}
}
