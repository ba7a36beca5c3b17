package planner

import (
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/disk"
	"github.com/parcelbright/tidewater/internal/protocol"
)

func TestCompactionWaitsForRoomInTheStore(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.planner().SetStoreSpace(disk.Space{Total: 1 << 30})
	before := len(w.started(protocol.KindCompactJob))
	w.delete(0, 100)
	w.untilSealed(time.Minute)
	w.run(time.Minute)
	w.expect(len(w.started(protocol.KindCompactJob)) == before, "a compaction began with no room for its output")
	w.planner().SetStoreSpace(disk.Unlimited)
	w.until("compaction begins", time.Minute, func() bool { return len(w.started(protocol.KindCompactJob)) > before })
}

func TestARegionCanBeRewrittenOnADiskThatRefusesInserts(t *testing.T) {
	p := newWorld(t, 1).planner()
	p.policy = DefaultPolicy
	for _, total := range []int64{100 << 20, 1 << 30, 1 << 40} {
		full := disk.Space{Total: total}
		full.Free = full.Reserve()
		p.SetStoreSpace(full)
		if size := p.job(1).RegionBytes; !p.hasRoom((1 + copies) * 2 * size) {
			t.Errorf("a disk of %d bytes has no room to rewrite a region of twice %d", total, size)
		}
	}
}

func TestSealsThatKeepFailingBackOff(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	before := len(w.started(protocol.KindSealJob))
	w.fails = func(c Call) bool { return c.Kind == protocol.KindSealJob }
	w.delete(0, 10)
	w.run(time.Minute)
	attempts, indexers := len(w.started(protocol.KindSealJob))-before, len(w.planner().indexers.alive)
	w.expect(attempts > 0 && attempts <= indexers*(5+int(time.Minute/maxBackoff)), "%d seal jobs began in a minute", attempts)
	w.fails = nil
	w.untilSealed(2 * maxBackoff)
}

func TestEmptiedRegionsAreDroppedFromAStoreThatIsNearlyFull(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.planner().SetStoreSpace(disk.Space{Total: 1 << 30, Free: 1 << 20})
	w.delete(0, 300)
	w.until("no row is stored", time.Minute, func() bool { return w.view().StoredRows() == 0 })
}

func TestSealsThatKeepFailingLeaveNoFilesAndHoldBackCompactions(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.delete(0, 150)
	w.untilSealed(time.Minute)
	w.fails = func(c Call) bool { return c.Kind == protocol.KindSealJob }
	w.insert(300, 310)
	w.until("it gives up its compactions", time.Minute, func() bool { return w.planner().cannotWrite() && len(w.planner().compactions.all) == 0 })
	compactions := w.started(protocol.KindCompactJob)
	w.run(time.Minute)
	w.expect(len(w.started(protocol.KindCompactJob)) == len(compactions), "a compaction began that no seal could commit")
	for _, file := range w.files() {
		w.expect(!strings.HasSuffix(file, ".base") || w.view().Files()[file], "%s is left", file)
	}
	w.fails = nil
	w.untilSealed(2 * maxBackoff)
	w.until("compaction resumes", time.Minute, func() bool { return len(w.started(protocol.KindCompactJob)) > len(compactions) })
}
