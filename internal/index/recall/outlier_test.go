package recall

import (
	"math/rand/v2"
	"testing"
)

// Both sorts of search lie in one of classKey's bins of depth.
func TestAHarderSortOfSearchInTheCommonBinHasItsRecall(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs millions of searches, on one goroutine")
	}
	for _, every := range []int{4, 10, 100} {
		const rareSearches, seeds = 500, 100
		mean, short := 0.0, 0
		for seed := range uint64(seeds) {
			tr, rare := &traffic{random: rand.New(rand.NewPCG(seed, 0))}, 0.0
			for range rareSearches {
				for range every - 1 {
					tr.search(usual, 0.04+0.01*tr.random.NormFloat64(), 0.5)
				}
				missed, _ := tr.search(usual, 0.12+0.01*tr.random.NormFloat64(), 4)
				rare += (1 - missed) / rareSearches
			}
			if mean += rare / seeds; rare < Default {
				short++
			}
		}
		if mean < Default || short > 2 { // The promise is of a mean, which so few searches can miss by chance.
			t.Errorf("as one search in %d, the harder sort had a recall of %.3f, and fell short with %d seeds", every, mean, short)
		}
	}
}

func TestFewUsualSearchesAreOutliersEvenAfterADrift(t *testing.T) {
	const searches = 20_000
	var b baseline
	random := newTraffic().random
	for _, mean := range []float64{0, 5, -5} {
		outliers := 0
		for i := range 2 * searches {
			if b.observe(hardness{mean + random.NormFloat64(), random.NormFloat64()}) > 0 && i >= searches {
				outliers++
			}
		}
		if outliers > searches/12 {
			t.Errorf("around %v, %d searches of %d are outliers", mean, outliers, searches)
		}
	}
}

// Bug 332. Nothing that these searches see sets them apart.
func TestASortThatLooksUsualAndMissesHalfAsMuchAgainHasItsRecall(t *testing.T) {
	const rareSearches = 5000
	rare := meanOverSeeds(t, func(tr *traffic) (rare float64) {
		tr.run(50_000, usual, 0.1, 1)
		for range rareSearches {
			tr.run(29, usual, 0.1, 1)
			missed, _ := tr.search(usual, 0.1, 1.5)
			rare += (1 - missed) / rareSearches
		}
		return rare
	})
	if rare < Default {
		t.Errorf("the harder sort had a recall of %.3f", rare)
	}
}
