package recall

import "math"

// Each node that a search visits finds a whole result of its own, and most of those rows are then dropped.
// A node that knows roughly how far away the kth row of all lies can skip that work. So each kind learns a
// generous guess at that distance, as a multiple of the distance to the nearest centroids. A search whose guess
// proves too low asks again without one. journal/search/guessed-ceiling.md has the measurements.
const (
	// guessStep is the step by which the multiple is adjusted, in its logarithm, which stays within maxLogGuess of zero.
	guessStep, maxLogGuess = 0.02, 3
	// Guesses are used while the last guessWindow searches or so have visited minGuessNodes on average,
	// and minGoodGuesses of their guesses have held. With two nodes, asking again costs what the rest save.
	guessWindow, minGuessNodes, minGoodGuesses = 64, 2.5, 0.95
)

// guesses is what a kind knows about its guesses, whether or not they were used.
type guesses struct {
	logMultiple float64
	good, nodes float64 // moving averages
}

func (g *guesses) next() Guess {
	return Guess{Multiple: float32(math.Exp(g.logMultiple)), Use: g.nodes >= minGuessNodes && g.good >= minGoodGuesses}
}

// learn tracks the quantile of the kth distance at which the fraction lowGuesses is too low, by stochastic approximation.
func (g *guesses) learn(guess Guess, lowGuesses float64) {
	if guess.Nodes == 0 {
		return
	}
	good := 0.0
	if guess.Held {
		good = 1
	}
	g.logMultiple = min(max(g.logMultiple+guessStep*(1-good-lowGuesses), -maxLogGuess), maxLogGuess)
	g.good += (good - g.good) / guessWindow
	g.nodes += (float64(guess.Nodes) - g.nodes) / guessWindow
}

// Guess is one search's guess at the distance of its kth row.
type Guess struct {
	Multiple float32 // of the distance to the nearest centroids; zero if there is no guess
	Use      bool    // it is worth sending to the query nodes

	// The search sets these after its first round, if it has tested the guess. Finish learns from them.
	Held  bool // enough rows lay within it
	Nodes int  // how many answered
}
