package vector

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A Gaussian vector r makes an angle with its signs whose cosine is sqrt(2/π).
// The signs' estimate of an inner product u·r then errs by the tangent of that
// angle times |u||r|/sqrt(width). This is RaBitQ (Gao and Long, SIGMOD 2024),
// but with the expected angle in place of one stored for each vector.
const signCosine = 0.7979

// CodeWidth returns the length to which vectors are padded to be rotated and
// encoded. Below 64 bits, signs rule out too little to be worth scanning.
func CodeWidth(dim int) int { return max(64, (dim+31)/32*32) }

// Breadth returns how many rows of 128 dimensions, at which costs were measured, a row counts for.
func Breadth(dim int) int { return max(1, dim/128) }

// SignScanner bounds the distances from a query to blocks of residuals from one centroid. Of each
// it knows only the signs, the norm, and one other number, the bias.
type SignScanner struct {
	code      []int8
	sum, step float32 // of code
	tables    []byte
	estimate  kernel.Estimate
}

// AimL2 prepares for residuals r from a centroid c whose bias is |r|², by
//
//	|q-c-r|² = |u|² + |r|² - 2 u·r     where u = q - c.
//
// Each bound lies sigmas standard errors below the estimate.
func (s *SignScanner) AimL2(query, centroid []float32, sigmas float32) {
	s.SetL2(s.Tabulate(query, centroid, 1), len(query), sigmas)
}

// Tabulate makes the tables of u = query - along*centroid, and returns |u|².
// The blocks must have a sign for each of those coordinates.
func (s *SignScanner) Tabulate(query, centroid []float32, along float32) float32 {
	s.code, s.tables = Resize(s.code, len(query)), Resize(s.tables, kernel.TableBytes(len(query)))
	u := kernel.EncodeSum(s.code, query, centroid, -along, kernel.TablePeak)
	kernel.BuildTables(s.tables, s.code)
	s.sum, s.step = u.Sum, u.Step
	return u.Exact
}

// SetL2 is the rest of AimL2, for a query at a squared distance from the centroid. The
// tables may cover only the first coordinates of vectors that have some width.
func (s *SignScanner) SetL2(square float32, width int, sigmas float32) {
	s.setProduct(2, square, width, sigmas)
	s.estimate.Base, s.estimate.BiasWeight = square, 1-1.0/256 // less the rounding of the bias
}

// SignWeight returns what each of so many signs stands for, in a vector of some width and of unit length.
func SignWeight(signs, width int) float32 {
	return sqrt(float32(width)) / (signCosine * float32(signs))
}

// AimIP is like AimL2, for residuals whose bias is c·r, by
//
//	-q·(c+r) = -q·c - a c·r - u·r      where u = q - a c, at right angles to c.
func (s *SignScanner) AimIP(query, centroid []float32, sigmas float32) {
	dot := Dot(query, centroid)
	along := dot / max(Dot(centroid, centroid), 1e-30)
	s.setProduct(1, s.Tabulate(query, centroid, along), len(query), sigmas)
	s.estimate.Base, s.estimate.BiasWeight = -dot, -along
}

// setProduct sets up the estimate of -weight u·r, given |u|².
func (s *SignScanner) setProduct(weight, square float32, width int, sigmas float32) {
	signs := len(s.code)
	s.estimate.Slope = -weight * s.step * SignWeight(signs, width)
	s.estimate.Intercept = -weight * sigmas * sqrt(square*(1/(signCosine*signCosine*float32(signs))-1/float32(width)))
}

func sqrt(x float32) float32 {
	return float32(math.Sqrt(float64(x)))
}

// Scan fills out with a bound for each lane of blocks. While it reads blocks[i]
// it prefetches ahead[i].
func (s *SignScanner) Scan(out []float32, blocks, ahead []*byte) {
	kernel.ScanBlocks(out, blocks, ahead, s.tables, s.sum, s.estimate)
}
