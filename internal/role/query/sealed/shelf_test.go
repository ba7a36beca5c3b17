package sealed

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const dim = 32

var data = workload.New(workload.Config{Seed: 1, Dim: dim})

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func rows(from, to int) (b segment.Block) {
	for n := from; n < to; n++ {
		b.Add(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: data.Row(uint64(n))}, 0)
	}
	return b
}

// twoRegions loads regions of 500 rows each, and returns a view that is one delta
// further on. The delta takes a row from the first, and gives each 100 more.
func twoRegions(t *testing.T) (*Shelf, []*Region, *view.View) {
	store := blob.NewMemory()
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
	v := &view.View{
		Frontier: 2, Regions: []view.Region{{ID: 1, File: "a", Base: 1}, {ID: 2, File: "b", Base: 1}},
		Deltas: []view.Delta{{File: "d", After: 1, Through: 2}},
	}
	var regions []*Region
	for i, spec := range v.Regions {
		must(t, segment.WriteBase(t.Context(), store, spec.File, &segment.Region{Centres: data.Row(0), Block: rows(500*i, 500*i+500)}))
		r, err := shelf.Load(t.Context(), &spec, vector.L2)
		must(t, err)
		regions = append(regions, r)
	}
	t.Cleanup(func() { shelf.Close(regions) })
	sections := []segment.Section{{Region: 1, Block: rows(1000, 1100)}, {Region: 2, Block: rows(1100, 1200)}}
	must(t, segment.WriteDelta(t.Context(), store, "d", []segment.Changed{{Key: schema.Key{Int: 7}, Time: 2}}, sections))
	return shelf, regions, v
}

func TestAWriteThatFailsLeavesNothingBehind(t *testing.T) {
	shelf, regions, v := twoRegions(t)
	writable := regions[1].originals.file
	readOnly, err := os.Open(writable.Name())
	must(t, err)
	regions[1].originals.file = readOnly
	for range 3 {
		if shelf.Advance(t.Context(), regions, v, 1) == nil || shelf.Snapshot(regions, v).Serves(2) {
			t.Fatal("a region is served without its section")
		}
	}
	regions[1].originals.file = writable
	must(t, errors.Join(readOnly.Close(), shelf.Advance(t.Context(), regions, v, 1)))
	want := []protocol.RegionState{{ID: 1, Live: 599, Dead: 1}, {ID: 2, Live: 600}}
	got := shelf.Snapshot(regions, v).States()
	for i := range got {
		got[i].Digest = 0
	}
	if !slices.Equal(got, want) {
		t.Errorf("regions are %v, want %v", got, want)
	}
}

func TestALoanOfWrongRowsShowsInTheDigests(t *testing.T) {
	for name, slip := range map[string]func(*part){
		"":            func(*part) {},
		"a lost row":  func(p *part) { p.live.remove(8) },
		"a wrong row": func(p *part) { p.live.remove(8); p.live.add(7) },
		"a wrong key": func(p *part) { p.columns.ints[0][8] ^= 1 << 40 },
	} {
		shelf, regions, v := twoRegions(t)
		must(t, shelf.Advance(t.Context(), regions, v, 2))
		lender := shelf.Snapshot(regions, v)
		slip(lender.byID[1])
		other := shelf.host.NewShelf(shelf.schema)
		r, err := other.Borrow(t.Context(), v.Region(1), v, vector.L2, func(cursor uint64) (protocol.Page, error) {
			return lender.Page(protocol.AskPage{Region: 1, Cursor: cursor, Loan: true}, new(PageBuffer))
		})
		must(t, err)
		if same := other.Snapshot([]*Region{r}, v).States()[0].Digest == lender.States()[0].Digest; same != (name == "") {
			t.Errorf("after %q, the digests are the same: %v", name, same)
		}
		other.Close([]*Region{r})
	}
}

func TestAQuickReaderSearchesWithoutAllocatingAndLeavesLongReads(t *testing.T) {
	shelf, regions, v := twoRegions(t)
	must(t, shelf.Advance(t.Context(), regions, v, 2))
	snapshot, reader, ctx := shelf.Snapshot(regions, v), &Reader{}, t.Context()
	m := &protocol.ReadSealed{
		Regions: []protocol.RegionCells{{ID: 1, Cells: []uint32{0}}, {ID: 2}},
		Request: read.Nearest(vector.L2, data.Row(1150), 10),
	}
	if n := testing.AllocsPerRun(20, func() {
		if result, err := reader.Read(ctx, snapshot, m); err != nil || result.Hits[0].Key.Int != 1150 {
			t.Fatal(result, err)
		}
	}); n > 0 {
		t.Errorf("%v allocations a search", n)
	}
	for _, q := range []read.Request{
		{Source: read.Source{Vector: data.Row(1), Exact: true}, Collector: read.Collector{Limit: 1}},
		read.Scan(nil, 1),
		{Source: read.Source{Vector: data.Row(1)}, Collector: read.Collector{Limit: 1000}, Projection: read.Projection{WantVector: true}},
	} {
		m.Request = q
		if _, err := reader.Read(ctx, snapshot, m); !errors.Is(err, ErrSlow) {
			t.Errorf("%+v: %v", q, err)
		}
	}
}

func TestSheddingSparesWhatAnyReadCanSee(t *testing.T) {
	shelf, regions, old := twoRegions(t)
	must(t, shelf.Advance(t.Context(), regions, old, 2))
	var changed []segment.Changed
	for key := range int64(400) {
		changed = append(changed, segment.Changed{Key: schema.Key{Int: key}, Time: 3})
	}
	must(t, segment.WriteDelta(t.Context(), shelf.host.store, "e", changed, nil))
	next := *old
	next.Frontier, next.Deltas = 3, append(next.Deltas, view.Delta{File: "e", After: 2, Through: 3})
	before := shelf.Snapshot(regions, old)
	must(t, shelf.Advance(t.Context(), regions, &next, 3))
	after := shelf.Snapshot(regions, &next)
	finds := func(s *Snapshot, key int64) bool {
		result, err := new(Reader).Read(t.Context(), s, &protocol.ReadSealed{
			Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Nearest(vector.L2, data.Row(uint64(key)), 1),
		})
		must(t, err)
		return result.Hits[0].Key.Int == key
	}

	full := regions[0].Bytes()
	if shelf.Shed(regions, []*Snapshot{before, after}); !finds(before, 100) || finds(after, 100) {
		t.Error("shedding changed what a view shows")
	}
	pinned := regions[0].pinCodes()
	if !shelf.Shed(regions, []*Snapshot{after}) || pinned.Bytes() < full/2 {
		t.Error("codes were freed under a search")
	}
	pinned.unpin()
	if shelf.Shed(regions, []*Snapshot{after}) || regions[0].Bytes() > full/2 {
		t.Errorf("a region that lost two thirds of its rows went from %d to %d bytes", full, regions[0].Bytes())
	}
	if !finds(after, 450) || !finds(after, 1050) {
		t.Error("a live row was shed")
	}
}

func TestFragmentedRegionIsRepackedOnceItIsSearched(t *testing.T) {
	const cells = 20
	store := blob.NewMemory()
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, cells).Vectors, Block: rows(0, 1)}))
	r, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	regions := []*Region{r}
	defer shelf.Close(regions)
	for n := range 4 { // Each delta gives every cell another block.
		block, name := rows(1+16*cells*n, 1+16*cells*(n+1)), string(rune('d'+n))
		for i := range block.Cells {
			block.Cells[i] = uint32(i / 16)
		}
		must(t, segment.WriteDelta(t.Context(), store, name, nil, []segment.Section{{Region: 1, Block: block}}))
		v.Deltas = append(v.Deltas, view.Delta{File: name, After: v.Frontier, Through: v.Frontier + 1})
		v.Frontier++
	}
	must(t, shelf.Advance(t.Context(), regions, v, v.Frontier))
	snapshots := []*Snapshot{shelf.Snapshot(regions, v)}
	shelf.Shed(regions, snapshots)
	if !r.codes.Load().Fragmented() {
		t.Fatal("a region that nobody searches was repacked")
	}
	for range 40 {
		_, err := new(Reader).Read(t.Context(), snapshots[0], &protocol.ReadSealed{
			Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Nearest(vector.L2, data.Query(0), 1),
		})
		must(t, err)
	}
	shelf.Shed(regions, snapshots)
	if r.codes.Load().Fragmented() {
		t.Error("a region is still fragmented after 800 probes")
	}
}

func TestPagesGiveEachLiveRowOnceFromOneLoading(t *testing.T) {
	shelf, regions, v := twoRegions(t)
	must(t, segment.WriteDelta(t.Context(), shelf.host.store, "e", nil, []segment.Section{{Region: 1, Block: rows(2000, 20_000)}}))
	v.Frontier, v.Deltas = 3, append(v.Deltas, view.Delta{File: "e", After: 2, Through: 3})
	must(t, shelf.Advance(t.Context(), regions, v, 3))
	snapshot, seen, cursors := shelf.Snapshot(regions, v), map[int64]int{}, []uint64{0}
	for {
		page, err := snapshot.Page(protocol.AskPage{Region: 1, Cursor: cursors[len(cursors)-1]}, new(PageBuffer))
		must(t, err)
		for i, key := range page.Rows.Keys {
			if seen[key.Int]++; seen[key.Int] > 1 || key.Int == 7 || !slices.Equal(page.Rows.Row(i).Vector, data.Row(uint64(key.Int))) {
				t.Fatalf("row %v is repeated, dead or garbled", key)
			}
		}
		if cursors = append(cursors, page.Next); page.Next == 0 {
			break
		}
	}
	if len(seen) != 18_599 || len(cursors) < 4 {
		t.Errorf("%d rows in %d pages", len(seen), len(cursors)-1)
	}
	if _, err := snapshot.Page(protocol.AskPage{Region: 1, Cursor: cursors[1] ^ 1<<40}, new(PageBuffer)); err == nil {
		t.Error("a cursor from another loading of the region was accepted")
	}
}
