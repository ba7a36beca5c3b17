package bench

import (
	"slices"
	"time"
)

// A Stretch is some of the window's intervals together. It covers the calls that
// ended in them.
type Stretch struct {
	// From is when the first began, on part 0's clock.
	From      time.Time `json:"from"`
	Seconds   float64   `json:"seconds"`
	Latencies Latencies `json:"latency"`
}

func stretchOf(intervals []Interval) (s Stretch) {
	var calls []timingsByKind
	for _, i := range intervals {
		if s.From.IsZero() {
			s.From = i.At.Add(-time.Duration(i.Seconds * float64(time.Second)))
		}
		s.Seconds, calls = s.Seconds+i.Seconds, append(calls, i.calls)
	}
	s.Latencies = latenciesOf(calls...)
	return s
}

// Rate returns the queries answered a second.
func (s Stretch) Rate() float64 { return s.Latencies.rate(s.Seconds) }

func (l Latencies) rate(seconds float64) float64 {
	return ratio(float64(l.Queries.Count-l.Queries.Failed), seconds)
}

// disturbed reports whether any call failed, or any p99 was over its limit.
func (l Latencies) disturbed() bool {
	return l.failed() > 0 || max(l.Strong.P99, l.Session.P99, l.Bounded.P99) > milliseconds(queryLimit) ||
		max(l.Inserts.P99, l.Deletes.P99) > milliseconds(writeLimit)
}

// spells returns each run of disturbed intervals, and all the others together.
// The benchmark is not told of faults: a reader matches them up by the clock.
func spells(series []Interval) (disturbed []Stretch, calm Stretch) {
	isCalm := func(i Interval) bool { return !i.Latencies.disturbed() }
	var others []Interval
	for len(series) > 0 {
		n := slices.IndexFunc(series, isCalm)
		if n == 0 {
			others, series = append(others, series[0]), series[1:]
			continue
		} else if n < 0 {
			n = len(series)
		}
		disturbed, series = append(disturbed, stretchOf(series[:n])), series[n:]
	}
	return disturbed, stretchOf(others)
}
