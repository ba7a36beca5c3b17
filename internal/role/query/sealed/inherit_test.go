package sealed

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// learnDeletes tells a snapshot that the keys below 600 have been deleted. It returns the rows that are then stale, and the pages fetched.
func learnDeletes(t *testing.T, s *Snapshot) (stale, pages int) {
	const mirror, at = 7, 10
	must(t, s.Learn(t.Context(), read.Changes{Mirror: mirror, Through: at}, func(protocol.AskChangedKeys) (protocol.ChangedKeys, error) {
		pages++
		run := protocol.KeyRun{Time: at, Deleted: true, Keys: rows(0, 600).Keys}
		return protocol.ChangedKeys{Runs: []protocol.KeyRun{run}, Next: protocol.KeyPosition{Through: at}}, nil
	}))
	_, m := s.mask(mirror)
	for _, run := range m.runs {
		stale += len(run.rows)
	}
	return stale, pages
}

func TestAnInheritedMaskHidesNothingInARegionThatReusesASlot(t *testing.T) {
	shelf, regions, v := twoRegions(t)
	v.Frontier, v.Deltas = 1, nil
	learnDeletes(t, shelf.Snapshot(regions, v))

	closed := regions[0]
	closed.Close()
	v.Regions = []view.Region{v.Regions[1], {ID: 3, File: "c", Base: 1}}
	must(t, segment.WriteBase(t.Context(), shelf.host.store, "c", &segment.Region{Centres: data.Row(0), Block: rows(2000, 2500)}))
	loaded, err := shelf.Load(t.Context(), &v.Regions[1], vector.L2)
	must(t, err)
	regions[0] = loaded
	if loaded.slot != closed.slot {
		t.Fatal("the slot was not reused, so this proves nothing")
	}
	if stale, pages := learnDeletes(t, shelf.Snapshot(regions, v)); stale != 100 || pages != 0 {
		t.Errorf("%d rows are stale after %d pages, want 100 after none", stale, pages)
	}
}

func TestAMaskWithNoRoomForItsKeysIsLearntAgain(t *testing.T) {
	shelf, regions, v := twoRegions(t)
	v.Frontier, v.Deltas = 1, nil
	first := shelf.Snapshot(regions[:1], v)
	first.masks.keptBytes = maxKeptKeyBytes
	learnDeletes(t, first)
	if stale, pages := learnDeletes(t, shelf.Snapshot(regions, v)); stale != 600 || pages != 1 {
		t.Errorf("%d rows are stale after %d pages, want 600 after one", stale, pages)
	}
}
