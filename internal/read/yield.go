package read

import "math"

// Chance alone takes unevenAt/share from the worth of cells of some 256 rows, down to
// one row in a hundred passing. Twice that is allowed, and leeway more.
const (
	unevenAt = 0.0008
	leeway   = 0.02
)

// Yield sums up the cells that a filtered Nearest has searched.
type Yield struct {
	Cells int
	// Occupied is how many of them had a row that passed.
	Occupied int
	// Shares is the sum of the fractions of their rows that passed.
	Shares float32
	// Worth is the sum of the cube roots of those. The k nearest of a share s of the
	// rows lie among the k/s nearest of all, and the cells needed grow as the cube
	// root of that number. So cells worth the effort give an unfiltered search's recall.
	Worth float32
}

// Count adds a cell.
func (y *Yield) Count(passing, rows int) { y.CountAlike(1, passing, rows) }

// CountAlike adds some cells that are alike.
func (y *Yield) CountAlike(cells, passing, rows int) {
	if y.Cells += cells; passing > 0 {
		n, share := float32(cells), float32(passing)/float32(rows)
		y.Occupied, y.Shares, y.Worth = y.Occupied+cells, y.Shares+n*share, y.Worth+n*cubeRoot(share)
	}
}

// Reach is Worth for a filter that goes with the vectors. Its nearest rows lie on the
// edge of those that pass, in cells that have few, so such cells count for more.
func (y Yield) Reach() float64 { return float64(y.Worth) + 0.3*float64(y.Occupied) }

// cubeRoot is good to 0.1%, in a fifth of the time of math.Cbrt. Dividing the bits by
// three divides the exponent, and a step of Newton's method mends the rest.
func cubeRoot(x float32) float32 {
	const twoThirdsOfOne = 709921077
	root := math.Float32frombits(math.Float32bits(x)/3 + twoThirdsOfOne)
	return (2*root + x/(root*root)) / 3
}

// Add adds the cells of another Yield.
func (y *Yield) Add(other Yield) {
	*y = Yield{y.Cells + other.Cells, y.Occupied + other.Occupied, y.Shares + other.Shares, y.Worth + other.Worth}
}

// Even reports whether the rows that passed were spread over the cells as if the
// filter had nothing to do with the vectors. That spread has the greatest worth.
func (y Yield) Even() bool {
	share := float64(y.Shares) / float64(y.Cells)
	return y.Occupied > 0 && float64(y.Worth)/float64(y.Cells) >= (1-leeway-2*unevenAt/max(share, 0.01))*math.Cbrt(share)
}
