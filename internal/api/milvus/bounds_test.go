package milvus

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// A row is on one side of a bound by its distance exactly when it is by its score.
func TestCosineBoundsAgreeWithScores(t *testing.T) {
	scores := []float32{-2, -1, -0.005015653, 0, 1e-9, 0.1, 0.5, 0.9, 1, 2}
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		scores = append(scores, float32(2*random.Float64()-1))
	}
	for _, score := range scores {
		at := scoreBound{true, score}.distance(vector.Cosine)
		before := math.Nextafter32(at, float32(math.Inf(-1)))
		if vector.Cosine.Score(at) > score || vector.Cosine.Score(before) <= score {
			t.Fatalf("the bound %v falls between the scores %v and %v", score, vector.Cosine.Score(before), vector.Cosine.Score(at))
		}
	}
}

func TestCloseCosineBoundsAreValid(t *testing.T) {
	o := options{rangeFilter: scoreBound{true, 2e-9}, radius: scoreBound{true, 1e-9}}
	if _, err := o.floor(vector.Cosine); err != nil {
		t.Error(err)
	}
}
