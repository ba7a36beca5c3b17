package workload

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestProductsKeepAboutAHundredNearCopiesUnderChurn(t *testing.T) {
	const rows = 20_000
	m := NewMarket(Config{Seed: 1, Dim: 32, Drift: rows})
	copies := map[int64][]uint64{}
	for n := range uint64(5 * rows) {
		product := m.Fields(n)[Product]
		copies[product] = append(copies[product], n)
	}
	var oneOffs, products int
	for product, numbers := range copies {
		if product%2 == 1 {
			oneOffs += len(numbers)
			continue
		}
		products++
		distance := vector.SquaredL2(m.AppendRow(nil, numbers[0]), m.AppendRow(nil, numbers[len(numbers)-1]))
		if len(numbers) > 250 || distance > 0.5 {
			t.Errorf("product %d has %d copies, of which two are %v apart", product, len(numbers), distance)
		}
	}
	mean := float64(5*rows-oneOffs) / float64(products)
	if math.Abs(float64(oneOffs)/(5*rows)-0.5) > 0.01 || mean < 90 || mean > 110 {
		t.Errorf("%d one-off items, and %d products with %.0f copies each", oneOffs, products, mean)
	}
}

func TestMarketSearchesFollowTheirKinds(t *testing.T) {
	const rows, searches = 20_000, 10_000
	m := NewMarket(Config{Seed: 1, Dim: 32, Drift: rows})
	var fields []Fields
	for n := range uint64(rows) {
		fields = append(fields, m.Fields(n))
	}
	counts, passing := map[string]float64{}, map[string]float64{}
	for n := range uint64(searches) {
		search := m.Search(n, rows)
		if !slices.Equal(search.Vector, m.AppendQuery(nil, n, rows)) {
			t.Fatalf("search %d is not a function of its number", n)
		}
		name := Kinds[search.Kind].Name
		counts[name]++
		for _, row := range fields[n%10*rows/10:][:rows/10] {
			if search.Filter.Match(row) {
				passing[name] += 10.0 / rows
			}
		}
	}
	for _, kind := range Kinds {
		if math.Abs(counts[kind.Name]/searches-kind.Share) > 0.01 {
			t.Errorf("%v searches of %d were %s, whose share is %v", counts[kind.Name], searches, kind.Name, kind.Share)
		}
	}
	for name, want := range map[string]float64{"price-10%": 0.1, "price-1%": 0.01, "other-category": 0.02, "other-product": 0.995} {
		got := passing[name] / counts[name]
		if math.Abs(got-want) > 0.15*min(want, 1-want) {
			t.Errorf("%s passes %.4f of the rows, want %v", name, got, want)
		}
	}
}

func TestMarketFromFiles(t *testing.T) {
	dir := t.TempDir()
	for name, values := range map[string][]float32{"listings": {1, 10, 100}, "similar": {11}, "keywords": {-1}} {
		var file []byte
		for _, value := range values {
			file = append(append(file, 1, 0, 0, 0), codec.FloatBytes([]float32{value})...)
		}
		err := os.WriteFile(filepath.Join(dir, name+".fvecs"), file, 0o644)
		if err != nil {
			t.Fatal(err)
		}
	}
	m, err := OpenMarket(dir, 1)
	if err != nil {
		t.Fatal(err)
	}
	if m.AppendRow(nil, 1)[0] != 10 || m.Fields(4)[Product] != m.Fields(1)[Product] {
		t.Errorf("row 1 is %v with fields %v, and its copy has %v", m.AppendRow(nil, 1), m.Fields(1), m.Fields(4))
	}
	for n := range uint64(1000) {
		search := m.Search(n, 3)
		kind := Kinds[search.Kind]
		if (kind.origin == vague) != (search.Vector[0] < 0) || kind.Name == "category" && !search.Filter.Match(m.Fields(1)) {
			t.Fatalf("a search of the kind %s: %+v", kind.Name, search)
		}
	}
}
