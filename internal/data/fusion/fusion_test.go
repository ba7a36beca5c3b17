package fusion

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func hit(key int, distance float32) read.Hit {
	return read.Hit{Row: schema.Row{Key: schema.Key{Int: int64(key)}}, Distance: distance}
}

// See bugs 1141 and 1142.
func TestARowThatIsNearerAndMoreAlikeComesFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ages := []float64{0, 1, 3, 160, 300, 2000, 1e9, math.Inf(1)} // The last stands for a null.
	for scale, distances := range map[Scale][]float32{
		Distance: {0, 1e-9, 1, 64, 1e20, 1e21}, Product: {-10001, -10000, -1, 0, 1, 1e20, 1e21}, Cosine: {0, 0.5, 1, 1.1, 2}, BM25: {-9, -1e-3},
	} {
		for variant := range 6 {
			var hits []read.Hit
			ageOf, distanceOf := map[schema.Key]float64{}, map[schema.Key]float32{}
			for i, key := range random.Perm(len(distances) * len(ages)) {
				h := hit(key, distances[i/len(ages)])
				hits, ageOf[h.Key], distanceOf[h.Key] = append(hits, h), ages[i%len(ages)], h.Distance
			}
			r := Ranker{Normalize: variant >= 3, Decay: &Decay{Curve: Curve(variant % 3), Scale: 1, AtScale: 0.5}}
			r.Decay.Distance = func(row schema.Row) (float64, bool) { return ageOf[row.Key], !math.IsInf(ageOf[row.Key], 1) }
			fused := r.Fuse([]Branch{{hits, scale}})
			for i, a := range fused {
				for _, b := range fused[i+1:] {
					if !(a.Distance <= b.Distance) || ageOf[b.Key] <= ageOf[a.Key] && distanceOf[b.Key] <= distanceOf[a.Key] {
						t.Fatalf("scale %d, variant %d: distance %g at age %g scores %g, and is before %g at %g, which scores %g",
							scale, variant, distanceOf[a.Key], ageOf[a.Key], -a.Distance, distanceOf[b.Key], ageOf[b.Key], -b.Distance)
					}
				}
			}
		}
	}
}

func TestDecayedScores(t *testing.T) {
	// Key 2 is half as alike as key 1, and two half-lives younger. Both products are far below the smallest float64.
	ages := map[schema.Key]float64{hit(1, 0).Key: 5002, hit(2, 0).Key: 5000, hit(3, 0).Key: 1, hit(4, 0).Key: 1}
	r := Ranker{Decay: &Decay{Curve: Exponential, Scale: 1, AtScale: 0.5, Distance: func(row schema.Row) (float64, bool) { return ages[row.Key], true }}}
	got := r.Fuse([]Branch{{[]read.Hit{hit(1, -2), hit(2, -1), hit(3, -1), hit(4, 1)}, Product}})
	expect(t, got, hit(3, -0.5), hit(2, 0), hit(1, 0), hit(4, 1.5))
}

func TestWeightedScoresThatRoundAlikeKeepTheirOrder(t *testing.T) {
	r := Ranker{Weights: []float64{1}, Normalize: true}
	expect(t, r.Fuse([]Branch{{[]read.Hit{hit(3, 1e-10), hit(2, 1e-9), hit(1, 1e-9)}, Distance}}), hit(3, -1), hit(1, -1), hit(2, -1))
}

func TestRowsWithTheSameRanksComeInTheOrderOfTheirKeys(t *testing.T) {
	var branches []Branch
	for b := range 7 {
		branches = append(branches, Branch{})
		for rank := range 7 {
			branches[b].Hits = append(branches[b].Hits, hit((b+rank)%7, float32(rank)))
		}
	}
	if fused := (&Ranker{K: 60, Branches: Sum}).Fuse(branches); !slices.IsSortedFunc(fused, read.Compare) {
		t.Errorf("got %v", fused)
	}
}

func expect(t *testing.T, got []read.Hit, want ...read.Hit) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b read.Hit) bool { return a.Key == b.Key && a.Distance == b.Distance }) {
		t.Errorf("got %v, want %v", got, want)
	}
}
