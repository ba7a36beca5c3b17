package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// maxWave bounds the cuts that are indexed at once, and that one view adds. A bulk
	// load moves a wave in the time that it takes to index, load and publish one cut.
	// Two waves of the largest cuts are about what eight shards may leave unsealed.
	maxWave = 12
	// regionsPerCut keeps a young collection's waves from swamping its few regions.
	regionsPerCut = 4
	// maxRerouted bounds the bytes that regions gain while they are being compacted.
	// One seal job must hold them all, and route them a second time.
	maxRerouted = 160 << 20
)

// wave returns the cuts that are being indexed, or whose deltas await a view.
func (s *sealing) wave() []*cut {
	n := 0
	for n < len(s.cuts) && s.cuts[n].indexing {
		n++
	}
	return s.cuts[:n]
}

// index has index nodes turn the first cuts' seal files into deltas. Only a wave's
// first job changes which regions there are, and waves run one at a time, so each
// job can route rows to exactly the regions of the view that will name its delta.
func (p *Planner) index() {
	cuts := p.sealing.cuts
	if len(cuts) == 0 || len(p.indexers) == 0 || !cuts[0].written() || cuts[0].indexing || p.outrunsCompaction() {
		return
	}
	first := cuts[0]
	job, bytes, base := protocol.SealJob{}, first.bytes, first.after
	for _, done := range p.compactions.all {
		if done.ready {
			done.cut, first.commits = first, append(first.commits, done)
			job.Remnants, base = append(job.Remnants, done.remnant), min(base, done.remnant.Base)
			bytes += done.input.Bytes / 4
		}
	}
	next := *p.view
	next.Regions = slices.Clone(next.Regions)
	first.commit(&next)
	job.Regions, job.Deltas = next.Regions, next.DeltasAfter(base)
	p.indexCut(first, job, bytes)
	routable := 0 // with none, the first job makes the regions that the others will need
	for _, r := range next.Regions {
		if r.Suits(p.collection.Metric) {
			routable++
		}
	}
	for _, c := range cuts[1:min(len(cuts), maxWave, 2*len(p.indexers), max(1, routable/regionsPerCut))] {
		if c.written() { // only the last can be unwritten
			p.indexCut(c, protocol.SealJob{Regions: next.Regions}, c.bytes)
		}
	}
}

// outrunsCompaction reports whether the next wave should wait until it can commit
// a compaction. The shards' backlogs then fill, and slow the writers down.
func (p *Planner) outrunsCompaction() bool {
	gained := 0
	for _, c := range p.compactions.all {
		if c.ready {
			return false
		}
		gained += p.view.Region(c.input.ID).Added - c.input.Added
	}
	return gained*4*p.collection.Schema.Dim > maxRerouted
}

func (p *Planner) indexCut(c *cut, job protocol.SealJob, bytes int) {
	job.After, job.Through, job.Seals = c.after, c.through, c.seals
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
	wave := p.sealing.wave()
	return len(wave) > 0 && !slices.ContainsFunc(wave, func(c *cut) bool { return c.sealed == nil })
}

func (p *Planner) applySeal(next *view.View) {
	if !p.sealReady() {
		return
	}
	for _, c := range p.sealing.wave() {
		c.proposed, next.Frontier = true, c.through
		next.Deltas = append(next.Deltas, c.sealed.Delta)
		c.commit(next)
		admit(next, c.sealed.Regions)
		for _, section := range c.sealed.Sections {
			next.Region(section.Region).Added += section.Rows
		}
	}
}
