package sealed

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestAQuickReaderReturnsHundredsOfWideRowsWhetherOrNotTheyAreCached(t *testing.T) {
	const wideDim, stored, limit = 512, 2000, 2 * quickFetches
	wide, store := workload.New(workload.Config{Seed: 1, Dim: wideDim}), blob.NewMemory()
	base := segment.Region{Centres: wide.Row(0)}
	for n := range uint64(stored) {
		base.Add(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: wide.Row(n)}, 0)
	}
	must(t, segment.WriteBase(t.Context(), store, "a", &base))
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: wideDim})
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	defer shelf.Close([]*Region{region})
	snapshot, reader := shelf.Snapshot([]*Region{region}, v), &Reader{}

	m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Nearest(vector.L2, wide.Query(0), limit)}
	for _, cached := range []bool{true, false} {
		if !cached {
			must(t, region.originals.file.Sync())
			must(t, unix.Fadvise(int(region.originals.file.Fd()), 0, 0, unix.FADV_DONTNEED))
		}
		result, err := reader.Read(t.Context(), snapshot, m)
		if err != nil || len(result.Hits) != limit {
			t.Fatalf("cached %v: %d rows, %v", cached, len(result.Hits), err)
		}
		for _, hit := range result.Hits {
			want := vector.L2.Distance(m.Request.Vector, wide.Row(uint64(hit.Key.Int)))
			if hit.Distance < 0.99*want || hit.Distance > 1.01*want {
				t.Fatalf("cached %v: row %d scored %g, truly %g", cached, hit.Key.Int, hit.Distance, want)
			}
		}
	}

	m.Request.Limit = stored
	_, err = reader.Read(t.Context(), snapshot, m)
	if !errors.Is(err, ErrSlow) || reader.Fetches() > 0 {
		t.Errorf("a search for %d rows made %d reads and returned %v", stored, reader.Fetches(), err)
	}
}
