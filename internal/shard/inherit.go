package shard

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

// inheritance is what a new log must know of the old logs that had some of its keys, so that a
// write which is resent after a reshard neither applies twice nor undoes a delete.
type inheritance struct {
	retries         inheritedRetries
	forgottenExpiry hlc.Timestamp
	// tombstones has only the tail of each old table, as a Raft snapshot does.
	tombstones tombstones
}

// inheritedRetry says that an old log applied its part of a write. Another old log may have refused
// its own part, so the record speaks only for the keys in one range.
type inheritedRetry struct {
	retry
	keys schema.KeyRange
}

type inheritedRetries []inheritedRetry

// inheritanceFor returns what a closed log passes to one successor, given the keys of each.
func (m *memory) inheritanceFor(own, successor schema.KeyRange) *inheritance {
	if !own.Overlaps(successor) {
		return &inheritance{}
	}
	in := &inheritance{forgottenExpiry: m.forgottenExpiry, tombstones: tombstones{tail: m.tombstones.tail, tailFloor: m.tombstones.tailFloor}}
	for _, x := range m.inherited {
		if x.keys.Overlaps(successor) {
			in.retries = append(in.retries, x)
		}
	}
	for _, x := range m.retries {
		in.retries = append(in.retries, inheritedRetry{x, own})
	}
	return in
}

// mergeInheritances returns all that some old logs have passed on. The result can only be encoded.
func mergeInheritances(all []*inheritance) *inheritance {
	merged := &inheritance{}
	t := &merged.tombstones
	// Several old logs may have inherited the same record. Its copies would multiply with every reshard.
	type identity struct {
		id   [16]byte
		keys schema.KeyRange
		time hlc.Timestamp
	}
	seen := map[identity]bool{}
	for _, in := range all {
		for _, x := range in.retries {
			if key := (identity{x.id, x.keys, x.time}); !seen[key] {
				seen[key], merged.retries = true, append(merged.retries, x)
			}
		}
		merged.forgottenExpiry = max(merged.forgottenExpiry, in.forgottenExpiry)
		t.tail, t.tailFloor = append(t.tail, in.tombstones.tail...), max(t.tailFloor, in.tombstones.tailFloor)
	}
	t.tail = slices.DeleteFunc(t.tail, func(x tombstone) bool { return x.time < t.tailFloor })
	slices.SortFunc(t.tail, func(a, b tombstone) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.hash, b.hash)) })
	t.tail = slices.Compact(t.tail)
	return merged
}

// inherit applies the entry that opens a log.
func (s *state) inherit(in *inheritance, opened hlc.Timestamp) {
	s.inherited, s.inheritedByID = in.retries, nil
	s.forgottenExpiry = max(s.forgottenExpiry, in.forgottenExpiry)
	if len(s.retries) > 0 { // A forced recovery has repeated deletes in a log that had lost its opening.
		s.tombstones.forgetAll(opened)
		return
	}
	s.tombstones = in.tombstones
}

// inheritedBy returns what the old logs recorded of a write. The index is made on demand, since only a leader needs it.
func (s *state) inheritedBy(id [16]byte) (found inheritedRetries) {
	if len(s.inherited) == 0 {
		return nil
	}
	if s.inheritedByID == nil {
		s.inheritedByID = &retryIndex{last: make(map[[16]byte]int32, len(s.inherited)), previous: make([]int32, len(s.inherited))}
		for i, x := range s.inherited {
			s.inheritedByID.previous[i], s.inheritedByID.last[x.id] = s.inheritedByID.last[x.id], int32(i+1)
		}
	}
	for n := s.inheritedByID.last[id]; n != 0; n = s.inheritedByID.previous[n-1] {
		found = append(found, s.inherited[n-1])
	}
	return found
}

// retryIndex chains the inherited retries that have the same ID. It counts them from 1.
type retryIndex struct {
	last     map[[16]byte]int32
	previous []int32
}

// forgetInherited drops the inherited retries that have expired, once they are half of all.
// Dropping any means making the index again.
func (s *state) forgetInherited() {
	expired := 0
	for i := range s.inherited {
		if s.hasExpired(&s.inherited[i].retry) {
			expired++
		}
	}
	if expired == 0 || 2*expired < len(s.inherited) {
		return
	}
	kept := make(inheritedRetries, 0, len(s.inherited)-expired)
	for _, x := range s.inherited {
		if !s.hasExpired(&x.retry) {
			kept = append(kept, x)
		} else if x.clientExpiry {
			s.forgottenExpiry = max(s.forgottenExpiry, x.expiry)
		}
	}
	s.inherited, s.inheritedByID = kept, nil
}

// subtract returns the part of w that the old logs did not apply. Of the rest, it returns
// the latest timestamp and the keys that the write's condition skipped.
func (found inheritedRetries) subtract(w *schema.Write) (rest schema.Write, applied hlc.Timestamp, skipped []schema.Key) {
	rest, done := partition(w, func(key schema.Key) bool {
		return !slices.ContainsFunc(found, func(x inheritedRetry) bool { return x.keys.Contains(key) })
	})
	wasSkipped := map[schema.Key]bool{}
	for _, x := range found {
		applied = max(applied, x.time)
		for _, key := range x.skipped {
			wasSkipped[key] = true
		}
	}
	return rest, applied, slices.DeleteFunc(done, func(key schema.Key) bool { return !wasSkipped[key] })
}

// stamped reports whether one of the parts that were applied has a timestamp.
func (found inheritedRetries) stamped(t hlc.Timestamp) bool {
	return slices.ContainsFunc(found, func(x inheritedRetry) bool { return x.time == t })
}

// Encode implements codec.Encoder.
func (found inheritedRetries) Encode(w *codec.Writer) {
	w.Count(len(found))
	for i := range found {
		found[i].retry.Encode(w)
		w.Uint(uint64(found[i].keys.Shard))
		w.Uint(uint64(found[i].keys.Of))
	}
}

func decodeInheritedRetries(r *codec.Reader) inheritedRetries {
	retries := make(inheritedRetries, r.Count(34))
	for i := range retries {
		retries[i].retry.Decode(r)
		retries[i].keys = schema.KeyRange{Shard: int(r.Uint()), Of: int(r.Uint())}
	}
	return retries
}

// Encode implements codec.Encoder.
func (in *inheritance) Encode(w *codec.Writer) {
	in.retries.Encode(w)
	w.Uint64(uint64(in.forgottenExpiry))
	in.tombstones.Encode(w)
}

// Decode implements codec.Decoder.
func (in *inheritance) Decode(r *codec.Reader) {
	in.retries, in.forgottenExpiry = decodeInheritedRetries(r), hlc.Timestamp(r.Uint64())
	in.tombstones.Decode(r)
}
