package sealed

import "github.com/parcelbright/tidewater/internal/data/vector"

// A look in the page cache that misses may start a read of the disk. So a Reader then declines the next uncachedBackoff.
const uncachedBackoff = 32

// cachedRecord is a rabitq.ReadCached.
func (r *Reader) cachedRecord(source int, row uint32) (record []float32, refined bool) {
	if r.declining > 0 {
		r.declining--
		return nil, false
	}
	region := r.scanned[source].region
	r.floats = vector.Resize(r.floats, region.originals.length(row, row+1))
	if !region.originals.readCached(row, r.floats) {
		r.declining = uncachedBackoff
		return nil, false
	}
	record, _, err := region.originals.verify(row, row, r.floats)
	if err != nil {
		_ = region.damage(err) // That has it loaded again, and this search can do without the record.
		return nil, false
	}
	return record, !region.originals.hasVector(row)
}
