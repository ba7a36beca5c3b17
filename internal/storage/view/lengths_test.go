package view

import (
	"math"
	"testing"
)

func TestLengthsAreKnownAndFiniteForAnyRows(t *testing.T) {
	for _, x := range []float32{0, 1e-30, 1, 3e38} {
		l := MeasureLengths([]float32{x, 0}, 2)
		if !l.Known() || math.IsInf(float64(l.Longest), 0) || l.Longest < l.Usual {
			t.Errorf("a row of length %v gives %+v", x, l)
		}
	}
}

func TestLengthsFollowDeltas(t *testing.T) {
	l := MeasureLengths([]float32{0, 1, 1, 0, 3, 4}, 2)
	if l.Usual != 1 || l.Longest < 5.05 || l.Longest > 5.25 {
		t.Fatalf("rows of lengths 1, 1 and 5 give %+v", l)
	}
	if l.With(2) != l || l.With(8) != (Lengths{1, 8}) {
		t.Errorf("shorter rows give %+v, and longer ones %+v", l.With(2), l.With(8))
	}
	if l.With(0).Known() || (Lengths{}).With(8).Known() {
		t.Error("the lengths are known, though some rows were not measured")
	}
}
