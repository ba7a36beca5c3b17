package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency summarises some calls, in milliseconds. A failed call is counted, and
// ranks as the timeout however soon it failed.
type Latency struct {
	Count  int64   `json:"count"`
	Failed int64   `json:"failed"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p99_9_ms"`
	Max    float64 `json:"max_ms"`
	// Slow counts the calls over their limit, failures too. Unlike a percentile it
	// can be summed over any intervals: p99 is inside the limit if this is at most 1%.
	Slow int64 `json:"slow,omitempty"`
}

// longestLatency is where a histogram's range ends.
const longestLatency = time.Minute

type histogram struct {
	mu     sync.Mutex // guards the rest
	micros *hdrhistogram.Histogram
	failed int64
}

func newHistogram() *histogram {
	return &histogram{micros: hdrhistogram.New(1, longestLatency.Microseconds(), 3)}
}

func (h *histogram) record(d time.Duration) { h.recordCall(d, false) }

func (h *histogram) recordCall(d time.Duration, failed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if failed {
		h.failed++
		d = max(d, callTimeout)
	}
	_ = h.micros.RecordValue(min(max(d, 0), longestLatency).Microseconds()) // clamped, so in range
}

// timings are what a histogram held, in a form that is small to keep and to send.
type timings struct {
	Micros, Counts []int32
	Failed         int64
}

// drain returns what h holds, and empties it.
func (h *histogram) drain() (t timings) {
	full := newHistogram().micros
	h.mu.Lock()
	full, h.micros = h.micros, full
	t.Failed, h.failed = h.failed, 0
	h.mu.Unlock()
	for _, bar := range full.Distribution() {
		if bar.Count > 0 {
			t.Micros, t.Counts = append(t.Micros, int32(bar.To)), append(t.Counts, int32(bar.Count))
		}
	}
	return t
}

func histogramOf(all ...timings) *histogram {
	h := newHistogram()
	for _, t := range all {
		h.failed += t.Failed
		for i, micros := range t.Micros {
			_ = h.micros.RecordValues(int64(micros), int64(t.Counts[i])) // it came from the same range
		}
	}
	return h
}

func sumOf(all ...timings) timings { return histogramOf(all...).drain() }

func latencyOf(all ...timings) Latency {
	sum := histogramOf(all...)
	at := func(percent float64) float64 { return float64(sum.micros.ValueAtPercentile(percent)) / 1000 }
	return Latency{Count: sum.micros.TotalCount(), Failed: sum.failed, P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}

func (t timings) over(limit time.Duration) (count int64) {
	for i, micros := range t.Micros {
		if int64(micros) > limit.Microseconds() {
			count += int64(t.Counts[i])
		}
	}
	return count
}

// Latencies holds the latency of each kind of call.
type Latencies struct {
	Strong  Latency `json:"strong"`
	Session Latency `json:"session"`
	Bounded Latency `json:"bounded"`
	// Queries covers the three levels together.
	Queries Latency `json:"queries"`
	// Inserts includes replacements.
	Inserts Latency `json:"inserts"`
	Deletes Latency `json:"deletes"`
	Edits   Latency `json:"edits,omitzero"`
}

type histograms [kinds]*histogram

func newHistograms() (h histograms) {
	for k := range h {
		h[k] = newHistogram()
	}
	return h
}

type timingsByKind [kinds]timings

func (h histograms) drain() (drained timingsByKind) {
	for k := range h {
		drained[k] = h[k].drain()
	}
	return drained
}

func (t timingsByKind) plus(other timingsByKind) timingsByKind {
	for k := range t {
		t[k] = sumOf(t[k], other[k])
	}
	return t
}

func latenciesOf(periods ...timingsByKind) Latencies {
	of := func(kinds ...kind) Latency {
		var chosen []timings
		for _, period := range periods {
			for _, k := range kinds {
				chosen = append(chosen, period[k])
			}
		}
		l, limit := latencyOf(chosen...), writeLimit
		if kinds[0].isQuery() {
			limit = queryLimit
		}
		for _, t := range chosen {
			l.Slow += t.over(limit)
		}
		return l
	}
	return Latencies{
		Strong: of(strongQuery), Session: of(sessionQuery), Bounded: of(boundedQuery),
		Queries: of(strongQuery, sessionQuery, boundedQuery),
		Inserts: of(insertCall, replaceCall), Deletes: of(deleteCall), Edits: of(editCall),
	}
}

// tally collects a run's timings.
type tally struct {
	// window holds the calls that were due inside it, and recent those that ended
	// since the last interval did.
	window, recent histograms

	visibility, snapshotAge, lateness, recentLateness *histogram
	exact, scans                                      *histogram // the full reads
	freshSought                                       atomic.Int64
}

func newTally() *tally {
	return &tally{
		window: newHistograms(), recent: newHistograms(),
		visibility: newHistogram(), snapshotAge: newHistogram(), lateness: newHistogram(), recentLateness: newHistogram(),
		exact: newHistogram(), scans: newHistogram(),
	}
}

func (t *tally) record(k kind, inWindow bool, latency time.Duration, failed bool) {
	t.recent[k].recordCall(latency, failed)
	if inWindow {
		t.window[k].recordCall(latency, failed)
	}
}

// totals are the timings of a whole window.
type totals struct {
	Calls                             timingsByKind
	Visibility, SnapshotAge, Lateness timings
	FreshSought                       int64
	Exact, Scans                      timings
}

func (t *tally) totals() totals {
	return totals{t.window.drain(), t.visibility.drain(), t.snapshotAge.drain(), t.lateness.drain(), t.freshSought.Load(), t.exact.drain(), t.scans.drain()}
}

func (t totals) plus(u totals) totals {
	return totals{
		t.Calls.plus(u.Calls), sumOf(t.Visibility, u.Visibility), sumOf(t.SnapshotAge, u.SnapshotAge),
		sumOf(t.Lateness, u.Lateness), t.FreshSought + u.FreshSought, sumOf(t.Exact, u.Exact), sumOf(t.Scans, u.Scans),
	}
}
