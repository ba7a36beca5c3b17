package shard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// state is what every replica makes of the log.
type state struct {
	memory
	segment *growing.Segment
	bans    heldBans
	// ids indexes retries, and gives each write's time. Every replica keeps it, so an election builds nothing.
	ids idTable
	// marks are the entries after which the log may be trimmed: all that it still holds,
	// except those that leave a write staged, since a snapshot does not hold its chunks.
	marks    []mark
	unmarked int // bytes of the entries after the last mark
	// trimming is the trim that awaits its snapshot, or nil.
	trimming *trim
	// staged has the chunks so far of the write that is being staged, or is nil. A Builder's memory is not
	// zeroed first, so its pages are faulted in a chunk at a time, and not all in one step of the replica.
	staged *strings.Builder
	// stagedKeys takes the place of staged while that write is a delete.
	stagedKeys []schema.Key
	// lastWrite is the index of the last entry that may have had any part of a write.
	lastWrite uint64
	// loggedWall is the wall clock of the leader that proposed the last entry.
	loggedWall hlc.Timestamp

	// revocations are all those after recalled, by rising time. No snapshot has them: a
	// replica that starts from one vouches only for later leases.
	revocations []revocation
	recalled    hlc.Timestamp
}

// mark is where an entry lies, in the log and in time.
type mark struct {
	index uint64
	time  hlc.Timestamp
	size  int
}

// memory is what the log knows besides its writes, and is what a Raft snapshot
// holds.
type memory struct {
	newest hlc.Timestamp
	// floor is set in a snapshot: there is no write in (floor, newest].
	floor   hlc.Timestamp
	holders []protocol.Holder
	retries retryList
	// forgottenExpiry is the latest expiry of any client's ID that has left retries.
	forgottenExpiry hlc.Timestamp
	recentWrites
	gaps     gaps
	banMarks banMarks
	epoch    catalog.Epoch
}

// deleteSent returns a time at or before the sending of the write's deletes, by
// the log's clock and by the client's too. A client whose clock is slow can thus
// always put back what it has just deleted.
// If the log's clock may be the slow one, it returns the client's time.
func (x *write) deleteSent() hlc.Timestamp {
	if isAhead(x.sent, x.Time) {
		return x.sent
	}
	if x.sent == 0 {
		return x.Time
	}
	return min(x.Time, x.sent)
}

// change completes the write's Change with its call, and returns it.
func (x *write) change() *growing.Change {
	x.Call = x.fingerprint &^ twinBit
	return &x.Change
}

func (s *state) apply(committed raftlog.Entry) error {
	if len(committed.Data) > 0 {
		var e entry
		// The log keeps the entry for as long as the segment keeps its rows, so they share the vectors.
		if err := codec.UnmarshalInPlace(committed.Data, &e); err != nil {
			return err
		}
		if !e.follows(s.newest) {
			return fmt.Errorf("the entry at %v is out of order after %v", e.time, s.newest)
		}
		if err := s.unstage(&e); err != nil {
			return err
		}
		s.applyEntry(&e)
		if len(e.writes)+len(e.chunk.data)+len(e.chunk.keys) > 0 {
			s.lastWrite = committed.Index
		}
	}
	s.unmarked += len(committed.Data)
	if !s.Staging() {
		s.marks = append(s.marks, mark{committed.Index, s.newest, s.unmarked})
		s.unmarked = 0
	}
	return nil
}

func (s *state) applyEntry(e *entry) {
	first := e.time
	if len(e.writes) > 0 {
		first = e.writes[0].Time
	}
	s.noteGap(first)
	if s.newest == 0 {
		s.began = e.time
	}
	for i := range e.writes {
		s.ids.expect(e.writes[i].id)
	}
	for i := range e.writes {
		w := &e.writes[i]
		s.segment.Append(w.change())
		s.retries.add(retry{w.id, w.Time, w.expiry, w.skipped, w.clientExpiry})
		s.ids.put(w.id, w.Time)
		s.recentWrites.record(w)
		s.applyBans(&w.Change)
	}
	s.newest, s.loggedWall, s.epoch = e.time, e.wall, max(s.epoch, e.epoch)
	s.segment.Advance(e.time)
	if e.floor != 0 {
		s.segment.Trim(e.floor)
		s.recentWrites.forgetAll(e.time) // The log may lack deletes too.
		s.skipBansThrough(e.floor, e.time)
	}
	for _, h := range e.revoked {
		s.revocations = append(s.revocations, revocation{h, e.time})
	}
	for _, h := range e.joined {
		if !slices.Contains(s.holders, h) {
			s.holders = append(s.holders, h)
		}
	}
	s.holders = slices.DeleteFunc(s.holders, func(h protocol.Holder) bool { return slices.Contains(e.left, h) })
}

// asOf returns the memory of the entry at t, an earlier time with no write in
// (floor, t]. Its holders and former writes are today's: replaying the entries after t brings them
// back to today's, and a replica leads only once it has.
func (m *memory) asOf(floor, t hlc.Timestamp) *memory {
	cut := *m
	cut.newest, cut.floor, cut.retries, cut.recentWrites = t, min(floor, t), m.retries.through(t), m.recentWrites.asOf(t)
	cut.gaps, cut.banMarks = m.gaps.asOf(t), m.banMarks.asOf(t)
	return &cut
}

// after orders times for a search that finds the first one later than t.
func after(time, t hlc.Timestamp) int {
	if time > t {
		return 1
	}
	return -1
}

func (s *state) restore(snapshot []byte) (err error) {
	lastBan := s.banMarks.newest()
	*s = state{bans: s.bans}
	if len(snapshot) > 0 {
		err = codec.Unmarshal(snapshot, &s.memory)
	}
	for x := range s.retries.all() {
		s.ids.put(x.id, x.time)
	}
	s.segment, s.recalled = growing.New(s.memory.floor), s.newest
	s.segment.Advance(s.newest)
	if mark := s.banMarks.newest(); mark.time != lastBan.time {
		s.reloadBans(mark.last)
	}
	return err
}

// Encode implements codec.Encoder.
func (m *memory) Encode(w *codec.Writer) {
	d := m.draft(*w)
	d.encode(len(d.blocks))
	*w = d.out
}

// A draft is a snapshot that is being encoded. All but its retries are encoded at once, so only those must stay as they are meanwhile.
type draft struct {
	out    codec.Writer
	blocks []retryBlock // that are left
	ending []byte
}

// retryBytes is the most that a retry without skipped keys takes in a snapshot.
const retryBytes = 36

// draft begins a snapshot, after whatever w holds.
func (m *memory) draft(w codec.Writer) *draft {
	w.Byte(snapshotFormat)
	w.Uint(uint64(m.epoch))
	w.Uint64(uint64(m.newest))
	w.Uint64(uint64(m.floor))
	encodeHolders(&w, m.holders)
	w.Count(m.retries.count)
	// Neither table of tombstones takes over 128 KB, and growing to that by appends would allocate twenty times.
	ending := codec.Writer{Buf: make([]byte, 0, min(m.retries.count*retryBytes, 256<<10))}
	m.encodeEnding(&ending)
	// Growing by appends would allocate five times as much, and the shard would stop while it helped the collector.
	// Unlike slices.Grow, make leaves fresh pages untouched until they are filled.
	w.Buf = append(make([]byte, 0, len(w.Buf)+m.retries.count*retryBytes+len(ending.Buf)), w.Buf...)
	return &draft{w, m.retries.blocks, ending.Buf}
}

// encode adds up to so many blocks of retries, and reports whether that has completed the snapshot.
func (d *draft) encode(blocks int) (complete bool) {
	blocks = min(blocks, len(d.blocks))
	w := &d.out
	for _, b := range d.blocks[:blocks] {
		for i := range b.retries {
			x := &b.retries[i]
			w.Buf = append(w.Buf, x.id[:]...)
			w.Uint64(uint64(x.time))
			w.Uint64(uint64(x.expiry))
			schema.EncodeKeys(w, x.skipped)
			w.Bool(x.clientExpiry)
		}
	}
	d.blocks = d.blocks[blocks:]
	if len(d.blocks) > 0 {
		return false
	}
	w.Buf = append(w.Buf, d.ending...)
	return true
}

func (m *memory) encodeEnding(w *codec.Writer) {
	w.Uint64(uint64(m.forgottenExpiry))
	m.tombstones.Encode(w)
	m.calls.Encode(w)
	w.Uint64(uint64(m.began))
	m.gaps.Encode(w)
	if len(m.banMarks) > 0 {
		w.Extension(snapshotBans, func() { m.banMarks.Encode(w) })
	}
	if newest := m.versions.newest(); newest != 0 {
		w.Extension(snapshotVersions, func() { w.Uint64(uint64(newest)) })
	}
	w.EndExtensions()
}

// Decode implements codec.Decoder.
func (m *memory) Decode(r *codec.Reader) {
	version := decodeFormat(r, snapshotFormat)
	m.epoch = catalog.Epoch(r.Uint())
	m.newest, m.floor, m.holders = hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint64()), decodeHolders(r)
	m.retries = retryList{}
	for range r.Count(32) {
		var x retry
		copy(x.id[:], r.Take(len(x.id)))
		x.time, x.expiry = hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint64())
		x.skipped, x.clientExpiry = schema.DecodeKeys(r), r.Bool()
		m.retries.add(x)
	}
	m.forgottenExpiry = hlc.Timestamp(r.Uint64())
	m.tombstones.Decode(r)
	m.inserts.forgetAll(m.newest)
	m.clearings = clearings{forgotten: m.newest}
	if version < callsFormat {
		m.calls.forgetAll(m.newest)
		return
	}
	m.calls.Decode(r)
	m.began = hlc.Timestamp(r.Uint64())
	m.gaps.Decode(r)
	if version == upgradeMarkFormat {
		r.Uint()
		r.Bool()
	}
	if version >= snapshotFormat {
		r.Extensions(func(tag codec.Tag) bool {
			switch tag {
			case snapshotBans:
				m.banMarks.Decode(r)
			case snapshotVersions:
				m.versions = forgottenThrough(hlc.Timestamp(r.Uint64()))
			default:
				return false
			}
			return true
		})
	}
}
