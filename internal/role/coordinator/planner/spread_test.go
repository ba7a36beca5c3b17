package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestRegionsWrittenTogetherAreNotRewrittenInAWave(t *testing.T) {
	w := newWorld(t, 1)
	rows := int64(3000)
	w.fill(rows)
	w.run(time.Minute)
	ask := protocol.Upkeep{Compact: w.clock}
	w.until("all are rewritten", time.Minute, func() bool { return w.planner().Upkeep(ask).Compacted })
	w.run(time.Minute)

	var rates []float64 // rows rewritten for each row inserted, while the collection grows by a fifth
	for range 6 {
		began, jobs := rows, len(w.started(protocol.KindCompactJob))
		for ; rows < began*6/5; rows += 60 {
			w.insert(rows, rows+60)
			w.untilSealed(2 * time.Second)
		}
		rewritten := 0
		for _, call := range w.started(protocol.KindCompactJob)[jobs:] {
			job := call.Request.(protocol.CompactJob)
			input := job.View.Region(job.Input)
			rewritten += input.Rows + input.Added
		}
		rates = append(rates, float64(rewritten)/float64(rows-began))
	}
	t.Logf("rewritten for each row inserted: %.2f", rates)
	if slices.Min(rates) < 1 || slices.Max(rates) > 2.5*slices.Min(rates) {
		t.Errorf("compaction was uneven: %.2f", rates)
	}
}

func TestALoadIsSplitUpAlthoughWritesNeverPause(t *testing.T) {
	w, key := newWorld(t, 1), int64(0)
	write := func(seconds int, rows int64) {
		for range seconds {
			w.insert(key, key+rows)
			key += rows
			w.run(time.Second)
		}
	}
	overfull := func() (regions int) {
		for _, r := range w.view().Regions {
			if r.Added > w.policy.cellRows() && float64(r.Added) > 1.5*addedWhenQuiet*float64(r.Rows) {
				regions++
			}
		}
		return regions
	}
	write(15, 100)
	w.expect(overfull() > 2, "set-up: the load left %d regions overfull", overfull())
	write(25, 1)
	w.expect(overfull() == 0, "%d regions are still overfull", overfull())
}
