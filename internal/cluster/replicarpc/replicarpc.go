// Package replicarpc has the messages between a gateway and the read replicas on other nodes.
//
// Invariant: an error in a Reply is the replica's answer, and another replica would do no better. A call
// that fails in the transport, as it does if the node has no replica of the collection, may be put to another.
package replicarpc

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Message is the body of a call or of a reply.
type Message interface {
	codec.Encoder
	codec.Decoder
}

// Call is any call about one collection. Body must be set before it is decoded.
type Call struct {
	Collection catalog.ID
	// Timeout, unless zero, is how much longer the client will wait.
	Timeout time.Duration
	Body    Message
}

// Encode implements codec.Encoder.
func (m *Call) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Int(int64(m.Timeout))
	m.Body.Encode(w)
}

// Decode implements codec.Decoder.
func (m *Call) Decode(r *codec.Reader) {
	m.Collection, m.Timeout = catalog.ID(r.Uint()), time.Duration(r.Int())
	m.Body.Decode(r)
}

// Reply answers a Call. Body must be set before it is decoded, and is not sent with an error.
type Reply struct {
	// Epoch is the collection's, read after the work was done.
	Epoch catalog.Epoch
	Err   error
	Body  Message
}

// Encode implements codec.Encoder.
func (m *Reply) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Epoch))
	shardclient.EncodeError(w, m.Err)
	if m.Err == nil {
		m.Body.Encode(w)
	}
}

// Decode implements codec.Decoder.
func (m *Reply) Decode(r *codec.Reader) {
	m.Epoch, m.Err = catalog.Epoch(r.Uint()), shardclient.DecodeError(r)
	if m.Err == nil {
		m.Body.Decode(r)
	}
}

// None is a body with nothing in it.
type None struct{}

// Encode implements codec.Encoder.
func (*None) Encode(*codec.Writer) {}

// Decode implements codec.Decoder.
func (*None) Decode(*codec.Reader) {}

func encodeFreshness(w *codec.Writer, f shardclient.Freshness) {
	w.Byte(byte(f.Level))
	w.Int(int64(f.Bound))
	w.Uint(uint64(f.Token))
}

func decodeFreshness(r *codec.Reader) shardclient.Freshness {
	return shardclient.Freshness{Level: shardclient.Level(r.Byte()), Bound: time.Duration(r.Int()), Token: hlc.Timestamp(r.Uint())}
}

func encodeView(w *codec.Writer, v readreplica.ViewID) {
	w.Uint64(v.Stamp)
	w.Uint64(uint64(v.Frontier))
	w.Byte(byte(v.Metric))
}

func decodeView(r *codec.Reader) readreplica.ViewID {
	return readreplica.ViewID{Stamp: r.Uint64(), Frontier: hlc.Timestamp(r.Uint64()), Metric: vector.Metric(r.Byte())}
}
