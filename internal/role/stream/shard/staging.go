package shard

import (
	"errors"
	"strings"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A large insert is staged: its encoding goes into the log in chunks, one in each entry, beside
// whatever else those entries hold. A last entry gives it a timestamp, and only then does it
// apply, so it is as atomic as any other write. No entry, message or sync is therefore large,
// and deletes and ticks commit while it is on its way. See journal/log/large-inserts.md.

// A large delete is staged too. Its cost is in decoding its keys, so its chunks hold whole keys,
// which replicas decode as they come, and only maxUncommittedKeyChunks are on their way at once.
const keyChunkBytes, maxUncommittedKeyChunks = 1 << 20, 2

// defaultChunkBytes is how much of a staged insert one entry holds. An insert is staged if it is over two chunks long.
const defaultChunkBytes = maxEntryBytes / 2

// chunk is part of the encoding of a write. Every entry has one, perhaps with no data, while a
// write is being staged. An entry with the zero chunk ends the staging, whether or not it applies
// the write, which is how a new leader discards what its predecessor had begun.
type chunk struct {
	total, offset int
	data          []byte
	// The chunk of a delete has keys in place of data, and total and offset count keys.
	deletes bool
	keys    []schema.Key
}

// Encode implements codec.Encoder.
func (c *chunk) Encode(w *codec.Writer) {
	w.Count(c.total)
	if c.total > 0 {
		w.Count(c.offset)
		w.Bytes(c.data)
		w.Bool(c.deletes)
		schema.EncodeKeys(w, c.keys)
	}
}

// Decode implements codec.Decoder.
func (c *chunk) Decode(r *codec.Reader) {
	total := r.Uint()
	if total > transport.MaxBody {
		r.Fail("a staged write is too large")
	} else if total > 0 {
		*c = chunk{total: int(total), offset: int(r.Uint()), data: r.Bytes(), deletes: r.Bool(), keys: schema.DecodeKeys(r)}
	}
}

// staging is the leader's progress with the one write that it is staging, which stays in the queue.
type staging struct {
	attempt  *protocol.Attempt // nil if there is none
	proposed int
}

func (s *staging) deletes() bool { return s.attempt != nil && len(s.attempt.Write.Deletes) > 0 }

func (s *staging) complete() bool {
	if s.deletes() {
		return s.proposed == len(s.attempt.Write.Deletes)
	}
	return s.proposed == len(s.attempt.Encoded)
}

// remaining returns the bytes of inserts that are still to be proposed.
func (s *staging) remaining() int {
	if s.attempt == nil || s.deletes() {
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

// nextKeys is next for a delete.
func (s *staging) nextKeys(room bool) chunk {
	keys := s.attempt.Write.Deletes
	c := chunk{total: len(keys), offset: s.proposed, deletes: true}
	for size := 0; room && size < keyChunkBytes && s.proposed < len(keys); s.proposed++ {
		one := schema.Write{Deletes: keys[s.proposed : s.proposed+1]}
		size += one.Size()
	}
	c.keys = keys[c.offset:s.proposed]
	return c
}

// roomForKeys reports whether the next entry may hold a chunk of a delete.
func (l *leader) roomForKeys() bool {
	uncommitted := 0
	for i := range l.proposals {
		if l.proposals[i].hasKeyChunk {
			uncommitted++
		}
	}
	return uncommitted < maxUncommittedKeyChunks
}

// largeDelete reports whether s only deletes, and has more keys than a chunk holds.
func (s *submission) largeDelete() bool {
	return s.size > keyChunkBytes && !s.inserts() && len(s.Write.Deletes) > 0 && !s.Condition.Set() && !s.Guard.DryRun &&
		!s.Guard.AuditOnly && s.BanMode != protocol.DeleteBanned
}

// large reports whether s must be staged if it is to apply.
func (l *leader) large(s *submission) bool {
	return s.largeDelete() || len(s.Encoded) > 2*l.ChunkBytes && s.inserts() && len(s.Write.Deletes) == 0
}

// needsStaging reports whether s is a large write that is likely to apply at about t.
func (l *leader) needsStaging(s *submission, t hlc.Timestamp) bool {
	return l.large(s) && l.timeOf(s.ID) == 0 && !l.expired(s.Attempt, t) && l.roomForDeletes(s.Attempt) &&
		(s.largeDelete() || !l.overfull() && s.size <= l.budget.reported && !l.bans.incomplete)
}

// beginStaging chooses the next write to be staged, if any may be. Staging is serial, so gateways take
// turns, each with its oldest write. In order of arrival, the backlog of one that has just resumed
// from a pause would delay the large writes of all the others.
func (l *leader) beginStaging(openToInserts bool, t hlc.Timestamp) {
	var next *submission
	for i := range l.queue.large {
		s := &l.queue.large[i]
		if next != nil && s.gateway.lastStaged >= next.gateway.lastStaged {
			continue
		}
		if l.needsStaging(s, t) && (s.largeDelete() || openToInserts && l.fits(s.size)) {
			next = s
		}
	}
	if next != nil {
		l.staging = staging{attempt: next.Attempt}
		next.gateway.lastStaged = t
	}
}

// stagingBacklog reports whether another large write waits behind the one being staged. A pause
// between chunks would then delay every one of them, so only maxUncommittedInserts sets the pace.
func (l *leader) stagingBacklog() bool { return len(l.queue.large) > 1 }

// Staging reports whether the entries applied so far hold part of a write that has not applied yet.
func (s *state) Staging() bool { return s.staged != nil || s.stagedKeys != nil }

// without returns w less the rows and deletes of some keys.
func without(w schema.Write, keys []schema.Key) schema.Write {
	if len(keys) == 0 {
		return w
	}
	dropped := make(map[schema.Key]bool, len(keys))
	for _, key := range keys {
		dropped[key] = true
	}
	kept, _ := partition(&w, func(key schema.Key) bool { return !dropped[key] })
	return kept
}

// unstage fills in the write of e that earlier entries hold, if any, and then keeps e's chunk.
func (s *state) unstage(e *entry) error {
	for i := range e.writes {
		if !e.writes[i].staged {
			continue
		}
		if s.stagedKeys != nil {
			e.writes[i].Deletes = s.stagedKeys
			continue
		}
		var w schema.Write
		if s.staged == nil {
			return errors.New("a staged write has no chunks")
		}
		encoded := s.staged.String()
		if err := codec.UnmarshalInPlace(unsafe.Slice(unsafe.StringData(encoded), len(encoded)), &w); err != nil {
			return err
		}
		if amendment := e.writes[i].amendment; amendment != nil {
			e.writes[i].Write = amendment.applyTo(w)
		} else {
			e.writes[i].Write = without(w, e.writes[i].skipped)
		}
		e.writes[i].dateListings()
	}
	switch c := e.chunk; {
	case c.total == 0:
		s.staged, s.stagedKeys = nil, nil
	case c.deletes && c.offset == 0:
		s.staged, s.stagedKeys = nil, append(make([]schema.Key, 0, c.total), c.keys...)
	case c.deletes && c.offset == len(s.stagedKeys):
		s.stagedKeys = append(s.stagedKeys, c.keys...)
	case c.offset == 0:
		s.staged, s.stagedKeys = new(strings.Builder), nil
		s.staged.Grow(c.total)
		s.staged.Write(c.data)
	case !c.deletes && s.staged != nil && c.offset == s.staged.Len():
		s.staged.Write(c.data)
	default:
		return errors.New("a chunk of a staged write is out of order")
	}
	return nil
}
