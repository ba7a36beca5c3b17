package paging

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Bug 1280.
func TestATakedownBetweenTwoBranchesHidesItsRowFromBoth(t *testing.T) {
	for name, c := range map[string]struct {
		shop shop
		want string
	}{
		"one takedown":      {shop{takesDown: true}, "[1 2] [1 2]"},
		"one at every read": {shop{}, "[] []"},
	} {
		s := &c.shop
		if !s.takesDown {
			s.gone = func(key int64) bool { return key < 3*int64(s.reads) }
		}
		q := read.Nearest(vector.L2, nil, 2)
		q.Exact, q.Page = true, &read.Page{Fused: true}
		results := []read.Result{{Hits: s.search(t, q)}, {Hits: s.search(t, q)}}
		err := (&Searcher{Read: s.read, Schema: listings}).AgreeOnTakedowns(t.Context(), results, func(indexes []int) error {
			for _, i := range indexes {
				results[i].Hits = s.search(t, q)
			}
			return nil
		})
		if got := fmt.Sprint(keysOf(results[0].Hits), keysOf(results[1].Hits)); err != nil || got != c.want {
			t.Errorf("%s: got %s, %v; want %s", name, got, err, c.want)
		}
	}
}
