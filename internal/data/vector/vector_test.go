package vector

import (
	"math"
	"testing"
)

func TestCosineAtAnyMagnitude(t *testing.T) {
	for _, scale := range []float32{1e-30, 1, 1e30} {
		a, b, out := []float32{3 * scale, 4 * scale}, []float32{1, 0, 0, 0}, make([]float32, 2)
		Cosine.Distances(out, a, b)
		Normalize(a, a)
		if math.Abs(float64(out[0]-0.4)) > 1e-6 || out[1] != 1 || math.Abs(float64(a[0]-0.6)) > 1e-6 {
			t.Errorf("scale %g: distances %v, direction %v", scale, out, a)
		}
	}
}

func TestCosineRanksNearDuplicates(t *testing.T) {
	query, nearer := []float32{3, 4, 0}, float32(-1)
	for _, aside := range []float32{0, 1e-5, 2e-5, 1e-4, 1e-3} {
		d := Cosine.Distance(query, []float32{3, 4, aside})
		if want := float64(aside * aside / 50); d <= nearer || math.Abs(float64(d)-want) > want/1000 {
			t.Errorf("%g aside is at distance %g, want %g", aside, d, want)
		}
		nearer = d
	}
}

// The hardest input for a rotation is a single coordinate. The mean magnitude
// of a Gaussian's draws is 0.8 of their root mean square.
func TestRotationSpreadsASpike(t *testing.T) {
	for _, width := range []int{64, 96, 128, 160, 800, 4096} {
		r := RotationOf(width)
		for spike := 0; spike < width; spike += 7 {
			v := make([]float32, width)
			v[spike] = 1
			r.Apply(v, make([]float32, width))
			var sum float64
			for _, x := range v {
				sum += math.Abs(float64(x))
			}
			mean, tolerance := sum/math.Sqrt(float64(width)), 1.2/math.Sqrt(float64(width))
			if math.Abs(float64(Dot(v, v))-1) > 1e-5 || math.Abs(mean-0.798) > tolerance {
				t.Errorf("width %d, spike %d: square %g, mean magnitude %.3f", width, spike, Dot(v, v), mean)
			}
		}
	}
}
