package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// listing is a row as plain Go values. Its attributes are a version, an array, dynamic fields, and one that no edit knows of.
type listing struct {
	version int64
	tags    []int64
	extra   map[string]int
}

const testCapacity = 6

func (l listing) attrs(later Value) []byte {
	var tags []Value
	for _, tag := range l.tags {
		tags = append(tags, Value{Type: Int64, Int: tag})
	}
	extra, _ := json.Marshal(l.extra)
	return AppendAttrs(nil, []Value{{Type: Int64, Int: l.version}, ArrayValue(tags), {Type: JSON, Bytes: extra}, later})
}

func randomListing(r *rand.Rand) listing {
	l := listing{version: r.Int64N(4), extra: map[string]int{fmt.Sprint("k", r.IntN(3)): r.IntN(9)}}
	for range r.IntN(3) {
		l.tags = append(l.tags, r.Int64N(3))
	}
	return l
}

func (l listing) patched(patch listing, tagOp OpKind) listing {
	next := listing{patch.version, patch.tags, maps.Clone(l.extra)}
	maps.Copy(next.extra, patch.extra)
	switch tagOp {
	case AppendElements:
		next.tags = slices.Concat(l.tags, patch.tags)
	case RemoveElements:
		next.tags = slices.DeleteFunc(slices.Clone(l.tags), func(tag int64) bool { return slices.Contains(patch.tags, tag) })
	}
	return next
}

func FuzzEditAgainstAMap(f *testing.F) {
	for seed := range uint64(500) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		const absent, takenDown = 3, 4 // The keys below these have rows.
		want := map[int64]listing{0: randomListing(r), 1: randomListing(r), 2: randomListing(r)}
		stored, later := maps.Clone(want), map[int64]Value{0: BoolValue(true), 1: BoolValue(false)}
		tagOp := []OpKind{Set, AppendElements, RemoveElements}[r.IntN(3)]
		sent := Edit{
			Ops:     []FieldOp{{Attr: 0}, {Attr: 1, Kind: tagOp, Capacity: testCapacity}, {Attr: 2, Kind: MergeJSON}},
			Version: VersionTest{Compare: VersionCompare(r.IntN(3))}, OnMissing: OnMissing(r.IntN(3)),
		}
		var applied []int
		written, overflows := map[int64]bool{}, false
		for i := range 1 + r.IntN(10) {
			key, patch := r.Int64N(takenDown+1), randomListing(r)
			sent.Patches.Append(Row{Key: Key{Int: key}, Attrs: patch.attrs(Value{})})
			old, exists := want[key]
			newer := []bool{true, patch.version > old.version, patch.version >= old.version}[sent.Version.Compare]
			if !exists {
				old, newer = listing{extra: map[string]int{}}, key == absent && sent.OnMissing == InsertMissing
			}
			if newer {
				want[key], written[key], applied = old.patched(patch, tagOp), true, append(applied, i)
				overflows = overflows || len(want[key].tags) > testCapacity
			}
		}

		var edit Edit
		if err := codec.Unmarshal(codec.Marshal(&sent), &edit); err != nil {
			t.Fatal(err)
		}
		got, err := edit.Apply(func(key Key) (Row, Presence) {
			switch key.Int {
			case absent:
				return Row{}, Absent
			case takenDown:
				return Row{}, TakenDown
			}
			return Row{Key: key, Attrs: stored[key.Int].attrs(later[key.Int])}, Present
		}, 1<<20)
		if _, overflowed := errors.AsType[*OverflowError](err); overflowed != overflows || err != nil && !overflowed {
			t.Fatalf("got %v, and an array overflows: %v", err, overflows)
		}
		if overflows {
			return
		}
		if positions := edit.Applied(got.Skipped); !slices.Equal(positions, applied) || got.Rows.Len() != len(written) {
			t.Errorf("patches %v wrote %v, but %v should have written %v", positions, got.Rows.Keys, applied, written)
		}
		for i, key := range got.Rows.Keys {
			if !slices.Equal(got.Rows.Attrs[i], want[key.Int].attrs(later[key.Int])) {
				t.Errorf("key %v has %q, and should have %v", key, got.Rows.Attrs[i], want[key.Int])
			}
		}
	})
}

// Only the leader knows which keys are taken down. If they counted, no second read could get a large batch of them within its limit.
func TestKeysThatAreTakenDownCostNothing(t *testing.T) {
	edit := Edit{OnMissing: InsertMissing}
	edit.Patches.Append(Row{Vector: make([]float32, 100)})
	got, err := edit.Apply(func(Key) (Row, Presence) { return Row{}, TakenDown }, 0)
	if err != nil || len(got.Skipped) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}
