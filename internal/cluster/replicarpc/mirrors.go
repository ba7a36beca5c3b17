package replicarpc

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// These are the other questions that only a node with mirrors can answer.

// TakeAutoIDs asks for some consecutive auto IDs.
type TakeAutoIDs struct {
	Shard int
	Count int64
}

// Encode implements codec.Encoder.
func (m *TakeAutoIDs) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Shard))
	w.Int(m.Count)
}

// Decode implements codec.Decoder.
func (m *TakeAutoIDs) Decode(r *codec.Reader) {
	m.Shard, m.Count = int(r.Uint()), r.Int()
}

// AutoIDs answers TakeAutoIDs, with a time at which no row of the shard had any of them.
type AutoIDs struct {
	First int64
	Free  hlc.Timestamp
}

// Encode implements codec.Encoder.
func (m *AutoIDs) Encode(w *codec.Writer) {
	w.Int(m.First)
	w.Uint(uint64(m.Free))
}

// Decode implements codec.Decoder.
func (m *AutoIDs) Decode(r *codec.Reader) {
	m.First, m.Free = r.Int(), hlc.Timestamp(r.Uint())
}

// AskChanges asks for the writes after some time.
type AskChanges struct {
	After       hlc.Timestamp
	DeletesOnly bool
}

// Encode implements codec.Encoder.
func (m *AskChanges) Encode(w *codec.Writer) {
	w.Uint(uint64(m.After))
	w.Bool(m.DeletesOnly)
}

// Decode implements codec.Decoder.
func (m *AskChanges) Decode(r *codec.Reader) {
	m.After, m.DeletesOnly = hlc.Timestamp(r.Uint()), r.Bool()
}

// Changes is the writes of a collection in (After, Through]. Of their rows, only the keys are sent.
type Changes struct {
	After, Through hlc.Timestamp
	Changes        []*growing.Change
}

// Encode implements codec.Encoder.
func (m *Changes) Encode(w *codec.Writer) {
	w.Uint(uint64(m.After))
	w.Uint(uint64(m.Through))
	w.Count(len(m.Changes))
	for _, c := range m.Changes {
		w.Uint64(uint64(c.Time))
		schema.EncodeKeys(w, c.Deletes)
		schema.EncodeKeys(w, c.Rows.Keys)
		ban.Encode(w, c.Bans)
	}
	growing.EncodeCauses(w, m.Changes)
}

// Decode implements codec.Decoder.
func (m *Changes) Decode(r *codec.Reader) {
	m.After, m.Through = hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint())
	for range r.Count(8) {
		c := &growing.Change{Time: hlc.Timestamp(r.Uint64())}
		c.Deletes, c.Rows.Keys, c.Bans = schema.DecodeKeys(r), schema.DecodeKeys(r), ban.Decode(r)
		m.Changes = append(m.Changes, c)
	}
	growing.DecodeCauses(r, m.Changes)
}

// UnsealedRows counts the rows that were written and deleted above the frontier.
type UnsealedRows struct {
	Written, Deleted int
}

// Encode implements codec.Encoder.
func (m *UnsealedRows) Encode(w *codec.Writer) {
	w.Int(int64(m.Written))
	w.Int(int64(m.Deleted))
}

// Decode implements codec.Decoder.
func (m *UnsealedRows) Decode(r *codec.Reader) {
	m.Written, m.Deleted = int(r.Int()), int(r.Int())
}

// UnsealedBans lists the bans and lifts that the mirrors hold.
type UnsealedBans struct {
	Records []ban.Record
}

// Encode implements codec.Encoder.
func (m *UnsealedBans) Encode(w *codec.Writer) {
	ban.Encode(w, m.Records)
}

// Decode implements codec.Decoder.
func (m *UnsealedBans) Decode(r *codec.Reader) {
	m.Records = ban.Decode(r)
}
