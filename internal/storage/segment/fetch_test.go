package segment

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// meteredStore counts ranged reads, and can flip a bit in each.
type meteredStore struct {
	blob.Store
	requests, bytes atomic.Int64
	garble          bool
}

func (s *meteredStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	s.requests.Add(1)
	s.bytes.Add(int64(len(p)))
	err := s.Store.ReadAt(ctx, name, p, offset)
	if s.garble {
		p[0] ^= 1
	}
	return err
}

func TestFetchReadsChosenVectorsByRanges(t *testing.T) {
	const dim, rows = 64, 10_000
	ctx, store := t.Context(), &meteredStore{Store: blob.NewMemory()}
	block := func(n int, value float32) (b Block) {
		for i := range n {
			b.Add(schema.Row{Key: schema.Key{Int: int64(i)}, Vector: slices.Repeat([]float32{value + float32(i)}, dim)}, 0)
		}
		return b
	}
	inBase, large, small := block(rows, 0), block(rows, 0.25), block(10, 0.5)
	must(t, WriteBase(ctx, store, "base", &Region{Centres: make([]float32, dim), Block: inBase}))
	must(t, WriteDelta(ctx, store, "large", nil, []Section{{9, small}, {7, large}}))
	must(t, WriteDelta(ctx, store, "small", nil, []Section{{7, small}}))
	// A merge has replaced the small delta's rows with later ones of the same keys.
	must(t, WriteDelta(ctx, store, "merged", nil, []Section{{7, block(10, 0.75)}}))
	deltas := []view.Delta{{File: "large", After: 1, Through: 2}, {File: "small", After: 2, Through: 3}}
	files := &Files{Region: 7, Base: "base", Deltas: [][]view.Delta{
		{{File: "deleted", After: 1, Through: 2}, {File: "merged", After: 2, Through: 5}}, deltas,
	}}
	base, err := OpenBase(ctx, store, "base")
	must(t, err)
	var origins []Origin
	must(t, base.Stream(ctx, func(b *Block, first Origin) error { origins = append(origins, first.Run(b)...); return nil }))

	f := NewFetcher(store)
	fetch := func(b Block, origins []Origin, chosen ...int) error {
		var wants []Want
		for _, i := range chosen {
			wants = append(wants, Want{Files: files, Key: b.Keys[i], Origin: origins[i], Hash: vector.Hash(b.Row(i).Vector), Vector: make([]float32, dim)})
		}
		store.requests.Store(0)
		store.bytes.Store(0)
		err := f.Fetch(ctx, wants)
		for n, i := range chosen {
			if err == nil && !slices.Equal(wants[n].Vector, b.Row(i).Vector) {
				t.Errorf("row %d is %v", i, wants[n].Vector)
			}
		}
		return err
	}
	must(t, fetch(inBase, origins, 9999, 3, 1, 2))
	if store.requests.Load() != 2 || store.bytes.Load() != 4*4*dim {
		t.Errorf("four rows of the base took %d requests and %d bytes", store.requests.Load(), store.bytes.Load())
	}
	must(t, fetch(large, DeltaOrigin(deltas[0]).Run(&large), 5000, 17))
	if store.bytes.Load() > int64(large.Size()/20) {
		t.Errorf("two rows of a large section took %d bytes", store.bytes.Load())
	}
	must(t, fetch(small, DeltaOrigin(deltas[1]).Run(&small), 0, 9))
	if err := fetch(small, DeltaOrigin(deltas[0]).Run(&small), 4); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a row that no file has: %v", err)
	}
	store.garble = true
	if err := fetch(inBase, origins, 5); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged vector: %v", err)
	}
}
