// Package cellmap turns a view into a map of its cells, for the gateways that
// route queries and the index nodes that route rows.
//
// Invariant: every region of the view is either in the table or a stray, so a
// search that visits its routed cells and all strays overlooks no region.
package cellmap

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Atlas is the cells of some regions. It is immutable.
type Atlas struct {
	Table *ivf.Table
	// Regions holds the ID that each ivf.Probe's Region stands for. They rise.
	Regions []view.RegionID
	// Strays are the regions whose cells were drawn for another metric, and those that are damaged or overgrown.
	// Nothing is routed to them, and a search must visit each of them whole.
	Strays []view.RegionID
	// Damaged has the base files of the strays whose cells cannot be read, sorted.
	Damaged []string

	metric      vector.Metric
	usualLength float32  // of a row under IP, or zero if it is unknown
	entries     []*entry // by position in the table
	places      places   // every growing row is looked up here, at each view
}

// Tag names the cell that a probe of the table found.
func (a *Atlas) Tag(p ivf.Probe) schema.Tag {
	return schema.Tag{Region: uint32(a.Regions[p.Region]), Cell: p.Cell}
}

// Find is the inverse of Tag. It reports false if the cell is not in the table.
func (a *Atlas) Find(tag schema.Tag) (ivf.Probe, bool) {
	p := a.places.find(view.RegionID(tag.Region))
	return ivf.Probe{Region: int(p.position), Cell: tag.Cell}, tag.Cell < p.cells
}

// Locate returns a region's position in the table and its number of cells, which is 0 if the
// region is not in the table.
func (a *Atlas) Locate(id view.RegionID) (position, cells int) {
	p := a.places.find(id)
	return int(p.position), int(p.cells)
}

// Middle returns the mean of a region's centres, which lie end to end. The table
// looks for a vector's cells only in the regions whose middles are nearest to it.
func Middle(centres []float32, dim int) []float32 {
	mean := make([]float32, dim)
	if cells := len(centres) / dim; cells > 0 {
		vector.Mean(mean, cells, func(i int) []float32 { return centres[i*dim:][:dim] })
	}
	return mean
}

// LongLength returns the length above which a row may beat a query's neighbours from any cell.
// It is infinite unless the metric is IP and the regions have their view.Lengths.
func (a *Atlas) LongLength() float32 {
	if a.usualLength == 0 {
		return float32(math.Inf(1))
	}
	return view.LongRatio * a.usualLength
}

// usualLength returns the median of the usual lengths that are known, or zero.
func usualLength(regions []view.Region) float32 {
	var lengths []float32
	for i := range regions {
		if l := regions[i].Lengths; l.Known() {
			lengths = append(lengths, l.Usual)
		}
	}
	if len(lengths) == 0 {
		return 0
	}
	slices.Sort(lengths)
	return lengths[len(lengths)/2]
}

// MiddleOf returns the Middle of the region at a position in the table.
func (a *Atlas) MiddleOf(position int) []float32 { return a.entries[position].middle }

// nearerLimit is several times as many regions as any caller of Nearer cares about, which makes up
// for the table ranking them only roughly.
const nearerLimit = 16

// Nearer returns how many regions have their middle within a squared distance of a point.
// It stops counting at about nearerLimit. The table must have a cell.
func (a *Atlas) Nearer(point []float32, distance float32) (regions int) {
	for _, r := range a.Table.NearestRegions(point, nearerLimit, nil) {
		if vector.SquaredL2(point, a.entries[r].middle) < distance {
			regions++
		}
	}
	return regions
}
