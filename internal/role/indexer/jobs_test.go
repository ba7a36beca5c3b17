package indexer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Package planner tests that no row is lost or doubled. These tests are about
// where rows go.

// east and north are far apart under every metric.
var east, north = []float32{10, 0}, []float32{0, 10}

const regionBytes = 1 << 20

type fixture struct {
	*testing.T
	*Worker
	metric vector.Metric
	random *rand.Rand
	view   view.View
	files  int
	keys   int64
}

// newFixture starts with two regions, one of 100 rows to the east and one to the north.
func newFixture(t *testing.T, metric vector.Metric) (f *fixture, eastern, northern view.RegionID) {
	f = &fixture{T: t, Worker: NewWorker(blob.NewMemory()), metric: metric, random: rand.New(rand.NewPCG(1, 1))}
	for _, point := range [][]float32{east, north} {
		others := f.view.Regions
		f.view.Regions = nil
		region := f.seal(f.near(point, 100, nil)).Regions[0]
		region.ID = view.RegionID(len(others) + 1)
		f.view.Regions = append(others, region)
	}
	return f, 1, 2
}

func (f *fixture) job() protocol.Job {
	f.files++
	return protocol.Job{Dim: 2, Metric: f.metric, CellRows: 10, RegionRows: 160, RegionBytes: regionBytes, Prefix: fmt.Sprint("file-", f.files)}
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) near(point []float32, rows int, tag *schema.Tag) (w schema.Write) {
	for range rows {
		f.keys++
		w.Rows.Append(schema.Row{Key: schema.Key{Int: f.keys}, Vector: []float32{point[0] + f.random.Float32(), point[1] + f.random.Float32()}})
		if tag != nil {
			w.Tags = append(w.Tags, *tag)
		}
	}
	return w
}

func (f *fixture) seal(w schema.Write) protocol.Sealed {
	job := protocol.SealJob{Job: f.job(), After: f.view.Frontier, Through: f.view.Frontier + 1, Regions: f.view.Regions}
	job.Seals = []string{job.Prefix + ".seal"}
	f.check(segment.WriteSeal(f.Context(), f.store, job.Seals[0], []*growing.Change{{Time: job.Through, Write: w}}))
	sealed, err := f.Seal(f.Context(), job)
	f.check(err)
	f.view.Frontier, f.view.Deltas = job.Through, append(f.view.Deltas, sealed.Delta)
	return sealed
}

func (f *fixture) compact(id view.RegionID) protocol.Compacted {
	result, err := f.Compact(f.Context(), protocol.CompactJob{Job: f.job(), View: &f.view, Input: id})
	f.check(err)
	return result
}

func TestATagIsTrustedOnlyIfItsCellExists(t *testing.T) {
	f, eastern, northern := newFixture(t, vector.L2)
	for tag, want := range map[schema.Tag]view.RegionID{
		{Region: uint32(northern)}: northern, {Region: uint32(northern), Cell: 99}: eastern, {Region: 99}: eastern,
	} {
		if got := f.seal(f.near(east, 1, &tag)).Sections; got[0].Region != want {
			t.Errorf("a row in the east tagged %v went to %+v", tag, got)
		}
	}
}

func TestCompactionEvictsRowsThatBelongNextDoor(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		f, eastern, _ := newFixture(t, metric)
		f.seal(f.near(north, 1, &schema.Tag{Region: uint32(eastern)}))
		if got := f.compact(eastern); got.Remnant.Rows != 1 || got.Regions[0].Rows != 100 {
			t.Errorf("%v: %+v", metric, got)
		}
	}
}

func TestAFullRegionSplitsEvenIfItsRowsAreAllTheSame(t *testing.T) {
	f, eastern, _ := newFixture(t, vector.L2)
	w := f.near(east, 500, nil)
	for i := range w.Rows.Len() {
		copy(w.Rows.Row(i).Vector, east)
	}
	f.seal(w)
	for _, r := range f.compact(eastern).Regions {
		if r.Rows > 200 {
			t.Errorf("a region of %d rows", r.Rows)
		}
	}
}

func TestTheSameJobGivesTheSameFiles(t *testing.T) {
	var files [2][]byte
	for i := range files {
		f, eastern, _ := newFixture(t, vector.L2)
		f.seal(f.near(east, 300, nil))
		var err error
		files[i], err = f.store.Get(t.Context(), f.compact(eastern).Regions[0].File)
		f.check(err)
	}
	if !reflect.DeepEqual(files[0], files[1]) {
		t.Fatal("they differ")
	}
}

func TestCompactionBorrowsRowsOnlyWhenReplayIsDearAndTwoOwnersAgree(t *testing.T) {
	f, eastern, _ := newFixture(t, vector.L2)
	a, b, other := f.near(east, 30, nil).Rows, f.near(east, 30, nil).Rows, f.near(east, 30, nil).Rows
	stale := schema.Rows{Keys: b.Keys, Vectors: other.Vectors, Attrs: b.Attrs}
	pages := map[transport.Addr][]schema.Rows{
		"sound": {a, b}, "reordered": {b, a}, "lacking": {a, {}}, "stale": {a, stale}, "flaky": {a},
	}
	f.Lender = func(_ context.Context, owner transport.Addr, ask protocol.AskPage) (protocol.Page, error) {
		if int(ask.Cursor) == len(pages[owner]) {
			return protocol.Page{}, failure.NotServed
		}
		return protocol.Page{Rows: pages[owner][ask.Cursor], Next: (ask.Cursor + 1) % 2}, nil
	}
	const borrowed, replayed = 60, 100
	expect := func(want int, owners ...transport.Addr) {
		t.Helper()
		f.view.Regions[0].Owners = owners
		if got := f.compact(eastern); got.Regions[0].Rows+got.Remnant.Rows != want || got.Dropped != replayed-want {
			t.Errorf("owners %v: want %d rows, got %+v", owners, want, got)
		}
	}
	expect(replayed, "sound", "reordered")
	f.view.Deltas[len(f.view.Deltas)-1].Bytes = 1 << 30
	expect(borrowed, "sound", "reordered")
	holding, _, err := f.holding(t.Context(), protocol.CompactJob{Job: protocol.Job{Dim: len(east)}, View: &f.view, Disputed: true}, f.view.Regions[0])
	if f.check(err); holding.Len() != replayed {
		t.Error("the owners of a disputed region were believed")
	}
	expect(replayed, "sound")
	for _, wrong := range []transport.Addr{"lacking", "stale", "flaky"} {
		expect(replayed, wrong, "sound")
		expect(replayed, "sound", wrong)
	}

	// Once two owners have reported the same digest, one loan that matches it is enough.
	agreed := &protocol.RegionState{Live: borrowed, Digest: (&segment.Block{Rows: a}).Digest() + (&segment.Block{Rows: b}).Digest()}
	for owners, want := range map[[2]transport.Addr]int{
		{"sound", "flaky"}: borrowed, {"flaky", "reordered"}: borrowed, {"stale", "stale"}: replayed, {"lacking", "lacking"}: replayed,
	} {
		f.view.Regions[0].Owners = owners[:]
		holding, _, err := f.holding(t.Context(), protocol.CompactJob{Job: protocol.Job{Dim: len(east)}, View: &f.view, Agreed: agreed}, f.view.Regions[0])
		f.check(err)
		if holding.Len() != want {
			t.Errorf("owners %v gave %d rows, want %d", owners, holding.Len(), want)
		}
	}
}

func TestADamagedRegionIsMendedOnlyFromOwnersThatAgree(t *testing.T) {
	f, _, _ := newFixture(t, vector.L2)
	region := f.view.Regions[0]
	data, err := f.store.Get(t.Context(), region.File)
	f.check(err)
	data[len(data)/2] ^= 1
	f.check(errors.Join(f.store.Delete(t.Context(), region.File), f.store.Put(t.Context(), region.File, data)))
	sound := f.near(east, 30, nil).Rows
	copies := map[transport.Addr]schema.Rows{"sound": sound, "also sound": sound, "wrong": f.near(east, 31, nil).Rows}
	f.Lender = func(_ context.Context, owner transport.Addr, _ protocol.AskPage) (protocol.Page, error) {
		rows, loaded := copies[owner]
		if !loaded {
			return protocol.Page{}, failure.NotServed
		}
		return protocol.Page{Rows: rows}, nil
	}
	for _, c := range []struct {
		owners           []transport.Addr
		disputed, mended bool
	}{
		{[]transport.Addr{"sound", "also sound"}, false, true},
		{[]transport.Addr{"restarted", "sound"}, false, true},
		{[]transport.Addr{"sound", "restarted"}, false, true},
		{[]transport.Addr{"restarted"}, false, false},
		{[]transport.Addr{"wrong", "sound"}, false, false},
		{[]transport.Addr{"restarted", "sound", "wrong"}, false, false},
		{[]transport.Addr{"wrong", "restarted"}, true, false},
	} {
		region.Owners = c.owners
		h, _, err := f.holding(t.Context(), protocol.CompactJob{Job: f.job(), View: &f.view, Disputed: c.disputed}, region)
		if c.mended && (err != nil || h.Len() != sound.Len()) || !c.mended && !errors.Is(err, segment.ErrDamaged) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestRegionsAreBoundedInBytes(t *testing.T) {
	for name, c := range map[string]struct {
		rows, width int
		identical   bool
	}{"wide rows": {60, 64 << 10, false}, "one cell would fill several regions": {20, 256 << 10, false}, "identical vectors": {60, 64 << 10, true}} {
		f, eastern, _ := newFixture(t, vector.L2)
		w := f.near([]float32{12, 0}, c.rows, nil)
		for i := range w.Rows.Attrs {
			w.Rows.Attrs[i] = make([]byte, c.width)
			if c.identical {
				copy(w.Rows.Row(i).Vector, east)
			}
		}
		if got := f.seal(w).Sections[0].Bytes; got < c.rows*c.width {
			t.Errorf("%s: the section has %d bytes", name, got)
		}
		result := f.compact(eastern)
		f.view.Regions = nil // so that the next seal makes the collection's first regions
		for _, r := range slices.Concat(result.Regions, f.seal(w).Regions, []view.Region{result.Remnant}) {
			if r.Bytes > regionBytes*3/2 {
				t.Errorf("%s: %s has %d rows and %d bytes", name, r.File, r.Rows, r.Bytes)
			}
		}
	}
}

func TestARegionOfAFewWideRowsIsNotDissolved(t *testing.T) {
	f, _, _ := newFixture(t, vector.L2)
	w, others := f.near([]float32{-10, -10}, 12, nil), f.view.Regions
	for i := range w.Rows.Attrs {
		w.Rows.Attrs[i] = make([]byte, 64<<10)
	}
	f.view.Regions = nil
	wide := f.seal(w).Regions[0]
	wide.ID = 3
	f.view.Regions = append(others, wide)
	if got := f.compact(wide.ID); len(got.Regions) != 1 {
		t.Errorf("%+v", got)
	}
}

func TestJobsDoWithoutOtherRegionsDamagedFilesAndNameThem(t *testing.T) {
	f, eastern, northern := newFixture(t, vector.L2)
	lost := f.view.Region(northern).File
	f.check(f.store.Delete(t.Context(), lost))
	f.Worker = NewWorker(f.store)
	if got := f.seal(f.near(north, 1, nil)); got.Sections[0].Region != eastern || !slices.Equal(got.Damaged, []string{lost}) {
		t.Errorf("the seal gave %+v", got)
	}
	if got := f.compact(eastern); got.Rows() != 101 || !slices.Equal(got.Damaged, []string{lost}) {
		t.Errorf("the compaction gave %+v", got)
	}
	_, err := f.Compact(t.Context(), protocol.CompactJob{Job: f.job(), View: &f.view, Input: northern})
	if !slices.Equal(segment.DamagedFiles(err), []string{lost}) {
		t.Errorf("with no owner to ask, the compaction of the lost region gave %v", err)
	}
}
