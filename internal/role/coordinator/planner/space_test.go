package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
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
		if size := p.workers.job(1).RegionBytes; !p.compactor.hasRoom((1 + copies) * 2 * size) {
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
	attempts, indexers := len(w.started(protocol.KindSealJob))-before, len(w.planner().workers.alive)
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
	w.until("it gives up its compactions", time.Minute, func() bool { return w.planner().ingest.cannotWrite() && len(w.planner().compactor.all) == 0 })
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

// The store has no room for a view, so nothing but the discards can delete a file.
func TestAFailedSealsFilesGoWithoutAView(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.delete(0, 150)
	w.untilSealed(time.Minute)
	before := w.files()
	w.fails = func(c Call) bool { return c.Kind == protocol.KindSealJob }
	w.storeFails = func(work StoreWork) (fails, done bool) {
		_, publishes := work.(Publish)
		return publishes, !publishes
	}
	w.until("a compaction has written files", time.Minute, func() bool {
		return slices.ContainsFunc(w.planner().compactor.all, func(c *compaction) bool { return c.finished })
	})
	w.insert(300, 310)
	w.until("it gives up", time.Minute, w.planner().ingest.cannotWrite)
	w.until("no new file is left", time.Minute, func() bool {
		return !slices.ContainsFunc(w.files(), func(file string) bool { return !slices.Contains(before, file) })
	})
}

// The world checks after every deletion that the published views have all their files.
func TestDiscardsSpareAViewWhosePublicationIsInDoubt(t *testing.T) {
	for seed := range *modelSeeds / 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.fill(600)
			w.fails = func(c Call) bool { return c.Kind == protocol.KindSealJob && w.rand.IntN(4) == 0 }
			w.storeFails = func(work StoreWork) (fails, done bool) {
				_, publishes := work.(Publish)
				fails = publishes && w.rand.IntN(4) > 0
				return fails, !fails || w.rand.IntN(2) == 0
			}
			for range 40 {
				from := w.rand.Int64N(900)
				w.insert(from, from+w.rand.Int64N(400))
				w.delete(from, from+w.rand.Int64N(100))
				w.mischief()
				w.run(500 * time.Millisecond)
			}
			for _, n := range w.nodes {
				w.join(string(n.addr))
			}
			w.fails, w.storeFails, w.planners, w.flights = nil, nil, nil, nil
			w.elect()
			w.untilSealed(3 * time.Minute)
		})
	}
}

// A cancelled attempt's put may reach the store after its file has been discarded. No view can condemn it in a full store.
func TestFilesThatArriveAfterTheirDiscardGoWithoutAView(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	before := len(w.calls)
	w.fails = func(c Call) bool { return c.Kind == protocol.KindSealJob }
	w.storeFails = func(work StoreWork) (fails, done bool) {
		_, publishes := work.(Publish)
		return publishes, !publishes
	}
	w.insert(300, 310)
	w.until("it gives up", time.Minute, w.planner().ingest.cannotWrite)
	abandoned := slices.Clone(w.calls[before:])
	w.run(time.Minute)
	var late []string
	for _, c := range abandoned {
		switch request := c.Request.(type) {
		case protocol.Seal:
			late = append(late, request.File)
		case protocol.SealJob:
			late = append(late, request.Prefix+".delta")
		}
	}
	w.expect(len(late) > 0, "no attempt was abandoned")
	for _, file := range late {
		err := w.store.Put(t.Context(), file, []byte("late"))
		w.expect(err == nil, "%s was not discarded: %v", file, err)
	}
	w.until("the late files are gone", 2*discardEvery, func() bool {
		return !slices.ContainsFunc(w.files(), func(file string) bool { return slices.Contains(late, file) })
	})
	w.fails, w.storeFails = nil, nil
	w.untilSealed(time.Minute)
}

// The seal files of the last view that fitted may hold the only room that is left.
func TestAPublishedViewsSealFilesGoWithoutAnotherView(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.insert(300, 310)
	w.untilSealed(time.Minute)
	w.storeFails = func(work StoreWork) (fails, done bool) {
		_, publishes := work.(Publish)
		return publishes, !publishes
	}
	hasSeals := func() bool {
		return slices.ContainsFunc(w.files(), func(file string) bool { return strings.HasSuffix(file, ".seal") })
	}
	w.expect(hasSeals(), "no seal file was left")
	w.until("the seal files are gone", time.Minute, func() bool { return !hasSeals() })
}

// A snapshot's seal files may be all that it has of rows which the logs have since let go of.
func TestNoPublishedSealIsDiscardedFromAStoreThatWasRolledBack(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.run(time.Minute)
	w.insert(300, 310)
	w.until("a seal is written", time.Minute, func() bool { return slices.ContainsFunc(w.planner().sealer.intervals, (*interval).written) })
	seals, snapshot := w.planner().sealer.intervals[0].seals, blob.NewMemory()
	objects, err := w.store.List(t.Context(), w.collection.ID.Folder())
	w.expect(err == nil, "cannot list the store: %v", err)
	for _, object := range objects {
		data, err := w.store.Get(t.Context(), object.Name)
		w.expect(err == nil && snapshot.Put(t.Context(), object.Name, data) == nil, "cannot copy %s", object.Name)
	}
	w.untilSealed(time.Minute)

	discards := 0
	w.storeFails = func(work StoreWork) (fails, done bool) {
		if _, ok := work.(DiscardJobs); ok {
			discards++
			_ = work.Do(t.Context(), snapshot, view.NewLedger(snapshot, 1))
		}
		return true, false
	}
	w.until("files have been discarded", time.Minute, func() bool { return discards >= 3 })
	for _, file := range seals {
		_, err := snapshot.Get(t.Context(), file)
		w.expect(err == nil, "the snapshot has lost %s: %v", file, err)
	}
}
