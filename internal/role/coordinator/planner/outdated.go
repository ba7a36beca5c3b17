package planner

import (
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A compaction traces its new centroids to those of the view that it works from, and searches then
// assume that every row was compared with those (see ivf.Lineage). That is untrue if some region
// has stopped taking rows meanwhile, because it is damaged or overgrown. Such a compaction is outdated.

// noteClosed records that a region takes no more rows, from the draft with that frontier onward.
func (s *compactions) noteClosed(r *view.Region, frontier hlc.Timestamp) {
	if s.closed == nil {
		s.closed = map[string]hlc.Timestamp{}
	}
	s.closed[r.File] = max(s.closed[r.File], frontier)
}

// untracedFiles returns the files whose centroids a region's next compaction must not trace its own to. The
// second attempt traces to none, which widens searches but cannot be outdated. Otherwise no compaction
// would ever be committed while regions kept becoming overgrown.
func (p *Planner) untracedFiles(known *region) []string {
	files := slices.Collect(maps.Keys(p.damage))
	if known.outdated {
		for i := range p.view.Regions {
			files = append(files, p.view.Regions[i].File)
		}
	}
	return files
}

func (s *compactions) outdated(c *compaction) bool {
	for file, at := range s.closed {
		if c.at < at && !c.tracesNone && !slices.Contains(c.untraced, file) {
			return true
		}
	}
	return false
}

// settleOutdatedCompactions discards the outdated compactions that await a seal. But the outputs of a damaged
// region may be the only sound copy of its rows. Those are marked as damaged, so that their cells are never used.
func (p *Planner) settleOutdatedCompactions(next *view.View) {
	s := &p.compactions
	var prefixes []string
	s.all = slices.DeleteFunc(s.all, func(c *compaction) bool {
		if !c.ready || c.cut != nil || !s.outdated(c) {
			return false
		}
		if _, reported := p.damage[c.input.File]; reported || next.Region(c.input.ID).Damaged {
			for i := range c.outputs {
				c.outputs[i].Damaged = true
			}
			return false
		}
		p.log.Info("compacting again, since a region has become damaged or overgrown meanwhile", "region", c.input.ID)
		p.regions.of(c.input).outdated = true
		prefixes = append(prefixes, c.prefixes...)
		return true
	})
	p.discardJobs(prefixes)

	oldest := p.view.Frontier
	for _, c := range s.all {
		oldest = min(oldest, c.at)
	}
	maps.DeleteFunc(s.closed, func(_ string, at hlc.Timestamp) bool { return at <= oldest })
}
