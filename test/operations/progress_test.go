package operations

import (
	"io"
	"math"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// The collection has few regions, so a count of finished regions would stay at 0%.
func TestAnExportsProgressFollowsItsRows(t *testing.T) {
	t.Parallel()
	const total, dim = 10_000, 1024 // just over one chunk
	s := start(t, local.Options{Machines: 1, Env: []string{"TIDEWATER_SEAL="}})
	c, err := client.Create[int64](t.Context(), s.client, client.Spec{Name: "listings", Dim: dim})
	s.check(err)
	batch := make([]client.Row[int64], total)
	for i := range batch {
		batch[i] = row(int64(i), 0)
		batch[i].Vector = append(batch[i].Vector, make([]float32, dim-4)...)
	}
	s.check(second(c.Insert(t.Context(), batch...)))
	reports := 0
	job := backup.Job{Gateway: admin.NewClient(s.Nodes[0].StatusURL, s.caller), Collection: "listings", Progress: func(rows int64, share float64) {
		reports++
		if math.Abs(share-float64(rows)/total) > 0.01 {
			t.Errorf("%d of %d rows were called %.0f%%", rows, total, 100*share)
		}
	}}
	if _, _, err := job.Export(t.Context(), io.Discard); err != nil || reports < 2 {
		t.Errorf("%d reports: %v", reports, err)
	}
}
