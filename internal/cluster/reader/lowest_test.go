package reader

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAScanWhoseLowestKeysWereJustDeletedReturnsWholeRows(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	frontier := s.view.Frontier
	detached := s.view.Detach() // as an iterator's pages read it
	// The second count is more than one round of keys can get past.
	for _, deleted := range []int64{3000, 20_000} {
		mirror, change := growing.New(frontier), &growing.Change{Time: frontier + 1}
		for key := range deleted {
			change.Deletes = append(change.Deletes, schema.Key{Int: key})
		}
		replaced := deleted + 4
		change.Rows.Append(schema.Row{Key: schema.Key{Int: replaced}, Vector: shopData.Row(0), Attrs: []byte{1}})
		mirror.Append(change)
		scan := search{
			Reader: s.Reader, view: detached, patience: fanout.Scan.Timeout,
			request: read.Request{
				Source:     read.Source{From: read.AllRows},
				Collector:  read.Collector{Limit: 10},
				Projection: read.Projection{WantAttrs: true, WantVector: true},
			},
			snapshot: SnapshotAt(change.Time, mirror),
		}
		result, err := scan.answer(t.Context(), recall.Default)
		must(t, err)
		if len(result.Hits) != 10 || !scan.keysOnly {
			t.Fatalf("%d rows after %d deletes; asked for keys alone: %v", len(result.Hits), deleted, scan.keysOnly)
		}
		for i, hit := range result.Hits {
			key := deleted + int64(i)
			want := shopData.Row(uint64(key))
			if key == replaced {
				want = shopData.Row(0)
			}
			if hit.Key.Int != key || !slices.Equal(hit.Vector, want) || len(hit.Attrs) == 0 {
				t.Errorf("after %d deletes, row %d is %v", deleted, i, hit.Row)
			}
		}
	}
}
