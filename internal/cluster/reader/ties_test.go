package reader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// tiedShop describes a shop in which some rows are equally far from every query that the test makes.
type tiedShop struct {
	sealed, growing int  // how many of the tied rows are on each side
	cells           int  // the sealed ones are dealt out to so many cells, of different regions in turn
	ownCentroid     bool // those cells have the tied vector as their centroid, as compaction leaves them
	distinct        bool // each tied row is one step from the query, in a direction of its own
}

const ordinaryRows = 4000

// stockPhoto has small whole coordinates, so that a step from it is exact.
func stockPhoto() []float32 {
	vec := shopData.Row(1 << 40)
	for i, x := range vec {
		vec[i] = float32(int(2 * x))
	}
	return vec
}

func shopRow(key int64, vec []float32) schema.Row {
	return schema.Row{Key: schema.Key{Int: key}, Vector: vec, Attrs: schema.AppendAttrs(nil, []schema.Value{{Type: schema.Double}})}
}

// write returns the shop's view and growing rows, and the keys of the tied rows in rising order.
func (c tiedShop) write(t *testing.T, store blob.Store, metric vector.Metric) (*view.View, *growing.Segment, []int64) {
	var placed []float32
	for n := range uint64(ordinaryRows) {
		vec := shopData.Row(n)
		metric.Place(vec, vec)
		placed = append(placed, vec...)
	}
	centroids, cells := ivf.Partition(placed, shopDim, ivf.Options{RowsPerCell: shopRowsPerCell})
	regions := make([]segment.Region, shopRegions)
	addCell := func(region int, centroid []float32, rows []schema.Row) {
		r := &regions[region]
		for _, row := range rows {
			r.Add(row, uint32(len(r.Centres)/shopDim))
		}
		r.Centres = append(r.Centres, centroid...)
	}
	for cell, region := range ivf.Group(centroids, shopDim, nil, shopRegions) {
		var rows []schema.Row
		for n := range cells {
			if int(cells[n]) == cell {
				rows = append(rows, shopRow(int64(n), shopData.Row(uint64(n))))
			}
		}
		addCell(int(region), centroids[cell*shopDim:][:shopDim], rows)
	}

	random := rand.New(rand.NewPCG(1, 2))
	var tied []schema.Row
	var keys []int64
	for i, n := range random.Perm(c.sealed + c.growing) {
		vec := stockPhoto()
		if c.distinct {
			vec[i/2] += float32(i%2)/2 - 0.25
		}
		tied, keys = append(tied, shopRow(int64(ordinaryRows+n), vec)), append(keys, int64(ordinaryRows+i))
	}
	for cell := range c.cells {
		centroid := stockPhoto()
		if !c.ownCentroid {
			jitter(random, centroid, 0.05)
		}
		metric.Place(centroid, centroid)
		addCell(cell%shopRegions, centroid, tied[cell*c.sealed/c.cells:(cell+1)*c.sealed/c.cells])
	}
	v := &view.View{Frontier: 1}
	for i := range regions {
		v.Regions = append(v.Regions, view.Region{ID: view.RegionID(i + 1), File: fmt.Sprint(i), Base: 1, Normalized: metric == vector.Cosine})
		must(t, segment.WriteBase(t.Context(), store, fmt.Sprint(i), &regions[i]))
	}
	mirror, change := growing.New(1), &growing.Change{Time: 2}
	for _, row := range tied[c.sealed:] {
		change.Rows.Append(row)
	}
	mirror.Append(change)
	return v, mirror, keys
}

func jitter(random *rand.Rand, vec []float32, spread float64) {
	for i := range vec {
		vec[i] += float32(spread * random.NormFloat64())
	}
}

// searchBothSides returns the hits of a search of the shop and of some growing rows.
func (s *shopper) searchBothSides(mirror *growing.Segment, request read.Request) []read.Hit {
	search := search{
		Reader: s.Reader, view: s.view, request: request, patience: fanout.Scan.Timeout,
		snapshot: SnapshotAt(2, mirror),
	}
	result, err := search.answerAbove(s.t.Context(), recall.Default)
	must(s.t, err)
	return result.Hits
}

// A page is the end of a search for offset+limit rows, so pages agree if every limit gives the lowest keys.
func TestRowsWithEqualScoresAreOrderedByKeyAtEveryLimit(t *testing.T) {
	for name, shop := range map[string]tiedShop{
		"in one cell":           {sealed: 200, cells: 1},
		"in several cells":      {sealed: 200, cells: 4},
		"on both sides":         {sealed: 100, growing: 100, cells: 2},
		"one on each side":      {sealed: 1, growing: 1, cells: 1},
		"one on each node":      {sealed: 2, cells: 2},
		"one among the growing": {sealed: 1, growing: 60, cells: 1},
		"in cells of their own": {sealed: 12_000, growing: 100, cells: 120, ownCentroid: true},
		"in an overgrown cell":  {sealed: 40_000, cells: 1},
		"different vectors":     {sealed: 56, growing: 8, cells: 4, distinct: true},
	} {
		for _, metric := range []vector.Metric{vector.L2, vector.Cosine} {
			for _, vectorCache := range []int64{sealed.NoLimit, 0} {
				// Different vectors tie only under L2, and only by scores that are exact.
				if shop.distinct && (metric != vector.L2 || vectorCache == 0) {
					continue
				}
				t.Run(fmt.Sprintf("%s/%v/cache=%t", name, metric, vectorCache != 0), func(t *testing.T) {
					if testing.Short() && shop.sealed > ordinaryRows && (metric != vector.L2 || vectorCache == 0) {
						t.Skip("one variant of each large shop is enough for the race detector")
					}
					t.Parallel()
					shop.check(t, metric, vectorCache)
				})
			}
		}
	}
}

func (c tiedShop) check(t *testing.T, metric vector.Metric, vectorCache int64) {
	store := blob.NewMemory()
	v, mirror, keys := c.write(t, store, metric)
	host := sealed.NewHost(store, t.TempDir())
	host.VectorCache = vectorCache
	serveShopFrom(t, host, v, metric)
	s, random := newGatewayFor(t, store, v, metric), rand.New(rand.NewPCG(3, 4))
	even, err := filter.Parse("id % 2 == 0", shopSchema, nil)
	must(t, err)
	evenKeys := slices.DeleteFunc(slices.Clone(keys), func(key int64) bool { return key%2 != 0 })

	for n := range 4 {
		query := stockPhoto()
		if n > 0 && !c.distinct {
			jitter(random, query, 0.05)
		}
		for _, limit := range []int{1, 20, 60, 200} {
			for _, request := range []read.Request{{}, {Filter: even}, {Source: read.Source{Exact: true}}} {
				request.Metric, request.Vector, request.Limit = metric, query, limit
				want := keys
				if request.Filter != nil {
					want = evenKeys
				}
				hits := s.searchBothSides(mirror, request)
				for i, key := range want[:min(limit, len(want))] {
					if hits[i].Key.Int != key || hits[i].Distance != hits[0].Distance {
						t.Fatalf("query %d, limit %d, exact %t, filtered %t: row %d is %d at %v, want %d at %v",
							n, limit, request.Exact, request.Filter != nil, i, hits[i].Key.Int, hits[i].Distance, key, hits[0].Distance)
					}
				}
			}
		}
	}
}
