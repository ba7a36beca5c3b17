package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestDebtCountsOnlyRegionsThatAreDue(t *testing.T) {
	w := settledWorld(t)
	r := w.view().Regions[0]
	r.Rows, r.Bytes, r.AddedBytes = 1000, 1<<20, 0
	for _, quiet := range []float64{0, quietSeals + 1} {
		for replaced := 0; replaced <= 1300; replaced += 50 {
			r.Added = replaced
			stats := &region{live: r.Rows, dead: replaced}
			in := w.planner().compactor.pickerInput()
			in.regions, in.stats, in.quietSeals = []view.Region{r}, []*region{stats}, quiet
			owed, due := measureDebt(in).rows > 0, in.assess(&r, stats).score >= 1
			// A pause in the writes makes more regions due, and those are no debt.
			w.expect(owed == due || quiet > 0 && due, "with %d rows replaced, owed is %v and due is %v", replaced, owed, due)
		}
	}
}

func TestANewPlannerDoesNotTakeItsBacklogForABulkLoad(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.insert(2000, 6000)
	w.elect()
	for range 300 {
		w.run(50 * time.Millisecond)
		w.expect(!w.planner().ingest.bulkLoad(), "the backlog was taken for a bulk load")
	}

	w.probes = func(view.Region) uint64 { return 1e6 }
	w.until("it notices that the searches have stopped", 4*heatEvery, func() bool { return !w.planner().ingest.searched })
}
