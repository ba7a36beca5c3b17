package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// unevenClusters returns a function that gives the mean of some rows from clusters of very uneven sizes.
func unevenClusters() func(rows int) []float32 {
	const clusters, dimensions = 300, 20
	random := rand.New(rand.NewPCG(1, 2))
	var centres [clusters][dimensions]float64
	for i := range clusters * dimensions {
		centres[i/dimensions][i%dimensions] = random.NormFloat64()
	}
	zipf := rand.NewZipf(random, 1.3, 1, 1<<40)
	return func(rows int) []float32 {
		mean := make([]float32, shopDim)
		for range rows {
			for i, x := range centres[zipf.Uint64()%clusters] {
				mean[i] += float32(x+0.8*random.NormFloat64()) / float32(rows)
			}
		}
		return mean
	}
}

// Bug 324. None of the queries that are scored is sampled, as if they were very rare.
func TestQueriesBetweenUnevenClustersHaveTheirRecall(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs thousands of searches")
	}
	draw, store := unevenClusters(), blob.NewMemory()
	var rows []float32
	for range shopRows {
		rows = append(rows, draw(1)...)
	}
	s := newShopper(t, store, writeShopOf(t, store, rows), vector.L2, vector.L2)
	for range 6000 {
		s.keys(read.Nearest(vector.L2, draw(1), 10), recall.Default)
	}
	for _, blended := range []int{2, 3} {
		const searches = 600
		var got float64
		for range searches {
			request := read.Nearest(vector.L2, draw(blended), 10)
			found := s.search(request, recall.Default)
			request.Exact = true
			want := s.search(request, recall.Default)
			got += float64(len(slices.DeleteFunc(found, func(key int64) bool { return !slices.Contains(want, key) }))) / 10 / searches
		}
		t.Logf("means of %d rows have a recall of %.3f", blended, got)
		if got < recall.Default {
			t.Fail()
		}
	}
	if readers, waiting := int(s.view.Readers.Load()), len(s.host.samples); readers != waiting {
		t.Errorf("the view has %d readers, and %d samples wait", readers, waiting)
	}
}
