//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/lab/bench"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	// failedMs is how a failed call ranks, however soon it failed: as the benchmark's timeout.
	failedMs = 5000
	// An event is charged with the calls that were due from a little before it, since those were in flight, until aftermath after.
	inFlight, aftermath = 100 * time.Millisecond, 2 * time.Second
	// handOverTakes is the longest time between a log line about a hand-over and the line of the heir.
	handOverTakes = 2 * time.Second
	slowestShown  = 3
)

var (
	readKinds  = []string{"strong", "session", "bounded"}
	writeKinds = []string{"insert", "delete", "edit"}
	callKinds  = slices.Concat(readKinds, writeKinds)
	// promises are the benchmark's conditions that every run must meet.
	promises = []string{"promises", "takedowns", "durability", "answers", "freshness"}
)

type report struct {
	Options *options `json:"options"`
	// Began is the start of the window, from which all other times count.
	Began      time.Time         `json:"began"`
	Phases     []phase           `json:"phases"`
	Events     []effect          `json:"events"`
	Conditions []bench.Condition `json:"conditions"`
	Passed     bool              `json:"passed"`
}

type phase struct {
	Name  string             `json:"name"`
	From  float64            `json:"from_s"`
	To    float64            `json:"to_s"`
	Calls map[string]latency `json:"calls"`
	// Failure is the error of the first call that failed.
	Failure string `json:"failure,omitempty"`
	// Lateness is the worst p99 of the benchmark's own delay, in any of its intervals. It is part of the calls' latency.
	Lateness float64 `json:"generator_lateness_ms"`

	FrontierMedian float64 `json:"frontier_age_median_s"`
	FrontierMax    float64 `json:"frontier_age_max_s"`
	Views          int     `json:"views"`
	// Commits is how many regions compaction replaced a second.
	Commits float64 `json:"compactions_per_s"`
	// Debt has the mean of each third of the phase, in rows.
	Debt    [3]float64 `json:"debt_rows"`
	Regions int        `json:"regions"`
	// Limited is for how long inserts were slowed, and Lone for how long some region had only one copy.
	Limited   float64 `json:"inserts_slowed_s"`
	Lone      float64 `json:"lone_regions_s"`
	LoneAtEnd int     `json:"lone_regions_at_end"`

	// Elections counts the new leaders to which no lead was handed, and Moves the others.
	Elections int `json:"elections"`
	Moves     int `json:"lead_moves"`

	Requests map[string]float64 `json:"store_requests_per_s"`
	Cores    map[string]float64 `json:"cores"`

	// SlowStages counts the logged slow reads by their longest stage.
	SlowStages map[string]int `json:"slow_reads_by_stage"`
	Slowest    []slowRead     `json:"slowest_reads"`
}

// latency summarises the calls of one kind, in milliseconds.
type latency struct {
	Count  int     `json:"count"`
	Failed int     `json:"failed"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	Max    float64 `json:"max_ms"`
	// Stall is the longest time for which some call was waiting and none succeeded.
	Stall float64 `json:"stall_ms"`
	// FailedP99 is of the time that the failed calls really took.
	FailedP99 float64 `json:"failed_p99_ms"`
}

type slowRead struct {
	At      float64          `json:"at_s"`
	Gateway string           `json:"gateway"`
	Level   string           `json:"level"`
	Ms      float64          `json:"ms"`
	Stages  []querylog.Stage `json:"stages"`
}

// An effect is an event, with the longest call of each kind that it may have held up.
type effect struct {
	At      float64            `json:"at_s"`
	Kind    string             `json:"kind"`
	Text    string             `json:"text"`
	Longest map[string]float64 `json:"longest_ms"`
}

func newReport(o *options, events plan, rec *record, verdict *bench.Report) *report {
	r := &report{Options: o, Began: rec.began}
	changes := rec.leadChanges()
	for _, s := range events.phases() {
		p := phase{Name: s.name, From: s.from.Seconds(), To: s.to.Seconds()}
		p.addCalls(rec.callsIn(s))
		p.addSamples(s, rec.samples)
		p.addSeries(s, verdict.Series)
		p.addLogs(s, rec, changes)
		r.Phases = append(r.Phases, p)
	}
	notes := slices.Concat(rec.notes, changes)
	slices.SortStableFunc(notes, func(a, b note) int { return cmp.Compare(a.at, b.at) })
	for _, n := range notes {
		if n.at >= 0 && n.at < events.length() {
			e := effect{At: n.at.Seconds(), Kind: n.kind, Text: n.text, Longest: map[string]float64{}}
			for _, c := range rec.callsIn(span{from: n.at - inFlight, to: n.at + aftermath}) {
				e.Longest[c.Kind] = max(e.Longest[c.Kind], rank(c))
			}
			r.Events = append(r.Events, e)
		}
	}
	for _, c := range verdict.Conditions {
		if slices.Contains(promises, c.Name) {
			r.Conditions = append(r.Conditions, c)
		}
	}
	r.Conditions = append(r.Conditions, condition("crashes", len(rec.died) == 0, "nodes that ended by themselves: %v", rec.died))
	for _, judge := range o.checks {
		r.Conditions = append(r.Conditions, judge(r)...)
	}
	r.Passed = !slices.ContainsFunc(r.Conditions, func(c bench.Condition) bool { return c.Verdict == bench.Missed })
	return r
}

func (r *record) callsIn(s span) []bench.Outcome {
	index := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(r.calls, at, func(c bench.Outcome, at time.Duration) int { return cmp.Compare(c.Due, at) })
		return i
	}
	return r.calls[index(s.from):index(s.to)]
}

const elected, handed = "elected", "handed"

// leadChanges returns a note for each new leader. It was handed its lead if the rig or some node had just begun a hand-over.
func (r *record) leadChanges() (changes []note) {
	var handOvers []time.Duration
	for _, n := range r.notes {
		if n.kind == "move" {
			handOvers = append(handOvers, n.at)
		}
	}
	for _, line := range r.lines {
		// The coordinator writes its line once the hand-over has begun, which may be after the heir's.
		if strings.HasPrefix(line.Msg, "handing ") || strings.HasPrefix(line.Msg, "asked a leader") && line.Error == nil {
			handOvers = append(handOvers, line.Time.Sub(r.began)-inFlight)
		}
	}
	for _, line := range r.lines {
		if line.Msg != "leading" {
			continue
		}
		change := note{at: line.Time.Sub(r.began), kind: elected}
		if i := slices.IndexFunc(handOvers, func(at time.Duration) bool { return span{from: at, to: at + handOverTakes}.has(change.at) }); i >= 0 {
			change.kind, handOvers = handed, slices.Delete(handOvers, i, i+1)
		}
		change.text = fmt.Sprintf("%s %s %v", line.Node, change.kind, line.Shard)
		changes = append(changes, change)
	}
	return changes
}

func rank(c bench.Outcome) float64 {
	if c.Err != nil {
		return max(failedMs, milliseconds(c.Latency))
	}
	return milliseconds(c.Latency)
}

// quantile returns the least of the values that has a share of them at or below it, or zero if there are none. It sorts them.
func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[max(0, int(math.Ceil(share*float64(len(values))))-1)]
}

// addCalls takes calls in the order in which they were due.
func (p *phase) addCalls(calls []bench.Outcome) {
	byKind := map[string][]bench.Outcome{}
	for _, c := range calls {
		byKind[c.Kind] = append(byKind[c.Kind], c)
		if c.Err != nil && p.Failure == "" {
			p.Failure = fmt.Sprintf("%s at %.1f s: %v", c.Kind, c.Due.Seconds(), c.Err)
		}
	}
	p.Calls = map[string]latency{}
	for kind, calls := range byKind {
		var ranks, failures []float64
		for _, c := range calls {
			ranks = append(ranks, rank(c))
			if c.Err != nil {
				failures = append(failures, milliseconds(c.Latency))
			}
		}
		p.Calls[kind] = latency{Count: len(calls), Failed: len(failures), P50: quantile(ranks, 0.5), P99: quantile(ranks, 0.99), Max: quantile(ranks, 1),
			Stall: milliseconds(longestStall(calls)), FailedP99: quantile(failures, 0.99)}
	}
}

// longestStall returns the longest time from when a call was due until any call next succeeded, or else until the last failed.
func longestStall(calls []bench.Outcome) (longest time.Duration) {
	var successes []time.Duration
	var last time.Duration
	for _, c := range calls {
		last = max(last, c.Due+c.Latency)
		if c.Err == nil {
			successes = append(successes, c.Due+c.Latency)
		}
	}
	slices.Sort(successes)
	successes = append(successes, last)
	for _, c := range calls {
		next, _ := slices.BinarySearch(successes, c.Due)
		longest = max(longest, successes[next]-c.Due)
	}
	return longest
}

func (p *phase) addSamples(s span, all []sample) {
	samples := slices.DeleteFunc(slices.Clone(all), func(one sample) bool { return !s.has(one.At) })
	if len(samples) < 2 {
		return
	}
	first, last := samples[0], samples[len(samples)-1]
	p.Cores = map[string]float64{}
	for role, used := range last.Processor {
		p.Cores[role] = (used - first.Processor[role]) / (last.At - first.At).Seconds()
	}
	samples = slices.DeleteFunc(samples, func(one sample) bool { return one.Gauges == nil })
	if len(samples) == 0 {
		return
	}
	var ages []float64
	var inThird [3]float64
	for i, one := range samples {
		ages = append(ages, one.Gauges[frontierAge])
		third := 3 * i / len(samples)
		p.Debt[third] += one.Gauges[debtRows]
		inThird[third]++
		if one.Gauges[insertLimit] > 0 {
			p.Limited += sampleEvery.Seconds()
		}
		if one.Gauges[loneRegions] > 0 {
			p.Lone += sampleEvery.Seconds()
		}
	}
	for third, count := range inThird {
		p.Debt[third] /= max(1, count)
	}
	first, last = samples[0], samples[len(samples)-1]
	p.FrontierMedian, p.FrontierMax = quantile(ages, 0.5), quantile(ages, 1)
	p.LoneAtEnd = int(last.Gauges[loneRegions])
	p.Views, p.Regions = int(last.Gauges[viewNumber]-first.Gauges[viewNumber]), int(last.Gauges[regions])
}

func (p *phase) addSeries(s span, series []bench.Interval) {
	for _, i := range series {
		if !s.has(seconds(i.End - i.Seconds/2)) {
			continue
		}
		p.Lateness = max(p.Lateness, i.Lateness)
		if i.Upkeep != nil {
			p.Commits += float64(i.Upkeep.Retired) / (s.to - s.from).Seconds()
		}
	}
}

func (p *phase) addLogs(s span, rec *record, leadChanges []note) {
	for _, change := range leadChanges {
		if s.has(change.at) && change.kind == elected {
			p.Elections++
		} else if s.has(change.at) {
			p.Moves++
		}
	}
	p.Requests, p.SlowStages = map[string]float64{}, map[string]int{}
	for _, request := range rec.requests {
		if request.Key == blob.ClusterIDObject {
			request.Op = "id"
		}
		if s.has(request.Time.Sub(rec.began)) {
			p.Requests[request.Op] += 1 / (s.to - s.from).Seconds()
		}
	}
	for _, line := range rec.lines {
		q := line.Query
		if at := q.Time.Sub(rec.began); q.Level != "" && len(q.Stages) > 0 && s.has(at) {
			p.SlowStages[slices.MaxFunc(q.Stages, func(a, b querylog.Stage) int { return cmp.Compare(a.Ms, b.Ms) }).Name]++
			p.Slowest = append(p.Slowest, slowRead{at.Seconds(), line.Node, q.Level, q.Ms, q.Stages})
		}
	}
	p.Slowest = slowestApart(p.Slowest)
}

// slowestApart returns the slowest few reads, at least a second apart so that each shows another stall.
func slowestApart(reads []slowRead) (slowest []slowRead) {
	slices.SortFunc(reads, func(a, b slowRead) int { return cmp.Compare(b.Ms, a.Ms) })
	for _, read := range reads {
		if len(slowest) < slowestShown && !slices.ContainsFunc(slowest, func(other slowRead) bool { return math.Abs(other.At-read.At) < 1 }) {
			slowest = append(slowest, read)
		}
	}
	return slowest
}
