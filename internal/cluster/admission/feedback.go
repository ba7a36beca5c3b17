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
)

// latencyFeedback adjusts the rate of bulk inserts. Its zero value allows the highest.
type latencyFeedback struct {
	lastBulk    time.Time
	periodStart time.Time
	reads, slow int     // in this period
	baseline    float64 // the share of reads that are slow anyway, such as scans
	reduction   float64 // of the rate, as a share of the highest
}

func (f *latencyFeedback) share() float64 { return 1 - f.reduction }

func (f *latencyFeedback) observe(now time.Time, latency time.Duration) {
	f.reads++
	if latency >= slowRead {
		f.slow++
	}
	if now.Sub(f.periodStart) < feedbackPeriod || f.reads < servingReads {
		return
	}
	slow := float64(f.slow) / float64(f.reads)
	noise := 2 * math.Sqrt(f.baseline/float64(f.reads)) // about two standard errors
	switch {
	case now.Sub(f.lastBulk) > bulkAftermath:
		f.baseline += baselineWeight * (slow - f.baseline)
		f.reduction = 0
	case slow > f.baseline+noise+slowShareAllowed:
		f.reduction = 1 - max(f.share()/2, minBulkShare)
	default:
		f.reduction = max(f.reduction-bulkStep, 0)
	}
	f.periodStart, f.reads, f.slow = now, 0, 0
}
