package admission

import (
	"math"
	"time"
)

// How much bulk traffic a cluster can take beside its reads depends on every role's spare time, which a
// gateway can see only in the reads' latency. So it raises the rate by steps and lowers it by halves (AIMD).
const (
	// A read is slow from half of the 80 ms that its p99 is held to, so that the rate falls before the limit is missed.
	slowRead = 40 * time.Millisecond
	// Bulk inserts may make slowShareAllowed of the reads slow, beyond those that are slow without them.
	slowShareAllowed = 0.01
	// The rate changes once in each feedbackPeriod. It regains bulkStep of the highest, and never
	// falls below minBulkShare, so that a backfill always ends.
	feedbackPeriod         = 500 * time.Millisecond
	bulkStep, minBulkShare = 1.0 / 32, 1.0 / 8
	// bulkAftermath is how long a bulk insert still costs time, in its seal and the compactions that follow.
	bulkAftermath = 10 * time.Second
	// baselineWeight is a period's weight in the average share of reads that are slow without bulk inserts.
	baselineWeight = 0.1
	// If reads stay slow for leastRateTrial at the lowest rate, something else is slowing them. The rate may then rise, for as
	// long as no more of them are slow and their mean latency is within slowdownAllowed of what it was.
	leastRateTrial  = 3 * bulkAftermath
	slowdownAllowed = 1.25
)

// latencyFeedback adjusts the rate of bulk inserts. Its zero value allows the highest.
type latencyFeedback struct {
	lastBulk    time.Time
	periodStart time.Time
	period      readSample
	baseline    float64 // the share of reads that are slow anyway, such as scans
	reduction   float64 // of the rate, as a share of the highest

	trialStart time.Time  // since when the rate has been about the lowest
	trial      readSample // the reads since the aftermath of higher rates
	atLeast    readSample // those of the last whole trial in this load, if any
}

// readSample sums up some reads.
type readSample struct {
	reads, slow int
	latency     time.Duration
}

func (s *readSample) add(more readSample) {
	s.reads, s.slow, s.latency = s.reads+more.reads, s.slow+more.slow, s.latency+more.latency
}

func (s readSample) slowShare() float64   { return float64(s.slow) / float64(s.reads) }
func (s readSample) meanLatency() float64 { return float64(s.latency) / float64(s.reads) }

// slowerThan reports whether clearly more than a share of the reads were slow.
func (s readSample) slowerThan(share float64) bool {
	noise := 2 * math.Sqrt(share/float64(s.reads)) // about two standard errors
	return s.slowShare() > share+noise+slowShareAllowed
}

func (s readSample) noWorseThan(other readSample) bool {
	return other.reads > 0 && !s.slowerThan(other.slowShare()) && s.meanLatency() <= slowdownAllowed*other.meanLatency()
}

func (f *latencyFeedback) share() float64 { return 1 - f.reduction }

func (f *latencyFeedback) observe(now time.Time, latency time.Duration) {
	f.period.add(readSample{reads: 1, latency: latency})
	if latency >= slowRead {
		f.period.slow++
	}
	if now.Sub(f.periodStart) < feedbackPeriod || f.period.reads < servingReads {
		return
	}
	switch {
	case now.Sub(f.lastBulk) > bulkAftermath:
		f.baseline += baselineWeight * (f.period.slowShare() - f.baseline)
		f.reduction, f.atLeast = 0, readSample{}
	case !f.period.slowerThan(f.baseline):
		f.atLeast = readSample{} // Whatever slowed the reads has passed.
		fallthrough
	case f.period.noWorseThan(f.atLeast):
		f.reduction = max(f.reduction-bulkStep, 0)
	default:
		f.reduction = 1 - max(f.share()/2, minBulkShare)
	}
	f.continueTrial(now)
	f.periodStart, f.period = now, readSample{}
}

// continueTrial measures the reads while the rate stays within one halving of the lowest.
func (f *latencyFeedback) continueTrial(now time.Time) {
	switch lasted := now.Sub(f.trialStart); {
	case f.share() >= 2*minBulkShare:
		f.trialStart, f.trial = now, readSample{}
	case lasted > leastRateTrial:
		f.atLeast, f.trialStart, f.trial = f.trial, now, readSample{}
	case lasted > bulkAftermath:
		f.trial.add(f.period)
	}
}
