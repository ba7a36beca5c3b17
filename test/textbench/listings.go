package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"

	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// listings makes each row, and each query, from the seed and its number alone.
type listings struct {
	seed             uint64
	photos, meanings *workload.Synthetic
}

func newListings(seed uint64) listings {
	return listings{seed, workload.New(workload.Config{Seed: seed, Dim: dim}), workload.New(workload.Config{Seed: seed + 1, Dim: dim})}
}

const dim = 128

// title has a brand and two or three words that go with the photograph's category, two to
// six words of a common vocabulary, and often a model number. All but the last follow Zipf's law.
func (l listings) title(n uint64) []string {
	r, category := rand.New(rand.NewPCG(l.seed, n)), int(2000*l.photos.RowCategory(n))
	zipf := func(words float64) int { return int(math.Pow(words, r.Float64())) }
	words := []string{fmt.Sprint("brand", (category/20*31+zipf(400))%3000)}
	for range 2 + r.IntN(2) {
		words = append(words, fmt.Sprint("kind", (category*7+zipf(60))%10_000))
	}
	for range 2 + r.IntN(5) {
		words = append(words, fmt.Sprint("word", zipf(100_000)))
	}
	if r.IntN(2) == 0 {
		words = append(words, fmt.Sprint("m", category, "x", r.IntN(200)))
	}
	return words
}

// query is one to three words from the title of one of the first rows, and a photograph near that row's.
func (l listings) query(n, rows uint64) (text string, photo []float32) {
	r := rand.New(rand.NewPCG(^l.seed, n))
	row := r.Uint64N(rows)
	words := l.title(row)
	r.Shuffle(len(words), reflect.Swapper(words))
	photo = l.photos.Row(row)
	for i := range photo {
		photo[i] += 0.1 * float32(r.NormFloat64())
	}
	return strings.Join(words[:1+r.IntN(3)], " "), photo
}
