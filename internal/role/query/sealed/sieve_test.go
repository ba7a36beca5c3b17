package sealed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// lateRegion writes a region and the deltas that it lacks. Each changes some keys, of which a few are the region's, and
// gives it some rows. It returns the view, and the keys that are live at the end. The deltas claim to have so many bytes.
func lateRegion(t testing.TB, store blob.Store, deltas, changes, bytes int) (*view.View, map[int64]bool) {
	const base, gained, lost = 2000, 50, 20
	random, live, next := rand.New(rand.NewPCG(1, 2)), map[int64]bool{}, base
	v := &view.View{Frontier: hlc.Timestamp(1 + deltas), Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: data.Row(0), Block: rows(0, base)}))
	for key := range int64(base) {
		live[key] = true
	}
	for at := hlc.Timestamp(2); at <= v.Frontier; at++ {
		var keys []int64
		for range lost { // Most are of rows that earlier deltas added.
			key := int64(next - 1 - random.IntN(4*gained))
			keys = append(keys, key)
			delete(live, key)
		}
		for range changes {
			keys = append(keys, 1<<32+random.Int64N(1<<40))
		}
		section := segment.Section{Region: 1, Block: rows(next, next+gained)}
		for end := next + gained; next < end; next++ {
			keys, live[int64(next)] = append(keys, int64(next)), true
		}
		var changed []segment.Changed
		for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
			changed = append(changed, segment.Changed{Key: schema.Key{Int: key}, Time: at})
		}
		delta := view.Delta{File: fmt.Sprint("d", at), After: at - 1, Through: at, Bytes: bytes}
		must(t, segment.WriteDelta(t.Context(), store, delta.File, changed, []segment.Section{section}))
		v.Deltas = append(v.Deltas, delta)
	}
	return v, live
}

func TestARegionThatCatchesUpThroughASieveLosesEveryChangedRow(t *testing.T) {
	for _, bytes := range []int{0, 1 << 20} {
		store := blob.NewMemory()
		v, want := lateRegion(t, store, 30, 1000, bytes)
		shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
		r, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
		must(t, err)
		if n := needs(v, []*climber{{Region: r, id: 1, listed: true, at: r.settled}}); (n.sieve != nil) != (bytes > 0) {
			t.Fatalf("with deltas of %d bytes, the sieve is %v", bytes, n.sieve)
		}
		must(t, shelf.Advance(t.Context(), []*Region{r}, v, v.Frontier))
		p := shelf.Snapshot([]*Region{r}, v).byID[1]
		for row := range p.live.all() {
			if key := p.columns.key(row).Int; !want[key] {
				t.Errorf("with deltas of %d bytes, the changed row %d is live", bytes, key)
			}
		}
		if p.count != len(want) {
			t.Errorf("with deltas of %d bytes, %d rows are live, want %d", bytes, p.count, len(want))
		}
		shelf.Close([]*Region{r})
	}
}

// BenchmarkCatchUp has one region take two million changes, on a shelf whose key index has 24 million other rows.
func BenchmarkCatchUp(b *testing.B) {
	for name, bytes := range map[string]int{"lookups": 0, "sieve": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			store := blob.NewMemory()
			v, _ := lateRegion(b, store, 20, 100_000, bytes)
			shelf := NewHost(store, b.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
			for row := range uint64(24_000_000) {
				hash := rand.Uint64()
				shelf.keys.tables[uint8(hash)].add(tagOf(hash) | uint64(placeOf(maxSlots-1, uint32(row%maxRows))))
			}
			for b.Loop() {
				r, err := shelf.Load(b.Context(), &v.Regions[0], vector.L2)
				must(b, err)
				must(b, shelf.Advance(b.Context(), []*Region{r}, v, v.Frontier))
				shelf.Close([]*Region{r})
			}
		})
	}
}
