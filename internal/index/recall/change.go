package recall

import "math"

// A settled class is seldom sampled, and its correction rests on a thousand samples, so it would
// take hundreds of thousands of searches to follow a change in the queries or the rows. Two CUSUM
// tests therefore watch its samples, one for a rise in the misses and one for a fall.
// journal/bugs/bug-196-recall-after-a-class-becomes-harder.md has the measurements behind the constants.
const (
	// The tests are most sensitive to misses of harderRatio times the budget, and of easierRatio
	// times what the samples so far predict.
	harderRatio, easierRatio = 2, 1.0 / 3
	// A test fires when its log-likelihood ratio passes its threshold. A false alarm of a rise costs
	// only time, so that threshold is the lower.
	harderThreshold, easierThreshold = 5, 8
	// Above a score of suspectScore for a rise, each further unit divides the gap between samples by
	// e to the power suspicionRate. So a few bad samples are confirmed or dismissed within a few searches.
	suspectScore, suspicionRate = 0.5, 2
)

// A pool's samples come as many times faster as it has gateways, and so would its false alarms, each of which doubles
// every gateway's cells for some seconds. So in a large collection the threshold for a rise grows by pooledThreshold times
// the logarithm of their number. A pool of any size still notices a real change sooner than one gateway does.
const pooledThreshold = 2.5

// riseThreshold returns the score at which a kind's tests for a rise fire, in a pool with so many other samplers.
func (k *kind) riseThreshold(others int) float64 {
	if k.cells <= slowRoundCells {
		return harderThreshold
	}
	return harderThreshold + pooledThreshold*math.Log(float64(min(1+others, fullSamplers)))
}

// evidence is sums over some samples.
type evidence struct {
	samples float64
	allowed float64 // the predicted misses at which each sampled search was allowed to stop
	missed  float64 // the fraction of the true neighbours that it did miss
	squares float64 // of those fractions
}

// add includes other samples, at some weight.
func (e *evidence) add(other evidence, weight float64) {
	e.samples += weight * other.samples
	e.allowed += weight * other.allowed
	e.missed += weight * other.missed
	e.squares += weight * other.squares
}

// typicalMiss returns the unit in which the misses vary like a Poisson count. It is about one over
// the limit, and more if misses come together. There must have been a miss.
func (e *evidence) typicalMiss() float64 { return e.squares / e.missed }

// cusum is Page's test for a change in the rate of a Poisson process.
type cusum struct {
	score float64  // the log-likelihood ratio of a change at the likeliest moment
	since evidence // the samples after that moment
}

// add takes a sample that should have missed the fraction expected, or ratio times that after a change.
func (c *cusum) add(sample evidence, expected, ratio, typicalMiss float64) {
	c.score += (sample.missed*math.Log(ratio) - (ratio-1)*expected) / typicalMiss
	c.since.add(sample, 1)
	if c.score <= 0 {
		*c = cusum{}
	}
}
