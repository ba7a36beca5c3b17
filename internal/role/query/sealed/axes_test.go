package sealed

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestARegionMovesToTrainedAxesAndIsLentToANodeWithout(t *testing.T) {
	store, base := blob.NewMemory(), &segment.Region{Block: rows(0, 21_000)}
	base.Centres, base.Cells = ivf.Partition(base.Vectors, dim, ivf.Options{RowsPerCell: ivf.RowsPerCell})
	must(t, segment.WriteBase(t.Context(), store, "a", base))
	host := NewHost(store, t.TempDir())
	host.VectorCache = 0 // so that the loan is of codes
	shelf := host.NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1, Rows: base.Len()}}}
	region, err := shelf.Load(t.Context(), v.Region(1), vector.L2)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)
	lender := shelf.Snapshot(regions, v)

	trained := make(chan struct{})
	shelf.IndexWanted = func() { close(trained) }
	untrained := region.codes.Load().Index
	shelf.Shed(regions, []*Snapshot{lender})
	<-trained
	shelf.Shed(regions, []*Snapshot{lender})
	if !untrained.Outdated() || region.codes.Load().Outdated() {
		t.Fatal("the region has not moved to the new axes")
	}

	other := host.NewShelf(shelf.schema)
	borrowed, err := other.Borrow(t.Context(), v.Region(1), v, vector.L2, func(cursor uint64) (protocol.Page, error) {
		return lender.Page(protocol.AskPage{Region: 1, Cursor: cursor, Loan: true}, new(PageBuffer))
	})
	must(t, err)
	defer other.Close([]*Region{borrowed})
	for _, snapshot := range []*Snapshot{lender, other.Snapshot([]*Region{borrowed}, v)} {
		for key := 0; key < base.Len(); key += 20 {
			m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1, Cells: base.Cells[key:][:1]}}}
			m.Request.Vector, m.Request.Limit = data.Row(uint64(key)), 1
			result, err := (&Reader{Patient: true}).Read(t.Context(), snapshot, m)
			must(t, err)
			if len(result.Hits) != 1 || result.Hits[0].Key.Int != int64(key) {
				t.Fatalf("a search for row %d found %v", key, result.Hits)
			}
		}
	}
}
