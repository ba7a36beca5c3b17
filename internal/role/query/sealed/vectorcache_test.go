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
