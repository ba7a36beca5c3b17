package shard

import (
	"errors"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/transport"
)

// A large insert is staged: its encoding goes into the log in chunks, one in each entry, beside
// whatever else those entries hold. A last entry gives it a timestamp, and only then does it
// apply, so it is as atomic as any other write. No entry, message or sync is therefore large,
// and deletes and ticks commit while it is on its way. See journal/large-inserts.md.

// defaultChunkBytes is how much of a staged insert one entry holds. An insert is staged if it is over two chunks long.
const defaultChunkBytes = maxEntryBytes / 2

// chunk is part of the encoding of a write. Every entry has one, perhaps with no data, while a
// write is being staged. An entry with the zero chunk ends the staging, whether or not it applies
// the write, which is how a new leader discards what its predecessor had begun.
type chunk struct {
	total, offset int
	data          []byte
}

// Encode implements codec.Encoder.
func (c *chunk) Encode(w *codec.Writer) {
	w.Count(c.total)
	if c.total > 0 {
		w.Count(c.offset)
		w.Bytes(c.data)
	}
}

// Decode implements codec.Decoder.
func (c *chunk) Decode(r *codec.Reader) {
	total := r.Uint()
	if total > transport.MaxBody {
		r.Fail("a staged write is too large")
	} else if total > 0 {
		*c = chunk{total: int(total), offset: int(r.Uint()), data: r.Bytes()}
	}
}

// staging is the leader's progress with the one insert that it is staging, which stays in the queue.
type staging struct {
	attempt  *protocol.Attempt // nil if there is none
	proposed int
}

func (s *staging) complete() bool { return s.proposed == len(s.attempt.Encoded) }

func (s *staging) remaining() int {
	if s.attempt == nil {
		return 0
	}
	return len(s.attempt.Encoded) - s.proposed
}

// next returns the chunk for the next entry. It has data only if the log has room for inserts.
func (s *staging) next(room bool, chunkBytes int) chunk {
	if s.attempt == nil {
		return chunk{}
	}
	c := chunk{total: len(s.attempt.Encoded), offset: s.proposed}
	if room {
		s.proposed = min(c.total, c.offset+chunkBytes)
		c.data = s.attempt.Encoded[c.offset:s.proposed]
	}
	return c
}

// large reports whether s is an insert that must be staged if it is to apply. A write that deletes
// is never staged, so each delete can be read from a single entry.
func (l *leader) large(s *submission) bool {
	return len(s.Encoded) > 2*l.ChunkBytes && s.inserts() && len(s.Write.Deletes) == 0
}

// needsStaging reports whether s is a large insert that is likely to apply at about t.
func (l *leader) needsStaging(s *submission, t hlc.Timestamp) bool {
	return l.large(s) && l.ids[s.ID] == 0 && !l.expired(s.Attempt, t) && !l.overfull() && s.size <= l.budget.reported
}

// Staging reports whether the entries applied so far hold part of an insert that has not applied yet.
func (r *Replica) Staging() bool { return r.staged != nil }

// unstage fills in the write of e that earlier entries hold, if any, and then keeps e's chunk.
func (s *state) unstage(e *entry) error {
	for i := range e.writes {
		if !e.writes[i].staged {
			continue
		}
		var w schema.Write
		if err := codec.Unmarshal(s.staged, &w); err != nil {
			return err
		}
		e.writes[i].Write = w
	}
	switch c := e.chunk; {
	case c.total == 0:
		s.staged = nil
	case c.offset == 0:
		s.staged = append(make([]byte, 0, c.total), c.data...)
	case c.offset == len(s.staged):
		s.staged = append(s.staged, c.data...)
	default:
		return errors.New("a chunk of a staged write is out of order")
	}
	return nil
}
