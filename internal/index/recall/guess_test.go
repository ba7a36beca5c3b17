package recall

import (
	"math"
	"testing"
)

func TestGuessesAreUsedOnlyAcrossManyNodesAndSeldomTooLow(t *testing.T) {
	const searches = 20_000
	var g guesses
	random := newTraffic().random
	for _, c := range []struct {
		kth   float64 // its median, as a multiple
		nodes int
		use   bool
	}{{0.8, 2, false}, {0.8, 8, true}, {3, 8, true}, {1, 3, true}, {1, 1, false}} {
		used, low := 0, 0
		for range searches {
			guess := g.next()
			guess.Held, guess.Nodes = c.kth*math.Exp(0.1*random.NormFloat64()) <= float64(guess.Multiple), c.nodes
			g.learn(guess, usualRounds.lowGuesses)
			if guess.Use {
				used++
			}
			if guess.Use && !guess.Held {
				low++
			}
		}
		multiple := float64(g.next().Multiple)
		if c.use != (used > searches/2) || low > searches/50 || multiple > 1.5*c.kth {
			t.Errorf("%+v: %d guesses were used, %d were too low, and the multiple is %.2f", c, used, low, multiple)
		}
	}
}
