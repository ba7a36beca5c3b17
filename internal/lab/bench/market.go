package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

const (
	// firstQueries of each kind are all scored, and reported apart from the window.
	firstQueries = 100
	// A kind misses its target if its mean recall is more than allowedErrors standard
	// errors below it. A run makes 30 such comparisons, so a server that was exactly
	// on target for every kind would fail about one run in 25.
	allowedErrors = 3
	// fewestSamples are needed for a standard error that can be trusted.
	fewestSamples = 30
)

// KindReport is how one kind of marketplace search fared.
type KindReport struct {
	Name  string  `json:"name"`
	Share float64 `json:"share"`
	K     int     `json:"k"`
	// Target is the recall that its searches asked for.
	Target float64 `json:"target"`
	// Window covers the measured window. First covers the kind's first hundred
	// queries in the run, which usually fall in the warm-up.
	Window KindPeriod `json:"window"`
	First  KindPeriod `json:"first_hundred"`
	// Estimate is nil if no gateway had one.
	Estimate *Estimate `json:"estimate,omitempty"`
}

// KindPeriod summarises some queries of one kind.
type KindPeriod struct {
	Latency Latency `json:"latency"`
	Recall  Recall  `json:"recall"`
}

// A kindTally counts and times one part's queries of one kind.
type kindTally struct {
	sent          atomic.Int64
	window, first *histogram
}

func newKindTallies() []kindTally {
	tallies := make([]kindTally, len(workload.Kinds))
	for i := range tallies {
		tallies[i].window, tallies[i].first = newHistogram(), newHistogram()
	}
	return tallies
}

// drawSearch makes e the marketplace's search for a call, and decides whether it
// will be scored for its kind. Each kind gets about RecallSamples, however rare it is.
func (r *run) drawSearch(e *exchange, c call) {
	search := r.market.Search(r.part.global(c.query), uint64(r.ledger.rowCount.Load())*uint64(r.part.Count))
	kind := workload.Kinds[search.Kind]
	e.query, e.filter, e.k = search.Vector, search.Filter, kind.K
	if !r.config.Ungrouped {
		e.grouping = kind.Grouping()
	}
	earlier := uint64(r.kinds[search.Kind].sent.Add(1) - 1)
	e.use = use{
		Kind:     search.Kind,
		InFirst:  earlier < uint64(r.part.share(firstQueries)),
		InWindow: r.inWindow(c.due) && earlier%r.sampleEvery(kind.Share) == 0,
	}
}

// recordSearch times a search from drawSearch that has just ended.
func (r *run) recordSearch(e *exchange, due time.Duration, err error) {
	tally, latency := &r.kinds[e.use.Kind], r.now()-due
	if r.inWindow(due) {
		tally.window.recordCall(latency, err != nil)
	}
	if e.use.InFirst {
		tally.first.recordCall(latency, err != nil)
	}
}

// askedRecall returns the recall that the search parameters ask for.
func (c Config) askedRecall() float64 {
	asked, err := strconv.ParseFloat(c.SearchParams["recall"], 64)
	if err != nil {
		return recallTarget
	}
	return asked
}

// reportKinds pools the parts' timings of each kind with the scores and the estimates.
func (r *run) reportKinds(ctx context.Context, estimates []gauge) ([]KindReport, error) {
	type results struct {
		Window, First []timings
		Estimates     []gauge
	}
	own := results{Estimates: estimates}
	for i := range r.kinds {
		own.Window, own.First = append(own.Window, r.kinds[i].window.drain()), append(own.First, r.kinds[i].first.drain())
	}
	parts, err := rendezvous.Pool(ctx, r.meeting, own)
	if err != nil {
		return nil, err
	}
	reports := make([]KindReport, len(workload.Kinds))
	for i, kind := range workload.Kinds {
		var window, first []timings
		for _, part := range parts {
			window, first = append(window, part.Window[i]), append(first, part.First[i])
		}
		reports[i] = KindReport{
			Name: kind.Name, Share: kind.Share, K: kind.K, Target: r.config.askedRecall(),
			Window: KindPeriod{latencyOf(window...), r.recallOf(func(s score) bool { return s.Kind == i && s.InWindow })},
			First:  KindPeriod{latencyOf(first...), r.recallOf(func(s score) bool { return s.Kind == i && s.InFirst })},
		}
	}
	r.config.addEstimates(reports, parts[0].Estimates)
	return reports, nil
}

// kindRecall requires each kind's target both in the window and over its first queries.
func (t trial) kindRecall() (Verdict, string) {
	if len(t.Kinds) == 0 {
		return "", ""
	}
	var missed, unjudged []string
	for _, kind := range t.Kinds {
		judge := func(name string, r Recall) {
			if r.Samples < fewestSamples {
				unjudged = append(unjudged, name)
			} else if r.Mean+allowedErrors*r.StandardError < kind.Target {
				missed = append(missed, fmt.Sprintf("%s %.3f", name, r.Mean))
			}
		}
		judge(kind.Name, kind.Window.Recall)
		judge(kind.Name+" at first", kind.First.Recall)
	}
	limit := fmt.Sprintf("more than %d standard errors below %v", allowedErrors, t.Kinds[0].Target)
	if missed != nil {
		return Missed, limit + ": " + strings.Join(missed, ", ")
	}
	if unjudged != nil {
		return Unknown, "too few samples of " + strings.Join(unjudged, ", ")
	}
	return Met, "none is " + limit
}

func (r *Report) writeKinds(w *tabwriter.Writer) {
	fmt.Fprintln(w, "kind\tshare\tk\tqueries\tfailed\tp50/p99 ms\trecall (samples)\tfirst hundred: p50/p99 ms\trecall\tgateways' estimate\tits truth\tnprobe")
	period := func(p KindPeriod) string {
		return fmt.Sprintf("%.1f/%.1f\t%.3f ± %.3f (%d)", p.Latency.P50, p.Latency.P99, p.Recall.Mean, p.Recall.StandardError, p.Recall.Samples)
	}
	for _, kind := range r.Kinds {
		estimate := "-\t-\t-"
		if kind.Estimate != nil {
			estimate = fmt.Sprintf("%.3f\t%.3f\t%.0f", kind.Estimate.Recall, kind.Estimate.Truth, kind.Estimate.NProbe)
		}
		fmt.Fprintf(w, "%s\t%.0f%%\t%d\t%d\t%d\t%s\t%s\t%s\n", kind.Name, 100*kind.Share, kind.K,
			kind.Window.Latency.Count, kind.Window.Latency.Failed, period(kind.Window), period(kind.First), estimate)
	}
}
