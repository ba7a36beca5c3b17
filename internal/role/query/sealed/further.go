package sealed

import (
	"cmp"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/fieldsearch"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// A region is a neighbourhood of the vector that places rows, so the neighbours of a further dense vector
// can be anywhere. A search of one therefore passes over every row, but over its RaBitQ code in place of the
// vector, and scores only the best few exactly. A region gets such codes once the field has been searched.

// denseField says how a further dense vector is encoded.
type denseField struct {
	attr, dim int
	precision schema.Precision
	metric    vector.Metric
}

// read fills dst with a row's vector, or returns false if that is null.
func (f denseField) read(dst []float32, c *columns, row uint32) bool {
	_, attrs := c.row(row)
	packed := schema.Attr(attrs, f.attr).Bytes
	if len(packed) != f.dim*f.precision.Size() {
		return false
	}
	f.precision.Unpack(dst[:f.dim], packed)
	return true
}

// denseCodes has the codes of a region's rows before end. The index may have later ones too.
type denseCodes struct {
	index     *rabitq.Index // nil while every row is null; it stays open as long as the region does
	centroids []float32
	end       uint32
}

const (
	// minCodedRows is the size of region below which codes would save only microseconds.
	minCodedRows = 1024
	// Every cell is scanned, so the cells only shorten the residuals. A few dozen, from a sample, are enough.
	codeSampleRows, codeSampleRowsPerCell = 2048, 64
)

// wantCodes records that a field has been searched, and reports whether that is news.
func (d *demand) wantCodes(f denseField) (isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Contains(d.dense, f) {
		return false
	}
	d.dense = append(slices.DeleteFunc(slices.Clone(d.dense), func(old denseField) bool { return old.attr == f.attr }), f)
	return true
}

func (d *demand) denseFields() []denseField {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.dense
}

// extendCodes encodes the further vectors of the region's newest rows, and returns how many rows that took.
// It begins on a field only if create is set. Only the region's writer may call it.
func (r *Region) extendCodes(pacer *pacer, create bool) (added int) {
	for _, f := range r.shelf.demand.denseFields() {
		indexes := r.fieldIndexes()
		codes := indexes.dense[f]
		if codes.end == r.columns.rows || r.columns.rows < minCodedRows || codes.end == 0 && !create {
			continue
		}
		added += int(r.columns.rows - codes.end)
		codes.extend(f, &r.columns, pacer)
		indexes.dense = with(indexes.dense, f, codes)
		r.fields.Store(&indexes)
	}
	return added
}

func (x *denseCodes) extend(f denseField, c *columns, pacer *pacer) {
	vec, placed := make([]float32, f.dim), make([]float32, f.dim)
	var rows []uint32
	for ; x.end < c.rows; x.end++ {
		if f.read(vec, c, x.end) {
			rows = append(rows, x.end)
		}
		pacer.step()
	}
	if len(rows) == 0 {
		return
	}
	if x.index == nil {
		var sample []float32
		for i := 0; i < len(rows); i += len(rows)/codeSampleRows + 1 {
			f.read(vec, c, rows[i])
			sample = append(sample, vec...)
		}
		x.centroids, _ = ivf.Partition(sample, f.dim, ivf.Options{Metric: f.metric, RowsPerCell: codeSampleRowsPerCell})
		x.index = rabitq.New(f.metric, f.dim, x.centroids)
	}
	byCell, distances := make([][]uint32, x.index.Cells()), make([]float32, x.index.Cells())
	for _, row := range rows {
		f.read(vec, c, row)
		f.metric.Place(placed, vec)
		vector.L2.Distances(distances, placed, x.centroids)
		cell := slices.Index(distances, slices.Min(distances))
		byCell[cell] = append(byCell[cell], row)
		pacer.step()
	}
	for cell, rows := range byCell {
		for _, row := range rows {
			f.read(vec, c, row)
			x.index.Add(cell, row, vec)
			pacer.step()
		}
	}
}

var codeSearchers = sync.Pool{New: func() any { return new(rabitq.Searcher) }}

// searchCodes gives a search of a further dense vector the rows that the codes rank best, and all those that have no codes.
func (r *Reader) searchCodes(search *fieldsearch.Search) (err error) {
	f := denseField{r.q.Field.Attr, len(r.q.Vector), r.q.Field.Precision, r.q.Metric}
	if r.shelf.demand.wantCodes(f) && r.shelf.IndexWanted != nil {
		r.shelf.IndexWanted()
	}
	searcher := codeSearchers.Get().(*rabitq.Searcher)
	defer codeSearchers.Put(searcher)
	searcher.Reset(r.q.Vector, f.metric, r.q.Limit)
	var scanned []*source
	var hits []rabitq.Hit
	for _, s := range r.sources[:r.asked] {
		part, codes := (*fieldPart)(s), s.region.fieldIndexes().dense[f]
		if codes.index != nil {
			scanned = append(scanned, s)
			searcher.Scan(codes.index, r.firstCells(codes.index.Cells()), func(row uint32) bool { return row < codes.end && s.matches(row) })
			hits, err = searcher.Finish(func(source int, row uint32, dst []float32) error {
				f.read(dst, &scanned[source].columns, row)
				return nil
			})
		}
		search.Score(part, part.Visible().Between(int(codes.end), int(s.columns.rows)))
		if err := cmp.Or(err, r.meter.Check()); err != nil {
			return err
		}
	}
	for _, hit := range hits {
		search.Score((*fieldPart)(scanned[hit.Source]), slices.Values([]int{int(hit.Row)}))
	}
	return nil
}
