package workload

import (
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

func TestTextRowsAreUnitVectorsThatDependOnlyOnSeedAndNumber(t *testing.T) {
	for _, dim := range []int{1, 7, 384, 768} {
		a, b := New(Config{Seed: 1, Dim: dim, Text: true}), New(Config{Seed: 1, Dim: dim, Text: true})
		b.Row(8)
		row := b.AppendRow([]float32{0}, 7)[1:]
		if len(row) != dim || !slices.Equal(row, a.Row(7)) || math.Abs(float64(vector.Dot(row, row))-1) > 1e-5 {
			t.Errorf("dimension %d: row 7 is %v in one catalogue and %v in another", dim, row, a.Row(7))
		}
	}
}

// The participation ratio is the number of equal axes that would spread the variance as widely.
// It is about 115 for all-mpnet-base-v2.
func TestTextRowsSpreadTheirVarianceAsRealEmbeddingsDo(t *testing.T) {
	participation := func(s *Synthetic) float64 {
		var differences [][]float32 // which have the rows' covariance, doubled, and no mean
		var trace, products float64
		const n = 300
		for i := range uint64(n) {
			row := s.Row(2 * i)
			kernel.AddScaled(row, row, s.Row(2*i+1), -1)
			trace += float64(vector.Dot(row, row)) / n
			for _, other := range differences {
				products += math.Pow(float64(vector.Dot(row, other)), 2) / (n * (n - 1) / 2)
			}
			differences = append(differences, row)
		}
		return trace * trace / products
	}
	text, usual := participation(New(Config{Seed: 1, Dim: 768, Text: true})), participation(New(Config{Seed: 1, Dim: 768}))
	if text < 80 || text > 160 || usual > 60 {
		t.Errorf("the participation ratio is %.0f for text, and %.0f for the usual rows", text, usual)
	}
}
