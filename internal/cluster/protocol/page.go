package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// AskPage asks a query node for some of the rows that a region has live in one view.
type AskPage struct {
	Collection catalog.ID
	Stamp      uint64 // of the view
	Region     view.RegionID
	Cursor     uint64 // zero at first, and then the same node's last Page.Next
	Loan       bool   // asks for what a new owner needs, which is more than a compaction does
}

// Page answers an AskPage.
type Page struct {
	// Rows has no vectors if the node keeps none for them. A loan then has Encoded in their
	// place, and any other page has Hashes.
	Rows    schema.Rows
	Hashes  []vector.Digest // the vector.Hash of each row
	Encoded []float32       // the rabitq.EncodedRow of each row, end to end
	Origins []uint64        // the segment.Origin of each row
	Next    uint64          // zero after the last page

	Cells  []uint32    // of each row, in a loan
	Header *LoanHeader // in the first page of a loan
	// Urgent says that the lender has the region's only copy, and more searches than it can answer. It needs compat.Retained.
	Urgent bool
}

const tagUrgent codec.Tag = 1

// LoanHeader describes a lent region as a whole.
type LoanHeader struct {
	Metric vector.Metric // that the codes are for
	// These are the fields of rabitq.Centroids.
	Centroids, Origin []float32
	Checksum          uint32
	// Dead counts the rows in the region's files that no page has.
	Dead int
}

// Encode implements codec.Encoder.
func (m *AskPage) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Uint64(m.Stamp)
	w.Uint(uint64(m.Region))
	w.Uint64(m.Cursor)
	w.Bool(m.Loan)
}

// Decode implements codec.Decoder.
func (m *AskPage) Decode(r *codec.Reader) {
	*m = AskPage{catalog.ID(r.Uint()), r.Uint64(), view.RegionID(r.Uint()), r.Uint64(), r.Bool()}
}

// Encode implements codec.Encoder.
func (m *Page) Encode(w *codec.Writer) {
	w.Uint64(m.Next)
	hasVectors := len(m.Rows.Vectors) > 0
	w.Bool(hasVectors)
	if hasVectors {
		m.Rows.Encode(w)
	} else {
		w.Count(m.Rows.Len())
		for i, key := range m.Rows.Keys {
			key.Encode(w)
			w.Bytes(m.Rows.Attrs[i])
		}
	}
	w.Count(len(m.Hashes))
	for _, hash := range m.Hashes {
		hash.Encode(w)
	}
	w.Floats(m.Encoded)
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
	w.Bool(m.Header != nil)
	if h := m.Header; h != nil {
		w.Uint(uint64(h.Metric))
		w.Floats(h.Centroids)
		w.Floats(h.Origin)
		w.Uint32(h.Checksum)
		w.Uint(uint64(h.Dead))
	}
	if m.Urgent {
		w.Extension(tagUrgent, func() {})
	}
}

// Decode implements codec.Decoder.
func (m *Page) Decode(r *codec.Reader) {
	*m = Page{Next: r.Uint64()}
	hasVectors := r.Bool()
	if hasVectors {
		m.Rows.Decode(r)
	} else {
		n := r.Count(2)
		m.Rows = schema.Rows{Keys: make([]schema.Key, n), Attrs: make([][]byte, n)}
		for i := range n {
			m.Rows.Keys[i].Decode(r)
			m.Rows.Attrs[i] = r.Bytes()
		}
	}
	m.Hashes = make([]vector.Digest, r.Count(16))
	for i := range m.Hashes {
		m.Hashes[i].Decode(r)
	}
	m.Encoded = r.Floats()
	m.Origins = make([]uint64, r.Count(1))
	var last uint64
	for i := range m.Origins {
		last += uint64(r.Int())
		m.Origins[i] = last
	}
	if n := m.Rows.Len(); !hasVectors && (len(m.Origins) != n || len(m.Encoded) == 0 && len(m.Hashes) != n) {
		r.Fail("a row has neither a vector nor the means to find it")
	}
	m.Cells = make([]uint32, r.Count(1))
	for i := range m.Cells {
		m.Cells[i] = uint32(r.Uint())
	}
	if r.Bool() {
		m.Header = &LoanHeader{vector.Metric(r.Uint()), r.Floats(), r.Floats(), r.Uint32(), int(r.Uint())}
	}
	r.TrailingExtensions(func(tag codec.Tag) bool {
		m.Urgent = m.Urgent || tag == tagUrgent
		return tag == tagUrgent
	})
}
