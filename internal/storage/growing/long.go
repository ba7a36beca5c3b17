package growing

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Under IP a row that is much longer than the rest beats the query's neighbours from far away. So a search
// also considers the longest rows whatever their cells, as it does on the sealed side. See rabitq/long.go.

// maxLongRows of each shard are considered even if they are of the usual length, which an older view does not record.
const maxLongRows = 128

// MeasuringTagger is a Tagger that knows how long its view's rows are.
type MeasuringTagger interface {
	Tagger
	// LongLength returns the length above which a row is long, or infinity.
	LongLength() float32
}

// longSquareOf returns the squared length above which every search considers a row.
func longSquareOf(tagger Tagger) float32 {
	if m, ok := tagger.(MeasuringTagger); ok {
		return m.LongLength() * m.LongLength()
	}
	return float32(math.Inf(1))
}

func maySearchByProduct(tagger Tagger) bool {
	listing, ok := tagger.(ListingTagger)
	return !ok || listing.Metric() == vector.IP
}

// longRow is an index in Cells.rows, with the row's cell and its squared length.
type longRow struct {
	row    int32
	cell   schema.Tag
	square float32
}

func (x *Cells) noteLength(shard int, row longRow) {
	if row.square > x.longSquare {
		x.long = append(x.long, row)
		return
	}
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
	r.addListed(r.long, walked)
	for _, list := range r.longest {
		r.addListed(list, walked)
	}
}

func (r *ranking) addListed(list []longRow, walked []schema.Tag) {
	// No product exceeds that of the two lengths. The margin is for rounding.
	needed := 0.99 * float64(min(r.bound, 0)) * float64(min(r.bound, 0)) / float64(vector.Dot(r.q.Vector, r.q.Vector))
	for _, long := range list {
		if float64(long.square) < needed {
			continue
		}
		f := r.rows[long.row]
		c := r.extents.chunks.extent(f.extent).code(int(f.place), codeBytes(len(r.query.padded)))
		if !(r.query.lowerBound(c) > r.bound) && !slices.Contains(walked, long.cell) {
			r.add(c, 1)
		}
	}
}
