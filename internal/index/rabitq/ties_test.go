package rabitq

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// fallingKeys gives later rows lower keys, so that the order of a scan is the worst one.
type fallingKeys [][]float32

func (fallingKeys) Key(_ int, row uint32) schema.Key { return schema.Key{Int: -int64(row)} }

func (f fallingKeys) Fingerprint(_ int, row uint32) vector.Fingerprint {
	return vector.FingerprintOf(f[row])
}

// It takes hundreds of queries, because only one in seventy gives the copies a short-code bound that is too high.
func TestTheCopiesWithTheLowestKeysAreFoundFromAnyQuery(t *testing.T) {
	const copies, k = 1000, 13
	for _, dim := range []int{64, wideFrom} {
		for _, metric := range metrics {
			r := rand.New(rand.NewPCG(1, 2))
			rows := slices.Repeat(unitRows(r, 1, make([]float32, dim), 1), copies)
			x := New(metric, dim, make([]float32, 100*dim))
			for i, row := range rows {
				x.Add(0, uint32(i), row)
			}
			s := Searcher{Rows: fallingKeys(rows)}
			for n, query := range append(unitRows(r, 300, rows[0], 1), rows[0]) {
				s.Reset(query, metric, k)
				s.Scan(x, []uint32{0}, nil)
				hits, err := s.Finish(func(_ int, row uint32, dst []float32) error {
					copy(dst, rows[row])
					return nil
				})
				if err != nil || len(hits) != k || slices.ContainsFunc(hits, func(h Hit) bool { return h.Row < copies-k }) {
					t.Fatalf("%v, dimension %d, query %d: got %v, %v", metric, dim, n, hits, err)
				}
			}
			x.Close()
		}
	}
}
