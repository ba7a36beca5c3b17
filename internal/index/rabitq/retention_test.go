package rabitq

import (
	"runtime"
	"testing"
	"weak"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Each index is smaller than the last, so that no search overwrites all that the one before it left.
func TestASearcherKeepsNoCodesOfEarlierSearches(t *testing.T) {
	vectorOf := func(row uint32) []float32 { return []float32{float32(row), 1, 2, 3} }
	read := func(_ int, row uint32, dst []float32) error {
		copy(dst, vectorOf(row))
		return nil
	}
	var s Searcher
	search := func(rows int) (codes []weak.Pointer[byte]) {
		x := New(vector.L2, 4, vectorOf(0))
		defer x.Close()
		for row := range uint32(rows) {
			x.Add(0, row, vectorOf(row))
			codes = append(codes, weak.Make(&x.arena.current[0]))
		}
		s.Reset(vectorOf(1), vector.L2, rows)
		s.Scan(x, []uint32{0}, nil)
		if hits, err := s.Finish(read); err != nil || len(hits) != rows {
			t.Fatalf("found %d of %d rows: %v", len(hits), rows, err)
		}
		return codes
	}
	earlier := append(search(800), search(400)...)
	search(1)
	runtime.GC()
	kept := 0
	for _, code := range earlier {
		if code.Value() != nil {
			kept++
		}
	}
	if kept > 0 {
		t.Errorf("the codes of %d of the closed indexes' %d rows are still in memory", kept, len(earlier))
	}
	runtime.KeepAlive(&s)
}
