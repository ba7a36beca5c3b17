package reader

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// A search whose rows are too cheap to wait for a ceiling from its likeliest node may guess one. See recall.Guess.

// guessCeiling is called once the first round has been planned.
func (m *machine) guessCeiling() {
	p, guess := &m.prober, &m.calibration.Guess
	m.guessed = 0
	if m.asks > 1 || !canGuessCeiling(&p.asking) || len(p.round.ring) == 0 {
		return
	}
	distance := guess.Multiple * nearestDistance(p.round.ring)
	if !(distance > 0 && distance < math.MaxFloat32) {
		return
	}
	m.guessed = distance
	if guess.Use {
		p.asking.MaxDistance, p.asking.Guessed = read.Bound{Set: true, Distance: distance}, true
	}
}

// canGuessCeiling reports whether the nearest centroids say how far away a request's last row
// lies. Inner products have no zero from which to measure a multiple.
func canGuessCeiling(q *read.Request) bool {
	return q.Filter == nil && q.Metric != vector.IP && !q.Floor.Set && !q.MaxDistance.Set && !wantsCeiling(q)
}

// nearestDistance returns a mean distance to the first few centroids of a route, in which the very first counts most.
func nearestDistance(route []ivf.Probe) float32 {
	nearest, sum := route[:min(len(route), recall.MinNProbe)], float32(0)
	for _, probe := range nearest {
		sum += probe.Distance
	}
	return (route[0].Distance + 2*sum/float32(len(nearest))) / 3
}

// checkGuess tests the guess, if any, against the results of a round. It returns false if they may lack rows
// because it was too low. It has then planned the same round again, without a ceiling.
func (m *machine) checkGuess(results []read.Result) bool {
	if m.guessed == 0 {
		return true
	}
	p, guess, within := &m.prober, &m.calibration.Guess, 0
	for i := range results {
		for j := range results[i].Hits {
			if results[i].Hits[j].Reach() <= m.guessed {
				within++
			}
		}
	}
	m.guessed, guess.Held, guess.Nodes = 0, within >= p.asking.Limit, len(results)
	p.asking.MaxDistance, p.asking.Guessed = read.Bound{}, false
	if guess.Held || !guess.Use {
		return true
	}
	m.host.metrics.rounds.Inc()
	p.first(p.round.ring, &m.buffer)
	return false
}
