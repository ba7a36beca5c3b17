package reader

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// One row in 2,000 is twice as long as the rest, and is the best match of queries far from its cell.
func TestRecallUnderIPWithAFewLongRows(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares hundreds of searches with exact ones")
	}
	var vectors []float32
	for n := range uint64(shopRows) {
		vectors = shopData.AppendRow(vectors, n)
		row := vectors[n*shopDim:]
		vector.Normalize(row, row)
		for i := range row {
			if n%2000 == 0 {
				row[i] *= 2
			}
		}
	}
	store := blob.NewMemory()
	v := writeShopOf(t, store, vectors)
	serveShop(t, store, v, vector.IP)
	for _, kind := range []struct {
		where  string
		limit  int
		target float64
	}{{"", 1, 0.95}, {"", 10, 0.95}, {"", 10, 0.99}, {"id % 2 == 0", 1, 0.95}} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			s := newGatewayFor(t, store, v, vector.IP)
			got := s.recall(100, kind.where, kind.limit, kind.target)
			t.Logf("recall %.3f from %.0f cells", got, s.calibrator.Estimates()[0].NProbe)
			if got < kind.target {
				t.Errorf("the recall is %.3f", got)
			}
		})
	}
}

// manyRegions is so many that a search visits only a few of them, as in a large collection.
const manyRegions = 192

// unitShop returns the shop's rows at unit length, and a copy in which one in every so many is lengthened.
func unitShop(every int, length float32) (unit, lengthened []float32) {
	for n := range uint64(shopRows) {
		unit = shopData.AppendRow(unit, n)
		vector.Normalize(unit[n*shopDim:], unit[n*shopDim:])
	}
	lengthened = slices.Clone(unit)
	for i := range lengthened {
		if i/shopDim%every == 0 {
			lengthened[i] *= length
		}
	}
	return unit, lengthened
}

func TestLongRowsThatArriveAfterCalibrationLowerNoRecall(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares hundreds of searches with exact ones")
	}
	unit, lengthened := unitShop(12_000, 5)
	early, late := blob.NewMemory(), blob.NewMemory()
	before, after := writeRegions(t, early, unit, unit, manyRegions), writeRegions(t, late, unit, lengthened, manyRegions)
	serveShop(t, early, before, vector.IP)
	serveShop(t, late, after, vector.IP)
	for limit, target := range map[int]float64{1: 0.95, 10: 0.99} {
		s := newGatewayFor(t, early, before, vector.IP)
		s.recall(500, "", limit, target)
		s.view = newGatewayFor(t, late, after, vector.IP).view
		got := s.recall(100, "", limit, target)
		if estimate := s.calibrator.Estimates()[0].Recall; got < target || math.Abs(got-estimate) > 0.03 {
			t.Errorf("at a limit of %d, the recall is %.3f and is estimated at %.3f, for a target of %v", limit, got, estimate, target)
		}
	}
}

func TestASearchFindsEveryLongRowThatItsExactAnswerHas(t *testing.T) {
	const every = 4000
	unit, lengthened := unitShop(every, 3)
	store := blob.NewMemory()
	v := writeRegions(t, store, unit, lengthened, manyRegions)
	index := serveShop(t, store, v, vector.IP)
	check := func(when string) {
		for _, where := range []string{"", "id % 2 == 0", "id % 3 != 0", "lean > 0"} {
			e, err := filter.Parse(where, shopSchema, nil)
			must(t, err)
			s, sought := newGatewayFor(t, store, v, vector.IP), 0
			for query := range uint64(30) {
				request := read.Nearest(vector.IP, shopData.Query(query), 10)
				request.Filter = e
				got := s.search(request, 0.8)
				request.Exact, request.Limit = true, 9 // The tenth may be too close to call.
				want := slices.DeleteFunc(s.search(request, 1), func(key int64) bool { return key%every != 0 })
				sought += len(want)
				if lacking := slices.DeleteFunc(want, func(key int64) bool { return slices.Contains(got, key) }); len(lacking) > 0 {
					t.Errorf("%s, %q: query %d lacks the long rows %v", when, where, query, lacking)
				}
			}
			if sought == 0 {
				t.Errorf("%s, %q: no answer has a long row", when, where)
			}
		}
	}
	check("without indexes")
	index()
	check("with indexes")
	for i := range v.Regions {
		v.Regions[i].Lengths = view.Lengths{}
	}
	check("in the view of an earlier release")
}

func TestOnlyRegionsWhoseLongestRowsCouldWinAreAskedForThem(t *testing.T) {
	unit, lengthened := unitShop(shopRows, 3)
	store := blob.NewMemory()
	v := writeRegions(t, store, unit, lengthened, manyRegions)
	routes, q := newShopper(t, store, v, vector.IP, vector.IP).view, read.Nearest(vector.IP, unit[:shopDim], 10)
	for product, want := range map[float32]int{0.9: 1, 2.99: 1, 3.2: 0} {
		q.MaxDistance = read.Bound{Set: true, Distance: -product}
		if got := len(routes.longParts(&q, nil, minLongRegions)); got != want {
			t.Errorf("%d regions are asked to beat a product of %v, want %d", got, product, want)
		}
	}
	if got := newGatewayFor(t, store, v, vector.L2).view.long; len(got) > 0 {
		t.Errorf("under L2, %d regions would be asked", len(got))
	}
}
