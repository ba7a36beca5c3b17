package sealed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Bug 299. The rows vary most in their first coordinates, and the queries lie in the last. The shelf
// does its maintenance between searches, so that it can adapt its codes to the rows.
func TestRecallHoldsForNeighboursThatMatchOffThePrincipalAxes(t *testing.T) {
	const dim, rows, queries, limit, probed = 128, 24_000, 300, 10, 24
	random, base := rand.New(rand.NewPCG(1, 2)), &segment.Region{}
	for key := range int64(rows) {
		row := schema.Row{Key: schema.Key{Int: key}}
		for j := range dim {
			row.Vector = append(row.Vector, float32(random.NormFloat64()/math.Sqrt(float64(j+1))))
		}
		base.Add(row, 0)
	}
	base.Centres, base.Cells = ivf.Partition(base.Vectors, dim, ivf.Options{RowsPerCell: ivf.RowsPerCell})
	store := blob.NewMemory()
	must(t, segment.WriteBase(t.Context(), store, "a", base))
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1, Rows: rows}}}
	region, err := shelf.Load(t.Context(), v.Region(1), vector.IP)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)
	snapshot := shelf.Snapshot(regions, v)

	m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}}
	for cell := range uint32(probed) {
		m.Regions[0].Cells = append(m.Regions[0].Cells, cell)
	}
	found := 0
	for range queries {
		shelf.Shed(regions, []*Snapshot{snapshot})
		query := make([]float32, dim)
		for j := dim / 2; j < dim; j++ {
			query[j] = float32(random.NormFloat64())
		}
		distance := func(row int) float32 { return vector.IP.Distance(query, base.Row(row).Vector) }
		var truth []float32 // within the probed cells
		for row, cell := range base.Cells {
			if cell < probed {
				truth = append(truth, distance(row))
			}
		}
		slices.Sort(truth)
		m.Request = read.Nearest(vector.IP, query, limit+3)
		result, err := (&Reader{Patient: true}).Read(t.Context(), snapshot, m)
		must(t, err)
		for _, hit := range result.Hits[:limit] {
			if distance(int(hit.Key.Int)) <= truth[limit-1] {
				found++
			}
		}
	}
	if recall := float64(found) / (queries * limit); recall < 0.97 {
		t.Errorf("the codes alone leave a recall of %.3f", recall)
	}
}
