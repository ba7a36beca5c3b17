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

// Poll is from a gateway.
type Poll struct {
	// Collections are those that the gateway has open.
	Collections []catalog.ID
	// InUse lists the views that its reads are using. The replicas keep those, as they do for long reads of their own.
	InUse []ViewInUse
}

// ViewInUse names one view.
type ViewInUse struct {
	Collection catalog.ID
	Stamp      uint64
}

// Encode implements codec.Encoder.
func (m *Poll) Encode(w *codec.Writer) {
	w.Count(len(m.Collections))
	for _, id := range m.Collections {
		w.Uint(uint64(id))
	}
	w.Count(len(m.InUse))
	for _, v := range m.InUse {
		w.Uint(uint64(v.Collection))
		w.Uint64(v.Stamp)
	}
}

// Decode implements codec.Decoder.
func (m *Poll) Decode(r *codec.Reader) {
	for range r.Count(1) {
		m.Collections = append(m.Collections, catalog.ID(r.Uint()))
	}
	for range r.Count(8) {
		m.InUse = append(m.InUse, ViewInUse{catalog.ID(r.Uint()), r.Uint64()})
	}
}

// Polled answers a Poll. It leaves out the collections that the node has yet to open.
type Polled struct{ Replicas []Replica }

// Replica describes one collection's replica. That of a dropped collection has only its epoch.
type Replica struct {
	Collection catalog.ID
	Status     shardclient.Status
	Views      []readreplica.ViewID // those in which it can finish a read, newest first
}

// Encode implements codec.Encoder.
func (m *Polled) Encode(w *codec.Writer) {
	w.Count(len(m.Replicas))
	for _, replica := range m.Replicas {
		w.Uint(uint64(replica.Collection))
		replica.Status.Encode(w)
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
		for range r.Count(16) {
			replica.Views = append(replica.Views, decodeView(r))
		}
	}
}
