package replicarpc

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// PollMethod asks a node about its replicas. A stream node that is polled starts to run them, if it does not already.
var PollMethod = protocol.Binary[Poll, Polled](protocol.KindPollReplica, transport.Fast)

// Poll is from a gateway, about the collections that it has open.
type Poll struct{ Collections []Use }

// Use describes a gateway's use of one collection.
type Use struct {
	Collection catalog.ID
	// Stamps names the views that its reads are using. The replica keeps those, as it does for long reads of its own.
	Stamps  []uint64
	Samples Samples
}

// Encode implements codec.Encoder.
func (m *Poll) Encode(w *codec.Writer) {
	w.Count(len(m.Collections))
	for _, use := range m.Collections {
		w.Uint(uint64(use.Collection))
		w.Count(len(use.Stamps))
		for _, stamp := range use.Stamps {
			w.Uint64(stamp)
		}
		use.Samples.Encode(w)
	}
}

// Decode implements codec.Decoder.
func (m *Poll) Decode(r *codec.Reader) {
	m.Collections = make([]Use, r.Count(4))
	for i := range m.Collections {
		use := &m.Collections[i]
		use.Collection = catalog.ID(r.Uint())
		for range r.Count(8) {
			use.Stamps = append(use.Stamps, r.Uint64())
		}
		use.Samples.Decode(r)
	}
}

// Polled answers a Poll. It leaves out the collections that the node has yet to open.
type Polled struct{ Replicas []Replica }

// Replica describes one collection's replica. That of a dropped collection has only its epoch.
type Replica struct {
	Collection catalog.ID
	Status     shardclient.Status
	Views      []readreplica.ViewID // those in which it can finish a read, newest first
	Samples    Samples
}

// Encode implements codec.Encoder.
func (m *Polled) Encode(w *codec.Writer) {
	w.Count(len(m.Replicas))
	for _, replica := range m.Replicas {
		w.Uint(uint64(replica.Collection))
		replica.Status.Encode(w)
		replica.Samples.Encode(w)
		w.Count(len(replica.Views))
		for _, v := range replica.Views {
			encodeView(w, v)
		}
	}
}

// Decode implements codec.Decoder.
func (m *Polled) Decode(r *codec.Reader) {
	m.Replicas = make([]Replica, r.Count(8))
	for i := range m.Replicas {
		replica := &m.Replicas[i]
		replica.Collection = catalog.ID(r.Uint())
		replica.Status.Decode(r)
		replica.Samples.Decode(r)
		for range r.Count(16) {
			replica.Views = append(replica.Views, decodeView(r))
		}
	}
}
