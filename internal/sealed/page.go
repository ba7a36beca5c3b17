package sealed

import (
	"github.com/parcelbright/tidewater/internal/cell"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/view"
)

// pageBytes is about a slice of work.
const pageBytes = 1 << 20

// PageBuffer is the memory for a page's vectors.
type PageBuffer [pageBytes / 4]float32

// Page returns a region's live rows from a cursor onward, as many as make a page.
// They are valid only while the snapshot is, and until room is used again.
func (s *Snapshot) Page(id view.RegionID, cursor uint64, room *PageBuffer) (page protocol.Page, err error) {
	if !s.Serves(id) {
		return page, notLoaded(id)
	}
	// A cursor is a row and the file's salt: a region that is loaded afresh may
	// number its rows differently.
	p := s.byID[id]
	originals, first := p.region.originals, uint32(cursor)
	if cursor != 0 && (uint32(cursor>>32) != originals.salt || first >= p.columns.rows) {
		return page, failure.NotServed.Errorf("region %d has been loaded again since the last page", id)
	}
	// A page has either vectors or hashes, so it ends where the records change.
	whole := originals.hasVector(first)
	end := min(p.columns.rows, first+uint32(len(room)/originals.length(first, first+1)))
	if whole {
		end = min(end, originals.firstRefined.Load())
	}
	buf := room[:originals.length(first, end)]
	if cursor != 0 { // A small region is not worth a turn.
		s.shelf.host.awaitTurn()
	}
	if err := originals.read(first, buf); err != nil {
		return page, p.region.damage(err)
	}
	// Each vector moves down, over what has been verified.
	page.Rows = schema.Rows{Keys: make([]schema.Key, 0, end-first), Vectors: buf[:0], Attrs: make([][]byte, 0, end-first)}
	row := first
	for attrBytes := 0; row < end && attrBytes < pageBytes; row++ {
		if !p.live.has(row) {
			continue
		}
		vec, origin, err := originals.verify(first, row, buf)
		if err != nil {
			return protocol.Page{}, p.region.damage(err)
		}
		if !whole {
			page.Hashes, vec = append(page.Hashes, cell.Refinement(vec).Hash()), nil
		}
		page.Origins = append(page.Origins, uint64(origin))
		key, attrs := p.columns.row(row)
		page.Rows.Append(schema.Row{Key: key, Vector: vec, Attrs: attrs})
		attrBytes += len(key.Str) + len(attrs)
	}
	if row < p.columns.rows {
		page.Next = uint64(originals.salt)<<32 | uint64(row)
	}
	return page, nil
}
