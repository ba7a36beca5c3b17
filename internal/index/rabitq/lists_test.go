package rabitq

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// The race detector checks that no pointer overhangs its allocation. The last position of a run
// ends where the allocation does only if the run's size happens to be one of the allocator's.
func TestEveryEntryOfAListLeadsBackToItsRow(t *testing.T) {
	const rows = 4000
	for _, dim := range []int{32, 128, 256} {
		vectors := make([][]float32, 2*rows)
		for i := range vectors {
			vectors[i] = make([]float32, dim)
			vectors[i][i%dim] = float32(i)
		}
		x := newWorld(t, vector.L2, vectors).indexes[0]
		l := x.NewLists(1, 0)
		defer l.Close()
		for n := range rows {
			cell, place := n%len(allCells), n/len(allCells)
			l.Add([]Entry{{0, uint32(cell), uint32(place)}})
			if gotCell, gotPlace := l.At(0, n); gotCell != cell || gotPlace != place {
				t.Fatalf("entry %d is at %d in cell %d, not at %d in cell %d", n, gotPlace, gotCell, place, cell)
			}
		}
	}
}
