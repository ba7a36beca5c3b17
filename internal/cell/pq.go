package cell

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// codebook is 4-bit product quantisation, the rival short code: each four
// coordinates of a residual's direction become the nearest of 16 trained words.
// It has the size, the block layout and the scan of the signs.
type codebook struct {
	words []float32 // 16 for each coordinate
	kept  float32   // the share of a direction's squared length that its words keep
}

// TrainPQ makes an empty L2 index use product quantisation in place of signs,
// trained on some rows and their cells.
func (x *Index) TrainPQ(cells []uint32, rows [][]float32) {
	directions := make([][]float32, len(rows))
	b := &codebook{words: make([]float32, 16*x.width)}
	for i, row := range rows {
		v := make([]float32, x.width)
		x.metric.Place(v, row)
		x.rotate(v, v, x.scratch)
		kernel.AddScaled(v, v, x.centre(int(cells[i])), -1)
		directions[i] = unit(v)
	}
	for i := range b.words {
		b.words[i] = directions[i%16*len(rows)/16][i/16]
	}
	for range 12 {
		sums, counts := make([]float32, len(b.words)), make([]float32, len(b.words))
		for _, v := range directions {
			for first := 0; first < x.width; first += 4 {
				word := b.nearest(v, first)
				for j := first; j < first+4; j++ {
					sums[16*j+word] += v[j]
					counts[16*j+word]++
				}
			}
		}
		b.kept = 0
		for i := range sums {
			b.words[i] = sums[i] / max(1, counts[i])
			b.kept += sums[i] * b.words[i] / float32(len(rows))
		}
	}
	x.pq = b
}

func unit(v []float32) []float32 {
	kernel.AddScaled(v, v, v, 1/max(1e-30, sqrt(kernel.Dot(v, v)))-1)
	return v
}

func (b *codebook) nearest(v []float32, first int) (best int) {
	least, w := infinity, b.words[16*first:][:64]
	for word := range 16 {
		p, q, r, s := v[first]-w[word], v[first+1]-w[16+word], v[first+2]-w[32+word], v[first+3]-w[48+word]
		if d := p*p + q*q + r*r + s*s; d < least {
			least, best = d, word
		}
	}
	return best
}

// spell replaces a residual with a vector whose signs are the bits of its words.
func (b *codebook) spell(v []float32) {
	unit(v)
	for first := 0; first < len(v); first += 4 {
		word := b.nearest(v, first)
		for j := range 4 {
			v[first+j] = float32(1 - 2*(word>>j&1))
		}
	}
}

// pqScanner is to words what vector.SignScanner is to signs.
type pqScanner struct {
	u, products []float32
	code        []int8
	tables      []byte
	estimate    kernel.Estimate
}

func (s *pqScanner) aim(b *codebook, query, centre []float32) {
	width := len(query)
	s.u, s.products = resize(s.u, width), resize(s.products, 4*width)
	s.code, s.tables = resize(s.code, 4*width), slices.Grow(s.tables[:0], 4*width)
	kernel.AddScaled(s.u, query, centre, -1)
	clear(s.products)
	for j, x := range s.u {
		n := j / 8 // the byte, whose two tables lie 64 apart
		table := s.products[n/4*128+n%4*16+j/4%2*64:][:16]
		kernel.AddScaled(table, table, b.words[16*j:], x)
	}
	step := kernel.Encode(s.code, s.products, 63).Step
	for _, c := range s.code {
		s.tables = append(s.tables, byte(c+64))
	}
	square := kernel.Dot(s.u, s.u)
	s.estimate = kernel.Estimate{
		Base: square, BiasWeight: 1 - 1.0/256, Slope: step / b.kept,
		Intercept: -2 * scanSigmas * sqrt((1-b.kept)/b.kept*square/float32(width)),
	}
}
