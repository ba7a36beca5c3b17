// Package recall decides how many cells an approximate search probes (its nprobe), and
// measures the recall that results.
//
// A search probes cells in rounds, in order of their centroids' distance from the query.
// After each round the stopping rule in this file predicts, from what that search has seen,
// the fraction of the true neighbours that lie in cells not yet probed. The search goes on
// until the prediction is low enough. So a filter, a large limit or a query that resembles
// no stored row needs no special case: each shows up in what the search sees.
//
// The prediction is good to within a factor of two or three. The Calibrator corrects it by
// comparing some answers with those of a search of every cell. It does so separately for each
// Kind of query, and within a kind for each class of similar searches, so that a rare class
// is not judged by the average of the common ones. It also checks queries of its own making, which stand
// for the hard ones that no class tells apart: see blend.go.
//
// Invariant: uncertainty costs time, not recall. A class with few samples probes more cells.
//
// journal/search/stopping-rule.md and journal/search/fewer-cells.md have the measurements behind every constant here.
package recall

import "math"

// Default is the recall aimed for when a query names none.
const Default = 0.95

// Progress is what a search has seen once it has found as many rows as it asked for.
// Distances are those of vector.Metric.Distance, so under IP they are negated products.
type Progress struct {
	Probed int // cells
	// Novel estimates the fraction of the next cells that would add anything. It is below 1
	// when query nodes have searched whole regions, as they do under a selective filter.
	Novel float64

	// Nearest is the mean distance to the few nearest centroids, and Farthest is the distance
	// to the farthest that was probed.
	Nearest, Farthest float64
	// Slope is by how much the distance to a centroid grows when its rank is multiplied by e.
	Slope float64

	// Kth is the distance to the last of the rows found.
	Kth float64
	// HitRank is the geometric mean, over the rows found, of the rank of the row's cell.
	HitRank float64
	// Spread is the scale on which the distances to a cell's rows differ from the distance
	// to its centroid. It is the length of a row's residual times the gradient of the metric.
	Spread float64
}

// These were fitted by logistic regression on seven data sets, synthetic and real.
const (
	missScale    = 3.5
	marginWeight = 9
)

// maxShortfall is in Spreads. It has no effect until the kth row lies twice as far beyond the
// nearest centroids, which an unfiltered search of the benchmark's data does not reach.
const maxShortfall = 0.5

// missed predicts the fraction of the true neighbours that the search has not found:
//
//	missScale × (HitRank / Probed) × exp(-marginWeight × margin) × Novel
//
// The first factor is direct evidence: if the rows came from cells as late as the last ones,
// later cells have more. The margin is geometric. It is how far the farthest centroid lies
// beyond the midpoint of the nearest centroids and the kth row, in units of Spread. When a
// filter puts the kth row far away, the cells that matter have centroids about as far as it is,
// so the margin is never measured from more than maxShortfall before that row.
func (p *Progress) missed() float64 {
	margin := min(p.inSpreads(p.Farthest-(p.Nearest+p.Kth)/2), p.inSpreads(p.Farthest-p.Kth)+maxShortfall)
	evidence := p.HitRank / float64(p.Probed)
	return missScale * evidence * math.Exp(-marginWeight*margin) * p.Novel
}

// maxSpreads bounds a difference of distances, so that the arithmetic stays finite.
const maxSpreads = 4

// inSpreads divides a difference of distances by Spread. It returns 0 where that is undefined,
// as when all the rows are equal or the distances have overflowed.
func (p *Progress) inSpreads(difference float64) float64 {
	ratio := difference / p.Spread
	if math.IsNaN(ratio) {
		return 0
	}
	return min(max(ratio, -maxSpreads), maxSpreads)
}

const (
	// MaxGrowth is the most by which one round multiplies the number of cells probed.
	MaxGrowth = 8
	// minGrowth keeps a round from costing a message for the sake of a few cells.
	minGrowth = 1.3
)

// growth returns by how much to multiply the cells probed, in order to divide the predicted
// misses by a ratio. It extrapolates missed, in which misses fall as a power of Probed.
func (p *Progress) growth(ratio float64) float64 {
	power := 1 + marginWeight*max(0, p.inSpreads(p.Slope))
	return min(max(math.Pow(ratio, 1/power), minGrowth), MaxGrowth)
}

// classKey tells apart searches of one Kind for which the prediction errs differently.
// The zero value is for searches that probed every cell without finding enough rows.
type classKey struct {
	ranked bool
	// depth is how far the kth row lies beyond the nearest centroids. It is low for a
	// near-duplicate, and high when a filter rejects the rows around the query.
	depth int8
	// slope is low when many centroids are about equally near, as for a vague query. All the
	// slopes that are not flat count as one. The steeper ones are only the easier searches of the
	// same sort, and holding the others to the target by themselves made the whole overshoot it.
	slope int8
	// limit tells apart the limits of one Kind. Where rows come in groups of twelve, ten
	// neighbours are easy to find and fifteen are hard.
	limit uint8
	// outlier grades how much harder the first round looked than is usual for the Kind. See baseline.
	outlier uint8
}

// flatSlope is in Spreads. It must lie well below the slopes of ordinary searches, so as not to
// split them into classes. On data like SIFT descriptors, from 4 to 300 million rows, their
// median is 0.095 and 99% are above 0.053. Keywords among text embeddings have a median of 0.04.
const flatSlope = 0.05

func (p *Progress) class() classKey {
	const depthsPerSpread, flattest = 6, 1.0 / 16
	return classKey{
		ranked: true,
		depth:  int8(math.Floor(depthsPerSpread * p.inSpreads(p.Kth-p.Nearest))),
		slope:  int8(math.Floor(math.Log2(min(max(p.inSpreads(p.Slope)/flatSlope, flattest), 1)))),
	}
}
