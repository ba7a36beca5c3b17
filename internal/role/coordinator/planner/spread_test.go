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
