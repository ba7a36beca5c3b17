package segment

import (
	"errors"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// writeBaseWithoutEntries writes a base file as releases before cluster version 33 did.
func writeBaseWithoutEntries(t testing.TB, store blob.Store, name string, rows Block) {
	b := newBuilder(baseFile, 2, 0)
	b.add(0, func(w *codec.Writer) { w.Floats(make([]float32, 4)) })
	b.add(0, func(w *codec.Writer) { rows.encode(w, rows.byCell()) })
	must(t, b.put(t.Context(), store, name))
}

// twiceCheckpointed returns a view of two regions, one from an older release, with two checkpoints and no deltas.
func twiceCheckpointed(t testing.TB) (*blob.Memory, *view.View, []Summary) {
	store := blob.NewMemory()
	must(t, WriteBase(t.Context(), store, "new", &Region{Centres: make([]float32, 4), Block: block(0, 1, 2, 3, 4)}))
	writeBaseWithoutEntries(t, store, "old", block(0, 11, 12, 13))
	v := &view.View{Frontier: 10, Regions: []view.Region{{ID: 1, File: "new", Base: 10, Rows: 4}, {ID: 2, File: "old", Base: 10, Rows: 3}}}
	var summaries []Summary
	step := func(name string, keys []int, first, second Block) {
		delta := view.Delta{File: name, After: v.Frontier, Through: v.Frontier + 10}
		must(t, WriteDelta(t.Context(), store, name, changed(delta.Through, keys...), []Section{{1, first}, {2, second}}))
		v.Frontier, v.Deltas = delta.Through, []view.Delta{delta}
		c, s, err := WriteCheckpoint(t.Context(), store, name+view.CheckpointSuffix, v, v.Regions)
		must(t, err)
		v.AddCheckpoint(c)
		v.Deltas, summaries = nil, s
	}
	step("a", []int{1, 5, 6, 7, 11, 12}, block(1, 5, 6, 7, 12), block(1, 1))
	step("b", []int{2, 5, 6, 11}, block(2, 6), block(2, 11))
	return store, v, summaries
}

func TestCheckpointsGiveWhatTheDeltasDid(t *testing.T) {
	store, v, summaries := twiceCheckpointed(t)
	held, err := Replay(t.Context(), store, v.Regions, v)
	must(t, err)
	for i, want := range []string{"[12@1 3@0 4@0 6@2 7@1]", "[11@2 13@0 1@1]"} {
		if got := show(&held[i].Rows); got != want || summaries[i] != (Summary{held[i].Len(), held[i].Digest()}) {
			t.Errorf("region %d has %s, want %s; its summary is %v", i+1, got, want, summaries[i])
		}
	}
	var keys []int64
	must(t, DeltaKeys(t.Context(), store, v.Checkpoints[1].File, func(k schema.Key) { keys = append(keys, k.Int) }))
	if !slices.Equal(keys, []int64{6, 11}) {
		t.Errorf("the last runs have the keys %v", keys)
	}
}

func TestAViewThatLacksACheckpointIsRefused(t *testing.T) {
	store, v, _ := twiceCheckpointed(t)
	v.Checkpoints = v.Checkpoints[1:]
	if _, err := Replay(t.Context(), store, v.Regions, v); !errors.Is(err, ErrDamaged) {
		t.Errorf("without the first: %v", err)
	}
	v.Checkpoints, v.Deltas = nil, []view.Delta{{File: "b", After: 20, Through: 30}}
	if _, err := Replay(t.Context(), store, v.Regions, v); !errors.Is(err, view.ErrInvalid) {
		t.Errorf("without any: %v", err)
	}
}

func TestNoDamageToACheckpointChangesItsRows(t *testing.T) {
	store, v, summaries := twiceCheckpointed(t)
	for _, c := range v.Checkpoints {
		sound, err := store.Get(t.Context(), c.File)
		must(t, err)
		put := func(data []byte) {
			must(t, store.Delete(t.Context(), c.File))
			must(t, store.Put(t.Context(), c.File, data))
		}
		for at := range sound {
			damaged := slices.Clone(sound)
			damaged[at] ^= 1
			put(damaged)
			held, _ := Replay(t.Context(), store, v.Regions, v)
			for i, h := range held {
				if h.Digest() != summaries[i].Digest {
					t.Fatalf("a wrong bit in byte %d of %s gives %s", at, c.File, show(&h.Rows))
				}
			}
		}
		put(sound)
	}
}

func TestRowHashNeverChanges(t *testing.T) {
	rows := block(7, 1)
	rows.Add(schema.Row{Key: schema.Key{Str: "k"}, Vector: []float32{-1, 0.5}}, 0)
	got := [2]uint64{entryOf(rows.Row(0)).Hash, entryOf(rows.Row(1)).Hash}
	if want := [2]uint64{0x1c98b5225deb10e2, 0xc8bc4884965f2939}; got != want {
		t.Errorf("the hashes are %#v, and stored files have %#v", got, want)
	}
}
