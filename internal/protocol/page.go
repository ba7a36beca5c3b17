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
	Rows schema.Rows
	Next uint64 // zero after the last page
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
	m.Rows.Encode(w)
	w.Count(len(m.Cells))
	for _, cell := range m.Cells {
		w.Uint(uint64(cell))
	}
	w.Uint(uint64(m.Dead))
}

// Decode implements codec.Decoder.
func (m *Page) Decode(r *codec.Reader) {
	m.Next = r.Uint64()
	m.Rows.Decode(r)
	m.Cells = make([]uint32, r.Count(1))
	for i := range m.Cells {
		m.Cells[i] = uint32(r.Uint())
	}
	m.Dead = int(r.Uint())
}
