package read

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// collect runs a collector over some rows as a source does, passing over all that it may.
func collect(c Collector, rows []Hit) Result {
	var p Partial
	p.Reset(c)
	for _, row := range rows {
		if !p.NeedsRows() {
			p.Add(1)
		} else if p.Admits(row.Distance) && p.Keeps(row.Distance, row.Key) {
			p.Offer(row)
		}
	}
	return p.Result()
}

func TestAskingUntilAMergeNeedsNoMoreGivesTheAnswerOfASort(t *testing.T) {
	random, reasks := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		wanted := Collector{Limit: []int{0, 1, 10, 50}[random.IntN(4)], Count: random.IntN(2) == 0}
		parts, stale, staleShare := make([][]Hit, 1+random.IntN(20)), map[schema.Key]bool{}, random.Float64()
		var visible []Hit
		for _, n := range random.Perm(random.IntN(600)) {
			row := Hit{Row: schema.Row{Key: schema.Key{Int: int64(n)}}, Distance: float32(random.IntN(30))}
			stale[row.Key] = random.Float64() < staleShare
			if !stale[row.Key] {
				visible = append(visible, row)
			}
			if part := random.IntN(len(parts)); !stale[row.Key] || !wanted.Aggregates() {
				parts[part] = append(parts[part], row)
			}
		}
		got := Merged{More: true, Next: wanted.FirstAsk()}
		for round := 0; got.More; round++ {
			var results []Result
			for _, rows := range parts {
				results = append(results, collect(got.Next, rows))
			}
			got = wanted.Merge(got.Next, results, func(_ int, key schema.Key) bool { return stale[key] })
			reasks += min(round, 1)
		}
		slices.SortFunc(visible, Compare)
		want, same := visible[:min(len(visible), wanted.Limit)], func(a, b Hit) bool { return Compare(a, b) == 0 }
		if !slices.EqualFunc(got.Hits, want, same) || wanted.Count && int(got.Count) != len(visible) || got.Duplicates != 0 {
			t.Fatalf("%+v gave %+v, want %v of %d", wanted, got, want, len(visible))
		}
	}
	if reasks == 0 {
		t.Error("no merge needed more")
	}
}

func TestALongMergeListsEachKeyOnce(t *testing.T) {
	var rows []Hit
	for n := range int64(100) {
		rows = append(rows, Hit{Row: schema.Row{Key: schema.Key{Int: n}}})
	}
	wanted := Collector{Limit: 200}
	got := wanted.Merge(wanted.FirstAsk(), []Result{{Hits: rows}, {Hits: rows}}, func(int, schema.Key) bool { return false })
	if !reflect.DeepEqual(got.Hits, rows) || got.Duplicates != len(rows) {
		t.Errorf("got %d rows and %d duplicates", len(got.Hits), got.Duplicates)
	}
}

func TestVectorsThatOnlyShareAFingerprintKeepTheirDistances(t *testing.T) {
	hits := []Hit{{Distance: 1, Fingerprint: 7}, {Distance: 1.004, Error: 0.005, Fingerprint: 7}, {Distance: 1.1, Error: 0.005, Fingerprint: 7}}
	ScoreCopiesAlike(hits)
	if hits[0].Distance != 1 || hits[1].Distance != 1 || hits[2].Distance != 1.1 {
		t.Errorf("got %+v", hits)
	}
}

func TestARequestSurvivesEncoding(t *testing.T) {
	search, count := Nearest(vector.Cosine, []float32{1, 2}, 10), Count(nil)
	search.Exact, search.Floor, search.WantVector = true, Bound{true, 0.5}, true
	search.Hints = Hints{MaxDistance: Bound{true, 2}, Precise: true, Batch: true}
	count.Visibility = Visibility{Exclude: []schema.Key{{Int: 3}}, Masked: []Changes{{1, 2, 3}}}
	for _, want := range []Request{search, count, Scan(nil, 3*MaxLimit)} {
		var got Request
		if err := codec.Unmarshal(codec.Marshal(&want), &got); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
	search.Count = true
	if codec.Unmarshal(codec.Marshal(&search), new(Request)) == nil {
		t.Error("a count of the rows that a search happens to visit was accepted")
	}
}

func TestASecondAskIsSizedByTheShareThatWasHidden(t *testing.T) {
	for _, c := range []struct{ limit, visible, least, most int }{
		{10, 9, 40, 52}, {10, 0, 52, 52}, {500, 450, 700, 1000}, {500, 50, 2256, 2256},
	} {
		wanted := Collector{Limit: c.limit}
		if got := wanted.nextAsk(wanted.FirstAsk(), c.visible).Limit; got < c.least || got > c.most {
			t.Errorf("with %d of %d rows visible, the next ask is for %d", c.visible, c.limit, got)
		}
	}
}
