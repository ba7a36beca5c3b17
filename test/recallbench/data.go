package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// catalogue draws rows, and queries that are like them.
type catalogue struct {
	dim  int
	unit bool // every vector has length 1
	draw func() []float32
	// drawFrom draws from one category. They are numbered from 0, the largest, to categories-1.
	drawFrom func(category int) []float32
	keywords func() []float32 // or nil
}

const categories = 24

func newCatalogue(name string, seed uint64) (catalogue, error) {
	switch name {
	case "usual":
		return synthetic(workload.Config{Seed: seed, Dim: 128}), nil
	case "text":
		return synthetic(workload.Config{Seed: seed, Dim: 384, Text: true}), nil
	case "wide":
		return synthetic(workload.Config{Seed: seed, Dim: 768, Text: true}), nil
	case "uneven":
		return uneven(seed), nil
	}
	return embeddings(name, seed)
}

// embeddings reads a folder that scripts/embed-listings.py wrote. It needs about 90,000 listings more than the rows.
// A category is the listings nearest to one that was drawn at random.
func embeddings(dir string, seed uint64) (catalogue, error) {
	listings, err := workload.Open(filepath.Join(dir, "listings.fvecs"), seed)
	if err != nil {
		return catalogue{}, err
	}
	keywords, err := workload.Open(filepath.Join(dir, "keywords.fvecs"), seed)
	if err != nil {
		return catalogue{}, err
	}
	inTurn := func(source workload.Source) func() []float32 {
		var n uint64
		return func() []float32 {
			n++
			return source.AppendRow(nil, n-1)
		}
	}
	c := catalogue{dim: listings.Dim(), unit: true, draw: inTurn(listings), keywords: inTurn(keywords)}
	var members [categories][][]float32
	drawn := 0
	c.drawFrom = func(category int) []float32 {
		if drawn == 0 {
			members = divide(c.draw)
		}
		drawn++
		return members[category][drawn%len(members[category])]
	}
	return c, nil
}

// divide draws listings, and puts each with the nearest of the first few.
func divide(draw func() []float32) (members [categories][][]float32) {
	const listings = 20_000
	for i := range members {
		members[i] = [][]float32{draw()}
	}
	for range listings {
		v, best := draw(), 0
		for i := range members {
			if vector.Dot(v, members[i][0]) > vector.Dot(v, members[best][0]) {
				best = i
			}
		}
		members[best] = append(members[best], v)
	}
	return members
}

func synthetic(config workload.Config) catalogue {
	source, n := workload.New(config), uint64(0)
	c := catalogue{dim: config.Dim, unit: config.Text}
	c.draw = func() []float32 {
		n++
		return source.Row(n)
	}
	c.drawFrom = func(category int) []float32 {
		const halfWidth = 0.00005 // the smallest category is three times as wide
		point := (float64(category) + 0.5) / categories
		for math.Abs(source.RowCategory(n+1)-point) > halfWidth {
			n++
		}
		return c.draw()
	}
	return c
}

// uneven has overlapping clusters whose sizes follow a Zipf law.
func uneven(seed uint64) catalogue {
	const clusters, latent, dim = 300, 20, 32
	random := rand.New(rand.NewPCG(seed, 1))
	var centres [clusters][latent]float64
	for i := range clusters * latent {
		centres[i/latent][i%latent] = random.NormFloat64()
	}
	near := func(cluster int) []float32 {
		v := make([]float32, dim)
		for i, x := range centres[cluster] {
			v[i] = float32(x + 0.8*random.NormFloat64())
		}
		return v
	}
	zipf := rand.NewZipf(random, 1.3, 1, 1<<40)
	return catalogue{
		dim:      dim,
		draw:     func() []float32 { return near(int(zipf.Uint64() % clusters)) },
		drawFrom: func(category int) []float32 { return near(category * (category + 1) / 2) },
	}
}

// querySort is a sort of query that a user could name without running it.
type querySort struct {
	name  string
	count int
	draw  func() []float32
}

// The first two sorts are the common traffic, and the blends that a gateway makes of it.
const commonSort, blendSort = 0, 1

func (c catalogue) sorts(seed uint64) []querySort {
	random := rand.New(rand.NewPCG(seed, 2))
	sum := func(noise float64, weights ...float32) func() []float32 {
		return func() []float32 {
			v := make([]float32, c.dim)
			for _, weight := range weights {
				for i, x := range c.draw() {
					v[i] += weight * x
				}
			}
			deviation := noise * math.Sqrt(float64(vector.Dot(v, v))/float64(c.dim))
			for i := range v {
				v[i] += float32(deviation * random.NormFloat64())
			}
			if c.unit {
				vector.Normalize(v, v)
			}
			return v
		}
	}
	const third, eighth = 1.0 / 3, 1.0 / 8
	sorts := []querySort{
		{"like the rows", 10_000, c.draw},
		{"mean of 3", 2000, sum(0, third, third, third)},
		{"mean of 2", 800, sum(0, 0.5, 0.5)},
		{"mean of 8", 800, sum(0, eighth, eighth, eighth, eighth, eighth, eighth, eighth, eighth)},
		{"a + b - c", 800, sum(0, 1, 1, -1)},
		{"noisy", 800, sum(0.7, 1)},
		{"shrunk", 800, sum(0, 0.7)},
		{"stretched", 800, sum(0, 1.4)},
	}
	if c.keywords != nil {
		sorts = append(sorts, querySort{"keywords", 1800, c.keywords})
	}
	for category := range categories {
		sorts = append(sorts, querySort{fmt.Sprint("category ", category), 600, func() []float32 { return c.drawFrom(category) }})
	}
	return sorts
}
