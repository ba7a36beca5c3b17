package postings

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Query scores a row by the sum, over the terms that it has, of the term's weight times its impact in the row.
type Query struct {
	Terms   []Term
	Weights []float64 // none is negative
	// With BM25 set, a term's impact saturates with its frequency. Otherwise the impact is the posting's weight.
	BM25                 bool
	K1, B, AverageLength float64
}

// Impact returns what a posting counts for, given its weight and the length of its row.
func (q *Query) Impact(weight, length float32) float64 {
	w := float64(weight)
	if !q.BM25 {
		return w
	}
	return w * (q.K1 + 1) / (w + q.K1*(1-q.B+q.B*float64(length)/q.AverageLength))
}

// Collector takes the rows that a search finds.
type Collector interface {
	// Threshold returns a score below which no row is wanted.
	Threshold() float32
	// Collect takes up to MaxCollected visible rows of one part, whose scores are positive.
	Collect(part int, rows []Scored)
	// Spend is told of work, in about nanoseconds, and reports whether the search may go on.
	Spend(work int) bool
}

// Scored is a row and its score.
type Scored struct {
	Row   int
	Score float32
}

// MaxCollected is how many rows are collected together. Short texts often tie, and the cache misses of their keys then overlap.
const MaxCollected = 16

// These are the costs of finding a term in a run, of adding up one posting, and of seeking a row in one list.
const findWork, postingWork, seekWork = 64, 3, 8

// slack keeps the rounding of float32 sums from pruning a row that reaches the threshold.
const slack = 1 - 1e-3

// Searcher finds the best rows by block-max MaxScore, a run at a time, the most promising first. The lists that together cannot lift a
// row to the threshold are not read through, but only sought in. The others, the essential ones, are added up, less
// those of their blocks that fall short even with the best of every other list. The zero value is ready to use.
type Searcher struct {
	query     *Query
	collector Collector
	threshold float32
	stopped   bool // by the collector

	// A posting's estimated BM25 impact is weight / (weight + constant + perToken × length), times the list's scale.
	constant, perToken float32

	candidates []candidate // of the batch in hand
	opened     []list      // their lists

	// These are for the run in hand.
	run     partRun
	visible RowSet
	lists   []list   // of the terms that it has, in the query's order
	byBound []*list  // the same, by rising bound
	scored  []Scored // and yet to be collected; they may be hidden

	// Between runs these are all zero.
	sums    [MaxRunRows]float32
	touched [MaxRunRows / 64]uint64
}

// candidate is a run that has some of the query's terms.
type candidate struct {
	run        int // in the batch
	first, end int // of its lists, in Searcher.opened
	bound      float32
}

// list is a cursor on the postings of one term.
type list struct {
	term    int // in the query
	at, end int
	scale   float32
	bound   float32 // on what it adds to a row's score
	upTo    float32 // the sum of its bound and those before it in byBound
}

// Search gives c every visible row whose score reaches c's threshold, and perhaps others.
// A score is the same, to the bit, as the sum of Query.Impact times the weights in the query's order.
func (s *Searcher) Search(parts []Part, q *Query, c Collector) {
	s.query, s.collector, s.threshold, s.stopped = q, c, slack*c.Threshold(), false
	s.constant, s.perToken = float32(q.K1*(1-q.B)), float32(q.K1*q.B/q.AverageLength)
	for batch := range batches(parts, q.Terms) {
		if !s.spend(findWork * len(batch) * len(q.Terms)) {
			break
		}
		s.findCandidates(batch)
		for i, next := range s.candidates {
			if s.stopped || next.bound < s.threshold {
				break
			}
			if i+1 < len(s.candidates) {
				s.prefetchLists(batch, s.candidates[i+1])
			}
			s.run, s.lists = batch[next.run], s.opened[next.first:next.end]
			s.visible = parts[s.run.part].Visible
			s.searchRun()
		}
	}
	s.query, s.collector, s.run, s.visible = nil, nil, partRun{}, RowSet{}
}

func (s *Searcher) spend(work int) bool {
	s.stopped = s.stopped || !s.collector.Spend(work)
	return !s.stopped
}

// findCandidates opens the lists of some runs, and sorts the runs by falling bound.
func (s *Searcher) findCandidates(batch []partRun) {
	s.candidates, s.opened = s.candidates[:0], s.opened[:0]
	for i, r := range batch {
		first, sum := len(s.opened), 0.0
		for term, t := range s.query.Terms {
			if start, end, bounds := r.find(t); start < end {
				scale := float32(s.query.Weights[term] * (s.query.K1 + 1))
				bound := scale * s.maxImpact(bounds)
				s.opened = append(s.opened, list{term: term, at: start, end: end, scale: scale, bound: bound})
				sum += float64(bound)
			}
		}
		if len(s.opened) > first && float32(sum) >= s.threshold {
			s.candidates = append(s.candidates, candidate{i, first, len(s.opened), float32(sum)})
		}
	}
	slices.SortFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(b.bound, a.bound) })
}

// prefetchLists starts to load the first postings of each of a candidate's lists.
func (s *Searcher) prefetchLists(batch []partRun, c candidate) {
	r := batch[c.run]
	for _, l := range s.opened[c.first:c.end] {
		end := min(l.end, l.at+blockPostings)
		kernel.PrefetchValue(&r.blocks[l.at/blockPostings])
		kernel.Prefetch(r.rows[l.at:end])
		kernel.Prefetch(r.payloads[l.at:end])
	}
}

func (s *Searcher) searchRun() {
	s.byBound = s.byBound[:0]
	for i := range s.lists {
		s.byBound = append(s.byBound, &s.lists[i])
	}
	slices.SortFunc(s.byBound, func(a, b *list) int { return cmp.Compare(a.bound, b.bound) })
	sum, split := 0.0, 0
	for _, l := range s.byBound {
		sum += float64(l.bound)
		l.upTo = float32(sum)
		if l.upTo < s.threshold {
			split++
		}
	}
	optional, essential := s.byBound[:split], s.byBound[split:]
	for _, l := range essential {
		s.scan(l, optional, len(essential) == 1)
	}
	if len(essential) > 1 {
		s.completeSums(optional)
	}
	s.collect()
}

func (s *Searcher) maxImpact(b block) float32 {
	if !s.query.BM25 {
		return b.maxWeight
	}
	return 1 / (1 + s.constant/b.maxWeight + s.perToken*b.minLengthPerWeight)
}

func (s *Searcher) impact(posting int) float32 {
	weight, length := s.run.unpack(posting)
	if !s.query.BM25 {
		return weight
	}
	return weight / (weight + s.constant + s.perToken*length)
}

// scan adds an essential list to the sums or, if it is the only one, completes its rows at once. The sum of a row
// that it passes over comes out too low, which does no harm, since the true one is below the threshold too.
func (s *Searcher) scan(l *list, optional []*list, only bool) {
	others := s.byBound[len(s.byBound)-1].upTo/slack - l.bound
	for start := l.at; start < l.end && !s.stopped; {
		block, needed := start/blockPostings, s.threshold-others
		end := min((block+1)*blockPostings, l.end)
		if l.scale*s.maxImpact(s.run.blocks[block]) < needed {
			start = end
			continue
		}
		work := postingWork * (end - start)
		for ; start < end; start++ {
			score := l.scale * s.impact(start)
			if score < needed {
				continue
			}
			if row := s.run.rows[start]; only {
				l.at = start
				work += seekWork * s.complete(row, score, optional)
			} else {
				s.sums[row] += score
				s.touched[row/64] |= 1 << (row % 64)
			}
		}
		s.spend(work)
	}
}

// completeSums completes the rows that have been touched, and clears their sums.
func (s *Searcher) completeSums(optional []*list) {
	for i, word := range s.touched[:(len(s.run.lengths)+63)/64] {
		if word == 0 {
			continue
		}
		s.touched[i] = 0
		seeks := 0
		for ; word != 0; word &= word - 1 {
			row := uint16(64*i + bits.TrailingZeros64(word))
			if !s.stopped {
				seeks += s.complete(row, s.sums[row], optional)
			}
			s.sums[row] = 0
		}
		s.spend(seekWork * seeks)
	}
}

// complete adds the optional lists to a row's sum while it may still reach the threshold, and scores
// the row if it does. It returns how many lists it sought the row in.
func (s *Searcher) complete(row uint16, sum float32, optional []*list) (seeks int) {
	for ; seeks < len(optional); seeks++ {
		l := optional[len(optional)-1-seeks]
		if sum+l.upTo < s.threshold {
			return seeks
		}
		if l.seek(s.run.rows, row) {
			sum += l.scale * s.impact(l.at)
		}
	}
	if sum < s.threshold {
		return seeks
	}
	score := 0.0
	for i := range s.lists {
		if l := &s.lists[i]; l.seek(s.run.rows, row) {
			score += s.query.Weights[l.term] * s.query.Impact(s.run.unpack(l.at))
		}
	}
	if float32(score) > 0 {
		s.scored = append(s.scored, Scored{s.run.first + int(row), float32(score)})
	}
	if len(s.scored) == MaxCollected {
		s.collect()
	}
	return seeks + len(s.lists)
}

// collect hands over those of the scored rows that are visible.
func (s *Searcher) collect() {
	visible := slices.DeleteFunc(s.scored, func(row Scored) bool { return !s.visible.Has(row.Row) })
	if len(visible) > 0 && !s.stopped {
		s.collector.Collect(s.run.part, visible)
		s.threshold = slack * s.collector.Threshold()
	}
	s.scored = s.scored[:0]
}

// seek gallops to the list's first posting at or after a row, and reports whether it is that row's.
func (l *list) seek(rows []uint16, row uint16) bool {
	step := 1
	for ; l.at+step <= l.end && rows[l.at+step-1] < row; step *= 2 {
		l.at += step
	}
	for step /= 2; step > 0; step /= 2 {
		if l.at+step <= l.end && rows[l.at+step-1] < row {
			l.at += step
		}
	}
	return l.at < l.end && rows[l.at] == row
}
