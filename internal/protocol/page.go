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
}

// Page answers an AskPage.
type Page struct {
	Rows schema.Rows
	Next uint64 // zero after the last page
}

// Encode implements codec.Encoder.
func (m *AskPage) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Uint64(m.Stamp)
	w.Uint(uint64(m.Region))
	w.Uint64(m.Cursor)
}

// Decode implements codec.Decoder.
func (m *AskPage) Decode(r *codec.Reader) {
	*m = AskPage{catalog.ID(r.Uint()), r.Uint64(), view.RegionID(r.Uint()), r.Uint64()}
}

// Encode implements codec.Encoder.
func (m *Page) Encode(w *codec.Writer) {
	w.Uint64(m.Next)
	m.Rows.Encode(w)
}

// Decode implements codec.Decoder.
func (m *Page) Decode(r *codec.Reader) {
	m.Next = r.Uint64()
	m.Rows.Decode(r)
}
