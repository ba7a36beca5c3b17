package replicarpc

import "github.com/parcelbright/tidewater/internal/base/codec"

// Samples is the part of a poll, and of its answer, in which gateways pass recall samples to one another through a replica.
type Samples struct {
	// Next numbers the first of the replica's samples that the gateway lacks, before the call or after it.
	Next    uint64
	Samples [][]byte // see recall.Calibrator.Export
}

// Encode implements codec.Encoder.
func (m *Samples) Encode(w *codec.Writer) {
	w.Uint(m.Next)
	w.Count(len(m.Samples))
	for _, s := range m.Samples {
		w.Bytes(s)
	}
}

// Decode implements codec.Decoder.
func (m *Samples) Decode(r *codec.Reader) {
	m.Next = r.Uint()
	for range r.Count(1) {
		m.Samples = append(m.Samples, r.Bytes())
	}
}
