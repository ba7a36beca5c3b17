package workload

import (
	"fmt"
	"math"
	"path/filepath"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// fileInventory holds real embeddings. Each vector of its listings is a product,
// so a run that uses them up and goes through them again makes near-copies.
type fileInventory struct {
	*dataSet
	keywords   []float32
	categories []uint8 // by listing
}

// OpenMarket reads a marketplace from a folder that scripts/embed-listings.py wrote.
func OpenMarket(dir string, seed uint64) (*Market, error) {
	var (
		files [3][]float32
		dims  [3]int
	)
	for i, name := range []string{"listings.fvecs", "similar.fvecs", "keywords.fvecs"} {
		path := filepath.Join(dir, name)
		raw, err := readFile(path)
		if err != nil {
			return nil, err
		}
		files[i], dims[i], err = decodeFvecs(raw)
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
		if dims[i] != dims[0] {
			return nil, fmt.Errorf("%s has %d dimensions, but the listings have %d", path, dims[i], dims[0])
		}
	}
	f := &fileInventory{dataSet: &dataSet{seed: seed, dim: dims[0], rows: files[0], queries: files[1]}, keywords: files[2]}
	f.categories = make([]uint8, len(f.rows)/f.dim)
	for n := range f.categories {
		f.categories[n] = uint8(f.categoryOf(f.at(f.rows, uint64(n))))
	}
	return &Market{f, seed}, nil
}

// at returns vector n of some vectors, counting round and round.
func (f *fileInventory) at(vectors []float32, n uint64) []float32 {
	return vectors[int(n%uint64(len(vectors)/f.dim))*f.dim:][:f.dim]
}

// categoryOf returns which of the first few listings is nearest to v. Plain text
// has no categories, and this gives some that follow the meaning, as real ones do.
func (f *fileInventory) categoryOf(v []float32) (category int64) {
	least := float32(math.Inf(1))
	for n := range uint64(marketCategories) {
		distance := vector.SquaredL2(v, f.at(f.rows, n))
		if distance < least {
			category, least = int64(n), distance
		}
	}
	return category
}

func (f *fileInventory) item(n uint64) item {
	n %= uint64(len(f.categories))
	return item{int64(f.categories[n]), int64(n)}
}

func (f *fileInventory) query(origin origin, r *random, newest uint64) ([]float32, item) {
	n := r.next()
	switch origin {
	case vague:
		return appendBlurred(nil, f.at(f.keywords, n), r), item{}
	case likeAProduct:
		n %= max(1, newest)
		return appendBlurred(nil, f.at(f.rows, n), r), f.item(n)
	}
	v := f.at(f.queries, n)
	return appendBlurred(nil, v, r), item{category: f.categoryOf(v)}
}
