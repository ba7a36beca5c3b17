package sealed

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Searches of old and new views share the scalar indexes, while deltas extend them,
// outgrow their bounds, and have the codes repacked under them.
func TestFilteredSearchesAgreeWithExactOnesInEveryView(t *testing.T) {
	const cells, base, step = 4, 6000, 500
	spread := func(from, to int) segment.Block {
		b := rows(from, to)
		for i := range b.Cells {
			b.Cells[i] = uint32(i * cells / len(b.Cells))
		}
		return b
	}
	store, def := blob.NewMemory(), &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim}
	shelf := NewHost(store, t.TempDir()).NewShelf(def)
	v := view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, cells).Vectors, Block: spread(0, base)}))
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)

	compare := func(snapshot *Snapshot, source string) {
		e, err := filter.Parse(source, def, nil)
		if err != nil {
			t.Error(err)
		}
		near := func(exact bool, limit int) read.Request {
			return read.Request{Source: read.Source{Vector: data.Query(1), Exact: exact}, Filter: e, Collector: read.Collector{Limit: limit}}
		}
		ask := func(q read.Request) (keys []int64, count int64) {
			m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: q}
			result, err := (&Reader{Patient: true}).Read(t.Context(), snapshot, m)
			if err != nil {
				t.Error(err)
			}
			for _, hit := range result.Hits {
				keys = append(keys, hit.Key.Int)
			}
			slices.Sort(keys)
			return keys, result.Count
		}
		want, _ := ask(near(true, 10))
		if got, _ := ask(near(false, 10)); !slices.Equal(got, want) {
			t.Errorf("%s finds %v, want %v", source, got, want)
		}
		want, _ = ask(near(true, read.MaxLimit))
		got, _ := ask(read.Scan(e, read.MaxLimit))
		if _, count := ask(read.Count(e)); !slices.Equal(got, want) || int(count) != len(want) {
			t.Errorf("%s lists %d rows and counts %d, want %d", source, len(got), count, len(want))
		}
		both := read.Scan(e, 3)
		both.Count = true
		if got, count := ask(both); !slices.Equal(got, want[:min(3, len(want))]) || int(count) != len(want) {
			t.Errorf("%s lists %v while it counts %d rows of %d", source, got, count, len(want))
		}
	}
	snapshots := []*Snapshot{shelf.Snapshot(regions, &v)}
	var searches sync.WaitGroup
	for round := range 8 {
		first, next := base+round*step, v.Frontier+1
		for _, snapshot := range snapshots {
			for _, source := range []string{
				"id % 2 == 0", "id % 97 == 3", fmt.Sprint("id >= ", first-5), "id < 3000 and id % 7 > id % 5",
				"id % 97 in [1, 5] and id > 2000", "id % 97 == 3 or id < 40",
			} {
				searches.Go(func() { compare(snapshot, source) })
			}
		}
		var changed []segment.Changed
		for key := round * 150; key < (round+1)*150; key++ {
			changed = append(changed, segment.Changed{Key: schema.Key{Int: int64(key)}, Time: next})
		}
		delta := view.Delta{File: fmt.Sprint("d", round), After: v.Frontier, Through: next}
		must(t, segment.WriteDelta(t.Context(), store, delta.File, changed, []segment.Section{{Region: 1, Block: spread(first, first+step)}}))
		v.Frontier, v.Deltas = next, append(v.Deltas, delta)
		must(t, shelf.Advance(t.Context(), regions, &v, next))
		if round%2 == 0 {
			shelf.Index(region)
		}
		shelf.Shed(regions, snapshots)
		searches.Wait()
		snapshots = []*Snapshot{snapshots[len(snapshots)-1], shelf.Snapshot(regions, &v)}
	}
}

// Keys far above those that an index was made from share a mark, so the marks let through rows that fail.
func TestAnOptimisticSearchIsRepeatedIfARowOfItsResultFails(t *testing.T) {
	const base, added = 6000, 1000
	store, def := blob.NewMemory(), &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim}
	shelf := NewHost(store, t.TempDir()).NewShelf(def)
	v := view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, 1).Vectors, Block: rows(0, base)}))
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)
	search := func(r *Reader, exact bool, where string, query uint64) (keys []int64) {
		e, err := filter.Parse(where, def, nil)
		must(t, err)
		request := read.Request{Source: read.Source{Vector: data.Query(query), Exact: exact}, Filter: e, Collector: read.Collector{Limit: 10}}
		result, err := r.Read(t.Context(), shelf.Snapshot(regions, &v), &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: request})
		must(t, err)
		for _, hit := range result.Hits {
			keys = append(keys, hit.Key.Int)
		}
		slices.Sort(keys)
		return keys
	}
	search(&Reader{Patient: true}, false, "id > 5", 0)
	shelf.Index(region)
	must(t, segment.WriteDelta(t.Context(), store, "d", nil, []segment.Section{{Region: 1, Block: rows(base, base+added)}}))
	v.Frontier, v.Deltas = 2, []view.Delta{{File: "d", After: 1, Through: 2}}
	must(t, shelf.Advance(t.Context(), regions, &v, 2))

	// The first two filters have their lists scanned, and the last has the cell probed.
	for where, wantRepeats := range map[string]bool{"id < 1000": false, "id > 6900": true, "id < 6100": true} {
		repeats := 0
		for query := range uint64(20) {
			r := &Reader{Patient: true}
			got, want := search(r, false, where, query), search(&Reader{Patient: true}, true, where, query)
			if !slices.Equal(got, want) {
				t.Errorf("%s finds %v, want %v", where, got, want)
			}
			if r.filtering.backoff > 0 {
				repeats++
			}
		}
		if repeats > 0 != wantRepeats {
			t.Errorf("%s was repeated %d times", where, repeats)
		}
	}
}
