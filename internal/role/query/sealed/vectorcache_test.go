package sealed

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestTheVectorCacheFollowsTheDisk(t *testing.T) {
	const gib = 1 << 30
	f := newLoanFixture(t, vector.L2, dim)
	shelf, free := f.newShelf(f.store, NoLimit), int64(100*gib)
	shelf.host.MeasureDisk = func() disk.Space { return disk.Space{Total: 1000 * gib, Free: free} }
	shelf.addCached(30 * gib) // as if it had many other regions
	load := func() *Region {
		r, err := shelf.Load(t.Context(), &f.view.Regions[0], f.metric)
		must(t, err)
		return f.serve(r).Region
	}
	expect := func(when string, r, want *Region, freeing bool) {
		t.Helper()
		if got, watch := shelf.ToReload([]*Region{r}, freeing); got != want || !watch {
			t.Errorf("%s: the region is reloaded: %t; the disk is watched: %t", when, got != nil, watch)
		}
	}
	whole := load()
	if !whole.HasAllVectors() {
		t.Fatal("a region lacks vectors on a disk with room")
	}
	expect("with room", whole, nil, false)

	free = 10 * gib
	lacking := load()
	if lacking.HasAllVectors() {
		t.Fatal("vectors took the last third of the room")
	}
	expect("with little room", whole, nil, false)
	expect("with little room", lacking, nil, false)

	free = 3 * gib
	expect("with no room", whole, whole, false)
	expect("with room on its way", whole, nil, true)

	free = 100 * gib
	expect("with room again", lacking, lacking, false)
}

func TestANodeAtTheEdgeOfItsDiskReloadsNothing(t *testing.T) {
	const gib = 1 << 30
	f := newLoanFixture(t, vector.L2, dim)
	shelf, free := f.newShelf(f.store, NoLimit), int64(5*gib)
	shelf.host.MeasureDisk = func() disk.Space { return disk.Space{Total: 25 * gib, Free: free} }
	shelf.addCached(12 * gib) // as if it had many other regions
	var regions []*Region
	for range 3 {
		r, err := shelf.Load(t.Context(), &f.view.Regions[0], f.metric)
		must(t, err)
		regions = append(regions, f.serve(r).Region)
	}
	// The edge is at 4 GiB for the reserves, and a third of what is cached. Each region adds a third of its own size.
	const edge = 8 * gib
	region := shelf.recordBytes(loanRows) * 4 / 3
	for _, c := range []struct {
		when string
		free int64
		want *Region
	}{
		{"when a compaction has freed room for all", edge + 10*region, nil},
		{"with the margin, and room for some", edge + 12*gib/regainMargin + 2*region, nil},
		{"with the margin, and room for all", edge + 12*gib/regainMargin + 4*region, regions[0]},
	} {
		free = c.free
		if got, _ := shelf.ToReload(regions, false); got != c.want {
			t.Errorf("%s, a region is reloaded: %t", c.when, got != nil)
		}
	}
}

func TestACompactionsInputAndOutputCountOnce(t *testing.T) {
	f := newLoanFixture(t, vector.L2, dim)
	shelf := f.newShelf(f.store, 4*(dim+trailerLen)*loanRows*5/4)
	shelf.SetOwned([]view.Region{{Rows: loanRows}})
	for copies := range 3 {
		r, err := shelf.Load(t.Context(), &f.view.Regions[0], f.metric)
		must(t, err)
		f.serve(r)
		if r.HasAllVectors() != (copies < 2) {
			t.Errorf("beside %d other copies, the region has all its vectors: %t", copies, r.HasAllVectors())
		}
	}
}
