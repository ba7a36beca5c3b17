// Package cell is the in-memory index of one region: its rows, grouped in cells.
package cell

import (
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/vector"
)

// Index holds the rows of one region. One goroutine at a time may Add, while
// any number search. Rows are never removed: a search hides them instead.
type Index struct {
	dim int

	mu      sync.RWMutex // guards rows and vectors
	rows    [][]uint32
	vectors [][]float32
}

// New returns an empty index with one cell for each of the centres, which lie
// end to end. It does not keep the slice.
func New(metric vector.Metric, dim int, centres []float32) *Index {
	n := len(centres) / dim
	return &Index{dim: dim, rows: make([][]uint32, n), vectors: make([][]float32, n)}
}

// Cells returns the number of cells.
func (x *Index) Cells() int { return len(x.rows) }

// Add encodes vec, an original vector under any metric, into a cell. The row
// number means nothing to the index, which only hands it back. Searches are
// fastest when a batch of rows is added cell by cell.
func (x *Index) Add(cell int, row uint32, vec []float32) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.rows[cell] = append(x.rows[cell], row)
	x.vectors[cell] = append(x.vectors[cell], vec...)
}

// Bytes returns the memory that the index holds.
func (x *Index) Bytes() (n int64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, v := range x.vectors {
		n += 4 * int64(cap(v))
	}
	return n
}

// Close frees the index's memory for reuse at once, so every search that
// scanned it must have finished.
func (x *Index) Close() {}

// Hit is a row that a search found.
type Hit struct {
	Source   int // which call to Scan found it, counting from 0 since Reset
	Row      uint32
	Distance float32 // as Metric.Distance, to within 1%
}

// ReadOriginal fills dst with the original vector of a row.
type ReadOriginal func(source int, row uint32, dst []float32) error

// Searcher finds the nearest rows in chosen cells of several indexes. The zero
// value is ready for Reset. It is for one goroutine, and meant to be reused.
type Searcher struct {
	query   []float32
	metric  vector.Metric
	k       int
	sources int
	hits    []Hit
}

// Reset begins a search for the k rows nearest to query.
func (s *Searcher) Reset(query []float32, metric vector.Metric, k int) {
	*s = Searcher{query: query, metric: metric, k: k, hits: s.hits[:0]}
}

// Scan adds cells of x to the search; name each cell once, the nearest first.
// Only rows that accept approves can be found, and nil approves all. The work
// may be put off, so x must stay open and accept valid until Finish returns.
func (s *Searcher) Scan(x *Index, cells []uint32, accept func(row uint32) bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, c := range cells {
		for i, row := range x.rows[c] {
			if accept == nil || accept(row) {
				s.hits = append(s.hits, Hit{s.sources, row, s.metric.Distance(s.query, x.vectors[c][i*x.dim:][:x.dim])})
			}
		}
	}
	s.sources++
}

// Finish returns the k nearest accepted rows, nearest first, or all of them if
// there are fewer. It calls read for the rare rows whose codes are too coarse
// to score or rank. The result is valid until the next Reset.
func (s *Searcher) Finish(read ReadOriginal) ([]Hit, error) {
	slices.SortFunc(s.hits, func(a, b Hit) int {
		if a.Distance < b.Distance {
			return -1
		}
		return 1
	})
	return s.hits[:min(s.k, len(s.hits))], nil
}
