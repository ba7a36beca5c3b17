package recall

import "math"

// The limit in slew.go keeps a few bad samples from multiplying the load. It gives way when
// many samples agree that recall is below its target. See journal/bugs/bug-342-nprobe-runs-away.md.
const (
	// A sample is bad if it misses more than this share of what the target allows.
	toleratedShare = 0.8
	// It takes at least confirmingSamples bad ones to reach maxBoost. That factor costs four or five
	// times the cells, which is as far as a near reference shows that more cells help.
	confirmingSamples, maxBoost = 16, 16
)

// shortfall measures how surely the recent samples miss their target. It goes from 0 to 1.
type shortfall float64

// add counts a sample. One that missed every neighbour counts no more than one that missed a few.
func (s *shortfall) add(missed float64, of Kind) {
	allowed := 1 - float64(of.Target)
	few := max(2*allowed, 1/float64(max(of.Limit, 1)))
	excess := min((missed-toleratedShare*allowed)/few, 1)
	*s = min(max(*s+shortfall(excess/confirmingSamples), 0), 1)
}

// factor goes from 1 to maxBoost.
func (s shortfall) factor() float64 { return math.Pow(maxBoost, float64(s)) }

// limitFactor returns the factor by which a class is to divide its budget, in place of the one that its samples call for.
func (k *kind) limitFactor(c *class, wanted float64) float64 {
	busy := k.cells > slewedCells && c.searches > slewedSearches
	factor := c.slew.limit(min(wanted, c.maxFactor()), busy, k.finishedAt)
	if c.shortfall == 0 {
		c.sufficientFactor = factor
	}
	if factor < wanted {
		factor = max(factor, min(wanted, max(c.sufficientFactor, priorCorrection)*c.shortfall.factor()))
	}
	return factor
}
