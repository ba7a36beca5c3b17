package bench

import (
	"context"
	"math"
	"slices"
)

const (
	// A search raises or lowers the rate by searchFactor until it has a pass and
	// a failure, then closes in until they are within searchPrecision. The factor
	// is modest because deep overload leaves a backlog that spoils the next step.
	searchFactor    = 1.5
	searchPrecision = 1.06
	maxSearchSteps  = 12
)

// Search is the outcome of looking for the highest rate that meets every condition.
type Search struct {
	// Best is nil if no step passed, or any broke a promise.
	Best  *Report   `json:"best"`
	Steps []*Report `json:"steps"`
}

// Search runs load at one rate after another, starting with its own, and calls
// step with each report. The catalogue grows with every step.
func (b *Bench) Search(ctx context.Context, load Load, step func(*Report)) (*Search, error) {
	var (
		search Search
		rates  bracket
	)
	for more := true; more && len(search.Steps) < maxSearchSteps; {
		if err := b.meeting.ByFirst(ctx, b.awaitQuiet); err != nil {
			return nil, err
		}
		report, err := b.Run(ctx, load)
		if err != nil {
			return nil, err
		}
		step(report)
		search.Steps = append(search.Steps, report)
		if slices.ContainsFunc(report.Conditions, brokenPromise) {
			return &Search{Steps: search.Steps}, nil
		}
		if report.Passed {
			search.Best = report
		}
		load.Rate, more = rates.next(load.Rate, report.Passed)
		more = more && !report.Stopped
	}
	return &search, nil
}

// brokenPromise reports whether c shows a wrong answer. Overload may slow a
// server or make it refuse, but a lower rate does not excuse a wrong answer.
func brokenPromise(c Condition) bool {
	return c.Verdict == Missed && (c.Name == "promises" || c.Name == "takedowns" || c.Name == "durability")
}

// A bracket holds the highest rate that passed and the lowest that failed, or zero.
type bracket struct{ passed, failed float64 }

// next takes in the outcome at one rate, and returns the rate to try next, if any.
func (b *bracket) next(rate float64, passed bool) (next float64, more bool) {
	if passed {
		b.passed = rate
	} else {
		b.failed = rate
	}
	switch {
	case b.failed == 0:
		return rate * searchFactor, true
	case b.passed == 0:
		return rate / searchFactor, true
	}
	return math.Sqrt(b.passed * b.failed), b.failed > searchPrecision*b.passed
}
