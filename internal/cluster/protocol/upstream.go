package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The calls that index nodes serve to gateways, where those are too many to read the object store themselves.
var (
	// ViewDiffMethod returns a view.Diff.
	ViewDiffMethod = download[AskViewDiff](KindViewDiff)
	// BaseHeadMethod returns a base file up to the end of its centroids. It ignores the offset and the size.
	BaseHeadMethod = download[AskRange](KindBaseHead)
)

// AskViewDiff names two published views.
type AskViewDiff struct {
	Collection catalog.ID
	From, To   view.Number
}

// Encode implements codec.Encoder.
func (m *AskViewDiff) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Uint(uint64(m.From))
	w.Uint(uint64(m.To))
}

// Decode implements codec.Decoder.
func (m *AskViewDiff) Decode(r *codec.Reader) {
	m.Collection, m.From, m.To = catalog.ID(r.Uint()), view.Number(r.Uint()), view.Number(r.Uint())
}
