package planner

import (
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/view"
)

// A region that cannot be compacted stops taking rows at a limit (see view.Region.Overgrown), so that
// a job can still hold it once the trouble ends. Seals carry on, and put new rows in other regions.

// OvergrownRegion is a region that takes no more rows until it has been compacted.
type OvergrownRegion struct {
	ID    view.RegionID
	Bytes int
	Err   error // why it has not been compacted, or nil if it only has to wait its turn
}

func (p *Planner) overgrownRegions() (list []OvergrownRegion) {
	for i := range p.view.Regions {
		if r := &p.view.Regions[i]; r.Overgrown() {
			list = append(list, OvergrownRegion{r.ID, r.Size(), p.obstacleTo(*r)})
		}
	}
	return list
}

// obstacleTo returns what keeps a region from being compacted, or nil.
func (p *Planner) obstacleTo(r view.Region) error {
	switch {
	case len(p.indexers.alive) == 0:
		return errors.New("no index node is alive")
	case !p.compactions.inputs()[r.ID] && !p.hasRoom(p.compactionBytes(r)) && !p.freesRoom(r):
		return errors.New("the object store has no room to rewrite it")
	}
	return p.regions.of(r).failure
}

// dropOutdatedCompactions discards the finished compactions that began before some region became
// overgrown. Their lineages assume that every row was compared with that region's centroids. Rows
// have since been placed without regard to those, and a search that relied on the lineages could miss them.
func (p *Planner) dropOutdatedCompactions() {
	var prefixes []string
	p.compactions.all = slices.DeleteFunc(p.compactions.all, func(c *compaction) bool {
		outdated := c.ready && c.cut == nil && c.at < p.compactions.overgrownAt
		if outdated {
			p.log.Info("compacting again, since a region has become overgrown meanwhile", "region", c.input.ID)
			prefixes = append(prefixes, c.prefixes...)
		}
		return outdated
	})
	p.discardJobs(prefixes)
}
