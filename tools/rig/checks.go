//go:build linux

package main

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/lab/bench"
)

// The scenarios' limits, in milliseconds. Those for the p99 are under the promised 80 and 150, since the rig's searches are cheap.
const (
	readLimit, writeLimit    = 60, 120
	failoverLimit, moveLimit = 150, 50
	refusalLimit             = 100
	// leastGoodput is the share of its peak that an overloaded cluster must still answer.
	leastGoodput = 0.9
	// frontierLimit is in seconds.
	frontierLimit = 3
)

func condition(name string, met bool, format string, args ...any) bench.Condition {
	c := bench.Condition{Name: name, Verdict: bench.Missed, Detail: fmt.Sprintf(format, args...)}
	if met {
		c.Verdict = bench.Met
	}
	return c
}

// withinLimits reports whether the phase had calls, and each kind's p99 met its limit.
func (p *phase) withinLimits() bool {
	for kind, l := range p.Calls {
		if l.P99 > writeLimit || l.P99 > readLimit && slices.Contains(readKinds, kind) {
			return false
		}
	}
	return len(p.Calls) > 0
}

func (p *phase) tail() bench.Condition {
	p99s := map[string]float64{}
	for kind, l := range p.Calls {
		p99s[kind] = l.P99
	}
	return condition(p.Name+" p99", p.withinLimits(), "%s; limits %d and %d ms", listed(p99s, callKinds, "%.0f"), readLimit, writeLimit)
}

func tails(r *report) (all []bench.Condition) {
	for _, p := range r.Phases {
		all = append(all, p.tail())
	}
	return all
}

// upkeep requires a fresh frontier and flat debt. Debt comes a region at a time, so flat allows a fifth more, and two regions' rows.
func upkeep(r *report) (all []bench.Condition) {
	const regionShareOfSeal = 0.64
	slack := 2 * regionShareOfSeal * fullSealRows / r.Options.Scale
	for _, p := range r.Phases {
		all = append(all,
			condition(p.Name+" frontier", p.Views > 0 && p.FrontierMedian <= frontierLimit, "median %.1f s, max %.1f; limit %d for the median", p.FrontierMedian, p.FrontierMax, frontierLimit),
			condition(p.Name+" debt", p.Commits > 0 && p.Debt[2] <= 1.2*p.Debt[0]+slack && p.Limited == 0,
				"%.0f rows by thirds, %.2f compactions a second, inserts slowed for %.1f s", p.Debt, p.Commits, p.Limited))
	}
	return all
}

// failovers judges the longest strong read and insert after each fault, and after each move that the rig asked for.
func failovers(r *report) (all []bench.Condition) {
	limits := map[string]float64{"kill": failoverLimit, "pause": failoverLimit, "move": moveLimit}
	for _, e := range r.Events {
		name := fmt.Sprintf("%s at %.0f s", e.Kind, e.At)
		if limit, ok := limits[e.Kind]; ok {
			strong, insert := e.Longest["strong"], e.Longest["insert"]
			all = append(all, condition(name, min(strong, insert) > 0 && max(strong, insert) <= limit, "strong %.0f, insert %.0f; limit %.0f ms", strong, insert, limit))
		} else if e.Kind == refused {
			all = append(all, condition(name, false, "%s", e.Text))
		}
	}
	return all
}

func noElections(r *report) (all []bench.Condition) {
	for _, p := range r.Phases {
		all = append(all, condition(p.Name+" elections", p.Elections == 0, "%d, and %d moves", p.Elections, p.Moves))
	}
	return all
}

// overload judges a ramp at its first burst that misses the limits, which has twice the highest rate that met them.
func overload(kinds ...string) check {
	answered := func(p phase) (perSecond float64) {
		for _, kind := range kinds {
			perSecond += float64(p.Calls[kind].Count-p.Calls[kind].Failed) / (p.To - p.From)
		}
		return perSecond
	}
	return func(r *report) []bench.Condition {
		i := 0 // The phases are each burst and the time after it, in turn.
		for i+1 < len(r.Phases) && r.Phases[i].withinLimits() {
			i += 2
		}
		if i == 0 || i+1 >= len(r.Phases) {
			return []bench.Condition{condition("ramp", false, "the first burst must meet the limits, and a later one miss them; change --rate or --inserts")}
		}
		peak, over, after := r.Phases[i-2], r.Phases[i], r.Phases[i+1]
		refusal := 0.0
		for _, kind := range kinds {
			refusal = max(refusal, over.Calls[kind].FailedP99)
		}
		return []bench.Condition{
			condition("goodput", answered(over) >= leastGoodput*answered(peak), "%.0f calls a second at %s, and %.0f at %s", answered(over), over.Name, answered(peak), peak.Name),
			condition("refusals", refusal <= refusalLimit, "p99 %.0f ms at %s; limit %d", refusal, over.Name, refusalLimit),
			condition("takedowns pass", over.Calls["delete"].Failed == 0, "%d failed at %s", over.Calls["delete"].Failed, over.Name),
			after.tail(),
		}
	}
}

// repair requires that no search fails or is slow while regions are copied, and that the copying ends.
func repair(r *report) []bench.Condition {
	p := r.Phases[len(r.Phases)-1]
	failed := 0
	for _, kind := range readKinds {
		failed += p.Calls[kind].Failed
	}
	return []bench.Condition{p.tail(), condition("searches", failed == 0, "%d failed during the repair", failed),
		condition("copies", p.LoneAtEnd == 0 && p.Views > 0, "%d regions had one copy at the end, and some for %.1f s", p.LoneAtEnd, p.Lone)}
}
