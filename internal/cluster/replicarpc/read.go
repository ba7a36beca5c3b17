package replicarpc

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// Read is a query that the replica's node answers whole. serving.Query documents its fields.
type Read struct {
	Freshness shardclient.Freshness
	Recall    float32
	Requests  []read.Request
	// Paged says that it is a page of an iterator, whose Snapshot is zero for the first.
	Paged    bool
	Snapshot hlc.Timestamp
	// Room is the size beyond which the results are not sent.
	Room int64
}

// Encode implements codec.Encoder.
func (m *Read) Encode(w *codec.Writer) {
	encodeFreshness(w, m.Freshness)
	w.Float32(m.Recall)
	w.Bool(m.Paged)
	w.Uint(uint64(m.Snapshot))
	w.Int(m.Room)
	w.Count(len(m.Requests))
	for i, request := range m.Requests {
		// The vectors of one call share a filter, which may be large.
		sameFilter := i > 0 && request.Filter == m.Requests[0].Filter
		w.Bool(sameFilter)
		if sameFilter {
			request.Filter = nil
		}
		request.Encode(w)
	}
}

// Decode implements codec.Decoder.
func (m *Read) Decode(r *codec.Reader) {
	*m = Read{Freshness: decodeFreshness(r), Recall: r.Float32(), Paged: r.Bool(), Snapshot: hlc.Timestamp(r.Uint()), Room: r.Int()}
	m.Requests = make([]read.Request, r.Count(16))
	for i := range m.Requests {
		sameFilter := r.Bool()
		m.Requests[i].Decode(r)
		if sameFilter {
			m.Requests[i].Filter = m.Requests[0].Filter
		}
	}
}

// Answer answers a Read. reader.Answer documents its fields.
type Answer struct {
	Snapshot, Token hlc.Timestamp
	// Size is that of the results. If it is over Read.Room, they are left out.
	Size    int64
	Results []read.Result
}

// Encode implements codec.Encoder.
func (m *Answer) Encode(w *codec.Writer) {
	w.Uint64(uint64(m.Snapshot))
	w.Uint64(uint64(m.Token))
	w.Int(m.Size)
	w.Count(len(m.Results))
	for i := range m.Results {
		m.Results[i].Encode(w)
	}
}

// Decode implements codec.Decoder.
func (m *Answer) Decode(r *codec.Reader) {
	*m = Answer{Snapshot: hlc.Timestamp(r.Uint64()), Token: hlc.Timestamp(r.Uint64()), Size: r.Int(), Results: make([]read.Result, r.Count(3))}
	for i := range m.Results {
		m.Results[i].Decode(r)
	}
}
