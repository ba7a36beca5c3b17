package protocol

import "github.com/parcelbright/tidewater/internal/base/codec"

// AskRange asks the node that wrote a file for some of it. The reply is those bytes.
type AskRange struct {
	File         string
	Offset, Size uint64
}

// Encode implements codec.Encoder.
func (m *AskRange) Encode(w *codec.Writer) {
	w.Text(m.File)
	w.Uint(m.Offset)
	w.Uint(m.Size)
}

// Decode implements codec.Decoder.
func (m *AskRange) Decode(r *codec.Reader) { *m = AskRange{r.Text(), r.Uint(), r.Uint()} }
