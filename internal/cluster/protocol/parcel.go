package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// AskParcel asks an index node for a delta's changed keys, and some regions' sections.
type AskParcel struct {
	Delta   view.Delta // only its file and size are sent
	Regions []view.RegionID
}

// Encode implements codec.Encoder.
func (m *AskParcel) Encode(w *codec.Writer) {
	w.Text(m.Delta.File)
	w.Uint32(uint32(m.Delta.Bytes))
	w.Count(len(m.Regions))
	for _, id := range m.Regions {
		w.Uint32(uint32(id))
	}
}

// Decode implements codec.Decoder.
func (m *AskParcel) Decode(r *codec.Reader) {
	*m = AskParcel{view.Delta{File: r.Text(), Bytes: int(r.Uint32())}, make([]view.RegionID, r.Count(4))}
	for i := range m.Regions {
		m.Regions[i] = view.RegionID(r.Uint32())
	}
}
