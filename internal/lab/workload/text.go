package workload

import (
	"math"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// The usual recipe keeps most of its variance on as many axes as it has latent dimensions, which
// flatters any search that drops axes. Text embeddings spread theirs over hundreds. So Config.Text
// maps a latent point to random Fourier features instead: axis i is a sine of a random projection
// of the point, and its variance is in proportion to
//
//	(i+2)^-spectrumPower × exp(-i/spectrumLength).
//
// The constants were fitted to all-mpnet-base-v2; see journal/search/real-spectrum.md.
const (
	spectrumPower, spectrumLength = 0.5, 190
	// The projection for axis i is scaled by baseFrequency × (i+2)^frequencyPower, so the
	// leading axes tell categories apart and the later ones rows.
	baseFrequency, frequencyPower = 0.15, 0.125
	// sharedSquare is the squared length, before normalising, of a part that all the vectors share.
	sharedSquare = 0.03

	sineSteps = 1024 // in one period
)

var sines = func() (table [sineSteps]float32) {
	for i := range table {
		table[i] = float32(math.Sin(2 * math.Pi * float64(i) / sineSteps))
	}
	return table
}()

// textModel turns latent points into unit vectors with the spectrum of text embeddings.
type textModel struct {
	dim, width  int
	inputs      []uint32  // 0 to the latent dimensions
	frequencies []float32 // width for each input, in steps of the sine
	phases      []int32
	amplitudes  []float32
	rotation    *vector.Rotation
	scratch     sync.Pool // of *[]float32, twice the width
}

func newTextModel(r *random, inputs []uint32, dim int) *textModel {
	width := vector.CodeWidth(dim)
	m := &textModel{dim: dim, width: width, inputs: inputs, frequencies: make([]float32, len(inputs)*width), rotation: vector.RotationOf(width)}
	m.scratch.New = func() any { return new(make([]float32, 2*width)) }
	r.addNormal(m.frequencies, baseFrequency*sineSteps/(2*math.Pi))
	for i := range m.frequencies {
		m.frequencies[i] *= float32(math.Pow(float64(i%width+2), frequencyPower))
	}
	for i := range width {
		variance := math.Pow(float64(i+2), -spectrumPower) * math.Exp(-float64(i)/spectrumLength)
		m.amplitudes, m.phases = append(m.amplitudes, float32(math.Sqrt(variance))), append(m.phases, int32(r.next()%sineSteps))
	}
	vector.Normalize(m.amplitudes, m.amplitudes)
	return m
}

func (m *textModel) appendEmbedding(dst, point []float32) []float32 {
	scratch := m.scratch.Get().(*[]float32)
	defer m.scratch.Put(scratch)
	v := (*scratch)[:m.width]
	kernel.Combine(v, m.frequencies, m.inputs, point)
	for i, angle := range v {
		v[i] = math.Sqrt2 * m.amplitudes[i] * sines[(int32(angle)+m.phases[i])&(sineSteps-1)]
	}
	v[m.width-1] = float32(math.Sqrt(sharedSquare))
	m.rotation.Apply(v, (*scratch)[m.width:])
	start := len(dst)
	dst = slices.Grow(dst, m.dim)[:start+m.dim]
	vector.Normalize(dst[start:], v[:m.dim])
	return dst
}
