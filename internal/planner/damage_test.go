package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/view"
)

// settledWorld has several regions and a delta, and no work left to do.
func settledWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.insert(300, 301)
	w.untilSealed(time.Minute)
	w.run(time.Minute)
	return w
}

func TestReportedFilesAreReplaced(t *testing.T) {
	for name, choose := range map[string]func(w *world) []string{
		"two bases": func(w *world) []string { return []string{w.view().Regions[0].File, w.view().Regions[1].File} },
		"a delta":   func(w *world) []string { return []string{w.view().Deltas[len(w.view().Deltas)-1].File} },
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t)
			files := choose(w)
			w.planner().Upkeep(protocol.Upkeep{Damaged: files})
			w.think(w.planner())
			w.expect(len(w.planner().Health().Damaged) == len(files), "the damage does not show")
			w.until("they are mended", damageExpiry/2, func() bool { return len(w.planner().Health().Damaged) == 0 })
			for _, file := range files {
				w.expect(!w.view().Files()[file], "the view still names %s", file)
			}
		})
	}
}

func TestAReportOfAFileThatNoViewNeedsIsIgnored(t *testing.T) {
	w := settledWorld(t)
	before := len(w.started(protocol.KindCompactJob))
	w.planner().Upkeep(protocol.Upkeep{Damaged: []string{w.published[1].Regions[0].File + ".old"}})
	w.think(w.planner())
	w.expect(len(w.planner().Health().Damaged) == 0, "it shows as damage")
	w.run(time.Minute)
	w.expect(len(w.started(protocol.KindCompactJob)) == before, "a compaction began")
}

func TestASealDoesWithoutAPublishedBaseButNotANewOne(t *testing.T) {
	w := settledWorld(t)
	published := w.view().Regions[0].File
	w.expect(w.planner().checkBases([]string{published}) == nil, "a published base stops the seal")
	w.expect(w.planner().checkBases([]string{published, published + ".new"}) != nil, "a damaged output would be published")
}

func TestASealMarksADamagedRegionUntilItIsRewritten(t *testing.T) {
	w := settledWorld(t)
	damaged := w.view().Regions[0]
	w.fails = func(c Call) bool { return c.Kind == protocol.KindCompactJob }
	w.planner().Upkeep(protocol.Upkeep{Damaged: []string{damaged.File}})
	w.insert(301, 302)
	w.untilSealed(damageExpiry / 2)
	stored, err := view.NewLedger(w.store, 1).Get(t.Context(), w.view().Number)
	w.expect(err == nil, "the view cannot be read: %v", err)
	for _, r := range stored.Regions {
		w.expect(r.Suits(w.collection.Metric) == (r.ID != damaged.ID), "region %d is marked wrongly", r.ID)
	}
	w.fails = nil
	w.elect() // The new planner has had no report.
	w.planners = w.planners[:1]
	w.flights = nil
	w.until("it is rewritten", time.Minute, func() bool { return w.view().Region(damaged.ID) == nil })
}
