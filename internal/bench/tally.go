package bench

import (
	"encoding/binary"
	"io"
	"slices"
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

// drain returns what h holds, and empties it.
func (h *histogram) drain() *histogram {
	drained := newHistogram()
	h.mu.Lock()
	defer h.mu.Unlock()
	drained.micros, h.micros = h.micros, drained.micros
	drained.failed, h.failed = h.failed, 0
	return drained
}

// The methods below are for histograms that are no longer being written.

func (h *histogram) merge(other *histogram) {
	h.micros.Merge(other.micros)
	h.failed += other.failed
}

func mergeEach(sums, others []*histogram) {
	for i, other := range others {
		sums[i].merge(other)
	}
}

// GobEncode lets a histogram go to the other parts.
func (h *histogram) GobEncode() ([]byte, error) {
	counts, err := h.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	return binary.LittleEndian.AppendUint64(counts, uint64(h.failed)), err
}

// GobDecode is the inverse of GobEncode.
func (h *histogram) GobDecode(data []byte) (err error) {
	end := len(data) - 8
	if end < 0 {
		return io.ErrUnexpectedEOF
	}
	h.failed = int64(binary.LittleEndian.Uint64(data[end:]))
	h.micros, err = hdrhistogram.Decode(data[:end])
	return err
}

// latencyOf summarises histograms that are no longer being written.
func latencyOf(histograms ...*histogram) Latency {
	sum := newHistogram()
	for _, h := range histograms {
		sum.merge(h)
	}
	at := func(percent float64) float64 { return float64(sum.micros.ValueAtPercentile(percent)) / 1000 }
	return Latency{Count: sum.micros.TotalCount(), Failed: sum.failed, P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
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
}

type histograms [kinds]*histogram

func newHistograms() (h histograms) {
	for k := range h {
		h[k] = newHistogram()
	}
	return h
}

func (h histograms) drain() (drained histograms) {
	for k := range h {
		drained[k] = h[k].drain()
	}
	return drained
}

func latenciesOf(periods ...histograms) Latencies {
	of := func(kinds ...kind) Latency {
		var chosen []*histogram
		for _, period := range periods {
			for _, k := range kinds {
				chosen = append(chosen, period[k])
			}
		}
		return latencyOf(chosen...)
	}
	return Latencies{
		Strong: of(strongQuery), Session: of(sessionQuery), Bounded: of(boundedQuery),
		Queries: of(strongQuery, sessionQuery, boundedQuery),
		Inserts: of(insertCall, replaceCall), Deletes: of(deleteCall),
	}
}

// tally collects a run's timings.
type tally struct {
	// thirds files the window's calls by when they were due. recent holds the
	// calls that ended since the last interval did.
	thirds [3]histograms
	recent histograms

	visibility, snapshotAge, lateness *histogram
	freshSought                       atomic.Int64
}

func newTally() *tally {
	return &tally{
		thirds: [3]histograms{newHistograms(), newHistograms(), newHistograms()}, recent: newHistograms(),
		visibility: newHistogram(), snapshotAge: newHistogram(), lateness: newHistogram(),
	}
}

// ofWindow returns the histograms that cover the window, always in one order.
func (t *tally) ofWindow() []*histogram {
	return slices.Concat(t.thirds[0][:], t.thirds[1][:], t.thirds[2][:], []*histogram{t.visibility, t.snapshotAge, t.lateness})
}

func (t *tally) record(k kind, third int, latency time.Duration, failed bool) {
	t.recent[k].recordCall(latency, failed)
	if third >= 0 {
		t.thirds[third][k].recordCall(latency, failed)
	}
}
