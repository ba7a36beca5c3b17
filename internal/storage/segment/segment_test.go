package segment

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func key(n int) schema.Key { return schema.Key{Int: int64(n)} }

// block returns rows with the given keys, whose vectors say which edition they are.
func block(edition float32, keys ...int) (b Block) {
	for _, n := range keys {
		b.Add(schema.Row{Key: key(n), Vector: []float32{float32(n), edition}, Attrs: fmt.Append(nil, n)}, uint32(n%2))
	}
	return b
}

func show(rows *schema.Rows) string {
	var all []string
	for i := range rows.Len() {
		all = append(all, fmt.Sprintf("%s@%v", rows.Attrs[i], rows.Row(i).Vector[1]))
	}
	slices.Sort(all)
	return fmt.Sprint(all)
}

func changed(at hlc.Timestamp, keys ...int) (list []Changed) {
	for _, n := range keys {
		list = append(list, Changed{key(n), at})
	}
	return list
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSealKeepsTheNetEffect(t *testing.T) {
	store := blob.NewMemory()
	tag := schema.Tag{Region: 4, Cell: 2}
	must(t, WriteSeal(t.Context(), store, "s", []*growing.Change{
		{Time: 10, Write: schema.Write{Rows: block(1, 1, 2, 3).Rows}},
		{Time: 11, Write: schema.Write{Deletes: []schema.Key{key(2), key(9)}}},
		{Time: 12, Write: schema.Write{Deletes: []schema.Key{key(3)}, Rows: block(2, 3, 3).Rows, Tags: []schema.Tag{{}, tag}}},
	}))
	seal, err := ReadSeal(t.Context(), store, "s")
	must(t, err)
	if got := show(&seal.Rows); got != "[1@1 3@2]" || !slices.Equal(seal.Tags, []schema.Tag{untagged, tag}) {
		t.Errorf("rows %s, tags %v", got, seal.Tags)
	}
	if want := slices.Concat(changed(10, 1), changed(11, 9, 2), changed(12, 3)); !slices.Equal(seal.Changed, want) {
		t.Errorf("changed %v, want %v", seal.Changed, want)
	}
	must(t, WriteSeal(t.Context(), store, "empty", nil))
	if seal, err := ReadSeal(t.Context(), store, "empty"); err != nil || len(seal.Changed)+seal.Rows.Len() != 0 {
		t.Errorf("an empty seal reads as %v, %v", seal, err)
	}
}

func TestBaseComesBackByCell(t *testing.T) {
	store := blob.NewMemory()
	const rows = 100_000 // several blocks
	region := &Region{Centres: []float32{1, 2, 3, 4}}
	for n := range rows {
		region.Add(schema.Row{Key: schema.Key{Str: fmt.Sprint("k", n)}, Vector: []float32{float32(n), 0}}, uint32(n%2))
	}
	must(t, WriteBase(t.Context(), store, "b", region))
	base, err := OpenBase(t.Context(), store, "b")
	must(t, err)
	seen := 0
	must(t, base.Blocks(t.Context(), func(b *Block) error {
		for i := range b.Len() {
			n := 2*seen%rows + 2*seen/rows
			if !reflect.DeepEqual(b.Row(i), region.Row(n)) || b.Cells[i] != region.Cells[n] {
				t.Fatalf("row %d is %v in cell %d", seen, b.Row(i), b.Cells[i])
			}
			seen++
		}
		return nil
	}))
	if seen != rows || !slices.Equal(base.Centres, region.Centres) {
		t.Errorf("%d rows, centres %v", seen, base.Centres)
	}
}

func TestStreamsThatShareMemoryEachGiveTheirOwnRows(t *testing.T) {
	const dim, rows = 256, 22_000 // more spans than are read at once, and a short one
	store := blob.NewMemory()
	var streams sync.WaitGroup
	for edition := range 3 {
		region, name := &Region{Centres: make([]float32, dim)}, fmt.Sprint(edition)
		for n := range rows {
			region.Add(schema.Row{Key: key(n), Vector: slices.Repeat([]float32{float32(3*n + edition)}, dim)}, 0)
		}
		must(t, WriteBase(t.Context(), store, name, region))
		base, err := OpenBase(t.Context(), store, name)
		must(t, err)
		streams.Go(func() {
			seen := 0
			err := base.Stream(t.Context(), func(b *Block, _ Origin) error {
				if !slices.Equal(b.Vectors, region.Vectors[seen*dim:][:b.Len()*dim]) {
					return errors.New("garbled")
				}
				seen += b.Len()
				return nil
			})
			if err != nil || seen != rows {
				t.Errorf("after %d rows of base %s: %v", seen, name, err)
			}
		})
	}
	streams.Wait()
}

// history stores two regions and three deltas. Region 2 was compacted at time 20,
// by when key 2 had been rewritten and had so left region 1.
func history(t *testing.T) (blob.Store, []view.Region, []view.Delta) {
	ctx, store, centres := t.Context(), blob.NewMemory(), []float32{0, 0, 1, 1}
	must(t, WriteBase(ctx, store, "r1", &Region{Centres: centres, Block: block(1, 1, 2, 3)}))
	must(t, WriteBase(ctx, store, "r2", &Region{Centres: centres, Block: block(2, 2, 4)}))
	must(t, WriteDelta(ctx, store, "d1", changed(15, 2, 4, 5), []Section{{1, block(2, 5)}, {7, block(2, 2, 4)}}))
	must(t, WriteDelta(ctx, store, "d2", changed(25, 4, 5, 6), []Section{{2, block(3, 5, 6)}, {1, Block{}}}))
	must(t, WriteDelta(ctx, store, "d3", changed(35, 1, 6), []Section{{1, block(4, 1)}}))
	return store,
		[]view.Region{{ID: 1, File: "r1", Base: 10}, {ID: 2, File: "r2", Base: 20}},
		[]view.Delta{{File: "d1", After: 10, Through: 20}, {File: "d2", After: 20, Through: 30}, {File: "d3", After: 30, Through: 40}}
}

func TestReplayIsTheSameHoweverDeltasAreMerged(t *testing.T) {
	store, regions, deltas := history(t)
	for from := range deltas {
		for to := from + 1; to <= len(deltas); to++ {
			merged := view.Delta{File: fmt.Sprint("m", from, to), After: deltas[from].After, Through: deltas[to-1].Through}
			keys, sections, err := MergeDeltas(t.Context(), store, regions, deltas[from:to])
			must(t, err)
			must(t, WriteDelta(t.Context(), store, merged.File, keys, sections))
			held, err := Replay(t.Context(), store, regions, &view.View{Deltas: slices.Replace(slices.Clone(deltas), from, to, merged)})
			must(t, err)
			if got := show(&held[0].Rows) + show(&held[1].Rows); got != "[1@4 3@1][2@2 5@3]" {
				t.Errorf("with deltas %d to %d merged: %s", from, to, got)
			}
		}
	}
}

func TestNoFlippedBitOrLostTailIsServed(t *testing.T) {
	store, regions, deltas := history(t)
	want, err := Replay(t.Context(), store, regions, &view.View{Deltas: deltas})
	must(t, err)
	for _, name := range []string{"r1", "d2"} {
		good, err := store.Get(t.Context(), name)
		must(t, err)
		replayWith := func(data []byte) error {
			must(t, store.Delete(t.Context(), name))
			must(t, store.Put(t.Context(), name, data))
			got, err := Replay(t.Context(), store, regions, &view.View{Deltas: deltas})
			if err == nil && !reflect.DeepEqual(got, want) { // harm to padding may pass
				t.Fatalf("%s was served damaged", name)
			}
			return err
		}
		for bit := range 8 * len(good) {
			bad := slices.Clone(good)
			bad[bit/8] ^= 1 << (bit % 8)
			if err := replayWith(bad); err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatalf("bit %d of %s: %v", bit, name, err)
			}
		}
		for size := range len(good) - alignment {
			if replayWith(good[:size]) == nil {
				t.Fatalf("%s was read though cut to %d bytes", name, size)
			}
		}
		must(t, replayWith(good))
	}
}

// FuzzParts goes behind the checksums, which a fuzzer would never get past.
func FuzzParts(f *testing.F) {
	var w codec.Writer
	b := block(1, 1, 2, 3)
	b.encode(&w, b.byCell())
	f.Add(w.Buf)
	f.Fuzz(func(t *testing.T, data []byte) {
		new(Seal).decodeRows(codec.NewReader(data))
		decodeChanged(codec.NewReader(data))
		_, _ = Unpack(data, view.Delta{})
		b := decodeBlock(codec.NewReader(data))
		for i := range b.Len() {
			b.Row(i)
		}
	})
}

func BenchmarkBase(b *testing.B) {
	const rows, dim = 50_000, 128
	store, region := blob.NewMemory(), &Region{Centres: make([]float32, 200*dim)}
	for n := range rows {
		region.Add(schema.Row{Key: key(n), Vector: make([]float32, dim)}, uint32(key(n).Hash()%200))
	}
	b.Run("write", func(b *testing.B) {
		b.SetBytes(4 * rows * dim)
		for b.Loop() {
			must(b, store.Delete(b.Context(), "b"))
			must(b, WriteBase(b.Context(), store, "b", region))
		}
	})
	b.Run("read", func(b *testing.B) {
		b.SetBytes(4 * rows * dim)
		for b.Loop() {
			base, err := OpenBase(b.Context(), store, "b")
			must(b, err)
			must(b, base.Blocks(b.Context(), func(*Block) error { return nil }))
		}
	})
}
