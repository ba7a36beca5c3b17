package sealed

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// loanFixture is one region in a store: a base file, and a delta that adds as many rows again and deletes a few.
type loanFixture struct {
	*testing.T
	schema  *schema.Schema
	metric  vector.Metric
	store   blob.Store
	view    *view.View
	vectors [][]float32
}

// replica is a node's copy of a loanFixture's region.
type replica struct {
	*Region
	snapshot *Snapshot
}

const loanRows, loanCells = 3000, 5

func newLoanFixture(t *testing.T, metric vector.Metric, dim int) *loanFixture {
	f := &loanFixture{
		T: t, metric: metric, store: blob.NewMemory(), schema: &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim},
		view: &view.View{
			Frontier: 2, Deltas: []view.Delta{{File: "d", After: 1, Through: 2}},
			Regions: []view.Region{{ID: 1, File: "a", Base: 1, Rows: loanRows / 2, Added: loanRows / 2, Normalized: metric == vector.Cosine}},
		},
	}
	random, centroids := rand.New(rand.NewPCG(1, 2)), make([]float32, loanCells*dim)
	var halves [2]segment.Block
	var deleted []segment.Changed
	for n := range loanRows {
		vec, key := make([]float32, dim), schema.Key{Int: int64(n)}
		for i := range vec {
			vec[i] = 5 + float32(random.NormFloat64()) // This is far enough from zero to need an origin.
		}
		if n == 100 {
			clear(vec) // Under Cosine it has no direction.
		}
		if n < loanCells {
			metric.Place(centroids[n*dim:][:dim], vec)
		}
		if n%7 == 3 && n < loanRows/2 {
			deleted = append(deleted, segment.Changed{Key: key, Time: 2})
		}
		f.vectors = append(f.vectors, vec)
		halves[2*n/loanRows].Add(schema.Row{Key: key, Vector: vec}, uint32(2*n%loanRows*loanCells/loanRows))
	}
	must(t, segment.WriteBase(t.Context(), f.store, "a", &segment.Region{Centres: centroids, Block: halves[0]}))
	must(t, segment.WriteDelta(t.Context(), f.store, "d", deleted, []segment.Section{{Region: 1, Block: halves[1]}}))
	return f
}

func (f *loanFixture) newShelf(store blob.Store, cache int64) *Shelf {
	host := NewHost(store, f.TempDir())
	host.VectorCache = cache
	return host.NewShelf(f.schema)
}

func (f *loanFixture) serve(r *Region) replica {
	f.Cleanup(r.Close)
	must(f.T, r.shelf.Advance(f.Context(), []*Region{r}, f.view, f.view.Frontier))
	return replica{r, r.shelf.Snapshot([]*Region{r}, f.view)}
}

func (f *loanFixture) load(cache int64) replica {
	r, err := f.newShelf(f.store, cache).Load(f.Context(), &f.view.Regions[0], f.metric, f.view.Checkpoints...)
	must(f.T, err)
	return f.serve(r)
}

// borrow gives the borrower an empty store. Each page is passed to tamper, if that is not nil.
func (f *loanFixture) borrow(lender replica, cache int64, tamper func(*protocol.Page)) (replica, error) {
	shelf := f.newShelf(blob.NewMemory(), cache)
	r, err := shelf.Borrow(f.Context(), &f.view.Regions[0], f.view, f.metric, func(cursor uint64) (received protocol.Page, err error) {
		page, err := lender.snapshot.Page(protocol.AskPage{Region: 1, Cursor: cursor, Loan: true}, new(PageBuffer))
		if err != nil {
			return received, err
		}
		err = codec.Unmarshal(codec.Marshal(&page), &received)
		if tamper != nil {
			tamper(&received)
		}
		return received, err
	})
	if err != nil {
		if shelf.cachedBytes.Load() != 0 || slices.Contains(shelf.taken[1:], true) {
			f.Error("a loan that failed has kept its slot or its share of the cache")
		}
		return replica{}, err
	}
	shelf.host.fetcher = segment.NewFetcher(f.store) // Reads may need vectors.
	return f.serve(r), nil
}

func (f *loanFixture) read(r replica, q read.Request) []read.Hit {
	q.Metric = f.metric
	result, err := (&Reader{Patient: true}).Read(f.Context(), r.snapshot, &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: q})
	must(f.T, err)
	return result.Hits
}

func TestBorrowingNeedsNoStore(t *testing.T) {
	for _, dim := range []int{20, 128, 520} {
		for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
			t.Run(fmt.Sprint(dim, " ", metric), func(t *testing.T) {
				f := newLoanFixture(t, metric, dim)
				mostVectors := int64(4 * dim * loanRows * 3 / 4)
				for _, caches := range [][2]int64{{0, 0}, {0, mostVectors}, {mostVectors, 0}, {mostVectors, mostVectors}, {math.MaxInt64, math.MaxInt64}} {
					lender := f.load(caches[0])
					first, err := f.borrow(lender, caches[1], nil)
					must(t, err)
					first.repack(first.settled.live, new(first.shelf.host.newPacer()))
					second, err := f.borrow(first, caches[1], nil)
					must(t, err)
					f.compare(lender, second)
					cached := second.shelf.cachedBytes.Load()
					if cached > caches[1] || (cached > 0) != (min(caches[0], caches[1]) > 0) || second.snapshot.NeedsStore() != (caches[1] < math.MaxInt64) {
						t.Errorf("with caches of %v bytes, the borrower keeps %d", caches, cached)
					}
				}
			})
		}
	}
}

// compare checks a borrowed copy against its source, by searches with and without a scalar index.
func (f *loanFixture) compare(lender, borrower replica) {
	if got, want := borrower.snapshot.States(), lender.snapshot.States(); !slices.Equal(got, want) {
		f.Errorf("the borrower has %v, want %v", got, want)
	}
	few, err := filter.Parse("id % 50 == 1", f.schema, nil)
	must(f.T, err)
	for _, n := range []int{1, 3, 100, 2001, 2999} {
		query := slices.Clone(f.vectors[n])
		query[0] += 0.5
		for _, e := range []*filter.Expr{nil, few} {
			q := read.Request{
				Source:     read.Source{Vector: query, Exact: true},
				Filter:     e,
				Collector:  read.Collector{Limit: 5},
				Projection: read.Projection{WantVector: true},
			}
			want := f.read(lender, q)
			if got := f.read(borrower, q); !reflect.DeepEqual(got, want) {
				f.Fatalf("an exact search near row %d gives other rows after a loan", n)
			}
			q.Exact, q.WantVector = false, false
			for _, hit := range f.read(borrower, q) {
				exact := float64(f.metric.Distance(query, f.vectors[hit.Key.Int]))
				if math.Abs(float64(hit.Distance)-exact) > 0.01*math.Abs(exact) || exact > float64(want[4].Distance)+0.05*math.Abs(exact) {
					f.Errorf("near row %d, row %v scores %g, is truly at %g, and should be within %g", n, hit.Key, hit.Distance, exact, want[4].Distance)
				}
			}
		}
		borrower.shelf.Index(borrower.Region)
	}
}

func TestABorrowerThatNeedsVectorsRefusesCodes(t *testing.T) {
	f := newLoanFixture(t, vector.L2, dim)
	lender := f.load(4 * dim * loanRows * 3 / 4)
	if _, err := f.borrow(lender, view.AssuredVectorBytes, nil); !errors.Is(err, ErrNeedsVectors) {
		t.Errorf("borrowing codes for a collection that fits in the cache: %v", err)
	}
	f.metric = vector.IP
	if _, err := f.borrow(lender, 0, nil); !errors.Is(err, ErrNeedsVectors) {
		t.Errorf("borrowing codes for another metric: %v", err)
	}
}

func TestCorruptCodesDoNotSpread(t *testing.T) {
	flip := func(x *float32) { *x = math.Float32frombits(math.Float32bits(*x) ^ 1) }
	for _, dim := range []int{32, 520} {
		f := newLoanFixture(t, vector.L2, dim)
		lender := f.load(0)
		for name, tamper := range map[string]func(*protocol.Page){
			"short code": func(p *protocol.Page) { flip(&p.Encoded[len(p.Encoded)-1]) },
			"record":     func(p *protocol.Page) { flip(&p.Encoded[rabitq.RefinementLen(dim)+3]) },
			"cell":       func(p *protocol.Page) { p.Cells[0] ^= 1 },
			"centroid":   func(p *protocol.Page) { flip(&p.Header.Centroids[0]) },
			"origin":     func(p *protocol.Page) { flip(&p.Header.Origin[0]) },
		} {
			if _, err := f.borrow(lender, 0, tamper); !errors.Is(err, rabitq.ErrCorrupt) {
				t.Errorf("a %s that changed on the way: %v", name, err)
			}
		}
		for name, corrupt := range map[string]func(*rabitq.Index){
			"centroid": func(x *rabitq.Index) {
				centroids, _ := x.ExportCentroids()
				flip(&centroids.Rotated[0])
			},
			// The last row gets a second place, with the codes of another vector.
			"row": func(x *rabitq.Index) { x.Add(loanCells-1, loanRows-1, f.vectors[0]) },
		} {
			lender := f.load(0)
			corrupt(lender.codes.Load().Index)
			if _, err := f.borrow(lender, 0, nil); !errors.Is(err, rabitq.ErrCorrupt) || !lender.Damaged() {
				t.Errorf("a %s that changed in the lender's memory: %v, and the lender knows: %t", name, err, lender.Damaged())
			}
		}
	}
}
