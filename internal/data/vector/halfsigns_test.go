package vector

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Two standard errors should leave about 2.3% of the bounds above the true distance. Many more
// would lose recall, and many fewer would waste reranks.
func TestBoundsFromHalfTheSignsFailAsOftenAsClaimed(t *testing.T) {
	const width, signs, trials, sigmas = 768, 384, 4000, 2
	random := rand.New(rand.NewPCG(1, 2))
	query, centroid, residual := make([]float32, width), make([]float32, width), make([]float32, width)
	block, bounds := make([]byte, kernel.BlockBytes(signs)), make([]float32, kernel.Lanes)
	for _, c := range []struct {
		likeness    float32 // how much of the residual lies along the query
		least, most int
	}{{0, trials / 100, trials / 30}, {0.5, trials / 200, trials / 30}, {100, 0, 0}} {
		failures := 0
		for range trials {
			for i := range query {
				query[i] = float32(random.NormFloat64())
				residual[i] = (c.likeness*query[i] + float32(random.NormFloat64())) / sqrt(1+c.likeness*c.likeness)
			}
			squares := Dot(residual, residual)
			kernel.SetBlock(block, 0, residual[:signs], squares, sqrt(squares))
			var q SignQuery
			var scanner SignScanner
			q.SetL2(make([]int8, signs), query, centroid, sigmas)
			scanner.Load(&q)
			scanner.Scan(bounds, []*byte{&block[0]}, []*byte{&block[0]})
			if bounds[0] > SquaredL2(query, residual) {
				failures++
			}
		}
		if failures < c.least || failures > c.most {
			t.Errorf("likeness %g: %d of %d bounds were above the distance", c.likeness, failures, trials)
		}
	}
}
