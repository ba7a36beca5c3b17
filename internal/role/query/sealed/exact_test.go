package sealed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// exactFixture is some vectors, keyed by their position, and loaded as regions.
type exactFixture struct {
	schema   *schema.Schema
	metric   vector.Metric
	vectors  [][]float32
	snapshot *Snapshot
	regions  []protocol.RegionCells
	reader   Reader
}

// newExactFixture deals the vectors out to regions in a shuffled order, and puts each in the nearest of its region's cells.
func newExactFixture(t *testing.T, random *rand.Rand, metric vector.Metric, vectors [][]float32, regions, cells int) *exactFixture {
	dim, store := len(vectors[0]), blob.NewMemory()
	f := &exactFixture{
		schema: &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim},
		metric: metric, vectors: vectors, reader: Reader{Patient: true},
	}
	shelf, v := NewHost(store, t.TempDir()).NewShelf(f.schema), &view.View{Frontier: 1}
	var loaded []*Region
	for keys := range slices.Chunk(random.Perm(len(vectors)), (len(vectors)+regions-1)/regions) {
		region, placed := &segment.Region{Centres: make([]float32, cells*dim)}, make([]float32, dim)
		for centroid := range slices.Chunk(region.Centres, dim) {
			metric.Place(centroid, vectors[keys[random.IntN(len(keys))]])
		}
		nearest := map[int]int{}
		for _, key := range keys {
			metric.Place(placed, vectors[key])
			for c := range cells {
				if vector.SquaredL2(placed, region.Centres[c*dim:]) < vector.SquaredL2(placed, region.Centres[nearest[key]*dim:]) {
					nearest[key] = c
				}
			}
		}
		slices.SortStableFunc(keys, func(a, b int) int { return nearest[a] - nearest[b] })
		for _, key := range keys {
			region.Block.Add(schema.Row{Key: schema.Key{Int: int64(key)}, Vector: vectors[key]}, uint32(nearest[key]))
		}
		spec := view.Region{ID: view.RegionID(len(loaded) + 1), File: fmt.Sprint(len(loaded)), Base: 1, Normalized: metric == vector.Cosine}
		must(t, segment.WriteBase(t.Context(), store, spec.File, region))
		r, err := shelf.Load(t.Context(), &spec, metric)
		must(t, err)
		v.Regions, loaded, f.regions = append(v.Regions, spec), append(loaded, r), append(f.regions, protocol.RegionCells{ID: spec.ID})
	}
	t.Cleanup(func() { shelf.Close(loaded) })
	f.snapshot = shelf.Snapshot(loaded, v)
	return f
}

// bruteForce returns every row that a request admits, in order, whatever its limit.
func (f *exactFixture) bruteForce(q *read.Request) (hits []read.Hit) {
	for i, vec := range f.vectors {
		hit := read.Hit{Row: schema.Row{Key: schema.Key{Int: int64(i)}}, Distance: f.metric.Distance(q.Vector, vec)}
		if hit.Distance != hit.Distance {
			hit.Distance = infinity
		}
		if q.Floor.Admits(hit.Distance) && !slices.Contains(q.Exclude, hit.Key) && (q.Filter == nil || q.Filter.Match(hit.Key, nil)) {
			hits = append(hits, hit)
		}
	}
	slices.SortFunc(hits, read.Compare)
	return hits
}

// check fails unless an exact search gives the same rows, distances and order as brute force.
func (f *exactFixture) check(t *testing.T, q read.Request) {
	t.Helper()
	q.Exact, q.Metric = true, f.metric
	result, err := f.reader.Read(t.Context(), f.snapshot, &protocol.ReadSealed{Regions: f.regions, Request: q})
	must(t, err)
	tooFar := func(hit read.Hit) bool { return q.MaxDistance.Set && hit.Distance > q.MaxDistance.Distance }
	got, want := slices.DeleteFunc(result.Hits, tooFar), slices.DeleteFunc(f.bruteForce(&q), tooFar)
	want = want[:min(len(want), q.Limit)]
	if len(got) != len(want) {
		t.Fatalf("limit %d, floor %v, max %v: got %d rows, want %d", q.Limit, q.Floor, q.MaxDistance, len(got), len(want))
	}
	for i := range want {
		if read.Compare(got[i], want[i]) != 0 {
			t.Fatalf("limit %d, floor %v, max %v: row %d is %v at %v, want %v at %v",
				q.Limit, q.Floor, q.MaxDistance, i, got[i].Key, got[i].Distance, want[i].Key, want[i].Distance)
		}
	}
}

// hardVectors are families of vectors that are hard on an error bound. Each function returns coordinate i of row n.
var hardVectors = map[string]func(random *rand.Rand, n, i int) float64{
	"gaussian":       func(random *rand.Rand, n, i int) float64 { return random.NormFloat64() },
	"clusters":       func(random *rand.Rand, n, i int) float64 { return 20*fixedNormal(n%7, i) + random.NormFloat64() },
	"copies":         func(random *rand.Rand, n, i int) float64 { return fixedNormal(n%3, i) },
	"near copies":    func(random *rand.Rand, n, i int) float64 { return fixedNormal(n%3, i) + 1e-7*random.NormFloat64() },
	"on a line":      func(random *rand.Rand, n, i int) float64 { return float64(n%200-100) * fixedNormal(0, i) },
	"far from zero":  func(random *rand.Rand, n, i int) float64 { return 1e6 + random.NormFloat64() },
	"two far apart":  func(random *rand.Rand, n, i int) float64 { return 1e6*float64(n%2) + random.NormFloat64() },
	"small integers": func(random *rand.Rand, n, i int) float64 { return float64(random.IntN(3) - 1) },
	"mostly zero":    func(random *rand.Rand, n, i int) float64 { return float64(random.IntN(100) / 99) },
	"underflowing":   func(random *rand.Rand, n, i int) float64 { return 3e-23 * random.NormFloat64() },
	"subnormal":      func(random *rand.Rand, n, i int) float64 { return 1e-42 * random.NormFloat64() },
	"nearly overflow": func(random *rand.Rand, n, i int) float64 {
		return math.Pow(10, 16+float64(n%8)/2) * random.NormFloat64()
	},
	"largest": func(random *rand.Rand, n, i int) float64 { return math.MaxFloat32 * (2*random.Float64() - 1) },
	"every scale": func(random *rand.Rand, n, i int) float64 {
		return math.Pow(10, float64(n%82-44)) * random.NormFloat64()
	},
	"a few huge": func(random *rand.Rand, n, i int) float64 {
		return math.Pow(1e37, float64(n%50/49)) * random.NormFloat64()
	},
}

func fixedNormal(n, i int) float64 { return rand.New(rand.NewPCG(uint64(n), uint64(i))).NormFloat64() }

func TestExactSearchAgreesWithBruteForce(t *testing.T) {
	for name, coordinate := range hardVectors {
		for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
			for _, dim := range []int{2, 33, 128, 520} {
				t.Run(fmt.Sprint(name, "/", metric, "/", dim), func(t *testing.T) {
					seed := rand.Uint64()
					t.Log("seed", seed)
					random := rand.New(rand.NewPCG(seed, 0))
					vectors := make([][]float32, 420)
					for n := range vectors {
						for i := range dim {
							vectors[n] = append(vectors[n], float32(coordinate(random, n, i)))
						}
					}
					f := newExactFixture(t, random, metric, vectors[:400], 3, 8)
					for _, query := range append(vectors[380:], make([]float32, dim), slices.Repeat([]float32{1}, dim)) {
						f.check(t, f.randomRequest(t, random, query))
					}
				})
			}
		}
	}
}

// randomRequest puts its bounds at the very distances of rows, where an error would show.
func (f *exactFixture) randomRequest(t *testing.T, random *rand.Rand, query []float32) read.Request {
	q := read.Nearest(vector.L2, query, []int{1, 1, 10, 70, 500}[random.IntN(5)])
	all := f.bruteForce(&q)
	if random.IntN(3) == 0 {
		q.Floor = read.Bound{Set: true, Distance: all[random.IntN(len(all))].Distance}
	}
	if random.IntN(2) == 0 {
		q.MaxDistance = read.Bound{Set: true, Distance: all[random.IntN(1+random.IntN(len(all)))].Distance}
	}
	if random.IntN(3) == 0 {
		q.Exclude = []schema.Key{all[0].Key, all[2].Key}
	}
	if random.IntN(3) == 0 {
		var err error
		q.Filter, err = filter.Parse(fmt.Sprintf("id %% %d == 1", 2+random.IntN(50)), f.schema, nil)
		must(t, err)
	}
	return q
}

func TestExactSearchReadsFewOriginals(t *testing.T) {
	data, random := workload.New(workload.Config{Seed: 1, Dim: 128}), rand.New(rand.NewPCG(1, 1))
	vectors := make([][]float32, 20_000)
	for n := range vectors {
		vectors[n] = data.Row(uint64(n))
	}
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		f := newExactFixture(t, random, metric, vectors, 2, 40)
		for n := range uint64(10) {
			f.check(t, read.Nearest(vector.L2, data.Row(1e6+n), 10))
			if f.reader.Fetches() > 50 {
				t.Errorf("%v: %d reads for ten rows", metric, f.reader.Fetches())
			}
		}
	}
}

func TestExactSearchAmongMoreCopiesThanItListsAtOnce(t *testing.T) {
	copied := []float32{1, 2, 3, 4}
	f := newExactFixture(t, rand.New(rand.NewPCG(1, 1)), vector.L2, slices.Repeat([][]float32{copied}, 3*maxFinalists), 4, 1)
	f.check(t, read.Nearest(vector.L2, []float32{4, 3, 2, 1}, 10))
	f.check(t, read.Nearest(vector.L2, copied, 10))
	if f.reader.Fetches() > 200 {
		t.Errorf("%d reads among copies of the query", f.reader.Fetches())
	}
}
