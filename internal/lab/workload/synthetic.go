package workload

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// The recipe: a point from one of many overlapping Gaussians in a few latent
// dimensions, bent by a random ReLU layer, projected, and blurred with noise.
// journal/performance/benchmark.md measures how hard the result is to search.
const (
	categories   = 2000
	categorySkew = 0.7 // a category's weight is its rank to the minus this
	spreadRange  = 0.3 // the share by which a category's spread may differ from the mean
	hiddenUnits  = 256

	// Spread is around a category's unit-normal centre. More latent dimensions
	// alone make search no harder, because they also pull the categories apart.
	usualLatent, usualSpread, usualNoise = 24, 0.9, 0.03
	hardLatent, hardSpread, hardNoise    = 36, 1.2, 0.1

	// A query lies near one of many Zipf-popular topics. topicShare of its
	// variance within the category is the topic's, and the rest is its own:
	// enough that two queries on one topic have different answers.
	topics     = 1 << 20
	topicShare = 0.8
)

// Config chooses a synthetic catalogue.
type Config struct {
	Seed uint64
	Dim  int
	// Hard raises the intrinsic dimension, the overlap of categories and the noise.
	Hard bool
	// Text gives unit vectors whose variance is spread over the axes as that of real text embeddings is.
	Text bool
	// Drift, unless zero, makes categories come and go. The first Drift rows
	// come from fixed categories. After that each category gives way to a new
	// one somewhere else once every Drift rows, each at its own moment.
	Drift uint64
}

// Synthetic is a Source of listing embeddings.
type Synthetic struct {
	config     Config
	latent     int
	spread     float64
	noise      float32
	cumulative []float64 // of the categories' weights
	// Both layers are negated, so that the active units are those below zero.
	hidden, output []float32
	latentInputs   []uint32   // 0 to latent
	text           *textModel // takes the place of the layers, unless it is nil
}

// New returns the catalogue that config describes.
func New(config Config) *Synthetic {
	s := &Synthetic{config: config, latent: usualLatent, spread: usualSpread, noise: usualNoise}
	if config.Hard {
		s.latent, s.spread, s.noise = hardLatent, hardSpread, hardNoise
	}
	var total float64
	for rank := range categories {
		total += math.Pow(float64(rank+1), -categorySkew)
		s.cumulative = append(s.cumulative, total)
	}
	r := newRandom(config.Seed, forLayers, 0)
	s.hidden = randomLayer(&r, s.latent, hiddenUnits)
	s.output = randomLayer(&r, hiddenUnits, config.Dim)
	for i := range uint32(s.latent) {
		s.latentInputs = append(s.latentInputs, i)
	}
	if config.Text {
		s.text = newTextModel(&r, s.latentInputs, config.Dim)
	}
	return s
}

// randomLayer returns weights that preserve the variance of their inputs: a row
// of whole lanes for each input.
func randomLayer(r *random, inputs, outputs int) []float32 {
	weights := make([]float32, inputs*outputs)
	r.addNormal(weights, float32(1/math.Sqrt(float64(inputs))))
	width := kernel.WholeLanes(outputs)
	layer := make([]float32, inputs*width)
	for i, weight := range weights {
		layer[i%inputs*width+i/inputs] = -weight
	}
	return layer
}

// Dim implements Source.
func (s *Synthetic) Dim() int { return s.config.Dim }

// Row returns the vector of row n in a new slice.
func (s *Synthetic) Row(n uint64) []float32 { return s.AppendRow(nil, n) }

// Query returns query n, as asked before any drift, in a new slice.
func (s *Synthetic) Query(n uint64) []float32 { return s.AppendQuery(nil, n, 0) }

// AppendRow implements Source.
func (s *Synthetic) AppendRow(dst []float32, n uint64) []float32 {
	return s.appendItem(dst, newRandom(s.config.Seed, forRow, n), n)
}

// appendItem appends the vector that r draws, from the categories as of row n.
func (s *Synthetic) appendItem(dst []float32, r random, n uint64) []float32 {
	var buffer [hardLatent]float32
	point := buffer[:s.latent]
	deviation := s.centre(point, r.uniform(), n)
	r.addNormal(point, deviation)
	return s.appendEmbedding(dst, point, &r)
}

// AppendQuery implements Source.
func (s *Synthetic) AppendQuery(dst []float32, n, newest uint64) []float32 {
	var buffer [hardLatent]float32
	point := buffer[:s.latent]
	r := newRandom(s.config.Seed, forQuery, n)
	topic := s.topic(&r)
	// Some topics follow the newest categories, and others those on the way out.
	lag := min(newest, uint64(topic.uniform()*float64(s.config.Drift)))
	deviation := s.centre(point, topic.uniform(), newest-lag)
	topic.addNormal(point, deviation*float32(math.Sqrt(topicShare)))
	r.addNormal(point, deviation*float32(math.Sqrt(1-topicShare)))
	return s.appendEmbedding(dst, point, &r)
}

// topic draws a query's topic, and returns the randomness that all its queries share.
func (s *Synthetic) topic(query *random) random {
	return newRandom(s.config.Seed, forTopic, uint64(Zipf(query.uniform(), topics)))
}

// category turns u, uniform in [0, 1), into a category.
func (s *Synthetic) category(u float64) int {
	category, _ := slices.BinarySearch(s.cumulative, u*s.cumulative[categories-1])
	return category
}

// centre picks a category by u, adds to point its centre as of row n, and
// returns its spread.
func (s *Synthetic) centre(point []float32, u float64, n uint64) float32 {
	category := s.category(u)
	traits := newRandom(s.config.Seed, forCategory, uint64(category))
	deviation := s.spread * (1 + spreadRange*(2*traits.uniform()-1))
	var generation uint64
	if drift := s.config.Drift; drift > 0 && n >= drift {
		generation = (n - traits.next()%drift) / drift
	}
	r := newRandom(s.config.Seed, forCentre, generation*categories+uint64(category))
	r.addNormal(point, 1)
	return float32(deviation)
}

func (s *Synthetic) appendEmbedding(dst, point []float32, r *random) []float32 {
	if s.text != nil {
		return s.text.appendEmbedding(dst, point)
	}
	var (
		hidden [hiddenUnits]float32
		active [hiddenUnits]uint32
	)
	kernel.Combine(hidden[:], s.hidden, s.latentInputs, point)
	count := kernel.Below(active[:], hidden[:], 0)
	start, dim := len(dst), s.config.Dim
	dst = slices.Grow(dst, dim)[:start+dim]
	if row := dst[start:]; dim%kernel.Lanes == 0 {
		kernel.Combine(row, s.output, active[:count], hidden[:])
	} else {
		padded := make([]float32, kernel.WholeLanes(dim))
		kernel.Combine(padded, s.output, active[:count], hidden[:])
		copy(row, padded)
	}
	r.addNormal(dst[start:], s.noise)
	return dst
}
