package protocol

import (
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/view"
)

// AskPage asks a query node for some of the rows that a region has live in one view.
type AskPage struct {
	Collection catalog.ID
	Stamp      uint64 // of the view
	Region     view.RegionID
	Cursor     uint64 // zero at first, and then the same node's last Page.Next
	Cells      bool   // asks for the page's Cells and Dead
}

// Page answers an AskPage.
type Page struct {
	// Rows has no vectors if the node keeps none for them. Hashes then has the vector.Hash of each.
	Rows    schema.Rows
	Hashes  []uint64
	Origins []uint64 // the segment.Origin of each row
	Next    uint64   // zero after the last page
	// Cells has the cell of each row, of all the pages. Dead counts the rows in the
	// region's files that no page has.
	Cells []uint32
	Dead  int
}

// Encode implements codec.Encoder.
func (m *AskPage) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Uint64(m.Stamp)
	w.Uint(uint64(m.Region))
	w.Uint64(m.Cursor)
	w.Bool(m.Cells)
}

// Decode implements codec.Decoder.
func (m *AskPage) Decode(r *codec.Reader) {
	*m = AskPage{catalog.ID(r.Uint()), r.Uint64(), view.RegionID(r.Uint()), r.Uint64(), r.Bool()}
}

// Encode implements codec.Encoder.
func (m *Page) Encode(w *codec.Writer) {
	w.Uint64(m.Next)
	w.Count(len(m.Hashes))
	for i, hash := range m.Hashes {
		w.Uint64(hash)
		m.Rows.Keys[i].Encode(w)
		w.Bytes(m.Rows.Attrs[i])
	}
	if len(m.Hashes) == 0 {
		m.Rows.Encode(w)
	}
	// Neighbouring rows have equal or close origins, so the steps between them are short.
	w.Count(len(m.Origins))
	var last uint64
	for _, origin := range m.Origins {
		w.Int(int64(origin - last))
		last = origin
	}
	w.Count(len(m.Cells))
	for _, cell := range m.Cells {
		w.Uint(uint64(cell))
	}
	w.Uint(uint64(m.Dead))
}

// Decode implements codec.Decoder.
func (m *Page) Decode(r *codec.Reader) {
	m.Next = r.Uint64()
	m.Hashes = make([]uint64, r.Count(8))
	m.Rows = schema.Rows{Keys: make([]schema.Key, len(m.Hashes)), Attrs: make([][]byte, len(m.Hashes))}
	for i := range m.Hashes {
		m.Hashes[i] = r.Uint64()
		m.Rows.Keys[i].Decode(r)
		m.Rows.Attrs[i] = r.Bytes()
	}
	if len(m.Hashes) == 0 {
		m.Rows.Decode(r)
	}
	m.Origins = make([]uint64, r.Count(1))
	var last uint64
	for i := range m.Origins {
		last += uint64(r.Int())
		m.Origins[i] = last
	}
	if len(m.Origins) < len(m.Hashes) {
		r.Fail("a row has neither a vector nor an origin")
	}
	m.Cells = make([]uint32, r.Count(1))
	for i := range m.Cells {
		m.Cells[i] = uint32(r.Uint())
	}
	m.Dead = int(r.Uint())
}
