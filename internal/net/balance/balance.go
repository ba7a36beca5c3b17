// Package balance scores the gateways among which a client chooses, by their calls in flight and their latency.
//
// Going by the calls in flight alone, a gateway that is three times slower than the rest still gets a third of a share, and
// those calls set the p99. Here it gets a twenty-seventh. See journal/cluster/steering-by-price.md.
//
// Invariant: a gateway with no call in flight has the lowest score, so a slow one is always tried again.
package balance

import (
	"sync/atomic"
	"time"
)

const (
	// The average latency follows about the last averageCalls, or those of the last averageTime if they are fewer.
	averageCalls, averageTime = 64, 300 * time.Millisecond
	// A call counts for at most outlier times the average, since it may have had much to do. So does one that fails,
	// or a gateway that refuses calls at once would seem the quickest.
	outlier = 4
	// Latencies under quick are all alike, and so are those over slow.
	quick, slow = 5 * time.Millisecond, time.Second
	// A gateway that owes answers and gives none counts as that slow, up to longestSilence. It may only have one long call.
	longestSilence = 100 * time.Millisecond
)

// Load is what a client knows of one gateway. It is safe for concurrent use, and the zero value is ready.
// Its times are from any one origin.
type Load struct {
	flying   atomic.Int32
	latency  atomic.Int64 // the average; an update that loses a race does not matter
	updated  atomic.Int64 // when the last call ended
	busyFrom atomic.Int64 // when flying last rose from zero
}

// Begin notes that a call has been sent.
func (l *Load) Begin(now time.Duration) {
	if l.flying.Add(1) == 1 {
		l.busyFrom.Store(int64(now))
	}
}

// End notes that a call has ended.
func (l *Load) End(began, now time.Duration, failed bool) {
	l.flying.Add(-1)
	average := l.average()
	took := min(now-began, outlier*average)
	if failed {
		took = outlier * average
	}
	since := now - time.Duration(l.updated.Swap(int64(now)))
	weight := min(max(float64(since)/float64(averageTime), 1.0/averageCalls), 0.5)
	l.latency.Store(int64(average) + int64(weight*float64(took-average)))
}

func (l *Load) average() time.Duration { return min(max(time.Duration(l.latency.Load()), quick), slow) }

// Score is lowest for the gateway that should get the next call.
func (l *Load) Score(now time.Duration) float64 {
	silence := now - time.Duration(max(l.updated.Load(), l.busyFrom.Load()))
	latency := max(l.average(), min(silence, longestSilence)).Seconds()
	return float64(l.flying.Load()) * latency * latency
}
