package planner

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/role/indexer"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/view"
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
	w.expect(w.planner().damage.checkBases([]string{published}) == nil, "a published base stops the seal")
	w.expect(w.planner().damage.checkBases([]string{published, published + ".new"}) != nil, "a damaged output would be published")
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

// storeWithout has lost one file.
type storeWithout struct {
	blob.Store
	file string
}

func (s storeWithout) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if name == s.file {
		return blob.ErrNotFound
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

// unreachable counts the rows that a search for their own vectors, with the least effort, would not scan.
func (w *world) unreachable() (missed int) {
	v := w.view()
	a, err := cellmap.NewCache(w.store).Open(w.t.Context(), v.Regions, testDim, w.collection.Metric)
	w.expect(err == nil, "the atlas cannot be opened: %v", err)
	holdings, err := w.replay(v, v.Regions)
	w.expect(err == nil, "the view cannot be loaded: %v", err)
	for i, h := range holdings {
		for row := range h.Keys {
			scans := func(p ivf.Probe) bool { return a.Regions[p.Region] == v.Regions[i].ID && p.Cell == h.Cells[row] }
			if !slices.Contains(a.Strays, v.Regions[i].ID) && !slices.ContainsFunc(a.Table.Route(h.Row(row).Vector, 1, nil), scans) {
				missed++
			}
		}
	}
	return missed
}

func TestRowsSealedDuringTheCompactionOfADamagedRegionAreFound(t *testing.T) {
	w := settledWorld(t)
	before, input := w.unreachable(), w.view().Regions[0]
	w.delay(protocol.KindPreload, "", 10*time.Second)
	w.planner().compactor.begin(input)
	w.think(w.planner())
	w.until("the job ends", time.Second, func() bool { return w.planner().compactor.all[0].finished })

	w.fails = func(c Call) bool { return c.Kind == protocol.KindCompactJob }
	w.worker = indexer.NewWorker(storeWithout{w.store, input.File})
	holdings, _ := w.replay(w.view(), []view.Region{input})
	for i := range holdings[0].Keys {
		w.write(int64(1000+i), holdings[0].Row(i).Vector)
	}
	w.untilSealed(5 * time.Second)
	w.expect(w.view().Region(input.ID).Damaged, "the seal did not meet the damage")
	w.until("the compaction is committed", time.Minute, func() bool { return w.view().Region(input.ID) == nil })
	if missed := w.unreachable(); missed > before {
		t.Errorf("%d rows are missed, of which %d were before; %d were written", missed, before, holdings[0].Len())
	}

	w.fails, w.slow = nil, func(Call) time.Duration { return 0 }
	w.until("no region is marked", time.Minute, func() bool {
		return !slices.ContainsFunc(w.view().Regions, func(r view.Region) bool { return r.Damaged })
	})
	if missed := w.unreachable(); missed > before {
		t.Errorf("after the rewriting %d rows are missed, of which %d were before", missed, before)
	}
}

// nearestRegion returns the region to which a seal would give a vector, if there were only those regions.
func (w *world) nearestRegion(regions []view.Region, vec []float32) view.Region {
	a, err := cellmap.NewCache(w.store).Open(w.t.Context(), regions, testDim, w.collection.Metric)
	w.expect(err == nil, "the atlas cannot be opened: %v", err)
	return *w.view().Region(a.Regions[a.Table.Nearest(vec).Region])
}

// Bug 168. A compaction draws centroids for a new category, and traces them to those that another region has for it.
// That region is then found damaged, so the category's next rows go far away, to a third.
func TestRowsAreFoundIfAnotherRegionIsFoundDamagedDuringACompaction(t *testing.T) {
	w := settledWorld(t)
	w.insertNear(1000, 1040, 20)
	w.untilSealed(time.Minute)
	for i := range int64(3) { // until every region's rows have been compared with the category's centroids
		w.insert(400+i, 401+i)
		w.untilSealed(time.Minute)
		w.planner().compactor.wanted = w.view().Frontier
		w.run(time.Minute)
	}
	category := []float32{20.1, 20.1, 20.1, 20.1}
	regions := slices.Clone(w.view().Regions)
	takeNearest := func(vec []float32) view.Region {
		nearest := w.nearestRegion(regions, vec)
		regions = slices.DeleteFunc(regions, func(r view.Region) bool { return r.ID == nearest.ID })
		return nearest
	}
	damaged, _, input := takeNearest(category), takeNearest(category), takeNearest(category)

	w.delay(protocol.KindPreload, "", 10*time.Second)
	sent := w.clock
	w.insertNear(2000, 2020, category[0])
	for _, c := range slices.Concat(w.logs...) {
		if c.Time > sent {
			c.Tags = []schema.Tag{{Region: uint32(input.ID)}} // as by a gateway with an old view
		}
	}
	w.untilSealed(5 * time.Second)
	w.until("the job ends", 5*time.Second, func() bool {
		return slices.ContainsFunc(w.planner().compactor.all, func(c *compaction) bool { return c.input.ID == input.ID && c.finished })
	})

	w.fails = func(c Call) bool {
		job, compacts := c.Request.(protocol.CompactJob)
		return compacts && job.Input != input.ID
	}
	w.worker = indexer.NewWorker(storeWithout{w.store, damaged.File})
	w.insertNear(3000, 3020, category[0])
	w.untilSealed(5 * time.Second)
	w.expect(w.view().Region(damaged.ID).Damaged, "the seal did not meet the damage")
	w.until("the compaction is committed", 5*time.Minute, func() bool { return w.view().Region(input.ID) == nil })
	if missed := w.unreachable(); missed > 0 {
		t.Errorf("%d rows are missed", missed)
	}
}
