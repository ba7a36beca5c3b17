package segment

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestNarrowVectorsAreStoredAtTheirOwnSize(t *testing.T) {
	const rows, dim = 9000, 255 // enough for several blocks, and for a delta to be read by ranges
	for _, c := range []struct {
		precision schema.Precision
		fraction  float32
		size      int64
	}{{schema.Float16Vector, 0.5, 2}, {schema.BFloat16Vector, 0.5, 2}, {schema.Int8Vector, 0, 1}, {schema.Int8Vector, 0.5, 4}} {
		ctx, store, block, v := t.Context(), blob.NewMemory(), Block{Precision: c.precision}, make([]float32, dim)
		for i := range rows {
			for j := range v {
				v[j] = float32((i+j)%199-99) + c.fraction
			}
			block.Add(schema.Row{Key: schema.Key{Int: int64(i)}, Vector: v}, 0)
		}
		must(t, WriteBase(ctx, store, "base", &Region{Centres: make([]float32, dim), Block: block}))
		must(t, WriteDelta(ctx, store, "delta", nil, []Section{{1, block}, {2, block.Slice(0, 3)}}))
		for _, f := range []struct {
			name string
			kind kind
		}{{"base", baseFile}, {"delta", deltaFile}} {
			opened, err := open(ctx, store, f.name, f.kind)
			must(t, err)
			if size := opened.parts[len(opened.parts)-1].end() / (rows * dim); size != c.size {
				t.Errorf("%v: the %s has %d bytes an element", c, f.name, size)
			}
		}

		base, err := OpenBase(ctx, store, "base")
		must(t, err)
		var read []float32
		var origins []Origin
		must(t, base.Stream(ctx, func(b *Block, first Origin) error {
			read, origins = append(read, b.Vectors...), append(origins, first.Run(b)...)
			return nil
		}))
		if !slices.Equal(read, block.Vectors) {
			t.Errorf("%v: the vectors have changed", c)
		}
		delta := view.Delta{File: "delta", Through: 5}
		want := func(region view.RegionID, row int, origin Origin) Want {
			files := &Files{Region: region, Base: "base", Deltas: [][]view.Delta{{delta}}}
			return Want{Files: files, Key: block.Keys[row], Origin: origin, Hash: vector.Hash(block.Row(row).Vector), Vector: make([]float32, dim)}
		}
		// Fetch fails unless each vector has its hash.
		must(t, NewFetcher(store).Fetch(ctx, []Want{
			want(1, 1, origins[1]), want(1, rows-1, origins[rows-1]), want(1, rows-2, DeltaOrigin(delta)), want(2, 2, DeltaOrigin(delta)),
		}))
	}
}
