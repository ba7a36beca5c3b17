package recall

import (
	"math"
	"slices"
)

// The fixed bins of classKey suit data whose searches vary widely. Where the usual searches are much
// alike, a different sort of query can share their bin and miss three times as much. So a search is also
// compared with the recent ones of its kind, and outliers get classes of their own.
// journal/bugs/bug-305-recall-of-a-rare-kind-of-vector.md has the measurements.
const (
	// A kind remembers baselineSearches first rounds: at first all, and then one in baselineStride.
	baselineSearches, baselineStride = 256, 16
	// The fences are worked out again whenever it has remembered fenceRefresh more.
	fenceRefresh = 16
)

// A fence lies above the median by its width times the gap between the median and the lower quartile. The
// upper half is not used, since the outliers are there. These are 2 and 3.4 standard deviations of a normal
// distribution. The usual searches that stray beyond the first would outnumber a very rare sort.
var fenceWidths = [...]float64{3, 5}

// hardness holds measures of a first round that rise as a search gets harder.
type hardness [2]float64

// hardness returns the depth, as in classKey, and the logarithm of Spread, which is
// high for a query that is far from every centroid or lies where rows are sparse.
func (p *Progress) hardness() hardness {
	return hardness{p.inSpreads(p.Kth - p.Nearest), math.Log(p.Spread)}
}

// baseline describes the usual searches of a kind.
type baseline struct {
	seen, remembered int
	recent           [baselineSearches]hardness // a ring
	fences           [len(fenceWidths)]hardness // valid once fenceRefresh searches are remembered
}

// observe notes a search, and returns how many fences it is beyond.
func (b *baseline) observe(h hardness) uint8 {
	b.seen++
	if b.remembered < baselineSearches || b.seen%baselineStride == 0 {
		b.recent[b.remembered%baselineSearches] = h
		b.remembered++
		if b.remembered%fenceRefresh == 0 {
			b.setFences()
		}
	}
	return b.beyond(h)
}

// beyond returns how many fences a search is beyond.
func (b *baseline) beyond(h hardness) (beyond uint8) {
	for _, fence := range b.fences {
		if b.remembered >= fenceRefresh && (h[0] > fence[0] || h[1] > fence[1]) {
			beyond++
		}
	}
	return beyond
}

func (b *baseline) setFences() {
	var buffer [baselineSearches]float64
	values := buffer[:min(b.remembered, baselineSearches)]
	for i := range len(hardness{}) {
		for j := range values {
			values[j] = b.recent[j][i]
		}
		slices.Sort(values)
		quartile, median := values[len(values)/4], values[len(values)/2]
		for fence, width := range fenceWidths {
			b.fences[fence][i] = median + width*(median-quartile)
		}
	}
}
