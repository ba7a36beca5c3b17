//go:build linux

package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/bench"
)

// fakeRun returns the report of a scenario in which each kind of call is due every 10 ms and takes 5, unless spoil says otherwise.
func fakeRun(t *testing.T, scenario string, spoil func(*bench.Outcome), edit func(*record)) *report {
	t.Helper()
	o, err := parseOptions([]string{scenario, "150=end"})
	if err != nil {
		t.Fatal(err)
	}
	events, rec := planOf(t, strings.Join(o.Events, " ")), &record{began: time.Unix(1000, 0)}
	for due := time.Duration(0); due < events.length(); due += 10 * time.Millisecond {
		for _, kind := range []string{"strong", "bounded", "insert", "delete"} {
			call := bench.Outcome{Kind: kind, Due: due, Latency: 5 * time.Millisecond}
			if spoil != nil {
				spoil(&call)
			}
			rec.observe(call)
		}
		if due%sampleEvery == 0 {
			rec.samples = append(rec.samples, sample{At: due, Gauges: map[string]float64{viewNumber: 1 + due.Seconds(), frontierAge: 2, debtRows: 50_000}})
		}
	}
	for _, e := range events {
		rec.note(e.at, e.verb, e.text)
	}
	if edit != nil {
		edit(rec)
	}
	return newReport(o, events, rec, &bench.Report{Series: []bench.Interval{{End: 30, Seconds: 2, Upkeep: &bench.Upkeep{Retired: 3}}}})
}

// stall holds up the calls of a kind that are due between two times, until the second.
func stall(kind string, from, to float64) func(*bench.Outcome) {
	return func(c *bench.Outcome) {
		if c.Kind == kind && (span{from: seconds(from), to: seconds(to)}).has(c.Due) {
			c.Latency = seconds(to) - c.Due
		}
	}
}

// refuse fails one in so many of the calls of a kind that are due between two times.
func refuse(kind string, from, to float64, oneIn int, after time.Duration) func(*bench.Outcome) {
	return func(c *bench.Outcome) {
		if c.Kind == kind && (span{from: seconds(from), to: seconds(to)}).has(c.Due) && int(c.Due/(10*time.Millisecond))%oneIn == 0 {
			c.Latency, c.Err = after, errors.New("refused")
		}
	}
}

func logged(msgs ...string) func(*record) {
	return func(r *record) {
		for _, msg := range msgs {
			r.lines = append(r.lines, logLine{Time: r.began.Add(30 * time.Second), Msg: msg})
		}
	}
}

func gauge(name string, value func(at float64) float64) func(*record) {
	return func(r *record) {
		for _, s := range r.samples {
			s.Gauges[name] = value(s.At.Seconds())
		}
	}
}

func TestEachConditionIsMissedByItsOwnFault(t *testing.T) {
	for i, c := range []struct {
		scenario string
		spoil    func(*bench.Outcome)
		edit     func(*record)
		missed   []string
	}{
		{"stolen", stall("strong", 50, 50.3), nil, nil},
		{"stolen", stall("strong", 50, 50.5), nil, []string{"gateways p99"}},
		{"stolen", stall("insert", 50, 50.5), nil, nil},
		{"stolen", refuse("delete", 10, 11, 1, 0), nil, []string{"streams p99"}},
		{"stolen", nil, func(r *record) { r.died = []string{"query-1"} }, []string{"crashes"}},
		{"steady", nil, nil, nil},
		{"steady", nil, gauge(frontierAge, func(float64) float64 { return 3.5 }), []string{"steady frontier"}},
		{"steady", nil, gauge(debtRows, func(at float64) float64 { return 1000 * at }), []string{"steady debt"}},
		{"failover", stall("insert", 25, 25.14), nil, nil},
		{"failover", stall("insert", 24.95, 25.14), nil, []string{"kill at 25 s"}},
		{"failover", stall("strong", 8, 8.06), nil, []string{"move at 8 s"}},
		{"calm", nil, logged("handing over the lead", "leading"), nil},
		{"calm", nil, logged("handing over the lead", "leading", "leading"), []string{"calm elections"}},
		{"overload-inserts", nil, nil, []string{"ramp"}},
		{"overload-inserts", refuse("insert", 30, 36, 20, time.Millisecond), nil, nil},
		{"overload-inserts", refuse("insert", 30, 36, 2, time.Second), nil, []string{"goodput", "refusals"}},
		{"overload-inserts", refuse("delete", 30, 42, 10, 0), nil, []string{"takedowns pass", "after-x4 p99"}},
		{"zone", stall("strong", 15, 16), nil, nil},
		{"zone", refuse("bounded", 40, 40.1, 1, 0), nil, []string{"searches"}},
		{"zone", nil, gauge(loneRegions, func(float64) float64 { return 2 }), []string{"copies"}},
	} {
		r := fakeRun(t, c.scenario, c.spoil, c.edit)
		var missed []string
		for _, condition := range r.Conditions {
			if condition.Verdict == bench.Missed {
				missed = append(missed, condition.Name)
			}
		}
		if !slices.Equal(missed, c.missed) || r.Passed != (missed == nil) {
			t.Errorf("case %d missed %q, want %q:\n%v", i, missed, c.missed, r)
		}
	}
}

func TestAStallEndsOnlyWithASuccess(t *testing.T) {
	r := fakeRun(t, "stolen", func(c *bench.Outcome) {
		stall("strong", 10, 10.4)(c)
		refuse("insert", 10, 11, 1, 0)(c)
		refuse("delete", 10, 11, 2, 0)(c)
	}, nil)
	calls := r.Phases[0].Calls
	if got := []float64{calls["strong"].Stall, calls["bounded"].Stall, calls["insert"].Stall, calls["delete"].Stall}; !slices.Equal(got, []float64{400, 5, 1005, 15}) {
		t.Errorf("the stalls are %v ms", got)
	}
}
