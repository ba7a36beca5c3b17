package vector

import (
	"math"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// A Gaussian vector r makes an angle with its signs whose cosine is sqrt(2/π).
// The signs' estimate of an inner product u·r then errs by the tangent of that
// angle times |u||r|/sqrt(width). This is RaBitQ (Gao and Long, SIGMOD 2024),
// but with the expected angle in place of one stored for each vector.
const (
	signCosine  = 0.7979
	signTangent = 0.7555
)

// CodeWidth returns the length to which vectors are padded to be rotated and
// encoded. Below 64 bits, signs rule out too little to be worth scanning.
func CodeWidth(dim int) int { return max(64, (dim+31)/32*32) }

// Breadth returns how many rows of 128 dimensions, at which costs were measured, a row counts for.
func Breadth(dim int) int { return max(1, dim/128) }

// SignScanner bounds the distances from a query to blocks of residuals, of
// which it knows only the signs, the norm, and one other number, the bias.
type SignScanner struct {
	u        []float32
	code     []int8
	tables   []byte
	sum      float32
	estimate kernel.Estimate
}

// AimL2 prepares for residuals r from a centre c whose bias is |r|², by
//
//	|q-c-r|² = |u|² + |r|² - 2 u·r     where u = q - c.
//
// Each bound lies sigmas standard errors below the estimate.
func (s *SignScanner) AimL2(query, centre []float32, sigmas float32) {
	s.estimate.Base = s.aim(query, centre, 1, 2, sigmas)
	s.estimate.BiasWeight = 1 - 1.0/256 // less the rounding of the bias
}

// AimIP is like AimL2, for residuals whose bias is c·r, by
//
//	-q·(c+r) = -q·c - a c·r - u·r      where u = q - a c, at right angles to c.
func (s *SignScanner) AimIP(query, centre []float32, sigmas float32) {
	dot := Dot(query, centre)
	along := dot / max(Dot(centre, centre), 1e-30)
	s.aim(query, centre, along, 1, sigmas)
	s.estimate.Base, s.estimate.BiasWeight = -dot, -along
}

// aim sets up the estimate of -weight u·r, and returns |u|².
func (s *SignScanner) aim(query, centre []float32, along, weight, sigmas float32) float32 {
	if width := len(query); len(s.u) != width {
		s.u, s.code, s.tables = make([]float32, width), make([]int8, width), make([]byte, kernel.TableBytes(width))
	}
	kernel.AddScaled(s.u, query, centre, -along)
	u := kernel.Encode(s.code, s.u, kernel.TablePeak)
	kernel.BuildTables(s.tables, s.code)
	weight /= float32(math.Sqrt(float64(len(query))))
	s.sum, s.estimate.Slope = u.Sum, -weight*u.Step/signCosine
	s.estimate.Intercept = -weight * sigmas * signTangent * float32(math.Sqrt(float64(u.Exact)))
	return u.Exact
}

// Scan fills out with a bound for each lane of blocks. While it reads blocks[i]
// it prefetches ahead[i].
func (s *SignScanner) Scan(out []float32, blocks, ahead []*byte) {
	kernel.ScanBlocks(out, blocks, ahead, s.tables, s.sum, s.estimate)
}
