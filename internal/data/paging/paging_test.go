package paging

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

var listings = &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Attrs: []schema.Field{{Name: "seller", Type: schema.Int64, Nullable: true}}}

// shop has rows 0 to 2,999, nearest first. An ordinary search misses row 3, which a thorough one finds.
type shop struct {
	seller    func(key int64) int64 // 0 for null
	reads     int
	gone      func(key int64) bool
	takesDown bool // row 0 is deleted after the first read
}

func (s *shop) read(_ context.Context, q read.Request, recall float32) (read.Result, error) {
	s.reads++
	var p read.Partial
	p.Reset(q.Collector)
	for key := range int64(3000) {
		if s.takesDown && key == 0 && s.reads > 1 || s.gone != nil && s.gone(key) {
			continue
		}
		hit := read.Hit{Row: schema.Row{Key: schema.Key{Int: key}}, Distance: float32(key / 10), Fingerprint: vector.Fingerprint(1 + key/10)}
		if s.seller != nil && s.seller(key) != 0 {
			hit.Attrs = schema.AppendAttrs(nil, []schema.Value{{Type: schema.Int64, Int: s.seller(key)}})
		}
		if (key != 3 || q.Exact || recall == thoroughRecall) && q.Floor.Admits(hit.Distance) && q.Filter.Match(hit.Key, hit.Attrs) {
			p.Offer(hit)
		}
	}
	return p.Result(), nil
}

func (s *shop) search(t *testing.T, q read.Request) []read.Hit {
	hits, err := (&Searcher{Read: s.read, Schema: listings}).Search(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	return hits
}

func TestGroupsAreFoundBehindOneSellersLookAlikes(t *testing.T) {
	seller, _ := filter.ParseField("seller", listings)
	for _, hog := range []int64{0, 9} {
		s := shop{seller: func(key int64) int64 {
			if key < 2000 {
				return hog
			}
			return (key/100 - 20 + 9 - hog) % 10 // the next seller is null unless the first is
		}}
		q := read.Nearest(vector.L2, nil, 2)
		q.Page = &read.Page{Group: &read.Grouping{Field: seller, Size: 2, Strict: true}}
		if got := fmt.Sprint(keysOf(s.search(t, q))); got != "[0 1 2000 2001]" || s.reads != 2 {
			t.Errorf("got %s in %d reads", got, s.reads)
		}
	}
}

func TestATakedownDuringAGroupedSearchLeavesItsPageFull(t *testing.T) {
	id, _ := filter.ParseField("id", listings)
	q := read.Nearest(vector.L2, nil, 10)
	q.WantVector, q.Page = true, &read.Page{Group: &read.Grouping{Field: id, Size: 1}}
	if hits := (&shop{takesDown: true}).search(t, q); len(hits) != 10 {
		t.Errorf("got %d groups", len(hits))
	}
}

func TestARowThatTheFirstPageMissedOpensTheSecond(t *testing.T) {
	q := read.Nearest(vector.L2, nil, 8)
	q.Page = &read.Page{Size: 4}
	if got := fmt.Sprint(keysOf(new(shop).search(t, q))); got != "[0 1 2 4 3 5 6 7]" {
		t.Error(got)
	}
}

// nextPage serves a client that sends back the first page's token, and the last one's bound.
func nextPage(t *testing.T, m *Memory, first, last Iterator, size int) ([]read.Hit, Iterator, error) {
	it, err := m.Resume(first.Token(), read.Bound{Set: true, Distance: last.Bound})
	if err != nil {
		return nil, it, err
	}
	q := read.Nearest(vector.L2, nil, size)
	m.Ask(&it, &q)
	page := m.Advance(&it, new(shop).search(t, q), size)
	return page, it, nil
}

func TestAnIteratorGoesOnFromABoundAlone(t *testing.T) {
	for _, c := range []struct {
		size      int
		forgetful bool
		want      error
	}{{77, false, nil}, {70, true, nil}, {77, true, errLostPlace}} {
		m := new(Memory)
		shown, first, err := nextPage(t, m, Iterator{}, Iterator{}, c.size)
		for page, last := shown, first; len(page) > 0; shown = append(shown, page...) {
			if c.forgetful {
				m = new(Memory)
			}
			page, last, err = nextPage(t, m, first, last, c.size)
		}
		keys := keysOf(shown)
		if err != c.want || err == nil && len(keys) != 3000 || !slices.IsSortedFunc(keys, schema.Key.Compare) || len(slices.Compact(keys)) != len(shown) {
			t.Errorf("%+v gave %d rows and %v", c, len(shown), err)
		}
	}
}

func TestRowsThatWereReadAheadAreNotShownAfterTheirTakedown(t *testing.T) {
	for _, every := range []int64{2, 50} { // more than the spare keys make up for, and fewer
		var m Memory
		var it Iterator
		s, want, usedAhead := new(shop), int64(0), false
		for i := range 12 {
			q := read.Nearest(vector.L2, nil, 25)
			q.Exact, q.WantAttrs = true, true
			m.Ask(&it, &q)
			usedAhead = usedAhead || len(q.Page.Ahead) > 0
			page := m.Advance(&it, s.search(t, q), 25)
			for _, hit := range page {
				if s.gone != nil && s.gone(want) {
					want++
				}
				if hit.Key.Int != want {
					t.Fatalf("page %d has row %v in place of %d", i, hit.Key, want)
				}
				want++
			}
			if i == 1 {
				s.gone = func(key int64) bool { return key%every == 0 }
			}
		}
		if !usedAhead || it.Position != 12*25 {
			t.Errorf("the iterator returned %d rows, and read ahead: %t", it.Position, usedAhead)
		}
	}
}

func TestAnIteratorCannotStartFromARowOutsideItsScope(t *testing.T) {
	q := read.Nearest(vector.L2, nil, 5)
	q.Page = &read.Page{Like: &schema.Key{Int: 1}, Scope: (*filter.Expr)(nil).After(listings, schema.Key{Int: 1})}
	new(Memory).Ask(new(Iterator), &q)
	if _, err := (&Searcher{Read: new(shop).read, Schema: listings}).Search(t.Context(), q); err == nil {
		t.Error("it used the vector of a hidden row")
	}
}

func TestADamagedTokenIsRefused(t *testing.T) {
	token := (&Iterator{ID: 1, Cursor: &read.Cursor{Distance: 2}}).Token()
	for _, bad := range []string{"", "?", token[1:], "B" + token[1:], token + "AAAA"} {
		if _, err := new(Memory).Resume(bad, read.Bound{}); !errors.Is(err, errBadToken) {
			t.Errorf("%q gave %v", bad, err)
		}
	}
}

func TestMemoryIsBounded(t *testing.T) {
	var m Memory
	value := make([]byte, generationBytes/10)
	for id := range uint64(100) {
		m.put(boundKey(id, 0), value)
	}
	if _, known := m.get(boundKey(91, 0)); !known || len(m.newer)+len(m.older) > 22 {
		t.Errorf("it has %d and %d entries", len(m.newer), len(m.older))
	}
}
