package planner

import (
	"errors"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A region that cannot be compacted stops taking rows at a limit (see view.Region.Overgrown), so that
// a job can still hold it once the trouble ends. Seals carry on, and put new rows in other regions.

// OvergrownRegion is a region that takes no more rows until it has been compacted.
type OvergrownRegion struct {
	ID    view.RegionID
	Bytes int
	Err   error // why it has not been compacted, or nil if it only has to wait its turn
}

func (c *compactor) overgrownRegions() (list []OvergrownRegion) {
	for i := range c.view.Regions {
		if r := &c.view.Regions[i]; r.Overgrown() {
			list = append(list, OvergrownRegion{r.ID, r.Size(), c.obstacleTo(*r)})
		}
	}
	return list
}

// obstacleTo returns what keeps a region from being compacted, or nil.
func (c *compactor) obstacleTo(r view.Region) error {
	switch {
	case len(c.workers.alive) == 0:
		return errors.New("no index node is alive")
	case !c.inputs()[r.ID] && !c.hasRoom(c.compactionBytes(r)) && !c.freesRoom(r):
		return errors.New("the object store has no room to rewrite it")
	}
	return c.stats.of(r).failure
}
