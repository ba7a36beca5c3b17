package sealed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// copyDisk returns a copy of a replica's folder, as a crash would leave it.
func (f *loanFixture) copyDisk(r replica) string {
	dir := f.TempDir()
	must(f.T, os.CopyFS(dir, os.DirFS(r.shelf.host.dir)))
	return dir
}

// checkpoint replaces the fixture's deltas with a checkpoint.
func (f *loanFixture) checkpoint() {
	c, _, err := segment.WriteCheckpoint(f.Context(), f.store, fmt.Sprint(f.view.Frontier, view.CheckpointSuffix), f.view, f.view.Regions)
	must(f.T, err)
	f.view.AddCheckpoint(c)
	f.view.Deltas = nil
}

// replace adds a delta that deletes every tenth key from first, and gives the key after each the vector of the one after that.
func (f *loanFixture) replace(first int) {
	delta := view.Delta{File: fmt.Sprint("replace", first), After: f.view.Frontier, Through: f.view.Frontier + 1}
	var changed []segment.Changed
	var rows segment.Block
	for n := int64(first); n < loanRows-2; n += 10 {
		changed = append(changed, segment.Changed{Key: schema.Key{Int: n}, Time: delta.Through}, segment.Changed{Key: schema.Key{Int: n + 1}, Time: delta.Through})
		rows.Add(schema.Row{Key: schema.Key{Int: n + 1}, Vector: f.vectors[n+2]}, uint32(n%loanCells))
	}
	must(f.T, segment.WriteDelta(f.Context(), f.store, delta.File, changed, []segment.Section{{Region: 1, Block: rows}}))
	f.view.Frontier, f.view.Deltas = delta.Through, append(f.view.Deltas, delta)
}

func (f *loanFixture) restore(dir string, cache int64) (_ replica, rows int, err error) {
	host := NewHost(f.store, dir)
	host.VectorCache, host.MeasureDisk = cache, func() disk.Space { return disk.Unlimited }
	must(f.T, host.FindImages())
	r, rows, err := host.NewShelf(f.schema).Restore(f.Context(), &f.view.Regions[0], f.metric, f.view.Checkpoints...)
	if err != nil {
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			f.Errorf("%d files are left after: %v", len(left), err)
		}
		return replica{}, 0, err
	}
	return f.serve(r), rows, nil
}

// expectSame compares every row of two replicas, and their approximate distances. The first may refuse, if it finds its disk bad.
func (f *loanFixture) expectSame(got, want replica) (refused bool) {
	f.Helper()
	scan := read.Scan(nil, loanRows)
	scan.WantVector = true
	for _, q := range []read.Request{scan, read.Nearest(f.metric, f.vectors[7], loanRows)} {
		q.Metric = f.metric
		result, err := (&Reader{Patient: true}).Read(f.Context(), got.snapshot, &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: q})
		if errors.Is(err, ErrBadDisk) {
			return true
		}
		must(f.T, err)
		wanted := f.read(want, q)
		if len(result.Hits) != len(wanted) {
			f.Fatalf("the restored region gives %d hits, and a loaded one %d", len(result.Hits), len(wanted))
		}
		for i, hit := range result.Hits {
			if !reflect.DeepEqual(hit.Row, wanted[i].Row) || hit.Distance != wanted[i].Distance {
				f.Fatalf("the restored region's hit %d is %v, and a loaded one's is %v", i, hit, wanted[i])
			}
		}
	}
	return false
}

func TestARestoredRegionEqualsALoadedOne(t *testing.T) {
	for i, dim := range []int{20, 128, 520} {
		for _, cache := range []int64{NoLimit, 0, int64(4 * dim * loanRows * 3 / 4)} {
			t.Run(fmt.Sprint(dim, " ", cache), func(t *testing.T) {
				f := newLoanFixture(t, vector.Metric(i), dim)
				old := f.load(cache)
				f.checkpoint()
				restored, rows, err := f.restore(f.copyDisk(old), cache)
				must(t, err)
				if f.expectSame(restored, old) || rows != old.settled.count || restored.shelf.cachedBytes.Load() != old.shelf.cachedBytes.Load() {
					t.Errorf("%d of %d rows were restored, with %d bytes of vectors", rows, old.settled.count, restored.shelf.cachedBytes.Load())
				}
			})
		}
	}
}

func TestAnOldImageRevivesNothing(t *testing.T) {
	f := newLoanFixture(t, vector.L2, 20)
	borrowed, err := f.borrow(f.load(NoLimit), NoLimit, nil) // Its rows are not numbered by their positions.
	must(t, err)
	dir := f.copyDisk(borrowed)
	for restart := range 3 {
		f.replace(2 * restart)
		f.checkpoint()
		f.replace(2*restart + 1)
		restored, rows, err := f.restore(dir, NoLimit)
		must(t, err)
		if f.expectSame(restored, f.load(NoLimit)) || rows < loanRows/4 {
			t.Fatalf("restart %d restored %d rows", restart, rows)
		}
		dir = f.copyDisk(restored)
	}
}

func TestADamagedDiskGivesNoWrongRow(t *testing.T) {
	f := newLoanFixture(t, vector.L2, 20)
	sound := f.load(NoLimit)
	f.checkpoint()
	harms := map[string]func(data []byte, at int) []byte{
		"cut":     func(data []byte, at int) []byte { return data[:at] },
		"flipped": func(data []byte, at int) []byte { data[at] ^= 4; return data },
		"zeroed":  func(data []byte, at int) []byte { clear(data[at:]); return data },
	}
	for name, harm := range harms {
		for _, suffix := range []string{imageSuffix, originalsSuffix} {
			for _, share := range []float64{0, 0.0001, 0.002, 0.3, 0.7, 0.9999} {
				dir := f.copyDisk(sound)
				paths, _ := filepath.Glob(filepath.Join(dir, "*"+suffix))
				data, err := os.ReadFile(paths[0])
				must(t, err)
				must(t, os.WriteFile(paths[0], harm(data, int(share*float64(len(data)))), 0o644))
				restored, rows, err := f.restore(dir, NoLimit)
				// Only a wrong bit among the vectors may wait for a read to find it.
				if err == nil && f.expectSame(restored, sound) && (name != "flipped" || suffix != originalsSuffix) {
					t.Errorf("%s %s at %v: the region was restored, and then refused a read", name, suffix, share)
				}
				if share > 0.5 && (suffix == imageSuffix || name == "cut") && rows == 0 {
					t.Errorf("%s %s at %v: the rows before the damage were not used: %v", name, suffix, share, err)
				}
			}
		}
	}
}

// A backup may copy a region's two files at different times. Their rows then differ, although each file is sound.
func TestVectorsFromBeforeARestartDoNotPassForLaterOnes(t *testing.T) {
	f := newLoanFixture(t, vector.L2, 20)
	f.checkpoint()
	abandoned := *f.view
	f.replace(0)
	first := f.load(NoLimit)
	f.view = &abandoned
	f.replace(5) // This adds as many rows, under the same numbers.
	second, _, err := f.restore(f.copyDisk(first), NoLimit)
	must(t, err)
	second.image.Flush()
	f.checkpoint()

	mixed := f.copyDisk(second)
	vectors, err := os.ReadFile(first.originals.file.Name())
	must(t, err)
	must(t, os.WriteFile(filepath.Join(mixed, filepath.Base(first.originals.file.Name())), vectors, 0o644))
	if third, _, err := f.restore(mixed, NoLimit); err == nil && !f.expectSame(third, second) {
		t.Error("set-up: the two files agree")
	}
}

func TestAnImageForAnotherMetricIsDiscarded(t *testing.T) {
	f := newLoanFixture(t, vector.L2, 20)
	dir := f.copyDisk(f.load(NoLimit))
	f.metric = vector.IP
	if _, _, err := f.restore(dir, NoLimit); err == nil {
		t.Error("it was restored")
	}
}
