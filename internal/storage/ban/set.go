package ban

import (
	"iter"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Set holds records without their notes, and says quickly whether a key is banned.
// The zero value is empty. A Set is not safe for concurrent use.
type Set struct {
	// first has the first ban that was seen for each Digest.Hash, which is nearly always the only one. The map has
	// no pointers, so the garbage collector does not scan it, and it grows in small steps.
	first map[uint64]slot
	// more has every other ban, and every lift.
	more map[Digest]*history
	// records counts the different bans and lifts in both.
	records int
	sum     Checksum // of those
}

type slot struct {
	check uint64
	id    ID
}

// history has a key's lifts, and those of its bans that are not in Set.first.
type history struct {
	ids     map[ID]flags
	inForce int // how many of the ids are made and not lifted
}

type flags uint8

const (
	made flags = 1 << iota
	lifted
)

// Empty reports whether the set has no record.
func (s *Set) Empty() bool { return len(s.first)+len(s.more) == 0 }

// Keys returns about how many keys have ever been banned.
func (s *Set) Keys() int { return len(s.first) }

// Len returns how many different bans and lifts the set has.
func (s *Set) Len() int { return s.records }

// Checksum returns that of the set's records.
func (s *Set) Checksum() Checksum { return s.sum }

// countIn returns the number and the checksum of the records in a range.
func (s *Set) countIn(within Range) (n int, sum Checksum) {
	for r := range s.All() {
		if within.contains(r.Key.Hash) {
			n, sum = n+1, sum+ChecksumOf(r)
		}
	}
	return n, sum
}

// Add adds records, in any order and any number of times.
func (s *Set) Add(records ...Record) {
	for _, r := range records {
		if r.Lifted {
			s.addToHistory(r, lifted)
			continue
		}
		added := slot{r.Key.Check, r.ID}
		switch held, taken := s.first[r.Key.Hash]; {
		case !taken:
			if s.first == nil {
				s.first = map[uint64]slot{}
			}
			s.first[r.Key.Hash] = added
			s.records, s.sum = s.records+1, s.sum+ChecksumOf(r)
		case held != added:
			s.addToHistory(r, made)
		}
	}
}

// All yields the set's records, which have no notes, in no order.
func (s *Set) All() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for hash, held := range s.first {
			if !yield(Record{Key: Digest{hash, held.check}, ID: held.id}) {
				return
			}
		}
		for key, h := range s.more {
			for id, flag := range h.ids {
				if flag&made != 0 && !yield(Record{Key: key, ID: id}) || flag&lifted != 0 && !yield(Record{Key: key, ID: id, Lifted: true}) {
					return
				}
			}
		}
	}
}

// Merge adds the records of another set.
func (s *Set) Merge(other *Set) {
	for r := range other.All() {
		s.Add(r)
	}
}

func (s *Set) addToHistory(r Record, flag flags) {
	if s.more == nil {
		s.more = map[Digest]*history{}
	}
	h := s.more[r.Key]
	if h == nil {
		h = &history{ids: map[ID]flags{}}
		s.more[r.Key] = h
	}
	if h.ids[r.ID] == made {
		h.inForce--
	}
	if h.ids[r.ID]&flag == 0 {
		s.records, s.sum = s.records+1, s.sum+ChecksumOf(r)
	}
	h.ids[r.ID] |= flag
	if h.ids[r.ID] == made {
		h.inForce++
	}
}

// Has reports whether the set has a record, whatever its note.
func (s *Set) Has(r Record) bool {
	if r.Lifted {
		return s.flagsOf(r.Key, r.ID)&lifted != 0
	}
	held, taken := s.first[r.Key.Hash]
	return taken && held == slot{r.Key.Check, r.ID} || s.flagsOf(r.Key, r.ID)&made != 0
}

func (s *Set) flagsOf(key Digest, id ID) flags {
	if h := s.more[key]; h != nil {
		return h.ids[id]
	}
	return 0
}

// Union is several sets, read as one. A lift in any of them lifts a ban in any other.
type Union []*Set

// Banned reports whether a key has a ban that has not been lifted. For a key
// that was never banned it costs one cheap hash, and one probe of each set.
func (u Union) Banned(key schema.Key) bool {
	hash := key.Hash()
	for _, s := range u {
		held, taken := s.first[hash]
		if !taken {
			continue
		}
		digest := DigestOf(key)
		if held.check == digest.Check && !u.lifted(digest, held.id) {
			return true
		}
		if h := s.more[digest]; h != nil && h.inForce > 0 {
			for id, flag := range h.ids {
				if flag == made && !u.lifted(digest, id) {
					return true
				}
			}
		}
	}
	return false
}

// Has reports whether any of the sets has a record.
func (u Union) Has(r Record) bool {
	for _, s := range u {
		if s.Has(r) {
			return true
		}
	}
	return false
}

func (u Union) lifted(key Digest, id ID) bool { return u.Has(Record{Key: key, ID: id, Lifted: true}) }
