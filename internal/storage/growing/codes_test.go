package growing

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

func boundAndDistance(metric vector.Metric, query, row []float32) (bound, distance float32) {
	padded := make([]float32, codeWidth(len(row)))
	copy(padded, row)
	var a extentAllocator
	id := a.allocate(0, 1, codeBytes(len(padded)))
	c := a.chunks.extent(id).code(0, codeBytes(len(padded)))
	c.set(padded)
	q := newCodeQuery(&read.Request{Source: read.Source{Metric: metric, Vector: query}})
	return q.lowerBound(c), metric.Distance(query, row)
}

func normalVector(rng *rand.Rand, dim int, offset, scale float64) []float32 {
	v := make([]float32, dim)
	for i := range v {
		v[i] = float32((offset + rng.NormFloat64()) * scale)
	}
	return v
}

func TestACodeNeverOverstatesADistance(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	scales, offsets := []float64{0, 1e-40, 1e-20, 1e-12, 1e-3, 1, 1, 1, 1e6, 1e13, 1e18}, []float64{0, 0, 3, 1e4}
	draw := func(dim int) []float32 {
		return normalVector(rng, dim, offsets[rng.IntN(len(offsets))], scales[rng.IntN(len(scales))])
	}
	for _, dim := range []int{1, 2, 31, 128, 769, 4096} {
		for trial := range 1500 {
			query, row := draw(dim), draw(dim)
			if trial%5 == 0 {
				row = query
			}
			metric := vector.Metric(trial % 3)
			if bound, distance := boundAndDistance(metric, query, row); bound > distance {
				t.Fatalf("%v in %d dimensions: the bound is %g and the distance %g", metric, dim, bound, distance)
			}
		}
	}
}

func TestACodeBoundsAUsualDistanceClosely(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	query, row := normalVector(rng, 128, 0, 1), normalVector(rng, 128, 0, 1)
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine} {
		if bound, distance := boundAndDistance(metric, query, row); !(bound > 0.97*distance) {
			t.Errorf("%v: the bound is %g and the distance %g", metric, bound, distance)
		}
	}
}
