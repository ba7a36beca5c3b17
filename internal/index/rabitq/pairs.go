package rabitq

// The SQ8 codes swap the client's last row with the next in about one search in twenty. More cells cannot
// cure that, and making up for it takes a tenth more of them. So a search scores again the close pairs that
// may lie at the cut, if that needs no disk. See journal/search/close-pairs.md.
const (
	// A pair is close if its gap is under so many standard errors. That takes in about four swaps in five.
	pairSigmas = 1.4
	// The close pairs grow with the square of k, and above maxPairedRows cost more than they save.
	maxPairedRows = 40
	// A search of fewer cells has few to save, or is on a node that has little of the answer. It is
	// also an easy one, whose recall the calibrator would spend at the cost of the hard ones.
	minPairedCells = 128
)

// ReadCached returns a row's Refinement, or its raw vector if refined is false. It returns nil
// in place of waiting or failing. The result is valid until the next call.
type ReadCached func(source int, row uint32) (record []float32, refined bool)

// rescoreClosePairs takes the candidates in order. It may leave them a little out of order.
func (s *Searcher) rescoreClosePairs(candidates []candidate) {
	k := s.best.k
	if s.Cached == nil || k > maxPairedRows || s.probed < minPairedCells || s.thorough() {
		return
	}
	// The cut comes before the gateway's spare rows, and earlier still if other nodes have some of the answer.
	for i := max(1, k/3); i < min(k-1-k/9, len(candidates)); i++ {
		a, b := &candidates[i-1], &candidates[i]
		for _, c := range [...]*candidate{b, a} { // The first may be enough to tell them apart.
			if max(b.distance-a.distance, a.distance-b.distance) < pairSigmas*hypot(a.sigma, b.sigma) && !s.rescore(c) {
				return
			}
		}
	}
}

// rescore reports false if the candidate's row is not cached.
func (s *Searcher) rescore(c *candidate) bool {
	if c.settled() || c.tied { // A tied one is about to be read anyway.
		return true
	}
	record, refined := s.Cached(int(c.source), c.row)
	switch {
	case record == nil:
		return false
	case refined:
		s.refine(c, record)
	default:
		s.makeExact(c, record)
	}
	s.work.Read++
	return true
}
