package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

const (
	// indexRows bounds the rows indexed in one call of Index, which the next view must wait for.
	indexRows = 1 << 18
	// An index is made afresh once its region has grown by one row in renewShare. New rows may
	// all lie beyond its bounds, as times do, and they leave its lists in many pieces.
	renewShare = 4
	// entriesPerStep is how many rows are added to lists between two chances to pause.
	entriesPerStep = 512
)

// scalar is the index of one operand over one set of codes, for every row below a number. It is
// immutable, except that later versions append to its lists where it does not look.
type scalar struct {
	test    *filter.Test // of any filter with its operand
	rows    uint32
	sampled uint32 // rows when the bounds were chosen

	// byCell has the marks in the order of the cells, for a search that probes cells.
	byCell *filter.Column
	// lists has the rows by value, for a search that reads all those which pass.
	lists *rabitq.Lists
	// before counts the rows in the lists before each, and then in all.
	before []int32
	// byList has marks in the order of lists. The first are the operand's own, and the rest are
	// those of the operands that filters combine with it.
	byList []listMarks
}

type listMarks struct {
	operand string
	*filter.Column
}

// scalars are the indexes of one set of codes.
type scalars []*scalar

func (s scalars) find(operand string) *scalar {
	for _, x := range s {
		if x.test.Operand == operand {
			return x
		}
	}
	return nil
}

// marksOf returns an operand's marks in the order of x's lists, or nil.
func (x *scalar) marksOf(operand string) *filter.Column {
	for _, marks := range x.byList {
		if marks.operand == operand {
			return marks.Column
		}
	}
	return nil
}

func (s scalars) bytes() (n int64) {
	for _, x := range s {
		n += x.byCell.Bytes() + x.byCell.BoundBytes() + x.lists.Bytes() + int64(4*len(x.before))
		for _, marks := range x.byList {
			n += marks.Bytes()
		}
	}
	return n
}

// specs returns the indexes that s has.
func (s scalars) specs() (specs []indexSpec) {
	for _, x := range s {
		spec := indexSpec{test: x.test}
		for _, marks := range x.byList[1:] {
			spec.combined = append(spec.combined, marks.operand)
		}
		specs = append(specs, spec)
	}
	return specs
}

// Index gives the regions the scalar indexes that are declared or in use, and drops the others.
// It must not race with Advance or Shed for the same regions. It reports whether a later call
// has more to do.
func (s *Shelf) Index(regions ...*Region) (more bool) {
	specs, pacer, total := s.demand.specs(), s.host.newUpkeepPacer(), 0
	ranker := newRanker(&pacer)
	for _, r := range regions {
		r.extendPostings(&pacer)
	}
	// The indexes that are furthest on are finished first.
	progress := func(a, b *Region) int { return b.ranked.count() - a.ranked.count() }
	for _, r := range slices.SortedStableFunc(slices.Values(regions), progress) {
		if total > indexRows {
			return true
		}
		added, done := r.index(specs, ranker)
		total, more = total+added+r.extendCodes(&pacer, true)+r.extendPositions(), more || !done
	}
	return more
}

// index is Index for one region. It returns how many rows it has added to indexes, and whether it has made them all.
func (r *Region) index(specs []indexSpec, ranker *ranker) (added int, done bool) {
	c := r.codes.Load()
	b := indexBuilder{Index: c.Index, columns: &r.columns, pacer: ranker.pacer}
	kept, begun := c.scalars, r.ranked
	r.ranked = nil
	if r.shelf.host.FieldsOnly || !c.CanList(int(r.columns.rows)) {
		specs = nil
	}
	for _, spec := range specs {
		operand := spec.test.Operand
		old := c.scalars.find(operand)
		if old != nil && r.columns.rows <= old.sampled+old.sampled/renewShare && old.test.MaxElements == spec.test.MaxElements {
			continue
		}
		ranks, complete := ranker.rank(spec.test, &r.columns, 0, begun[operand])
		if complete {
			b.ranks.set(operand, ranks)
			kept = slices.DeleteFunc(slices.Clone(kept), func(x *scalar) bool { return x == old })
			continue
		}
		r.ranked.set(operand, ranks)
		if old == nil {
			specs = withoutOperand(specs, operand)
		}
	}
	if b.ranks != nil || !slices.EqualFunc(c.scalars.specs(), specs, indexSpec.equal) {
		r.replaceCodes(c.Index, b.build(specs, kept))
	}
	return b.added, r.ranked == nil
}

// extendIndexes adds the region's newest rows to the scalar indexes that it has. It drops
// those for which that is too much work, and Index makes them again.
func (r *Region) extendIndexes(ranker *ranker) {
	r.extendPostings(ranker.pacer)
	r.extendCodes(ranker.pacer, false)
	r.extendPositions()
	c := r.codes.Load()
	if len(c.scalars) == 0 || c.scalars[0].rows == r.columns.rows {
		return
	}
	b, specs := indexBuilder{Index: c.Index, columns: &r.columns, pacer: ranker.pacer}, c.scalars.specs()
	for _, x := range c.scalars {
		ranks, complete := ranker.rank(x.test, &r.columns, x.rows, nil)
		if complete {
			b.ranks.set(x.test.Operand, ranks)
		} else {
			specs = withoutOperand(specs, x.test.Operand)
		}
	}
	r.replaceCodes(c.Index, b.build(specs, c.scalars))
}

// ranksByOperand holds the ranks of consecutive rows.
type ranksByOperand map[string][]filter.Rank

func (m ranksByOperand) count() (n int) {
	for _, ranks := range m {
		n += len(ranks)
	}
	return n
}

func (m *ranksByOperand) set(operand string, ranks []filter.Rank) {
	if *m == nil {
		*m = ranksByOperand{}
	}
	(*m)[operand] = ranks
}

// indexBuilder makes the scalar indexes of one set of codes.
type indexBuilder struct {
	*rabitq.Index
	columns *columns
	pacer   *pacer
	ranks   ranksByOperand // of all the rows that each index lacks
	added   int            // rows, to any index
}

// build returns indexes of all the rows. It extends those of old that it can, and makes the rest.
func (b *indexBuilder) build(specs []indexSpec, old scalars) (built scalars) {
	if !b.CanList(int(b.columns.rows)) {
		return nil
	}
	for _, spec := range specs {
		x := old.find(spec.test.Operand)
		if x == nil {
			built = append(built, b.create(spec.test))
		} else {
			built = append(built, b.extend(x))
		}
	}
	for i, x := range built {
		previous := old.find(x.test.Operand)
		for _, operand := range specs[i].combined {
			var marks *filter.Column
			if previous != nil {
				marks = previous.marksOf(operand)
			}
			x.byList = append(x.byList, listMarks{operand, b.reorder(built.find(operand).byCell, x, marks)})
		}
	}
	return built
}

// create returns a new index of all the rows.
func (b *indexBuilder) create(test *filter.Test) *scalar {
	ranks, sizes := b.ranks[test.Operand], make([]int, b.Cells())
	for cell := range sizes {
		sizes[cell] = b.Rows(cell)
	}
	if test.OfElements() {
		ranks = b.sampleElements(test)
	}
	x := &scalar{test: test, rows: b.columns.rows, sampled: b.columns.rows, byCell: filter.NewColumn(ranks, sizes)}
	entries := b.markNewRows(x, 0)

	// In order of their marks, the rows that pass a narrow filter share a few blocks of a list.
	entries = sortByMark(entries, x.byCell)
	sizes = make([]int, x.byCell.Lists())
	for _, e := range entries {
		sizes[e.List]++
	}
	x.lists = b.NewLists(len(sizes), len(entries))
	b.addToLists(x, x.byCell.Regroup(sizes), entries)
	return x
}

// extend returns a later version of an index, as yet without the marks of other operands.
func (b *indexBuilder) extend(old *scalar) *scalar {
	x := *old
	x.rows, x.byList = b.columns.rows, old.byList[:1:1]
	if old.rows < x.rows {
		x.byCell = old.byCell.Fork()
		b.addToLists(&x, old.byList[0].Fork(), b.markNewRows(&x, old.rows))
	}
	return &x
}

// markNewRows adds the rows that x.byCell lacks, which are those from first on, and returns their entries.
func (b *indexBuilder) markNewRows(x *scalar, first uint32) []markedEntry {
	if x.test.OfElements() {
		return b.markNewElements(x.byCell, x.test)
	}
	byCell, ranks, missing := x.byCell, b.ranks[x.test.Operand], 0
	for c := range b.Cells() {
		missing += b.Rows(c) - byCell.Rows(c)
	}
	entries := make([]markedEntry, 0, missing)
	for c := range b.Cells() {
		for place, end := byCell.Rows(c), b.Rows(c); place < end; place++ {
			mark := byCell.Mark(ranks[b.Row(c, place)-first])
			byCell.Add(c, mark)
			entries = append(entries, newMarkedEntry(c, place, mark))
			b.pacer.step()
		}
	}
	b.added += missing
	return entries
}

// sortByMark is a counting sort, so the entries of one mark stay in the order of their cells.
func sortByMark(entries []markedEntry, byCell *filter.Column) []markedEntry {
	starts := make([]int32, byCell.Marks()+1)
	for _, e := range entries {
		starts[int(e.mark)+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted := make([]markedEntry, len(entries))
	for _, e := range entries {
		next := &starts[e.mark]
		sorted[*next] = e
		*next++
	}
	return sorted
}

// addToLists adds entries to x's lists and their marks to own, which becomes the first of x.byList.
func (b *indexBuilder) addToLists(x *scalar, own *filter.Column, entries []markedEntry) {
	var step [entriesPerStep]rabitq.Entry
	for some := range slices.Chunk(entries, entriesPerStep) {
		for i, e := range some {
			step[i] = e.Entry
			own.Add(int(e.List), e.mark)
		}
		x.lists.Add(step[:len(some)])
		b.pacer.pause()
	}
	x.setOwnMarks(own)
}

func (x *scalar) setOwnMarks(own *filter.Column) {
	x.byList, x.before = []listMarks{{x.test.Operand, own}}, make([]int32, own.Lists()+1)
	for list := range own.Lists() {
		x.before[list+1] = x.before[list] + int32(own.Rows(list))
	}
}

// carryOver returns the indexes of old, from which b's codes were repacked with only some rows
// kept. It copies marks and short codes, which is several times cheaper than making them.
func (b *indexBuilder) carryOver(old *codes, kept bitmap) (carried scalars) {
	if len(old.scalars) == 0 {
		return nil
	}
	places, cellSizes := make([][]int32, b.Cells()), make([]int, b.Cells()) // a new place, or -1, for each old one
	for c := range places {
		places[c] = make([]int32, old.Rows(c))
		for place := range places[c] {
			places[c][place] = -1
			if kept.has(old.Row(c, place)) {
				places[c][place] = int32(cellSizes[c])
				cellSizes[c]++
			}
		}
	}
	for _, from := range old.scalars {
		x := &scalar{test: from.test, rows: from.rows, sampled: from.sampled, byCell: from.byCell.Regroup(cellSizes)}
		listSizes := make([]int, from.byCell.Lists())
		for c := range places {
			for place := range from.byCell.Rows(c) {
				if places[c][place] >= 0 {
					mark := from.byCell.At(c, place)
					x.byCell.Add(c, mark)
					listSizes[filter.ListOf(mark)]++
				}
			}
		}
		if x.test.OfElements() { // whose byCell has no marks, so its lists are taken to shrink evenly
			rows := listSizes[0]
			for list := range listSizes {
				listSizes[list] = from.byList[0].Rows(list) * rows / max(int(from.rows), 1)
			}
		}
		own, visited := from.byCell.Regroup(listSizes), make([]int, len(listSizes))
		x.lists = from.lists.Repack(b.Index, func(list, cell, place int) (int, bool) {
			b.pacer.step()
			moved := places[cell][place]
			if moved >= 0 {
				own.Add(list, from.byList[0].At(list, visited[list]))
			}
			visited[list]++
			return int(moved), moved >= 0
		})
		x.setOwnMarks(own)
		carried = append(carried, x)
	}
	return b.build(old.scalars.specs(), carried)
}

// reorder returns the marks of byCell in the order of x's lists. It extends old, if that is not
// nil and still has the same bounds.
func (b *indexBuilder) reorder(byCell *filter.Column, x *scalar, old *filter.Column) (marks *filter.Column) {
	own := x.byList[0]
	sizes := make([]int, own.Lists())
	for list := range sizes {
		sizes[list] = own.Rows(list)
	}
	if old != nil && old.SameBounds(byCell) {
		marks = old.Fork()
	} else {
		marks = byCell.Regroup(sizes)
		b.added += int(x.rows) / 8 // since copying a mark is several times cheaper than indexing a row
	}
	for list, size := range sizes {
		for n := marks.Rows(list); n < size; n++ {
			marks.Add(list, byCell.At(x.lists.At(list, n)))
			b.pacer.step()
		}
	}
	return marks
}
