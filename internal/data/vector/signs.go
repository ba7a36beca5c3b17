package vector

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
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

// SignQuery is a query that has been prepared for the residuals from one centroid. Preparing
// is apart from scanning so that a search can prepare for one cell while it scans another.
type SignQuery struct {
	code     []int8
	sum      float32
	estimate kernel.Estimate
}

// SetL2 prepares for residuals r from a centroid c whose bias is |r|², by
//
//	|q-c-r|² = |u|² + |r|² - 2 u·r     where u = q - c.
//
// Each bound lies sigmas standard errors below the estimate. It keeps code, which is memory
// with a byte for each sign that the residuals have. Those may be the signs of only their first
// coordinates. It returns the squared distance to the centroid.
func (q *SignQuery) SetL2(code []int8, query, centroid []float32, sigmas float32) float32 {
	q.estimate.Base = q.set(code, query, centroid, 1, 2, sigmas)
	q.estimate.BiasWeight = 1 - 1.0/256 // less the rounding of the bias
	return q.estimate.Base
}

// SetIP is like SetL2, for residuals whose bias is c·r, by
//
//	-q·(c+r) = -q·c - a c·r - u·r      where u = q - a c, at right angles to c.
//
// It returns -q·c.
func (q *SignQuery) SetIP(code []int8, query, centroid []float32, sigmas float32) float32 {
	dot := Dot(query, centroid)
	along := dot / max(Dot(centroid, centroid), 1e-30)
	q.set(code, query, centroid, along, 1, sigmas)
	q.estimate.Base, q.estimate.BiasWeight = -dot, -along
	return -dot
}

// set sets up the estimate of -weight u·r, and returns |u|².
func (q *SignQuery) set(code []int8, query, centroid []float32, along, weight, sigmas float32) float32 {
	signs := len(code)
	u := kernel.EncodeSum(code, query[:signs], centroid[:signs], -along, kernel.TablePeak)
	squares, step, tangent := u.Exact, u.Step, float32(signTangent)
	if signs < len(query) {
		// The angle between u and r is estimated by the angle between their first coordinates.
		// That adds a sampling error to the error of the signs.
		squares += squaresOf(query[signs:], centroid[signs:], along)
		if u.Exact > 0 {
			step *= sqrt(squares / u.Exact)
		}
		tangent = sqrt(signTangent*signTangent + 1 - float32(signs)/float32(len(query)))
	}
	weight /= sqrt(float32(signs))
	q.code, q.sum, q.estimate.Slope = code, u.Sum, -weight*step*(1/signCosine)
	q.estimate.Intercept = -weight * sigmas * tangent * sqrt(squares)
	return squares
}

// squaresOf returns the squared length of query - along*centroid.
func squaresOf(query, centroid []float32, along float32) (squares float32) {
	if along == 1 {
		return kernel.SquaredL2(query, centroid)
	}
	var buffer [256]float32
	for len(query) > 0 {
		u := buffer[:min(len(buffer), len(query))]
		kernel.AddScaled(u, query[:len(u)], centroid, -along)
		squares += kernel.Dot(u, u)
		query, centroid = query[len(u):], centroid[len(u):]
	}
	return squares
}

func sqrt(x float32) float32 {
	return float32(math.Sqrt(float64(x)))
}

// SignScanner bounds the distances from a query to blocks of residuals, of
// which it knows only the signs, the norm, and one other number, the bias.
type SignScanner struct {
	query  SignQuery
	code   []int8
	tables []byte
}

// Load builds the lookup tables of a prepared query.
func (s *SignScanner) Load(q *SignQuery) {
	s.query, s.tables = *q, Resize(s.tables, kernel.TableBytes(len(q.code)))
	kernel.BuildTables(s.tables, q.code)
}

// AimL2 prepares a query with SetL2, and loads it.
func (s *SignScanner) AimL2(query, centroid []float32, sigmas float32) {
	s.code = Resize(s.code, len(query))
	s.query.SetL2(s.code, query, centroid, sigmas)
	s.Load(&s.query)
}

// AimIP prepares a query with SetIP, and loads it.
func (s *SignScanner) AimIP(query, centroid []float32, sigmas float32) {
	s.code = Resize(s.code, len(query))
	s.query.SetIP(s.code, query, centroid, sigmas)
	s.Load(&s.query)
}

// Scan fills out with a bound for each lane of blocks. While it reads blocks[i]
// it prefetches ahead[i].
func (s *SignScanner) Scan(out []float32, blocks, ahead []*byte) {
	kernel.ScanBlocks(out, blocks, ahead, s.tables, s.query.sum, s.query.estimate)
}

// Select is like Scan, but lists only the bounds that are less than limit, and in rows the
// numbers of their lanes, counting from first. It returns how many. See kernel.SelectBlocks.
func (s *SignScanner) Select(out []float32, rows []uint32, blocks, ahead []*byte, limit float32, first uint32) int {
	return kernel.SelectBlocks(out, rows, blocks, ahead, s.tables, s.query.sum, s.query.estimate, limit, first)
}
