package read

import "math"

// Chance alone takes unevenAt/share from the worth of cells of some 256 rows, down to
// one row in a hundred passing. Twice that is allowed, and leeway more.
const (
	unevenAt = 0.0008
	leeway   = 0.02
)

// LeastOfQuota is how much of its Quota a search must have before it may give up.
const LeastOfQuota = 0.125

// Yield sums up the cells that a filtered Nearest has searched.
type Yield struct {
	Cells int
	// Shares is the sum of the fractions of their rows that passed.
	Shares float32
	// Worth is the sum of the cube roots of those. The k nearest of a share s of the
	// rows lie among the k/s nearest of all, and the cells needed grow as the cube
	// root of that number. So cells worth the effort give an unfiltered search's recall.
	Worth float32
}

// Count adds a cell.
func (y *Yield) Count(passing, rows int) {
	if y.Cells++; passing > 0 {
		share := float32(passing) / float32(rows)
		y.Shares, y.Worth = y.Shares+share, y.Worth+float32(math.Cbrt(float64(share)))
	}
}

// Add adds the cells of another Yield.
func (y *Yield) Add(other Yield) {
	y.Cells, y.Shares, y.Worth = y.Cells+other.Cells, y.Shares+other.Shares, y.Worth+other.Worth
}

// Even reports whether the rows that passed were spread over the cells as if the
// filter had nothing to do with the vectors. That spread has the greatest worth.
func (y Yield) Even() bool {
	share := float64(y.Shares) / float64(y.Cells)
	return float64(y.Worth)/float64(y.Cells) >= (1-leeway-2*unevenAt/max(share, 0.01))*math.Cbrt(share)
}
