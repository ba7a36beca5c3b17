package growing

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Under IP a row that is much longer than the rest beats the query's neighbours from far away. So a search
// also considers the longest rows whatever their cells, as it does on the sealed side. See cell/long.go.

const maxLongRows = 128

// longRow is an index in Cells.rows, with the row's cell and its squared length.
type longRow struct {
	row    int32
	cell   schema.Tag
	square float32
}

func (x *Cells) noteLength(shard int, row longRow) {
	list := x.longest[shard]
	if len(list) == maxLongRows && !(row.square > list[maxLongRows-1].square) {
		return
	}
	at, _ := slices.BinarySearchFunc(list, row, func(a, b longRow) int { return cmp.Compare(b.square, a.square) })
	x.longest = slices.Clone(x.longest)
	x.longest[shard] = slices.Concat(list[:at], []longRow{row}, list[at:min(len(list), maxLongRows-1)])
}

// addLongRows ranks the longest rows under IP, except for those in the cells that have been walked.
func (r *ranking) addLongRows(walked []schema.Tag) {
	if r.q.Metric != vector.IP {
		return
	}
	for _, list := range r.longest {
		for _, long := range list {
			f := r.rows[long.row]
			c := r.extents.chunks.extent(f.extent).code(int(f.place), codeBytes(len(r.query.padded)))
			if !(r.query.lowerBound(c) > r.bound) && !slices.Contains(walked, long.cell) {
				r.add(c, 1)
			}
		}
	}
}
