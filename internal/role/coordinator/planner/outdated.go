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
func (c *compactor) noteClosed(r *view.Region, frontier hlc.Timestamp) {
	if c.closed == nil {
		c.closed = map[string]hlc.Timestamp{}
	}
	c.closed[r.File] = max(c.closed[r.File], frontier)
}

// untracedFiles returns the files whose centroids a region's next compaction must not trace its own to. The
// second attempt traces to none, which widens searches but cannot be outdated. Otherwise no compaction
// would ever be committed while regions kept becoming overgrown.
func (c *compactor) untracedFiles(known *region) []string {
	files := slices.Collect(maps.Keys(c.damage.byFile))
	if known.outdated {
		for i := range c.view.Regions {
			files = append(files, c.view.Regions[i].File)
		}
	}
	return files
}

func (c *compactor) outdated(task *compaction) bool {
	for file, at := range c.closed {
		if task.at < at && !task.tracesNone && !slices.Contains(task.untraced, file) {
			return true
		}
	}
	return false
}

// settleOutdated discards the outdated compactions that await a seal. But the outputs of a damaged
// region may be the only sound copy of its rows. Those are marked as damaged, so that their cells are never used.
func (c *compactor) settleOutdated(next *view.View) {
	var prefixes []string
	c.all = slices.DeleteFunc(c.all, func(task *compaction) bool {
		if !task.awaitsSeal() || !c.outdated(task) {
			return false
		}
		if _, reported := c.damage.byFile[task.input.File]; reported || next.Region(task.input.ID).Damaged {
			for i := range task.outputs {
				task.outputs[i].Damaged = true
			}
			return false
		}
		c.log.Info("compacting again, since a region has become damaged or overgrown meanwhile", "region", task.input.ID)
		c.stats.of(task.input).outdated = true
		prefixes = append(prefixes, task.prefixes...)
		return true
	})
	c.gc.discardJobs(prefixes)

	oldest := c.oldestSnapshot(c.view.Frontier)
	maps.DeleteFunc(c.closed, func(_ string, at hlc.Timestamp) bool { return at <= oldest })
}

// markDamaged marks the regions of a draft whose base files a seal could not read, or any node has reported. Some
// of the seal's rows may belong in their cells and yet lie elsewhere, where a search that used those cells would not look.
func (c *compactor) markDamaged(next *view.View, unread []string) {
	if len(c.damage.byFile) == 0 && len(unread) == 0 {
		return
	}
	for i := range next.Regions {
		r := &next.Regions[i]
		_, reported := c.damage.byFile[r.File]
		if !r.Damaged && (reported || slices.Contains(unread, r.File)) {
			r.Damaged = true
			c.noteClosed(r, next.Frontier)
		}
	}
}
