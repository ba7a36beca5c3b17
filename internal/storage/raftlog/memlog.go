package raftlog

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// entryOverhead is about what an entry costs in memory beyond its data.
const entryOverhead = 128

// snapshot stands for the log up to and including one entry.
type snapshot struct {
	through position
	roster  roster
	data    []byte
}

// hardState is what Raft must remember beside the entries.
type hardState struct{ term, vote, commit uint64 }

// memLog is the whole untrimmed log, in memory. It runs ahead of the disk: Raft
// reads and applies from here at once, and only acknowledgements wait for a sync.
//
// Invariant: an element of entries is never overwritten, so Raft and a running
// Write may keep slices of it.
type memLog struct {
	hard    hardState
	base    snapshot
	entries []*pb.Entry // those after base
	rosters []roster    // those in entries
	bytes   int
}

func newMemLog(base snapshot) *memLog {
	return &memLog{base: base, hard: hardState{term: base.through.term, commit: base.through.index}}
}

func (l *memLog) last() position {
	if len(l.entries) == 0 {
		return l.base.through
	}
	return positionOf(l.entries[len(l.entries)-1])
}

// offset returns the number of entries up to and including index.
func (l *memLog) offset(index uint64) int { return int(index - l.base.through.index) }

// at returns the position of an index from the base's to the last.
func (l *memLog) at(index uint64) position {
	if n := l.offset(index); n > 0 {
		return positionOf(l.entries[n-1])
	}
	return l.base.through
}

// holds reports whether the log includes p, taking a trimmed index on trust.
func (l *memLog) holds(p position) bool {
	return p.index < l.base.through.index || p.index <= l.last().index && l.at(p.index) == p
}

// rosterAt returns the roster in force at index.
func (l *memLog) rosterAt(index uint64) roster {
	for _, ro := range slices.Backward(l.rosters) {
		if ro.since.index <= index {
			return ro
		}
	}
	return l.base.roster
}

func (l *memLog) lastRoster() roster { return l.rosterAt(l.last().index) }

// append adds entries, in place of any at or after the first one's index.
func (l *memLog) append(entries []*pb.Entry) {
	first := entries[0].GetIndex()
	if keep := l.offset(first - 1); keep < len(l.entries) {
		l.bytes -= sizeOf(l.entries[keep:])
		l.entries = l.entries[:keep:keep]
		l.rosters = slices.DeleteFunc(l.rosters, func(ro roster) bool { return ro.since.index >= first })
	}
	l.entries = append(l.entries, entries...)
	l.bytes += sizeOf(entries)
	for _, e := range entries {
		if e.GetType() != pb.EntryConfChange {
			continue
		}
		ro, err := rosterIn(e)
		if err != nil { // Every decoder checks this.
			panic(fmt.Sprintf("raftlog: roster at %v: %v", ro.since, err))
		}
		l.rosters = append(l.rosters, ro)
	}
}

// trim replaces the entries up to index with data.
func (l *memLog) trim(index uint64, data []byte) {
	n := l.offset(index)
	l.base = snapshot{through: l.at(index), roster: l.rosterAt(index), data: data}
	l.bytes -= sizeOf(l.entries[:n])
	l.entries = slices.Clone(l.entries[n:])
	l.rosters = slices.DeleteFunc(l.rosters, func(ro roster) bool { return ro.since.index <= index })
}

func sizeOf(entries []*pb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.Data) + entryOverhead
	}
	return size
}

// raftStorage shows a memLog to Raft.
type raftStorage struct {
	*memLog
	conf *pb.ConfState // as of the index that Raft starts from
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.hard.term), Vote: new(s.hard.vote), Commit: new(s.hard.commit)}, s.conf, nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.base.through.index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.last().index, nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.through.index:
		return 0, raft.ErrCompacted
	case index > s.last().index:
		return 0, raft.ErrUnavailable
	}
	return s.at(index).term, nil
}

func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.base.through.index {
		return nil, raft.ErrCompacted
	}
	entries := s.entries[s.offset(lo-1):s.offset(hi-1)]
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.Data) + entryOverhead); size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Data: codec.Marshal(s.base), Metadata: s.base.metadata(nil)}, nil
}

func (s snapshot) metadata(conf *pb.ConfState) *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Term: &s.through.term, Index: &s.through.index, ConfState: conf}
}

func (s snapshot) Encode(w *codec.Writer) {
	s.through.Encode(w)
	s.roster.Encode(w)
	w.Bytes(s.data)
}

func (s *snapshot) Decode(r *codec.Reader) {
	s.through.Decode(r)
	s.roster.Decode(r)
	s.data = r.Bytes()
}

// encodeEntries writes consecutive entries.
func encodeEntries(w *codec.Writer, entries []*pb.Entry) {
	w.Count(len(entries))
	if len(entries) > 0 {
		w.Uint(entries[0].GetIndex())
	}
	for _, e := range entries {
		w.Uint(e.GetTerm())
		w.Bool(e.GetType() == pb.EntryConfChange)
		w.Bytes(e.Data)
	}
}

func decodeEntries(r *codec.Reader) []*pb.Entry {
	n := r.Count(3)
	if n == 0 {
		return nil
	}
	first := r.Uint()
	if first <= origin.index || first+uint64(n) < first {
		r.Fail("an entry's index is out of range")
	}
	// One allocation serves the entries and the numbers that they point to.
	store := make([]struct {
		pb.Entry
		position
	}, n)
	entries := make([]*pb.Entry, n)
	for i := range store {
		e := &store[i]
		e.position = position{term: r.Uint(), index: first + uint64(i)}
		e.Term, e.Index = &e.term, &e.index
		isRoster := r.Bool()
		e.Data = r.Bytes()
		if isRoster {
			e.Type = pb.EntryConfChange.Enum()
			if _, err := rosterIn(&e.Entry); err != nil {
				r.Fail("a malformed list of the log's members")
			}
		}
		entries[i] = &e.Entry
	}
	return entries
}
