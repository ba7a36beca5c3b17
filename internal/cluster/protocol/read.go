package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// ReadSealed asks a query node about some regions, exactly as they are in one
// view. A node that lacks any of them fails at once with failure.NotServed.
type ReadSealed struct {
	Collection catalog.ID
	Stamp      uint64 // of the view
	Regions    []RegionCells
	Request    read.Request
	// Room, unless zero, is the Size beyond which the result is failure.TooLarge.
	Room int64
	// Timeout, unless zero, is how much longer the client will wait.
	Timeout time.Duration
}

// RegionCells names a region, and the cells of it that an approximate search is to search,
// without repeats. No cells means all of them. Under a filter the node may search the
// whole region instead, if so few rows pass that this is cheaper, and then says so in
// read.Result.Complete. Otherwise it is for the asker to widen a search that finds too little.
type RegionCells struct {
	ID    view.RegionID
	Cells []uint32
	// IfCheap, if it is not zero, comes with no cells. It asks for the whole region if that costs
	// no more than probing about so many cells, and otherwise for nothing. A node may go by the
	// sum over all such regions of a read.
	IfCheap uint32
}

// Encode implements codec.Encoder.
func (m *ReadSealed) Encode(w *codec.Writer) {
	m.EncodeWith(w, len(m.Regions), func(i int) RegionCells { return m.Regions[i] })
}

// EncodeWith is Encode for a caller that has the regions in another form. It ignores m.Regions.
func (m *ReadSealed) EncodeWith(w *codec.Writer, regions int, regionAt func(int) RegionCells) {
	w.Uint(uint64(m.Collection))
	w.Uint64(m.Stamp)
	w.Count(regions)
	for i := range regions {
		region := regionAt(i)
		w.Uint(uint64(region.ID))
		w.Uint(uint64(region.IfCheap))
		w.Count(len(region.Cells))
		buf := w.Buf // A local variable stays in registers.
		for _, cell := range region.Cells {
			buf = binary.AppendUvarint(buf, uint64(cell))
		}
		w.Buf = buf
	}
	m.Request.Encode(w)
	w.Int(m.Room)
	w.Int(int64(m.Timeout))
}

// Decode implements codec.Decoder. It reuses the memory of m.Regions.
func (m *ReadSealed) Decode(r *codec.Reader) {
	m.Collection, m.Stamp = catalog.ID(r.Uint()), r.Uint64()
	n := r.Count(2)
	m.Regions = slices.Grow(m.Regions[:0], n)[:n]
	for i := range m.Regions {
		region := &m.Regions[i]
		region.ID, region.IfCheap, region.Cells = view.RegionID(r.Uint()), uint32(r.Uint()), region.Cells[:0]
		region.Cells = r.AppendUints(region.Cells)
	}
	m.Request.Decode(r)
	m.Room, m.Timeout = r.Int(), time.Duration(r.Int())
}
