package model_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// The collection is large enough for the dense branch to probe only some cells, and for BM25 to reuse its statistics.
// Before each search, rows are listed and replaced, and the last search's best are taken down. Seals go on meanwhile.
// Every other search goes to a gateway whose read replica is on another node.
func TestFusedRecallUnderChurn(t *testing.T) {
	if testing.Short() {
		t.Skip("it loads over 100,000 rows")
	}
	const rows, searches, branchLimit, k = 105_000, 60, 20, 10
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 2, Index: 1, Gateways: 2, Env: []string{"TIDEWATER_SEAL=100000,200ms"}})
	stateless := nodes.WithRole("gateway")[1]
	stateless.Kill()
	stateless.Argv = append(stateless.Argv, "--read-replica", "remote")
	must(t, nodes.Launch(stateless))
	awaitReady(t, nodes)
	ctx, shop := t.Context(), newTextShop(t, nodes)
	shop.list(ctx, 0, rows)
	must(t, shop.Flush(ctx))
	var buyers []*client.Collection[int64]
	for _, gateway := range nodes.Gateways {
		c, err := client.Dial(gateway)
		must(t, err)
		defer c.Close()
		buyer, err := client.Open[int64](ctx, c, "shop")
		must(t, err)
		buyers = append(buyers, buyer)
	}
	found := 0
	for n := range int64(searches) {
		shop.list(ctx, rows+20*n, rows+20*n+20)
		shop.list(ctx, 5*n, 5*n+5)
		q := shop.query(n)
		branches := []client.Branch{{Target: client.ByVector("vector", q.photo), Limit: branchLimit}, {Target: client.ByText("words", q.title), Limit: branchLimit}}
		result, err := buyers[n%2].HybridSearch(ctx, branches, client.RRF(60), k, client.Options{Level: client.Strong})
		must(t, err)

		fused := map[int64]float64{}
		for _, ranking := range [][]int64{shop.bestByPhoto(q, branchLimit), shop.bestByWords(q, branchLimit)} {
			for i, key := range ranking {
				fused[key] += 1 / float64(60+i+1)
			}
		}
		want := highest(fused, k)
		for _, key := range keysOfHits(result) {
			if shop.live[key] == nil {
				t.Fatalf("search %d found row %d, which was taken down", n, key)
			}
			if slices.Contains(want, key) {
				found++
			}
		}
		shop.takeDown(ctx, want[:6]...)
	}
	recall := float64(found) / (searches * k)
	t.Logf("recall %.3f", recall)
	if recall < 0.95 {
		t.Fail()
	}
	if forwarded := metric(t, "tidewater_forwarded_reads_total", stateless); forwarded >= searches/2 {
		t.Errorf("the stateless gateway answered no search itself: it forwarded %v", forwarded)
	}
}

// textShop is a collection and a model of it, which it searches by brute force. It is for one goroutine.
type textShop struct {
	*client.Collection[int64]
	t      *testing.T
	photos *workload.Synthetic
	listed uint64         // how many listings have been made
	live   []*textListing // by key; nil once it is taken down
}

type textListing struct {
	photo, meaning []float32
	words          []int
	title          string // of those words
}

func newTextShop(t *testing.T, nodes *local.Cluster) *textShop {
	spec := client.Spec{Name: "shop", Dim: 32, Fields: []client.Field{
		{Name: "title", Type: client.VarChar, MaxLength: 128, Analyzer: "{}"},
		{Name: "words", Type: client.SparseFloatVector, BM25Of: "title"},
		{Name: "meaning", Type: client.FloatVector, Dim: 2},
	}}
	photos := workload.New(workload.Config{Seed: 1, Dim: spec.Dim})
	return &textShop{Collection: open[int64](t, nodes, spec), t: t, photos: photos}
}

// newTextListing draws words by Zipf's law.
func newTextListing(random *rand.Rand, photo []float32, words int) *textListing {
	l := &textListing{photo: photo, meaning: []float32{random.Float32(), random.Float32()}}
	for range words {
		l.words = append(l.words, int(math.Pow(5000, random.Float64())))
	}
	l.title = strings.Trim(fmt.Sprint(l.words), "[]")
	return l
}

func (s *textShop) query(n int64) *textListing {
	return newTextListing(rand.New(rand.NewPCG(2, uint64(n))), s.photos.Query(uint64(n)), 1+int(n%3))
}

// list gives new listings to the keys from first up to end.
func (s *textShop) list(ctx context.Context, first, end int64) {
	var rows []client.Row[int64]
	s.live = append(s.live, make([]*textListing, max(0, int(end)-len(s.live)))...)
	for key := first; key < end; key++ {
		s.listed++
		random := rand.New(rand.NewPCG(1, s.listed))
		l := newTextListing(random, s.photos.Row(s.listed), 3+random.IntN(9))
		s.live[key] = l
		rows = append(rows, client.Row[int64]{Key: key, Vector: l.photo, Fields: map[string]any{"title": l.title, "meaning": l.meaning}})
	}
	for batch := range slices.Chunk(rows, 5000) {
		_, err := s.Insert(ctx, batch...)
		must(s.t, err)
	}
}

func (s *textShop) takeDown(ctx context.Context, keys ...int64) {
	_, err := s.Delete(ctx, keys...)
	must(s.t, err)
	for _, key := range keys {
		s.live[key] = nil
	}
}

func (s *textShop) liveRows() (n float64) {
	for _, l := range s.live {
		if l != nil {
			n++
		}
	}
	return n
}

func (s *textShop) bestByPhoto(q *textListing, k int) []int64 {
	return s.best(k, func(l *textListing) float64 { return closeness(q.photo, l.photo) })
}

func (s *textShop) bestByMeaning(q *textListing, k int) []int64 {
	return s.best(k, func(l *textListing) float64 { return closeness(q.meaning, l.meaning) })
}

func closeness(a, b []float32) float64 {
	var squares float32
	for i := range a {
		squares += (a[i] - b[i]) * (a[i] - b[i])
	}
	return 1 / float64(squares)
}

// bestByWords ranks by BM25, with the statistics of the live rows.
func (s *textShop) bestByWords(q *textListing, k int) []int64 {
	rows, tokens, having := s.liveRows(), 0.0, make([]float64, len(q.words))
	for _, l := range s.live {
		if l == nil {
			continue
		}
		tokens += float64(len(l.words))
		for i, word := range q.words {
			having[i] += min(l.count(word), 1)
		}
	}
	return s.best(k, func(l *textListing) (score float64) {
		for i, word := range q.words {
			if tf := l.count(word); tf > 0 {
				score += math.Log((rows+1)/(having[i]+0.5)) * tf * 2.2 / (tf + 1.2*(0.25+0.75*float64(len(l.words))*rows/tokens))
			}
		}
		return score
	})
}

func (l *textListing) count(word int) (n float64) {
	for _, w := range l.words {
		if w == word {
			n++
		}
	}
	return n
}

// best returns the keys of the k live rows with the highest positive scores.
func (s *textShop) best(k int, score func(*textListing) float64) []int64 {
	scores, least := map[int64]float64{}, math.SmallestNonzeroFloat64
	for key, l := range s.live {
		if l == nil || score(l) < least {
			continue
		}
		scores[int64(key)] = score(l)
		if len(scores) > k {
			worst := highest(scores, k+1)[k]
			least = scores[worst]
			delete(scores, worst)
		}
	}
	return highest(scores, k)
}

// highest returns the k keys with the highest scores. Of two that tie, the lower comes first.
func highest(scores map[int64]float64, k int) []int64 {
	keys := slices.SortedFunc(maps.Keys(scores), func(a, b int64) int { return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(a, b)) })
	return keys[:min(k, len(keys))]
}

func keysOfHits(result client.Result[int64]) (keys []int64) {
	for _, hit := range result.Hits {
		keys = append(keys, hit.Key)
	}
	return keys
}
