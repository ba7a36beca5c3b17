package query

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// copyDisk returns a copy of the node's folder. Its files are copied one by one while they may be changing.
func (h *harness) copyDisk() string {
	dir := h.TempDir()
	entries, _ := os.ReadDir(h.node.Dir)
	for _, entry := range entries {
		if data, err := os.ReadFile(filepath.Join(h.node.Dir, entry.Name())); err == nil {
			h.must(os.WriteFile(filepath.Join(dir, entry.Name()), data, 0o644))
		}
	}
	return dir
}

// successor starts a node on a folder, and gives it the regions of h.
func (h *harness) successor(seed uint64, dir string, prepare ...func(*Server)) *harness {
	next := startIn(h.T, h.node.Store, dir, seed, h.def.Schema.Key.Type, h.def.Metric)
	next.rand, next.files, next.now = h.rand, h.files, h.now
	w := next.draft()
	for i := range w.Regions {
		if w.Regions[i].Owners[0] != elsewhere {
			w.Regions[i].Owners = []transport.Addr{next.node.Net.Self()}
		}
	}
	next.node.State.Published(w.View)
	next.server.rejoined.Store(true) // Here regions that are elsewhere have only one copy.
	for _, change := range prepare {
		change(next.server)
	}
	next.run()
	next.publish(w)
	return next
}

// TestModelWithRestarts restarts a node on disks of various ages, which hold rows of views that were never published.
func TestModelWithRestarts(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := start(t, seed, []schema.Type{schema.Int64, schema.String}[seed%2], vector.Metric(seed%3))
			h.publish(h.seal(h.draft()))
			restored := 0.0
			for range 8 {
				var disks []string
				for range 4 {
					h.prepare(h.changeWithCheckpoints())
					h.publish(h.changeWithCheckpoints())
					disks = append(disks, h.copyDisk())
				}
				h.stop()
				disks = append(disks, h.node.Dir, h.node.Dir)
				h = h.successor(seed, disks[h.rand.IntN(len(disks))])
				h.check(h.now)
				var rows dto.Metric
				h.must(h.server.metrics.restoredRows.Write(&rows))
				restored += rows.GetCounter().GetValue()
			}
			if restored == 0 {
				t.Error("no row came from an image")
			}
		})
	}
}

func TestImagesThatAreNotUsedAreDeleted(t *testing.T) {
	h := start(t, 0, schema.Int64, vector.L2)
	h.publish(h.seal(h.draft()))
	h.publish(h.seal(h.draft()))
	h.stop()
	files := func() int {
		entries, _ := os.ReadDir(h.node.Dir)
		return len(entries)
	}
	if len(h.now.Regions) != 2 || files() != 6 {
		t.Fatalf("%d regions left %d files", len(h.now.Regions), files())
	}
	h.must(os.WriteFile(filepath.Join(h.node.Dir, "1.originals"), []byte("from an older release"), 0o644))

	h.now = h.draft() // One region goes, and the other moves away.
	h.now.Regions = h.now.Regions[1:]
	h.now.Regions[0].Owners = []transport.Addr{elsewhere}
	h = h.successor(0, h.node.Dir)
	h.await("only the image of the moved region to be left", func() bool { return files() == 3 })
	prepared, err := h.askPrepare(h.draft())
	if err != nil || !slices.Contains(prepared.Images, h.now.Regions[0].ID) {
		t.Errorf("the planner is told of images %v: %v", prepared.Images, err)
	}

	h.stop()
	last := h.now.View
	h = startIn(t, h.node.Store, h.node.Dir, 0, schema.Int64, vector.L2)
	h.node.State.Published(last)
	h.server.imageKeep = 0
	h.run()
	h.await("the last image to expire", func() bool { return files() == 0 })
}

// Bug 496.
func TestAnImageIsKeptWhileItsBaseIsLost(t *testing.T) {
	h := start(t, 0, schema.Int64, vector.L2)
	h.publish(h.seal(h.draft()))
	h.stop()
	last := h.draft().View
	base := last.Regions[0].File
	h.must(h.node.Store.Delete(t.Context(), base))

	h = startIn(t, h.node.Store, h.node.Dir, 0, schema.Int64, vector.L2)
	last.Regions[0].Owners = []transport.Addr{elsewhere}
	h.node.State.Published(last)
	h.server.imageKeep = 0
	h.run()
	h.await("the loss to be found", h.server.awaitsMending)
	time.Sleep(3 * imageCheckEvery)
	if !h.server.host.HasImage(base) {
		t.Error("the last copy of the region was deleted")
	}
}

func nearlyFull(s *Server) {
	s.host.MeasureDisk = func() disk.Space {
		if s.host.StartedFull() {
			return disk.Space{Total: 1 << 40, Free: 1 << 40}
		}
		return disk.Space{Total: 1 << 30, Free: 1 << 20}
	}
}

func TestARestartEmptiesADiskThatIsNearlyFull(t *testing.T) {
	h := start(t, 0, schema.Int64, vector.L2)
	h.publish(h.seal(h.draft()))
	h.stop()
	old, _ := filepath.Glob(filepath.Join(h.node.Dir, "*"))
	h = h.successor(0, h.node.Dir, nearlyFull)
	h.await("the old files to go", func() bool {
		now, _ := filepath.Glob(filepath.Join(h.node.Dir, "*"))
		return len(old) > 0 && !slices.ContainsFunc(now, func(file string) bool { return slices.Contains(old, file) })
	})
	h.check(h.now)
}

// Bug 496. The images also hold dead rows, and rows of views that were never published.
func TestARestartOutlivesTheLossOfEveryFile(t *testing.T) {
	for i, seed := range []uint64{0, 1, 6, 7, 12, 13} { // With these the node keeps every vector.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := start(t, seed, []schema.Type{schema.Int64, schema.String}[seed%2], vector.Metric(i%3))
			h.publish(h.seal(h.draft()))
			for range 8 {
				h.publish(h.changeWithCheckpoints())
				h.prepare(h.changeWithCheckpoints())
			}
			for _, prepare := range []func(*Server){func(*Server) {}, nearlyFull} {
				h.stop()
				for file := range h.now.Files() {
					h.must(h.node.Store.Delete(t.Context(), file))
				}
				h = h.successor(seed, h.node.Dir, prepare)
				h.check(h.now)
			}
		})
	}
}
