package recall

import "math"

// roundPolicy says how a kind trades cells against further rounds.
type roundPolicy struct {
	// The first round's size is adjusted until the fraction reprobes of the searches needs another. Where it is over hardFirstRound
	// times the usual, as for text embeddings, the cells cost more than the rounds. The fraction then rises with its
	// square, up to that of filtered searches. See journal/search/effort-on-text.md.
	reprobes, hardFirstRound float64
	// The first round is taken to be too large until a search needs another, and again when oversizedAfter
	// in a row have not. That should happen by chance only one time in fifty.
	oversizedAfter int
	// A further round aims at missing overshoot times less than is allowed, so that it is usually the last.
	overshoot float64
	// A guessed ceiling is adjusted until this fraction of the guesses is too low. Each of those repeats its round.
	lowGuesses float64
}

var (
	// A round costs about as much as a usual first round's cells.
	usualRounds = roundPolicy{reprobes: 0.06, hardFirstRound: math.Sqrt2, oversizedAfter: 64, overshoot: 1.3, lowGuesses: 0.01}
	// A filter's selectivity varies from one search to the next, so a first round that suited nearly all would be far too large for most.
	filteredRounds = roundPolicy{reprobes: 0.3, hardFirstRound: math.Sqrt2, oversizedAfter: 64, overshoot: 1.3, lowGuesses: 0.01}
	// In a large collection a round waits for the slowest of many machines. At 260M rows the tenth of the searches
	// that took a further round were three fifths of the slow ones. See journal/search/fewer-rounds.md.
	slowRounds = roundPolicy{reprobes: 0.03, hardFirstRound: 2, oversizedAfter: 128, overshoot: 2.5, lowGuesses: 0.003}
)

// slowRoundCells is about 25M rows, which take several machines.
const slowRoundCells = 100_000

func (k *kind) rounds() *roundPolicy {
	switch {
	case k.Filter != "":
		return &filteredRounds
	case k.cells > slowRoundCells:
		return &slowRounds
	}
	return &usualRounds
}

func (k *kind) oversized() bool { return k.sufficed >= k.rounds().oversizedAfter }

// reprobesAt returns the fraction of the searches that should need a further round, given the first round as a multiple of the usual.
func (p *roundPolicy) reprobesAt(firstRound float64) float64 {
	excess := max(1, firstRound/p.hardFirstRound)
	return min(p.reprobes*excess*excess, filteredRounds.reprobes)
}
