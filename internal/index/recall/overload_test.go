package recall

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// cellsWithBacklog returns the mean cells of searches that each end only after so many more have begun.
func cellsWithBacklog(backlog int, seed uint64) (mean float64) {
	const searches, warmUp = 60_000, 20_000
	type pending struct {
		Search
		cells    float64
		reprobed bool
	}
	var c Calibrator
	var queue []pending
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range searches {
		s, needed := c.Begin(usual, 40_000), 120*math.Exp(0.4*random.NormFloat64())
		p := pending{s, max(s.NProbe, needed), needed > s.NProbe}
		queue = append(queue, p)
		if i < warmUp || len(queue) > backlog {
			queue[0].Finish(int(queue[0].cells), queue[0].reprobed, time.Duration(i)*time.Millisecond)
			queue = queue[1:]
		}
		if i >= warmUp {
			mean += p.cells / (searches - warmUp)
		}
	}
	return mean
}

func TestABacklogOfSearchesDoesNotRaiseTheirCells(t *testing.T) {
	for seed := range uint64(5) {
		alone := cellsWithBacklog(0, seed)
		for _, backlog := range []int{100, 1000, 5000} {
			got := cellsWithBacklog(backlog, seed)
			t.Logf("searches probe %.0f cells one at a time, and %.0f behind %d others", alone, got, backlog)
			if got > 1.08*alone {
				t.Fail()
			}
		}
	}
}
