package recall

import (
	"math"
	"slices"
	"testing"
)

// nextBlend runs searches for 3, 6 and 9 in turn, until a blend is due.
func nextBlend(c *Calibrator) ([]float32, Search) {
	for i := 0; ; i++ {
		s := c.Begin(usual, 1000)
		s.Finish(50, false, 0)
		s.OfferQuery([]float32{float32(3 + i%3*3)})
		if query, blend := s.BeginBlend(); query != nil {
			return query, blend
		}
	}
}

func TestABlendIsTheMeanOfItsQueries(t *testing.T) {
	if query, _ := nextBlend(new(Calibrator)); !slices.Equal(query, []float32{6}) {
		t.Errorf("the blend is %v", query)
	}
}

func TestAPoolIsCautiousOnlyWhileBlendsMissTooMuch(t *testing.T) {
	var checker, other Calibrator
	checker.JoinPool(1)
	other.JoinPool(2)
	allowed := func(c *Calibrator) float64 {
		s := c.Begin(usual, 1000)
		s.Growth(&Progress{Probed: 50, HitRank: 5, Novel: 1, Spread: 1})
		return s.allowed
	}
	atFirst := allowed(&other)
	for _, step := range []struct{ missed, caution float64 }{{0.01, 1}, {0.5, maxCaution}, {0, 1}} {
		for range settledBlends * int(blendSorts) {
			_, blend := nextBlend(&checker)
			blend.Growth(&Progress{})
			blend.AddSample(step.missed)
			other.Import(checker.Export(), 0)
		}
		for _, c := range []*Calibrator{&checker, &other} {
			if got := atFirst / allowed(c); math.Abs(got-step.caution) > 1e-9 {
				t.Errorf("blends that miss %v gave a caution of %v, want %v", step.missed, got, step.caution)
			}
			if estimates := c.Estimates(); len(estimates) > 0 {
				t.Errorf("blends were reported as traffic: %+v", estimates)
			}
		}
	}
}

func TestStrangersAloneMakeAPoolCautious(t *testing.T) {
	var checker, other Calibrator
	checker.JoinPool(1)
	other.JoinPool(2)
	for range settledBlends * int(blendSorts) {
		_, blend := nextBlend(&checker)
		blend.Growth(&Progress{})
		blend.AddSample([blendSorts]float64{strangerBlend: 0.05}[blend.sort])
		other.Import(checker.Export(), 0)
	}
	if got := other.Begin(usual, 1000).kind.blends.caution(); math.Abs(got-maxCaution) > 1e-9 {
		t.Errorf("the caution is %v", got)
	}
}
