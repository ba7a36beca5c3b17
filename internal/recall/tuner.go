// Package recall chooses how hard to search. No fixed effort suits all data, so
// a gateway repeats a few real queries at several efforts, and a Tuner turns
// what those found into the least effort that meets the recall asked for.
//
// Invariant: doubt costs time, not recall. The fewer or older the samples, the
// higher the effort.
package recall

import (
	"math"
	"slices"
)

// Default is the recall aimed for when a query names none.
const Default = 0.95

const (
	// window is how many samples are kept. A query's recall has a standard
	// deviation near 0.08, so this many give the mean to within 0.005.
	window = 1024
	// settled is how many are taken in haste.
	settled = 256
	// recent is how many samples are enough to say anything, and so how quickly
	// a change in the data or the queries is noticed.
	recent = 24
	// alarmSigmas is how far the recent samples must stray for the others to be dropped.
	// Misses are skewed, so 3.5 was met by chance once in 3,000 samples, and each time
	// the effort rose by half. This is met once in 20,000.
	alarmSigmas = 4.5
	// margin is the share of the allowed misses that a Curve plans to use, so
	// that somebody else's sample of queries also finds the target met.
	margin = 0.85
	// outgrown is the growth in cells at which a sample says too little.
	outgrown = 2
	// A search leaves out more of its cells when they lie on more nodes: going from 30 to 500
	// cost 0.015 of recall, too little for an alarm. A sample is out of date once there are
	// outspread times the nodes, and fewNodes more.
	outspread, fewNodes = 1.4, 8
	// caution is the most by which doubt multiplies the effort that the mean calls
	// for. It covers two standard errors of the fewest samples that are used.
	caution = 1.6
	// Rehearsals is how many stand-ins it takes to come within a quarter of the
	// settled effort.
	Rehearsals = 128
)

// Sample is what one query missed at efforts of 1, 2, 4 and so on.
type Sample struct {
	Cells int     // in the collection at the time
	Nodes float64 // over which they were spread
	// Missed holds the share of the true neighbours not found at each effort.
	// Beyond its end, none were missed.
	Missed []float64
	// Rehearsed says that the query was one of the collection's rows, standing in
	// until there are real ones.
	Rehearsed bool
}

func (s Sample) missed(rung int) float64 {
	if rung < len(s.Missed) {
		return s.Missed[rung]
	}
	return 0
}

// Tuner keeps the samples of one kind of query. It is not safe for concurrent use.
type Tuner struct {
	samples []Sample // oldest first
}

// Add takes a sample, and returns the curve that the samples now show.
func (t *Tuner) Add(s Sample) *Curve {
	t.samples = slices.DeleteFunc(append(t.samples, s), func(old Sample) bool {
		return s.Cells > outgrown*old.Cells
	})
	if i := slices.IndexFunc(t.samples, func(old Sample) bool { return old.Rehearsed }); i >= 0 && !s.Rehearsed {
		t.samples = slices.Delete(t.samples, i, i+1)
	}
	// Those out of date stand in, as rehearsals do, and are too few to be settled.
	current := len(t.samples) - slices.IndexFunc(t.samples, func(old Sample) bool { return s.Nodes <= outspread*old.Nodes+fewNodes })
	keep := min(len(t.samples), window, max(current, Rehearsals))
	if t.hardened() {
		keep = recent
	}
	t.samples = slices.Delete(t.samples, 0, len(t.samples)-keep)

	curve := &Curve{samples: len(t.samples)}
	rungs := 0
	for _, s := range t.samples {
		rungs = max(rungs, len(s.Missed))
		curve.cells += float64(s.Cells) / float64(len(t.samples))
	}
	for rung := range rungs + 1 {
		mean, deviation := moments(t.samples, rung)
		n := float64(len(t.samples))
		// Two standard errors, and one bad query that the samples may lack.
		curve.missed = append(curve.missed, mean+2*deviation/math.Sqrt(n)+0.2/n)
		curve.mean = append(curve.mean, mean+0.2/n)
	}
	return curve
}

// hardened reports whether the latest samples missed far more than chance
// explains, at the effort where the whole window just meets the default.
func (t *Tuner) hardened() bool {
	if len(t.samples) < 4*recent {
		return false
	}
	for rung := 0; ; rung++ {
		if mean, deviation := moments(t.samples, rung); mean <= 1-Default {
			latest, _ := moments(t.samples[len(t.samples)-recent:], rung)
			return latest > max(1-Default, mean+alarmSigmas*deviation/math.Sqrt(recent))
		}
	}
}

func moments(samples []Sample, rung int) (mean, deviation float64) {
	var sum, squares float64
	for _, s := range samples {
		sum += s.missed(rung)
		squares += s.missed(rung) * s.missed(rung)
	}
	n := float64(len(samples))
	return sum / n, math.Sqrt(max(0, squares/n-sum*sum/n/n))
}

// Curve is an upper bound on the misses at each effort. It is immutable, and a
// nil Curve knows nothing.
type Curve struct {
	missed  []float64 // at efforts of 1, 2, 4 and so on
	mean    []float64 // the same, without the standard errors
	samples int
	cells   float64 // the mean that the samples saw
}

// Settled reports whether sampling may slow down, in a collection of so many cells.
func (c *Curve) Settled(cells int) bool { return c.Knows(settled, cells) }

// Knows reports whether the curve rests on n samples from a collection of about so many cells.
func (c *Curve) Knows(n, cells int) bool {
	return c != nil && c.samples >= n && float64(cells) <= outgrown*c.cells
}

// Effort returns how many cells to probe for a recall, in a collection of so many.
func (c *Curve) Effort(recall float64, cells int) float64 {
	allowed := margin * (1 - recall)
	if !c.Knows(recent, cells) {
		return min(float64(cells), blindEffort(cells)*max(1, margin*(1-Default)/allowed))
	}
	position := min(solve(c.missed, allowed), solve(c.mean, allowed)+math.Log2(caution))
	// In a collection that has grown, effort stays the same power of the size:
	// about the cube root for real data, and nearly in proportion for noise.
	growth := max(1, math.Log(float64(cells)+1)/math.Log(c.cells+1))
	return min(float64(cells), math.Exp2(position*growth))
}

// solve returns the logarithm of the least effort that misses no more than allowed.
func solve(missed []float64, allowed float64) float64 {
	rung := slices.IndexFunc(missed, func(m float64) bool { return m <= allowed })
	switch {
	case rung < 0:
		return math.Inf(1)
	case rung == 0:
		return 0
	}
	// Misses fall roughly as a power of the effort.
	return float64(rung) - math.Log(allowed/missed[rung])/math.Log(missed[rung-1]/missed[rung])
}

// blindEffort serves until there are samples. It is at least twice what data as
// hard as SIFT needs, and no more, since a gateway that restarts at peak load
// must not swamp the query nodes that its samples wait for.
func blindEffort(cells int) float64 { return max(200, 10*math.Cbrt(float64(cells))) }

// Measured returns the bound on the recall that an effort gives, or 0 if unknown.
func (c *Curve) Measured(effort float64) float64 {
	if c == nil {
		return 0
	}
	position := min(math.Log2(max(effort, 1)), float64(len(c.missed)-1))
	below, above := c.missed[int(position)], c.missed[int(math.Ceil(position))]
	return max(0, 1-below*math.Pow(above/below, position-math.Floor(position)))
}
