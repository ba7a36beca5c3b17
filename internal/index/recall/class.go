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
	// From fadingClass samples, which is more than a class's first hundred searches give, the prior
	// loses its weight, and has none at settledClass. The standard error is then margin enough.
	fadingClass = 56
	// The correction is kept within these bounds. The lower one makes even the easiest class
	// go on when the rule predicts 3.5 times the misses that its recall allows.
	minCorrection, maxCorrection = 0.14, 100

	// The correction rests on about correctionWindow samples. A search's recall has a standard
	// deviation near 0.08, so that many give the mean to within 0.003. The recall that is
	// reported follows a shorter window, so that it shows a change sooner.
	correctionWindow = 1024
	reportWindow     = 128
	// A class with under youngClass samples also takes the penalty of its kind as a whole.
	// One with over settledClass has found its correction.
	youngClass, settledClass = 24, 128

	// After a change, a class keeps the samples taken since, and the weight of keptOnChange older ones.
	keptOnChange = 4
	// After a change for the worse, its budget starts as that of a rare class, and is back to normal
	// at recoverySamples, some 30,000 searches later. That makes up for the misses before the alarm.
	recoverySamples = 320
	// Meanwhile its correction and penalty together may at first only double, or reach misjudged, and
	// then double once in each maxFactorDoubling. More cells do not cure every miss, and without
	// this limit a brief fault, such as cells shed under overload, would multiply the load a hundredfold.
	maxFactorDoubling = 10 * time.Second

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

	evidence             // in which the older samples count for less
	recentMissed float64 // the mean of the last reportWindow samples or so
	overrun      float64 // the misses beyond the budget, in typical misses; see penalty

	audits audits
	slew   slewLimiter

	shortfall        shortfall
	sufficientFactor float64 // the factor in use when there was last no shortfall

	harder, easier cusum
	// These are set when a settled class becomes harder.
	hardenedAt     time.Duration
	firstMaxFactor float64 // see maxFactor

	unsampled int           // searches since the last sample began
	sampledAt time.Duration // when it did
}

// correction returns how many times the allowed prediction the searches of this class really
// miss. It adds a standard error, so it falls towards the truth as samples accumulate.
func (c *class) correction(prior float64) float64 {
	weight := priorWeight * min(max((settledClass-c.samples)/(settledClass-fadingClass), 0), 1)
	ratio := (c.missed + math.Sqrt(c.squares) + prior*weight) / max(c.allowed+weight, math.SmallestNonzeroFloat64)
	return min(max(ratio, minCorrection), maxCorrection)
}

func (c *class) misjudged() bool { return c.correction(priorCorrection) > misjudged }

// penalty returns a further factor for a class that the rule misjudges. The correction grows
// only in proportion to the misses, but the prediction is an exponential and can be wrong by
// orders of magnitude. The penalty grows until the class keeps to its budget.
func (c *class) penalty() float64 {
	if c.overrun == 0 {
		return 1
	}
	return math.Exp(penaltyRate * c.overrun)
}

// recovery goes from 0, when the class has just become harder, to 1.
func (c *class) recovery() float64 {
	if c.firstMaxFactor == 0 {
		return 1
	}
	share := min(1, c.samples/recoverySamples)
	return share * share * share // in proportion to the searches; see sampleRamp
}

// maxFactor returns the most that the correction times the penalty may be.
func (c *class) maxFactor() float64 {
	if c.firstMaxFactor == 0 {
		return math.Inf(1)
	}
	return c.firstMaxFactor * math.Exp2(float64(c.sampledAt-c.hardenedAt)/float64(maxFactorDoubling))
}

// suspect reports whether the last samples suggest that the class has become harder.
func (c *class) suspect() bool { return c.harder.score > suspectScore }

// sampleGap returns how many searches should pass between samples.
func (c *class) sampleGap() float64 {
	gap := min(c.samples*c.samples/sampleRamp, maxSampleGap)
	if c.suspect() {
		gap /= math.Exp(suspicionRate * (c.harder.score - suspectScore))
	}
	return gap
}

// addSample takes a sample of a search that could afford to miss the fraction budget. See kind.riseThreshold.
func (c *class) addSample(missed, allowed, budget, riseThreshold float64) {
	sample, before := evidence{1, allowed, missed, missed * missed}, c.evidence
	c.evidence = sample
	c.evidence.add(before, 1-1.0/correctionWindow)
	c.recentMissed += (missed - c.recentMissed) / min(c.samples, reportWindow)
	if c.squares == 0 {
		return
	}
	c.addOverrun(missed - budget)

	c.harder.add(sample, budget, harderRatio, c.typicalMiss())
	c.easier.add(sample, allowed*c.missed/max(c.allowed, math.SmallestNonzeroFloat64), easierRatio, c.typicalMiss())
	switch {
	case c.samples < 2*youngClass: // There is little to forget.
	case c.harder.score > riseThreshold:
		if c.samples > settledClass && c.firstMaxFactor == 0 {
			c.hardenedAt, c.firstMaxFactor = c.sampledAt, max(misjudged, 2*c.correction(priorCorrection)*c.penalty())
		}
		c.restartFrom(c.harder.since)
	// A class that restarts leans on the prior, so a low correction would only rise.
	case c.easier.score > easierThreshold && c.correction(priorCorrection) > unlikeKind*priorCorrection:
		c.restartFrom(c.easier.since)
	case c.samples >= recoverySamples:
		c.firstMaxFactor = 0
	}
}

// restartFrom forgets nearly all but some recent samples. The class is then sampled as often as a new one.
func (c *class) restartFrom(recent evidence) {
	recent.add(c.evidence, min(1, keptOnChange/c.samples))
	c.evidence, c.harder, c.easier = recent, cusum{}, cusum{}
}

func (c *class) addOverrun(overBudget float64) {
	// One miss proves nothing, though with a limit of 1 it can raise a young class's correction this far.
	if c.overrun > 0 || c.missed > 1.5*c.typicalMiss() && c.misjudged() {
		c.overrun = min(max(0, c.overrun+overBudget/c.typicalMiss()), maxOverrun)
		// A penalty that the limit holds back must not build up behind it.
		c.overrun = min(c.overrun, max(0, math.Log(c.maxFactor()/c.correction(priorCorrection))/penaltyRate))
	}
}
