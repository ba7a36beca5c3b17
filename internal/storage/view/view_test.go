package view

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func file(born Number, attempt uint64) string { return FilePrefix(7, born, attempt) }

// history returns views 0, 1 and 2 of a collection.
func history() (zero, first, second *View) {
	owners := []transport.Addr{"a", "b"}
	one := Region{ID: 1, File: file(0, 1), Base: 10, Rows: 5, Owners: owners}
	two := Region{ID: 2, File: file(1, 2), Base: 20, Rows: 5, Owners: owners}
	return &View{Collection: 7},
		&View{Collection: 7, Number: 1, Stamp: 1, Frontier: 10, Cutoff: 1, LastRegion: 1, Regions: []Region{one}},
		&View{Collection: 7, Number: 2, Stamp: 2, Frontier: 20, Oldest: 1, Floor: 10, Cutoff: 2, LastRegion: 2,
			Regions: []Region{one, two}, Deltas: []Delta{{File: file(1, 3), After: 10, Through: 20}}}
}

func TestOnlyOneRivalPublishes(t *testing.T) {
	store := blob.NewMemory()
	zero, first, _ := history()
	if got, err := Latest(t.Context(), store, 7); err != nil || !reflect.DeepEqual(got, zero) {
		t.Fatalf("before any view: %+v, %v", got, err)
	}
	for range 2 { // a repeat is how an unknown outcome is settled
		if err := NewLedger(store, 7).Publish(t.Context(), zero, first); err != nil {
			t.Fatal(err)
		}
	}
	rival := *first
	rival.Stamp++
	if err := NewLedger(store, 7).Publish(t.Context(), zero, &rival); !errors.Is(err, blob.ErrExists) {
		t.Fatalf("the rival got %v", err)
	}
	if got, err := Get(t.Context(), store, 7, 1); err != nil || !reflect.DeepEqual(got, first) {
		t.Fatalf("view 1: %+v, %v", got, err)
	}
}

func TestFollowsRefuses(t *testing.T) {
	if _, first, second := history(); second.Follows(first) != nil {
		t.Fatal(second.Follows(first))
	}
	for name, spoil := range map[string]func(*View){
		"a skipped number":        func(v *View) { v.Number++ },
		"a falling cutoff":        func(v *View) { v.Cutoff = 0 },
		"a floor above frontier":  func(v *View) { v.Floor = 21 },
		"a missing delta":         func(v *View) { v.Deltas = nil },
		"a gap in the deltas":     func(v *View) { v.Deltas[0].Through = 19 },
		"a region with no owner":  func(v *View) { v.Regions[1].Owners = nil },
		"two copies on one node":  func(v *View) { v.Regions[1].Owners = []transport.Addr{"a", "a"} },
		"a region ID used again":  func(v *View) { v.Regions[0].File = file(1, 9) },
		"a slow job's late file":  func(v *View) { v.Regions[1].File = file(0, 9) },
		"a file served two times": func(v *View) { v.Regions[1].File = v.Regions[0].File },
	} {
		_, first, second := history()
		if spoil(second); !errors.Is(second.Follows(first), ErrInvalid) {
			t.Errorf("%s was allowed", name)
		}
	}
}

func TestCondemnsOrphansButNotRunningJobs(t *testing.T) {
	_, _, v := history()
	orphan, running := file(1, 8), file(2, 9)
	got := v.Condemns([]string{v.Regions[0].File, v.Deltas[0].File, orphan, running, "collections/7/views/records/1"})
	if !slices.Equal(got, []string{orphan}) {
		t.Fatalf("condemned %v", got)
	}
}

func FuzzDecode(f *testing.F) {
	_, first, second := history()
	f.Add(encodeRecord(first, second))
	f.Add(asJSON(second))
	f.Fuzz(func(t *testing.T, data []byte) {
		if v, err := NewLedger(nil, 7).decode(2, data); err == nil && v.Validate() != nil {
			t.Fatal("decoded an invalid view")
		}
	})
}
