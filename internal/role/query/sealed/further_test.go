package sealed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// furtherRows gives most rows a further vector, which has nothing to do with the one that places them.
func furtherRows(random *rand.Rand, from, to, width int) segment.Block {
	b := rows(from, to)
	for i := range b.Attrs {
		b.Attrs[i] = nil
		if random.IntN(10) > 0 {
			b.Attrs[i] = schema.AppendAttrs(nil, []schema.Value{schema.DenseValue(normalVector(random, width), 0), {Type: schema.Int64, Int: int64(i % 50)}})
		}
	}
	return b
}

func normalVector(random *rand.Rand, width int) []float32 {
	v := make([]float32, width)
	for i := range v {
		v[i] = 0.5 + float32(random.NormFloat64())
	}
	return v
}

func TestFurtherVectorsAreFoundByTheirCodes(t *testing.T) {
	for _, width := range []int{3, 64, 768} {
		random := rand.New(rand.NewPCG(1, 2))
		s := &schema.Schema{Key: taggedSchema.Key, Dim: dim, Attrs: []schema.Field{{Name: "further", Type: schema.Dense, Dim: width}, {Name: "tag", Type: schema.Int64}}}
		store, v := blob.NewMemory(), view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
		base := furtherRows(random, 0, 2000, width)
		must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, 4).Vectors, Block: base}))
		shelf := NewHost(store, t.TempDir()).NewShelf(s)
		region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
		must(t, err)
		regions := []*Region{region}
		defer shelf.Close(regions)
		rare, err := filter.Parse("tag == 7", s, nil)
		must(t, err)

		// check compares searches with exact ones, and returns the share of their work that they took.
		check := func(metric vector.Metric) float64 {
			const queries, k = 20, 10
			var work [2]int64
			found := 0
			for i := range queries {
				m := wholeRegionSearch([]*filter.Expr{nil, nil, nil, rare}[i%4], k)
				m.Request.Source = read.Source{From: read.ByField, Metric: metric, Vector: normalVector(random, width), Field: &read.FieldQuery{}}
				var results [2]read.Result
				for j := range results {
					r := Reader{Patient: true}
					m.Request.Exact = j == 1
					results[j], err = r.Read(t.Context(), shelf.Snapshot(regions, &v), m)
					must(t, err)
					work[j] += r.meter.Work()
				}
				if len(results[0].Hits) != k {
					t.Fatalf("width %d, %v: got %d rows", width, metric, len(results[0].Hits))
				}
				for _, hit := range results[0].Hits {
					if _, same := slices.BinarySearchFunc(results[1].Hits, hit, read.Compare); same {
						found++
					}
				}
			}
			if found < 0.95*queries*k {
				t.Errorf("width %d, %v: found %d of %d", width, metric, found, queries*k)
			}
			return float64(work[0]) / float64(work[1])
		}
		for i, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
			check(metric)
			shelf.Index(region)
			delta := view.Delta{File: fmt.Sprint("d", i), After: v.Frontier, Through: v.Frontier + 1}
			var deleted []segment.Changed
			for _, key := range base.Keys[300*i:][:300] {
				deleted = append(deleted, segment.Changed{Key: key, Time: delta.Through})
			}
			must(t, segment.WriteDelta(t.Context(), store, delta.File, deleted, []segment.Section{{Region: 1, Block: furtherRows(random, 2000+400*i, 2400+400*i, width)}}))
			v.Frontier, v.Deltas = delta.Through, append(v.Deltas, delta)
			must(t, shelf.Advance(t.Context(), regions, &v, v.Frontier))
			if share := check(metric); share > 0.3 {
				t.Errorf("width %d, %v: the codes left %.2f of the work", width, metric, share)
			}
		}
	}
}

// titledRows gives the row with key n the words a(n%7) and b(n%300).
func titledRows(from, to int) segment.Block {
	b := rows(from, to)
	for i := range b.Attrs {
		title := fmt.Appendf(nil, "a%d b%d", (from+i)%7, (from+i)%300)
		b.Attrs[i] = schema.AppendAttrs(nil, []schema.Value{{Type: schema.String, Bytes: title}})
	}
	return b
}

func TestADenseSearchVisitsOnlyTheRowsThatMatchText(t *testing.T) {
	s := &schema.Schema{Key: taggedSchema.Key, Dim: dim, Attrs: []schema.Field{{Name: "title", Type: schema.String, Analyzer: "{}", Match: true}}}
	store, v := blob.NewMemory(), view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	base := titledRows(0, 3000)
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, 4).Vectors, Block: base}))
	shelf := NewHost(store, t.TempDir()).NewShelf(s)
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)

	// search asks for one cell, with room for every row.
	search := func(word string, exact bool) (keys []schema.Key, complete bool) {
		which, err := filter.Parse(fmt.Sprintf("text_match(title, %q)", word), s, nil)
		must(t, err)
		m := wholeRegionSearch(which, 1000)
		m.Regions[0].Cells, m.Request.Exact = []uint32{base.Cells[0]}, exact
		result, err := (&Reader{Patient: true}).Read(t.Context(), shelf.Snapshot(regions, &v), m)
		must(t, err)
		for _, hit := range result.Hits {
			keys = append(keys, hit.Key)
		}
		slices.SortFunc(keys, schema.Key.Compare)
		return keys, len(result.Complete) > 0
	}
	checkRareWord := func(when string) {
		got, complete := search("b7", false)
		if want, _ := search("b7", true); !complete || len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s: got %v (complete: %v), want %v", when, got, complete, want)
		}
	}
	scanned, _ := search("a3", false)
	shelf.Index(region)
	if picked, complete := search("a3", false); complete || len(picked) == 0 || !slices.Equal(picked, scanned) {
		t.Errorf("a common word gave %d rows of a cell (complete: %v), and a scan of it %d", len(picked), complete, len(scanned))
	}
	checkRareWord("at first")

	var deleted []segment.Changed
	for _, key := range base.Keys[:1000] {
		deleted = append(deleted, segment.Changed{Key: key, Time: 2})
	}
	must(t, segment.WriteDelta(t.Context(), store, "d", deleted, []segment.Section{{Region: 1, Block: titledRows(3000, 3700)}}))
	v.Frontier, v.Deltas = 2, []view.Delta{{File: "d", After: 1, Through: 2}}
	must(t, shelf.Advance(t.Context(), regions, &v, v.Frontier))
	checkRareWord("after a delta")
	shelf.Shed(regions, nil)
	shelf.Index(region)
	checkRareWord("after a repack")
}
