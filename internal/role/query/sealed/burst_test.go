package sealed

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Interrupt is how a read ends when its caller leaves, and how a long one makes way for short ones.
func TestASearchWithinABurstCanBeInterrupted(t *testing.T) {
	const copies = 5 * quickKeys
	store, region, vec := blob.NewMemory(), &segment.Region{Centres: data.Row(0)}, data.Row(1)
	for n := range copies {
		region.Add(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: vec}, 0)
	}
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", region))
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
	loaded, err := shelf.Load(t.Context(), &v.Regions[0], vector.IP)
	must(t, err)
	defer shelf.Close([]*Region{loaded})

	stop := errors.New("stop")
	reader := &Reader{Patient: true, Interrupt: func() error { return stop }}
	_, err = reader.Read(t.Context(), shelf.Snapshot([]*Region{loaded}, v), &protocol.ReadSealed{
		Regions: []protocol.RegionCells{{ID: 1, Cells: []uint32{0}}},
		Request: read.Nearest(vector.IP, vec, 10),
	})
	if !errors.Is(err, stop) || reader.Fetches() > quickKeys {
		t.Errorf("the search ended with %v after %d rows", err, reader.Fetches())
	}
}
