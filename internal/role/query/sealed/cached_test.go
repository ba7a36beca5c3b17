package sealed

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestACachedRecordIsRightOrIsNotUsed(t *testing.T) {
	const width = 128
	source, store := workload.New(workload.Config{Seed: 1, Dim: width}), blob.NewMemory()
	base := segment.Region{Centres: source.Row(0)}
	for n := range uint64(20) {
		base.Add(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: source.Row(n)}, 0)
	}
	must(t, segment.WriteBase(t.Context(), store, "a", &base))
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: width})
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	defer shelf.Close([]*Region{region})
	var r Reader
	must(t, r.open(shelf.Snapshot([]*Region{region}, v), []protocol.RegionCells{{ID: 1}}))
	r.scanned = r.sources

	const row = 7
	record, refined := r.cachedRecord(0, row)
	if record == nil {
		t.Skip("this file system cannot read without waiting")
	}
	if refined || !slices.Equal(record, source.Row(uint64(r.scanned[0].columns.key(row).Int))) {
		t.Error("the record is not the row's vector")
	}
	must(t, region.originals.write(row, []float32{1e9}))
	if record, _ = r.cachedRecord(0, row); record != nil || !region.Damaged() {
		t.Error("a damaged record was used, or went unnoticed")
	}
	must(t, region.originals.file.Truncate(region.originals.offset(row)))
	missing, _ := r.cachedRecord(0, row)
	if next, _ := r.cachedRecord(0, 0); missing != nil || next != nil {
		t.Error("the reader did not back off after a miss")
	}
}
