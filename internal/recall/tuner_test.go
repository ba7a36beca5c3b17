package recall

import (
	"math"
	"math/rand/v2"
	"testing"
)

// world is data in which the effort needed to find a neighbour is log-normal
// around median, and some queries are harder than others.
type world struct {
	*rand.Rand
	median float64
	cells  int
}

func (w world) needs() (efforts [10]float64) {
	hardness := w.NormFloat64() * 0.7
	for i := range efforts {
		efforts[i] = w.median * math.Exp(hardness+w.NormFloat64()*1.2)
	}
	return efforts
}

func missed(needs [10]float64, effort float64) (share float64) {
	for _, need := range needs {
		if need > effort {
			share += 0.1
		}
	}
	return share
}

func (w world) feed(t *Tuner, samples int) (curve *Curve) {
	for range samples {
		needs, s := w.needs(), Sample{Cells: w.cells}
		for effort := 1.0; missed(needs, effort) > 0; effort *= 2 {
			s.Missed = append(s.Missed, missed(needs, effort))
		}
		curve = t.Add(s)
	}
	return curve
}

func (w world) recall(effort float64) float64 {
	const queries = 5000
	recall := 1.0
	for range queries {
		recall -= missed(w.needs(), effort) / queries
	}
	return recall
}

func TestMeetsTheTargetWithLittleToSpare(t *testing.T) {
	for seed := range uint64(10) {
		w := world{rand.New(rand.NewPCG(seed, 0)), 10, 40000}
		curve := w.feed(&Tuner{}, 2*window)
		for _, target := range []float64{0.8, Default, 0.99} {
			if got := w.recall(curve.Effort(target, w.cells)); got < target || 1-got < (1-target)/3 {
				t.Errorf("seed %d: asked for %v and got %.4f", seed, target, got)
			}
		}
	}
}

func TestFewSamplesCostTimeNotRecall(t *testing.T) {
	w, tuner := world{rand.New(rand.NewPCG(1, 0)), 10, 40000}, &Tuner{}
	for range 20 {
		if got := w.recall(w.feed(tuner, 8).Effort(Default, w.cells)); got < Default {
			t.Errorf("recall is %.4f after %d samples", got, len(tuner.samples))
		}
	}
}

func TestNoticesHarderQueries(t *testing.T) {
	w, tuner := world{rand.New(rand.NewPCG(1, 0)), 10, 40000}, &Tuner{}
	w.feed(tuner, window)
	w.median *= 5
	if got := w.recall(w.feed(tuner, 3*recent).Effort(Default, w.cells)); got < Default {
		t.Errorf("recall is %.4f", got)
	}
}

func TestForgetsASmallerCollection(t *testing.T) {
	w, tuner := world{rand.New(rand.NewPCG(1, 0)), 1, 100}, &Tuner{}
	if w.feed(tuner, window).Settled(1000) {
		t.Error("settled on samples from a tenth of the data")
	}
	w.cells = 10000
	if got := w.feed(tuner, 1).Effort(Default, w.cells); got != blindEffort(w.cells) {
		t.Errorf("effort is %v", got)
	}
}

func TestRealQueriesDisplaceRehearsals(t *testing.T) {
	w, tuner := world{rand.New(rand.NewPCG(1, 0)), 10, 40000}, &Tuner{}
	for range Rehearsals {
		tuner.Add(Sample{Cells: w.cells, Rehearsed: true}) // which miss nothing
	}
	if got := w.recall(w.feed(tuner, Rehearsals).Effort(Default, w.cells)); got < Default {
		t.Errorf("recall is %.4f", got)
	}
}

func TestStartsAfreshOnManyMoreNodes(t *testing.T) {
	const cells = 40000
	var tuner Tuner
	feed := func(n int, nodes, missed float64) (curve *Curve) {
		for range n {
			curve = tuner.Add(Sample{Cells: cells, Nodes: nodes, Missed: []float64{0.5, missed, missed / 2}})
		}
		return curve
	}
	before := feed(window, 28, 0.04).Effort(Default, cells)
	if !feed(1, 34, 0.04).Settled(cells) {
		t.Error("a few more nodes unsettled the curve")
	}
	if curve := feed(1, 500, 0.049); curve.Settled(cells) || curve.Effort(Default, cells) > caution*before {
		t.Errorf("on many more, settled is %v, and effort went from %v to %v", curve.Settled(cells), before, curve.Effort(Default, cells))
	}
	if curve := feed(Rehearsals, 500, 0.049); curve.mean[1] < 0.049 {
		t.Errorf("old samples still count: the mean miss is %v", curve.mean[1])
	}
}
