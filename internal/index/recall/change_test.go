package recall

import (
	"math/rand/v2"
	"testing"
	"time"
)

// meanOverSeeds returns the mean of a figure over eight runs of the model.
func meanOverSeeds(t *testing.T, figure func(tr *traffic) float64) (mean float64) {
	if testing.Short() {
		t.Skip("it runs millions of searches, on one goroutine")
	}
	const seeds = 8
	for seed := range uint64(seeds) {
		mean += figure(&traffic{random: rand.New(rand.NewPCG(seed, 0))}) / seeds
	}
	return mean
}

func TestTwiceTheMissesAreNoticedThoughSamplesAreScarce(t *testing.T) {
	got := meanOverSeeds(t, func(tr *traffic) float64 {
		tr.sampleTakes = 200 * time.Millisecond
		tr.run(300_000, usual, 0.3, 1)
		recall, _ := tr.run(60_000, usual, 0.3, 2)
		return recall
	})
	if got < Default {
		t.Errorf("the 60,000 searches after the change had a recall of %.3f", got)
	}
}

func TestMissesThatMoreCellsCannotCureRaiseNProbeSlowly(t *testing.T) {
	tr := newTraffic()
	_, before := tr.run(100_000, usual, 0.3, 1)
	tr.lost = 0.3
	if _, during := tr.run(20_000, usual, 0.3, 1); during > 8*before {
		t.Errorf("searches probed %.0f cells before the loss, and %.0f during its 20 s", before, during)
	}
}

func TestASteadyClassIsSeldomSampled(t *testing.T) {
	const searches = 300_000
	samples := meanOverSeeds(t, func(tr *traffic) float64 {
		tr.run(200_000, usual, 0.3, 1)
		tr.samples = 0
		tr.run(searches, usual, 0.3, 1)
		return float64(tr.samples)
	})
	if samples > 1.5*searches/maxSampleGap {
		t.Errorf("one search in %.0f was sampled", searches/samples)
	}
}

func TestALargePoolHasFewFalseAlarmsAndStillNoticesARiseSooner(t *testing.T) {
	// The class misses its whole budget, so that false alarms are common enough to count.
	const budget, usualMisses, samples = 0.025, 0.025, 200_000
	// untilAlarm returns how many samples a settled class takes before its test for a rise fires.
	untilAlarm := func(random *rand.Rand, threshold, misses float64) (n int) {
		var c class
		for n = -correctionWindow; n < samples; n++ {
			missed, chance := 0.0, misses
			if n < 0 {
				chance = usualMisses
			}
			for range 10 {
				if random.Float64() < chance {
					missed += 0.1
				}
			}
			before := c.samples
			c.addSample(missed, budget, budget, threshold)
			if n >= 0 && c.samples < before/2 {
				break
			}
		}
		return n
	}
	measure := func(others int) (calm, rise float64) {
		const runs = 20
		k, random := kind{cells: slowRoundCells + 1}, rand.New(rand.NewPCG(3, 4))
		for range runs {
			calm += float64(untilAlarm(random, k.riseThreshold(others), usualMisses)) / runs
			rise += float64(untilAlarm(random, k.riseThreshold(others), 2*budget)) / runs
		}
		return calm, rise
	}
	loneCalm, loneRise := measure(0)
	calm, rise := measure(fullSamplers - 1)
	t.Logf("samples until a false alarm: %.0f alone, %.0f in a pool; until a true one: %.0f, %.0f", loneCalm, calm, loneRise, rise)
	if calm < fullSamplers*loneCalm || rise > fullSamplers*loneRise/2 {
		t.Fail()
	}
}
