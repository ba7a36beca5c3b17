package sealed

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// pageBytes is about a slice of work.
const pageBytes = 1 << 20

// PageBuffer is the memory for a page's vectors or encoded rows.
type PageBuffer [pageBytes / 4]float32

// Page returns a region's live rows from a cursor onward, as many as make a page.
// They are valid only while the snapshot is, and until room is used again.
func (s *Snapshot) Page(ask protocol.AskPage, room *PageBuffer) (page protocol.Page, err error) {
	id, cursor := ask.Region, ask.Cursor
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
	codes := p.region.pinCodes()
	defer codes.unpin()
	// A page has vectors for all of its rows or for none, so it ends where the records change.
	whole, floatsPerRow := originals.hasVector(first), originals.length(first, first+1)
	if ask.Loan && !whole {
		floatsPerRow += codes.EncodedLen()
	}
	end := min(p.columns.rows, first+uint32(len(room)/floatsPerRow))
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
	var lent *loan
	if ask.Loan {
		lent = &loan{index: codes.Index, first: first, positions: codes.Locate(first, end), room: room[len(buf):]}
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
		var refinement rabitq.Refinement
		if !whole {
			refinement, vec = vec, nil
		}
		if lent != nil {
			if err := lent.add(&page, row, refinement); err != nil {
				return protocol.Page{}, p.region.damage(fmt.Errorf("row %d of %s: %w", row, p.region.file, err))
			}
		} else if !whole {
			page.Hashes = append(page.Hashes, refinement.Hash())
		}
		page.Origins = append(page.Origins, uint64(origin))
		key, attrs := p.columns.row(row)
		page.Rows.Append(schema.Row{Key: key, Vector: vec, Attrs: attrs})
		attrBytes += len(key.Str) + len(attrs)
	}
	if row < p.columns.rows {
		page.Next = uint64(originals.salt)<<32 | uint64(row)
	}
	if ask.Loan && cursor == 0 {
		page.Header, err = p.loanHeader(codes.Index)
	}
	return page, err
}
