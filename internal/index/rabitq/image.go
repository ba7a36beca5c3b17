package rabitq

// Format numbers the meaning of Centroids, of a row's codes and of a Refinement. Raise it whenever one of those
// changes. A query node then discards the codes on its disk, and encodes its rows again.
const Format = 1

// CodesBytes returns the length of one row's codes.
func (x *Index) CodesBytes() int { return x.codesBytes() }

// LastCodes returns the codes of the newest row of a cell, which the caller must not change.
func (x *Index) LastCodes(cell int) []byte {
	runs := x.cells[cell].runs()
	return x.codes(x.record(runs[len(runs)-1], x.Rows(cell)-1))
}

// AddCodes is Add for the codes of a row from an index with the same centroids.
func (x *Index) AddCodes(cell int, row uint32, codes []byte) {
	r, block, lane := x.nextPlace(cell)
	copy(x.codes(r), codes)
	r.row = row
	x.finishAdding(cell, r, block, lane)
}
