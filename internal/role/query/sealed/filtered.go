package sealed

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// A filtered search has two ways to search a region. It can probe the cells that the read names,
// and test their rows by marks. Or it can scan the lists that hold the rows which pass a test,
// and that searches the whole region. Costs are counted in entries of lists; the measurements
// behind them are in journal/search/filter-layout.md.
const (
	// cellCost is the cost of probing a cell. It is set above the true figure, because a search
	// that goes on for another round has no more to do in a region whose lists it has scanned.
	cellCost = 1000
	// cheapLists is the cost up to which lists are scanned though the read names no cell.
	cheapLists = 2000
)

const (
	// flushCells and flushEntries keep what sifting has loaded in the cache until it is scanned.
	flushCells   = 256
	flushEntries = 1 << 16
	// siftAhead is how many cells, or regions' lists, the prefetches run ahead.
	siftAhead = 3
	// A search of whole regions takes no chances on short codes up to thoroughCost, which is
	// enough for a small collection. That care multiplies the reranks, for under 1% of recall.
	thoroughCost = 1 << 16
	// fewUnindexed is how many raw vectors cost less to read than the codes of a region do.
	fewUnindexed = 16
	// A quick Reader scans, and matches row by row, about 5 ms worth.
	quickCost    = 1 << 22
	quickMatches = 1 << 16
)

// Under a broad filter, nearly every row that the marks let through passes. The search is then
// optimistic: it matches only the rows of its result, and is repeated if one of those fails.
const (
	// The marks of a range let through about one row in 30,000 that fails. So if one row in
	// optimisticShare passes for each row asked for, under 2% of searches are repeated.
	optimisticShare = 500
	// Marks can be much coarser than that, as for values above all those that the index was made
	// from. So after a repeat, a Reader lets optimisticBackoff such searches match as they go.
	optimisticBackoff = 16
)

// filtering is the working memory of a read that uses the scalar indexes.
type filtering struct {
	cells   []sourceCell // to probe
	listed  []*source    // whose lists are to be scanned
	picked  []uint64     // scratch for pickMatches
	matches int          // rows tested against the filter itself

	optimistic bool // the searcher does not match rows
	backoff    int  // how many more searches must not be optimistic; it outlasts the read
}

// sourceCell is a cell of one of Reader.scanned.
type sourceCell struct{ source, cell uint32 }

// indexes is what one read uses of a region's scalar indexes.
type indexes struct {
	sifter filter.Sifter
	byCell []*filter.Column // for each test of the sieve; nil where there is no index
	// driver is the index of the required test that the fewest rows pass, or nil if no required
	// test has one. The fields below it are set only if it is not nil.
	driver  *scalar
	test    int
	entries int // in the driver's lists that may have rows which pass
	// These are set by openLists.
	lists  []filter.List
	byList []*filter.Column // like byCell, in the order of the driver's lists
}

func (x *indexes) forget() {
	clear(x.byCell)
	clear(x.byList)
	x.driver = nil
}

// openIndexes pins the codes of the read's sources, and finds the best way into each. It takes
// one step for all the sources before the next, so that their cache misses overlap.
func (r *Reader) openIndexes() {
	sieve, sources := r.q.Filter.Sieve(), r.sources[:r.asked]
	if r.shelf.demand.note(sieve) && r.shelf.IndexWanted != nil {
		r.shelf.IndexWanted()
	}
	for _, s := range sources {
		s.codes = s.region.pinCodes()
	}
	for _, s := range sources {
		s.byCell = s.byCell[:0]
		for _, test := range sieve.Tests {
			var column *filter.Column
			if x := s.codes.scalars.find(test.Operand); x != nil {
				column = x.byCell
			}
			s.byCell = append(s.byCell, column)
		}
	}
	for level := range filter.BoundLevels {
		for _, s := range sources {
			for i, column := range s.byCell {
				column.PrefetchBounds(sieve.Tests[i], level)
			}
		}
	}
	for _, s := range sources {
		s.sifter.Reset(sieve, s.byCell)
	}
	for _, s := range sources {
		s.chooseDriver(sieve)
	}
}

func (s *source) chooseDriver(sieve *filter.Sieve) {
	for _, test := range sieve.Required {
		x := s.codes.scalars.find(sieve.Tests[test].Operand)
		if x == nil {
			continue
		}
		entries := s.sifter.Listed(test, x.before)
		if s.driver == nil || entries < s.entries {
			s.driver, s.test, s.entries = x, test, entries
		}
	}
}

// openLists prepares to read the driver's lists.
func (s *source) openLists(sieve *filter.Sieve) {
	s.lists, s.byList = s.sifter.AppendLists(s.lists[:0], s.test), s.byList[:0]
	for _, test := range sieve.Tests {
		s.byList = append(s.byList, s.driver.marksOf(test.Operand))
	}
	first := s.lists[0].Number
	s.driver.lists.PrefetchHeader(first)
	for _, column := range s.byList {
		column.PrefetchGroup(first)
	}
}

// filtered searches the rows that pass, in the cells that the read names or in their whole regions.
func (r *Reader) filtered() error {
	w := &r.filtering
	r.openIndexes()
	w.cells, w.listed = w.cells[:0], w.listed[:0]
	w.optimistic = r.marksNearlyDecide()
	if w.optimistic && w.backoff > 0 {
		w.optimistic, w.backoff = false, w.backoff-1
	}
	takeOffers := r.offersAreCheap()
	for _, s := range r.sources[:r.asked] {
		if err := r.plan(s, takeOffers); err != nil {
			return err
		}
	}
	cost := len(w.cells) * cellCost
	for _, s := range w.listed {
		cost += s.entries
	}
	if !r.Patient && cost > quickCost {
		return ErrSlow
	}
	probed := len(r.scanned)
	hits, err := r.runPlan(cost)
	if err == nil && w.optimistic && !r.allPass(hits) {
		w.optimistic, w.backoff = false, optimisticBackoff
		r.resetSearcher()
		r.scanned = r.scanned[:probed]
		for _, s := range r.scanned {
			r.searcher.Scan(s.codes.Index, nil, s.matches)
		}
		hits, err = r.runPlan(cost)
	}
	if err == nil {
		r.offerHits(hits)
	}
	return err
}

// marksNearlyDecide reports whether the rows of a result found by marks alone are likely to pass.
func (r *Reader) marksNearlyDecide() bool {
	listed, rows := 0, 0
	for _, s := range r.sources[:r.asked] {
		if s.driver == nil || slices.Contains(s.byCell, nil) {
			return false
		}
		listed, rows = listed+s.entries, rows+s.count
	}
	return r.q.Filter.Sieve().Complete && listed*optimisticShare >= rows*r.q.Limit
}

// allPass matches some rows against the filter. It takes one step towards the attributes of all
// of them before the next, so that their cache misses overlap.
func (r *Reader) allPass(hits []rabitq.Hit) bool {
	for _, hit := range hits {
		r.scanned[hit.Source].columns.prefetchStart(hit.Row)
	}
	for _, hit := range hits {
		r.scanned[hit.Source].columns.prefetchRecord(hit.Row)
	}
	return !slices.ContainsFunc(hits, func(hit rabitq.Hit) bool { return !r.scanned[hit.Source].matches(hit.Row) })
}

// runPlan searches the cells and the lists that were planned, which have some cost in all.
func (r *Reader) runPlan(cost int) ([]rabitq.Hit, error) {
	w := &r.filtering
	if cost <= thoroughCost && slices.ContainsFunc(r.sources[:r.asked], (*source).askedWhole) {
		r.searcher.Insist()
	}
	// The first region is likely to be the nearest, and its rows to rule out most others.
	steps := [...]func() error{r.probeCells, r.scanLists}
	if len(w.listed) > 0 && w.listed[0] == r.sources[0] {
		slices.Reverse(steps[:])
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	if err := r.pickCopies(); err != nil {
		return nil, err
	}
	return r.searcher.Finish(r.original)
}

func (s *source) askedWhole() bool { return len(s.cells) == 0 && s.ifCheap == 0 }

// offersAreCheap reports whether the regions that are to be searched only if that is cheap are
// cheap taken together. A filter that goes with the vector leaves some of them rich and most empty.
func (r *Reader) offersAreCheap() bool {
	balance := 0
	for _, s := range r.sources[:r.asked] {
		if s.ifCheap > 0 && s.driver != nil {
			balance += cheapLists + int(s.ifCheap)*cellCost - s.entries
		}
	}
	return balance >= 0
}

// plan chooses the cheaper way to search a source.
func (r *Reader) plan(s *source, takeOffer bool) error {
	w := &r.filtering
	if s.region.metric != r.q.Metric {
		if s.ifCheap > 0 {
			return nil
		}
		return r.scanWhole(s)
	}
	var cells []uint32
	if s.ifCheap == 0 {
		var err error
		cells, err = r.cellsOf(s)
		if err != nil {
			return err
		}
		r.countProbes(s, len(cells))
	}
	if s.driver != nil && (s.entries <= cheapLists+len(cells)*cellCost || s.ifCheap > 0 && takeOffer) {
		r.complete = append(r.complete, uint32(s.id))
		if s.entries > 0 {
			s.openLists(r.q.Filter.Sieve())
			w.listed = append(w.listed, s)
		}
		return nil
	}
	if r.q.Filter.TextPlan() != nil && r.pickMatches(s, cells) {
		return r.meter.Err()
	}
	if s.askedWhole() && !s.indexed() {
		done, err := r.searchByAttributes(s)
		if done || err != nil {
			return err
		}
	}
	if len(cells) == 0 {
		return nil
	}
	cells = r.setAsideUniform(s, cells)
	source := r.addToSearch(s)
	for _, cell := range cells {
		s.codes.PrefetchCell(int(cell))
		for _, column := range s.byCell {
			column.PrefetchGroup(int(cell))
		}
		w.cells = append(w.cells, sourceCell{uint32(source), cell})
	}
	return nil
}

// searchByAttributes begins the search of a whole region for a filter that no index helps with.
// It tests the rows in the order of their attributes, which is cheaper than visiting their codes.
// If hardly any pass it scores those from their raw vectors, and reports that it is done.
func (r *Reader) searchByAttributes(s *source) (done bool, err error) {
	if !r.Patient {
		return false, nil
	}
	kept, n := make(bitmap, len(s.visible)), 0
	for row := range s.visible.all() {
		if r.passes(s, row) {
			kept.add(row)
			n++
		}
		if n > fewUnindexed {
			return false, nil
		}
	}
	s.visible, s.private = kept, true
	return true, r.scan(s)
}

func (s *source) indexed() bool {
	return slices.ContainsFunc(s.byCell, func(c *filter.Column) bool { return c != nil })
}

// addToSearch returns the number by which the searcher will know a source. Marks only rule rows
// out, so unless the search is optimistic, the searcher matches each row that is near enough to
// be kept.
func (r *Reader) addToSearch(s *source) int {
	accept := s.matches
	if r.filtering.optimistic {
		accept = s.shows
	}
	r.searcher.Scan(s.codes.Index, nil, accept)
	r.scanned = append(r.scanned, s)
	return len(r.scanned) - 1
}

// probeCells searches the rows that may pass in the cells that were planned.
func (r *Reader) probeCells() error {
	for i, c := range r.filtering.cells {
		s, first := r.scanned[c.source], i == 0 || r.filtering.cells[i-1].source != c.source
		if r.q.LongRows && first && len(s.cells) > 0 {
			r.searcher.PickLongRows(int(c.source), s.cells, s.matches)
		}
	}
	for cells := range slices.Chunk(r.filtering.cells, flushCells) {
		for i := -siftAhead; i < len(cells); i++ {
			if i+siftAhead < len(cells) {
				next := cells[i+siftAhead]
				for _, column := range r.scanned[next.source].byCell {
					column.PrefetchMarks(int(next.cell))
				}
			}
			if i < 0 {
				continue
			}
			source, cell := int(cells[i].source), int(cells[i].cell)
			places, n := r.scanned[source].siftCell(cell)
			if n > 0 {
				r.searcher.Pick(source, cell, places, n)
			}
		}
		if err := r.flush(); err != nil {
			return err
		}
	}
	return nil
}

// siftCell returns the set of the places in a cell whose rows may pass, and its size. The cell
// may have more rows than the indexes do, but the read's view shows none of those.
func (s *source) siftCell(cell int) (places []uint32, n int) {
	rows := s.codes.Rows(cell)
	for _, column := range s.byCell {
		if column != nil {
			rows = column.Rows(cell)
		}
	}
	return s.sifter.Sift(s.byCell, cell, rows)
}

// scanLists searches the rows that may pass in the lists that were planned.
func (r *Reader) scanLists() error {
	listed, pending := r.filtering.listed, 0
	for i := -siftAhead; i < len(listed); i++ {
		if i+siftAhead < len(listed) {
			listed[i+siftAhead].prefetchLists()
		}
		if i < 0 {
			continue
		}
		s, source := listed[i], -1
		var seen bitmap
		if r.q.Filter.Sieve().Tests[s.test].MayRepeatRows() {
			seen = make(bitmap, len(s.visible))
		}
		for _, list := range s.lists {
			set, n := s.sifter.SiftList(s.byList, s.test, list)
			if seen != nil && n > 0 {
				set, n = s.dropRepeats(list.Number, set, n, seen)
			}
			if n == 0 {
				continue
			}
			if source < 0 {
				source = r.addToSearch(s)
			}
			r.searcher.PickList(source, s.driver.lists, list.Number, s.byList[s.test].Rows(list.Number), set)
		}
		pending += s.entries
		if pending > flushEntries || i == len(listed)-1 {
			if err := r.flush(); err != nil {
				return err
			}
			pending = 0
		}
	}
	return nil
}

func (s *source) prefetchLists() {
	for _, list := range s.lists {
		s.driver.lists.Prefetch(list.Number)
		for test, column := range s.byList {
			if test != s.test || !list.Covered() {
				column.PrefetchMarks(list.Number)
			}
		}
	}
}

// flush does the work that the searcher has put off, and decides whether the read goes on.
func (r *Reader) flush() error {
	r.searcher.Flush()
	return r.checkMatches()
}

// checkMatches decides whether a read goes on after it has matched more rows against its filter.
func (r *Reader) checkMatches() error {
	if !r.Patient && r.filtering.matches > quickMatches {
		return ErrSlow
	}
	return r.meter.Check()
}

// narrow hides the rows of a source that its indexes rule out, if that may be most of them.
func (r *Reader) narrow(s *source) {
	fewListed := s.driver != nil && s.entries*siftedShare < s.count
	if !s.indexed() || s.driver != nil && !fewListed && len(s.byCell) == 1 {
		return
	}
	kept := make(bitmap, len(s.visible))
	keep := func(cell, place int) {
		if row := s.codes.Row(cell, place); s.visible.has(row) {
			kept.add(row)
		}
		r.step()
	}
	switch {
	case fewListed && s.entries == 0:
	case fewListed:
		s.openLists(r.q.Filter.Sieve())
		for _, list := range s.lists {
			set, n := s.sifter.SiftList(s.byList, s.test, list)
			eachIn(set, n, func(i int) { keep(s.driver.lists.At(list.Number, i)) })
		}
	default:
		for cell := range s.codes.Cells() {
			set, n := s.siftCell(cell)
			eachIn(set, n, func(place int) { keep(cell, place) })
		}
	}
	s.visible, s.private = kept, true
}

// eachIn calls f with each member of a set of size n. A nil set has the first n numbers.
func eachIn(set []uint32, n int, f func(i int)) {
	if set == nil {
		for i := range n {
			f(i)
		}
	}
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			f(32*i + bits.TrailingZeros32(word))
		}
	}
}
