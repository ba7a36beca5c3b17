package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestADamagedRegionIsRepairedWhateverTheBudget(t *testing.T) {
	w := searchedWorld(t, 1000)
	const limit = 4 * time.Minute
	w.planner().policy.EraseWithin = limit
	w.delete(0, 1)
	w.run(limit)
	w.expect(len(w.started(protocol.KindCompactJob)) > 0, "nothing was erased")

	damaged := w.view().Regions[0]
	w.planner().damage.report([]string{damaged.File})
	w.until("the region is rewritten", 10*time.Second, func() bool { return w.view().Region(damaged.ID) == nil })
}

func TestErasureLeavesTheBudgetForSplits(t *testing.T) {
	w := searchedWorld(t, 4000)
	const limit = 4 * time.Minute
	w.planner().policy.EraseWithin = limit
	for key := range int64(5) {
		w.delete(key, key+1)
		w.run(limit)
	}
	w.compacted = nil
	const inserted = 4000
	for key := int64(4000); key < 4000+inserted; key += 20 {
		w.insert(key, key+20)
		w.run(200 * time.Millisecond)
	}
	w.expect(w.rewrittenRows() >= inserted/2, "the collection doubled, and %d rows were rewritten", w.rewrittenRows())
}

func TestSlowedInsertsDoNotStarveTheCompactionThatTheyWaitFor(t *testing.T) {
	w := searchedWorld(t, 1000)
	for i := range w.view().Regions {
		w.view().Regions[i].AddedBytes = 100 << 20
	}
	w.delete(0, 1)
	w.until("inserts are slowed", 5*time.Second, func() bool { return w.planner().InsertLimit() > 0 })
	w.until("the idle index nodes have lifted the limit", time.Minute, func() bool { return w.planner().InsertLimit() == 0 })
}
