package planner

import "github.com/parcelbright/tidewater/internal/index/ivf"

// Every gateway and index node keeps all the centroids of a collection in memory. Once those would pass
// maxCentroidBytes, cells grow in place of their number. With what the regions themselves need, 4 billion
// rows of 768 dimensions then take under 4 GB. journal/search/larger-cells.md has what that costs a search.
const maxCentroidBytes = 2_600_000_000

// minCellsPerRegion keeps a full region divisible.
const minCellsPerRegion = 8

// cellRowsFor returns the mean size of a new cell in a collection of so many rows.
func (p Policy) cellRowsFor(rows int64, dim int) int {
	needed := int(rows * int64(ivf.BytesPerCell(dim)) / maxCentroidBytes)
	return max(p.cellRows(), min(needed, p.regionRows()/minCellsPerRegion))
}

func (e *env) cellRows() int {
	return e.policy.cellRowsFor(e.view.StoredRows(), e.collection.Schema.Dim)
}
