package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxWave bounds the cuts that are indexed at once, and that one view adds. A bulk
	// load moves a wave in the time that it takes to index, load and publish one cut.
	// Three waves of the largest cuts are about what the shards may leave unsealed.
	maxWave = 16
	// cutsPerIndexer jobs of a wave take about 2 GB of a node.
	cutsPerIndexer = 3
	// regionsPerCut keeps a young collection's waves from swamping its few regions.
	regionsPerCut = 4
	// maxCarriers bounds the jobs of a wave that place remnants, about a seal's weight
	// of them each. Each must read the keys of all the cuts before it.
	maxCarriers = 10
)

// wave returns the oldest wave: cuts that are being indexed together, or whose deltas
// await one view.
func (s *sealing) wave() []*cut {
	n := 0
	for n < len(s.cuts) && s.cuts[n].first == s.cuts[0] {
		n++
	}
	return s.cuts[:n]
}

// waiting returns the cuts that are in no wave yet.
func (s *sealing) waiting() []*cut {
	n := 0
	for n < len(s.cuts) && s.cuts[n].first != nil {
		n++
	}
	return s.cuts[n:]
}

// index has index nodes turn the waiting cuts' seal files into deltas. Which regions
// there are changes only between waves, so each job can route rows to exactly the
// regions of the view that will name its delta. A wave may begin once the one before
// is in a proposed view, since it is sealed again if that view is withdrawn.
func (p *Planner) index() {
	cuts, next := p.sealing.waiting(), *p.view
	if ahead := len(p.sealing.cuts) - len(cuts); ahead > 0 {
		if !p.sealing.cuts[ahead-1].proposed || !p.rushing() {
			return
		}
		next = *p.publishing.next
	}
	if len(cuts) == 0 || len(p.indexers.alive) == 0 || !cuts[0].written() || p.outrunsCompaction() {
		return
	}
	if unwritten := slices.IndexFunc(cuts, func(c *cut) bool { return !c.written() }); unwritten >= 0 {
		cuts = cuts[:unwritten]
	}
	if len(cuts) >= floodCuts && cuts[floodCuts-1].full {
		p.sealing.flooded = p.now
	}
	cuts = cuts[:min(len(cuts), maxWave, cutsPerIndexer*len(p.crew()))]
	p.settleOutdatedCompactions(&next)
	first, load := cuts[0], 0
	for _, done := range p.compactions.all {
		if done.ready && done.cut == nil && load < min(len(cuts), maxCarriers)*p.sealBytes() {
			done.cut, first.commits, load = first, append(first.commits, done), load+p.remnantBytes(done)
		}
	}
	next.Regions = slices.Clone(next.Regions)
	first.commit(&next)
	routable := 0 // with none, the first job makes the regions that the others will need
	for _, r := range next.Regions {
		if r.Suits(p.collection.Metric) {
			routable++
		}
	}
	cuts = cuts[:min(len(cuts), max(1, routable/regionsPerCut))]
	p.indexWave(cuts, &next, min(len(cuts), maxCarriers, 1+load/p.sealBytes()))
}

// indexWave shares the remnants of the wave's compactions among its first few jobs.
func (p *Planner) indexWave(cuts []*cut, next *view.View, carriers int) {
	jobs, loads := make([]protocol.SealJob, len(cuts)), make([]int, len(cuts))
	for _, done := range cuts[0].commits {
		i := slices.Index(loads, slices.Min(loads[:carriers]))
		jobs[i].Remnants, loads[i] = append(jobs[i].Remnants, done.remnant), loads[i]+p.remnantBytes(done)
		if deltas := next.DeltasAfter(done.remnant.Base); len(deltas) > len(jobs[i].Deltas) {
			jobs[i].Deltas = deltas
		}
	}
	var earlier []string
	for i, c := range cuts {
		if jobs[i].Regions = next.Regions; len(jobs[i].Remnants) > 0 {
			jobs[i].Earlier = earlier
		}
		c.first = cuts[0]
		p.indexCut(c, jobs[i], c.bytes+2*loads[i])
		earlier = slices.Concat(earlier, c.seals)
	}
}

// remnantBytes counts the rows that a compaction evicted, and those that came too late for it.
func (p *Planner) remnantBytes(c *compaction) int {
	return c.remnant.Bytes + p.gained(c)
}

// gained returns how many bytes a compaction's input has been given since it began.
func (p *Planner) gained(c *compaction) int {
	return p.view.Region(c.input.ID).AddedBytes - c.input.AddedBytes
}

func (p *Planner) indexCut(c *cut, job protocol.SealJob, bytes int) {
	job.After, job.Through, job.Seals = c.after, c.through, c.seals
	e := &errand{
		nodes: p.readiest(), kind: protocol.KindSealJob, patience: allow(2*time.Second, 2*bytes),
		standIns: func() []transport.Addr {
			if !p.sealsAreLate() {
				return nil
			}
			return p.readyIndexers()
		},
		request: func() any {
			job.Job = p.job(c.born)
			c.prefixes = append(c.prefixes, job.Prefix)
			return job
		},
		done: func(_, reply any, err error) {
			if err == nil {
				err = p.checkBases(reply.(protocol.Sealed).Damaged)
			}
			if err != nil {
				// The wave's other jobs may have routed rows to regions whose remnants this one had.
				p.noteWriteFailure(err)
				p.sealAgain(c.first, "no index node could use the seal files", err)
				return
			}
			c.sealed, c.indexed = new(reply.(protocol.Sealed)), p.now
		},
	}
	c.sent, c.errands = p.now, append(c.errands, e)
	p.send(e)
}

// needsCut reports whether compactions are waiting for more seals than are coming.
func (p *Planner) needsCut() bool {
	waiting, load := false, 0
	for _, c := range p.compactions.all {
		if c.ready && c.cut == nil {
			waiting, load = true, load+p.remnantBytes(c)
		}
	}
	coming := len(p.sealing.waiting())
	return waiting && coming < maxCarriers && load >= coming*p.sealBytes()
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
		p.markDamaged(next, c.sealed.Damaged)
		admit(next, c.sealed.Regions)
		for _, section := range c.sealed.Sections {
			r := next.Region(section.Region)
			r.Add(section.Rows, section.Bytes)
			if r.Overgrown() {
				p.compactions.noteClosed(r, next.Frontier)
			}
		}
	}
}
