package reader

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// One row in 2,000 is twice as long as the rest, and is the best match of queries far from its cell.
func TestRecallUnderIPWithAFewLongRows(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares hundreds of searches with exact ones")
	}
	var vectors []float32
	for n := range uint64(shopRows) {
		vectors = shopData.AppendRow(vectors, n)
		row := vectors[n*shopDim:]
		vector.Normalize(row, row)
		for i := range row {
			if n%2000 == 0 {
				row[i] *= 2
			}
		}
	}
	store := blob.NewMemory()
	v := writeShopOf(t, store, vectors)
	serveShop(t, store, v, vector.IP)
	for _, kind := range []struct {
		where  string
		limit  int
		target float64
	}{{"", 1, 0.95}, {"", 10, 0.95}, {"", 10, 0.99}, {"id % 2 == 0", 1, 0.95}} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			s := newGatewayFor(t, store, v, vector.IP)
			got := s.recall(100, kind.where, kind.limit, kind.target)
			t.Logf("recall %.3f from %.0f cells", got, s.calibrator.Estimates()[0].NProbe)
			if got < kind.target {
				t.Errorf("the recall is %.3f", got)
			}
		})
	}
}
