// Package growing holds the writes to one shard that are above the frontier,
// and reads them as of any timestamp. A shard's replicas hold a Segment to supply
// and seal from, and every gateway mirrors it to answer queries.
//
// Invariant: a Segment holds every write to its shard in (floor, newest], with
// no gap, and answers only about intervals inside that one.
package growing

import (
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// Change is a write with the timestamp that the log gave it. It is immutable.
type Change struct {
	Time hlc.Timestamp
	schema.Write
	// Call, unless zero, is the fingerprint of the call that made the change. It is not encoded, so only replicas have it.
	Call uint64
	// Names are those of the rows, if an import has given them auto IDs. Only replicas have them.
	Names schema.RowNames
	// Edit says that the rows are an edit's, which would have skipped a key that was taken down. It is not encoded either.
	// It is never set before compat.Attributed.
	Edit bool
	// Bans are the bans and lifts that the change records. Log entries and replication streams encode them apart from the rest.
	Bans []ban.Record
	// Cause is that of the deletes. It too is encoded apart.
	Cause schema.DeleteCause
	// Audit says who deleted the keys. Only log entries encode it, so only replicas have it.
	Audit audit.Cause
	// AuditOnly has keys that the audit log records under Audit, but that the change does not delete. Only replicas have it.
	AuditOnly []schema.Key
	// Versions is nil unless the deletes are versioned. Only replicas have it.
	Versions *schema.DeleteVersions
	// Carried has entries of another collection's record of deletes: see protocol.Carried. Only replicas have it.
	Carried string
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
// Readers take no lock, so one that loses its processor cannot hold up the log or the replication stream.
type Segment struct {
	id       uint64
	retagged retagged

	trimming sync.Mutex // makes trims take turns; locked before changing
	changing sync.Mutex // makes the writers of held take turns
	held     atomic.Pointer[heldChanges]
	advanced atomic.Uint64 // the highest timestamp given to Advance

	size, deleteMemory atomic.Int64

	keys   history
	fields fieldIndexes
}

// heldChanges is a segment's changes, by rising time. It is replaced when it is full, and by a trim.
type heldChanges struct {
	floor hlc.Timestamp
	room  []*Change    // never overwritten, so a slice of it is a snapshot
	count atomic.Int64 // raised after a change has been stored
}

func (h *heldChanges) changes() []*Change {
	n := h.count.Load()
	return h.room[:n:n]
}

// hold publishes some changes, and takes over their spare capacity.
func (s *Segment) hold(floor hlc.Timestamp, changes []*Change) {
	h := &heldChanges{floor: floor, room: changes[:cap(changes)]}
	h.count.Store(int64(len(changes)))
	s.held.Store(h)
}

// contents returns every write in (floor, newest].
func (s *Segment) contents() (floor, newest hlc.Timestamp, changes []*Change) {
	newest = hlc.Timestamp(s.advanced.Load()) // first, so that the changes up to it are seen
	h := s.held.Load()
	changes = h.changes()
	if len(changes) > 0 {
		newest = max(newest, changes[len(changes)-1].Time)
	}
	return h.floor, max(newest, h.floor), changes
}

// New returns an empty segment that will hold the writes above floor.
func New(floor hlc.Timestamp) *Segment {
	s := &Segment{id: rand.Uint64()}
	s.hold(floor, nil)
	return s
}

// ID returns a random number that tells the segment from every other, on any node. A segment is only
// appended to and trimmed, so what has been learnt about its changes under that number stays true.
func (s *Segment) ID() uint64 { return s.id }

// Append adds the next write, which must be later than the newest.
func (s *Segment) Append(c *Change) {
	s.changing.Lock()
	defer s.changing.Unlock()
	floor, newest, changes := s.contents()
	if c.Time <= newest {
		panic("growing: write at " + c.Time.String() + " is not after " + newest.String())
	}
	s.size.Add(int64(c.Size()))
	s.deleteMemory.Add(int64(c.DeleteMemory()))
	if h := s.held.Load(); len(changes) < len(h.room) {
		h.room[len(changes)] = c
		h.count.Add(1)
	} else {
		s.hold(floor, append(changes, c))
	}
}

// Advance records that no write at or before t is still to come.
func (s *Segment) Advance(t hlc.Timestamp) {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.advanced.Store(max(s.advanced.Load(), uint64(t)))
}

// Trim forgets the writes at or below floor, or the newest if that is lower.
func (s *Segment) Trim(floor hlc.Timestamp) {
	s.keys.trim(s.trimChanges(floor))
	s.trimPostings()
}

// trimChanges returns the new floor. It sizes the changes outside the lock, since that reads every key.
func (s *Segment) trimChanges(floor hlc.Timestamp) hlc.Timestamp {
	s.trimming.Lock()
	defer s.trimming.Unlock()
	oldFloor, newest, held := s.contents()
	floor = max(oldFloor, min(floor, newest))
	if floor == oldFloor {
		return floor
	}
	dropped, size, deleteMemory := countThrough(held, floor), 0, 0
	for _, c := range held[:dropped] {
		size, deleteMemory = size+c.Size(), deleteMemory+c.DeleteMemory()
	}
	kept := append(make([]*Change, 0, 2*(len(held)-dropped)), held[dropped:]...)

	s.changing.Lock()
	defer s.changing.Unlock()
	s.hold(floor, append(kept, s.held.Load().changes()[len(held):]...))
	s.size.Add(-int64(size))
	s.deleteMemory.Add(-int64(deleteMemory))
	return floor
}

// Bounds returns the interval (floor, newest] that the segment holds.
func (s *Segment) Bounds() (floor, newest hlc.Timestamp) {
	floor, newest, _ = s.contents()
	return floor, newest
}

// Size returns the sum of the sizes of the changes held.
func (s *Segment) Size() int { return int(s.size.Load()) }

// DeleteMemory returns about how much memory the deletes among those changes take.
func (s *Segment) DeleteMemory() int { return int(s.deleteMemory.Load()) }

// Changes returns the writes in (after, through], oldest first, without copying.
// It fails with failure.NotServed unless the segment holds that whole interval.
func (s *Segment) Changes(after, through hlc.Timestamp) ([]*Change, error) {
	changes, err := s.holding(after, through)
	if err != nil {
		return nil, err
	}
	end := countThrough(changes, through)
	return changes[countThrough(changes, after):end:end], nil
}

// holding returns all the changes, or else the error that Changes would.
func (s *Segment) holding(after, through hlc.Timestamp) ([]*Change, error) {
	floor, newest, changes := s.contents()
	if after < floor || through > newest || after > through {
		return nil, failure.NotServed.Errorf("asked for writes in (%v, %v] but holding (%v, %v]", after, through, floor, newest)
	}
	return changes, nil
}

// Since returns the writes held that are later than t.
func (s *Segment) Since(t hlc.Timestamp) []*Change {
	changes := s.held.Load().changes()
	if n := len(changes); n == 0 || changes[n-1].Time <= t {
		return nil
	}
	return changes[countThrough(changes, t):]
}

func countThrough(changes []*Change, t hlc.Timestamp) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].Time > t })
}
