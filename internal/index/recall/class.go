package recall

import (
	"math"
	"time"
)

const (
	// A class without samples is taken to need unlikeKind times the correction of its kind as a
	// whole, and at least priorCorrection. A kind without samples is taken to need priorCorrection.
	// The prior weighs as much as samples that were allowed to miss priorWeight in all, which is
	// ten or twenty of them.
	priorCorrection = 1.5
	unlikeKind      = 2
	priorWeight     = 0.2
	// The correction is kept within these bounds. The lower one makes even the easiest class
	// go on when the rule predicts five times the misses that its recall allows.
	minCorrection, maxCorrection = 0.2, 100

	// The correction rests on about correctionWindow samples. A search's recall has a standard
	// deviation near 0.08, so that many give the mean to within 0.003. The recall that is
	// reported follows a shorter window, so that it shows a change sooner.
	correctionWindow = 1024
	reportWindow     = 128
	// When the searches of a class become harder, all but about keptOnChange samples are
	// forgotten. That happens once the recent ones have missed more than twice their budget by
	// changeMisses times the size of a typical miss.
	changeMisses = 8
	keptOnChange = 24

	// A correction above misjudged is more than any class of the data behind the rule needed.
	// From there on, each typical miss beyond the budget multiplies the penalty by e to the power
	// penaltyRate. At most maxOverrun of them count, so that it ends soon after its cause.
	misjudged   = 6
	penaltyRate = 2
	maxOverrun  = 12

	// A sample searches every cell, so at a million rows one in maxSampleGap is about 8% of the cells
	// searched. The gateway bounds that cost in a larger collection. A class with n samples is sampled
	// once in n²/sampleRamp searches: each of its first twenty, and one in 25 when it has a hundred.
	maxSampleGap = 800
	sampleRamp   = 400
	// sampleAtLeastEvery keeps the samples of a class with little traffic from growing old.
	sampleAtLeastEvery = 2 * time.Second
)

// class is the calibration of the searches that share a Kind and a classKey.
type class struct {
	searches float64 // recent ones, as kind.searches counts them

	// These are sums over the samples, in which the older ones count for less.
	samples float64
	allowed float64 // the predicted misses at which each sampled search was allowed to stop
	missed  float64 // the fraction of the true neighbours that it did miss
	squares float64 // of those fractions

	recentMissed float64 // the mean of the last reportWindow samples or so
	excess       float64 // the CUSUM statistic that detects a change
	overrun      float64 // the misses beyond the budget, in typical misses; see penalty

	unsampled int           // searches since the last sample began
	sampledAt time.Duration // when it did
}

// correction returns how many times the allowed prediction the searches of this class really
// miss. It adds a standard error, so it falls towards the truth as samples accumulate.
func (c *class) correction(prior float64) float64 {
	ratio := (c.missed + math.Sqrt(c.squares) + prior*priorWeight) / (c.allowed + priorWeight)
	return min(max(ratio, minCorrection), maxCorrection)
}

// penalty returns a further factor for a class that the rule misjudges. The correction grows
// only in proportion to the misses, but the prediction is an exponential and can be wrong by
// orders of magnitude. The penalty grows until the class keeps to its budget.
func (c *class) penalty() float64 {
	if c.overrun == 0 {
		return 1
	}
	return math.Exp(penaltyRate * c.overrun)
}

func (c *class) sampleDue(now time.Duration) bool {
	gap := min(c.samples*c.samples/sampleRamp, maxSampleGap)
	return float64(c.unsampled) >= gap || now-c.sampledAt >= sampleAtLeastEvery
}

// add takes a sample of a search that could afford to miss the fraction budget.
func (c *class) add(missed, allowed, budget float64) {
	c.scale(1 - 1.0/correctionWindow)
	c.samples++
	c.allowed += allowed
	c.missed += missed
	c.squares += missed * missed
	c.recentMissed += (missed - c.recentMissed) / min(c.samples, reportWindow)

	c.addOverrun(missed - budget)
	c.excess = max(0, c.excess+missed-2*budget)
	if c.samples > 2*keptOnChange && c.excess*c.missed > changeMisses*c.squares {
		c.scale(keptOnChange / c.samples)
		c.missed += c.excess
		c.excess = 0
	}
}

func (c *class) addOverrun(overBudget float64) {
	if c.squares == 0 {
		return
	}
	typical := c.squares / c.missed
	// One miss proves nothing, though with a limit of 1 it can raise a young class's correction this far.
	if c.overrun > 0 || c.missed > 1.5*typical && c.correction(priorCorrection) > misjudged {
		c.overrun = min(max(0, c.overrun+overBudget/typical), maxOverrun)
	}
}

// scale changes the weight of the samples so far.
func (c *class) scale(factor float64) {
	c.samples *= factor
	c.allowed *= factor
	c.missed *= factor
	c.squares *= factor
}
