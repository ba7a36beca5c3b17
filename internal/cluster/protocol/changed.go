package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// KeyPosition is a place among the keys that a mirror's changes name: after every change up to
// Through, and after the first Skip keys of the next. A change's deletes come before its rows.
type KeyPosition struct {
	Through hlc.Timestamp
	Skip    int
}

// AskChangedKeys asks a gateway for the next keys in a mirror that one of its reads has named.
type AskChangedKeys struct {
	Mirror uint64
	From   KeyPosition
}

// ChangedKeys answers an AskChangedKeys with a page of bounded size.
type ChangedKeys struct {
	Runs []KeyRun
	Next KeyPosition
}

// KeyRun is some keys that one change wrote, or some that it deleted.
type KeyRun struct {
	Time    hlc.Timestamp
	Deleted bool
	Keys    []schema.Key
}

func (p KeyPosition) encode(w *codec.Writer) {
	w.Uint64(uint64(p.Through))
	w.Uint32(uint32(p.Skip))
}

func decodeKeyPosition(r *codec.Reader) KeyPosition {
	return KeyPosition{hlc.Timestamp(r.Uint64()), int(r.Uint32())}
}

// Encode implements codec.Encoder.
func (m *AskChangedKeys) Encode(w *codec.Writer) {
	w.Uint64(m.Mirror)
	m.From.encode(w)
}

// Decode implements codec.Decoder.
func (m *AskChangedKeys) Decode(r *codec.Reader) {
	*m = AskChangedKeys{r.Uint64(), decodeKeyPosition(r)}
}

// Encode implements codec.Encoder.
func (m *ChangedKeys) Encode(w *codec.Writer) {
	w.Count(len(m.Runs))
	for _, run := range m.Runs {
		w.Uint64(uint64(run.Time))
		w.Bool(run.Deleted)
		schema.EncodeKeys(w, run.Keys)
	}
	m.Next.encode(w)
}

// Decode implements codec.Decoder.
func (m *ChangedKeys) Decode(r *codec.Reader) {
	m.Runs = make([]KeyRun, r.Count(10))
	for i := range m.Runs {
		m.Runs[i] = KeyRun{hlc.Timestamp(r.Uint64()), r.Bool(), schema.DecodeKeys(r)}
	}
	m.Next = decodeKeyPosition(r)
}
