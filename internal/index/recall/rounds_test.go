package recall

import "testing"

func TestSearchesOfALargeCollectionSeldomTakeAFurtherRound(t *testing.T) {
	const searches = 100_000
	measure := func(cells int) (recall, further float64) {
		tr := newTraffic()
		tr.cells = cells
		tr.run(searches, usual, 0.1, 1)
		tr.furtherRounds = 0
		recall, _ = tr.run(searches, usual, 0.1, 1)
		return recall, float64(tr.furtherRounds) / searches
	}
	_, small := measure(slowRoundCells)
	recall, large := measure(slowRoundCells + 1)
	if large > 0.04 || large > 0.6*small || recall < 0.97 {
		t.Errorf("%.3f further rounds a search, against %.3f in a smaller collection, and a recall of %.3f", large, small, recall)
	}
}
