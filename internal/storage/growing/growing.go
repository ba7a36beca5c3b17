// Package growing holds the writes to one shard that are above the frontier,
// and reads them as of any timestamp. A shard's replicas hold a Segment to feed
// and seal from, and every gateway mirrors it to answer queries.
//
// Invariant: a Segment holds every write to its shard in (floor, newest], with
// no gap, and answers only about intervals inside that one.
package growing

import (
	"math/rand/v2"
	"sort"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// Change is a write with the timestamp that the log gave it. It is immutable.
type Change struct {
	Time hlc.Timestamp
	schema.Write
	// Call, unless zero, is the fingerprint of the call that made the change. It is not encoded, so only replicas have it.
	Call uint64
	// Edit says that the rows are an edit's, which would have skipped a key that was taken down. It is not encoded either.
	// It is never set before compat.Attributed.
	Edit bool
	// Bans are the bans and lifts that the change records. Log entries and feeds encode them apart from the rest.
	Bans []ban.Record
	// Cause is that of the deletes. It too is encoded apart.
	Cause schema.DeleteCause
}

// Encode implements codec.Encoder.
func (c *Change) Encode(w *codec.Writer) {
	w.Uint64(uint64(c.Time))
	c.Write.Encode(w)
}

// DecodeWith reads what Encode wrote. The changes of one message share a decoder.
func (c *Change) DecodeWith(r *codec.Reader, d *schema.WriteDecoder) {
	c.Time = hlc.Timestamp(r.Uint64())
	d.Decode(r, &c.Write)
}

// Segment is a growing segment. One goroutine adds to it, and any may read or trim it.
type Segment struct {
	id       uint64
	retagged retagged

	mu            sync.RWMutex // guards the fields below, but not what a Change holds
	floor, newest hlc.Timestamp
	changes       []*Change // by rising time; never overwritten, so a slice of it is a snapshot
	size          int
	deleteMemory  int

	keys history // locked before mu
}

// New returns an empty segment that will hold the writes above floor.
func New(floor hlc.Timestamp) *Segment {
	return &Segment{id: rand.Uint64(), floor: floor, newest: floor}
}

// ID returns a random number that tells the segment from every other, on any node. A segment is only
// appended to and trimmed, so what has been learnt about its changes under that number stays true.
func (s *Segment) ID() uint64 { return s.id }

// Append adds the next write, which must be later than the newest.
func (s *Segment) Append(c *Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.Time <= s.newest {
		panic("growing: write at " + c.Time.String() + " is not after " + s.newest.String())
	}
	s.changes, s.newest = append(s.changes, c), c.Time
	s.size += c.Size()
	s.deleteMemory += c.DeleteMemory()
}

// Advance records that no write at or before t is still to come.
func (s *Segment) Advance(t hlc.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest = max(s.newest, t)
}

// Trim forgets the writes at or below floor, or the newest if that is lower.
func (s *Segment) Trim(floor hlc.Timestamp) {
	s.keys.trim(s.trimChanges(floor))
}

// trimChanges returns the new floor.
func (s *Segment) trimChanges(floor hlc.Timestamp) hlc.Timestamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	floor = max(s.floor, min(floor, s.newest))
	s.floor = floor
	if n := s.countThrough(floor); n > 0 {
		for _, c := range s.changes[:n] {
			s.size -= c.Size()
			s.deleteMemory -= c.DeleteMemory()
		}
		s.changes = append([]*Change(nil), s.changes[n:]...)
	}
	return floor
}

// Bounds returns the interval (floor, newest] that the segment holds.
func (s *Segment) Bounds() (floor, newest hlc.Timestamp) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.floor, s.newest
}

// Size returns the sum of the sizes of the changes held.
func (s *Segment) Size() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.size
}

// DeleteMemory returns about how much memory the deletes among those changes take.
func (s *Segment) DeleteMemory() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.deleteMemory
}

// Changes returns the writes in (after, through], oldest first, without copying.
// It fails with failure.NotServed unless the segment holds that whole interval.
func (s *Segment) Changes(after, through hlc.Timestamp) ([]*Change, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if err := s.checkHoldsLocked(after, through); err != nil {
		return nil, err
	}
	end := s.countThrough(through)
	return s.changes[s.countThrough(after):end:end], nil
}

// checkHolds returns the error that Changes would, without searching for the writes.
func (s *Segment) checkHolds(after, through hlc.Timestamp) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.checkHoldsLocked(after, through)
}

func (s *Segment) checkHoldsLocked(after, through hlc.Timestamp) error {
	if after < s.floor || through > s.newest || after > through {
		return failure.NotServed.Errorf("asked for writes in (%v, %v] but holding (%v, %v]", after, through, s.floor, s.newest)
	}
	return nil
}

// Since returns the writes held that are later than t.
func (s *Segment) Since(t hlc.Timestamp) []*Change {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if n := len(s.changes); n == 0 || s.changes[n-1].Time <= t {
		return nil
	}
	return s.changes[s.countThrough(t):]
}

func (s *Segment) countThrough(t hlc.Timestamp) int {
	return sort.Search(len(s.changes), func(i int) bool { return s.changes[i].Time > t })
}
