package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
)

// SendTimeLife is how long a client may go on sending one call with the same send time.
// The Node SDK makes four attempts of 15 s.
const SendTimeLife = 65 * time.Second

// Guard keeps a delayed or resent write from undoing what happened after its call was first
// sent. A shard answers Superseded if, after Since, it deleted a key that the write inserts,
// or applied a write with the same Fingerprint. It does the same to an insert if it no
// longer knows what it deleted that long ago. The zero value guards nothing.
type Guard struct {
	// Since is the earliest time, by the shard's log, at which the call may have been sent.
	Since hlc.Timestamp
	// Strict has the write checked however recent Since is. Without it, a write that has been
	// under way only briefly counts as concurrent with the deletes that overtook it.
	Strict bool
	// Fingerprint, unless zero, is a hash of a call whose repetition would do harm that no
	// deleted key reveals: a delete, or an insert with auto IDs. The shard records it, unless
	// the write is both Strict and empty, which only asks whether it has been recorded.
	Fingerprint uint64
	// DryRun only asks for the verdict on an insert of the keys that the write lists as its
	// Deletes. Nothing is applied or recorded.
	DryRun bool
}

// Encode implements codec.Encoder.
func (g *Guard) Encode(w *codec.Writer) {
	w.Uint(uint64(g.Since))
	w.Bool(g.Strict)
	w.Uint(g.Fingerprint)
	w.Bool(g.DryRun)
}

// Decode implements codec.Decoder.
func (g *Guard) Decode(r *codec.Reader) {
	*g = Guard{hlc.Timestamp(r.Uint()), r.Bool(), r.Uint(), r.Bool()}
}
