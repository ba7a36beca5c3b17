package raftlog

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Raft sends a follower that is behind as much as the network will take. On a busy leader that delays
// the other follower's entries, and so every write. So while a log is under steady load, and commits
// without that follower, its entries are paced. journal/log/saturation.md has the measurements.

const (
	// catchUpFactor is how many bytes a paced follower is sent for each that is proposed.
	// It therefore makes up for an absence in half as long again.
	catchUpFactor = 3
	// A log is under steady load once loadedTicks more ticks have brought loadedTickBytes than have not.
	loadedTicks, loadedTickBytes = 10, 16 << 10
	// A probe of largeProbe bytes or more is repeated only after probeTicks. Raft would do so at each heartbeat, and every read brings one.
	largeProbe, probeTicks = 32 << 10, 6
)

// catchUp is what a leader has yet to send to a follower that is behind.
type catchUp struct {
	held   []Message // oldest first; Raft's window bounds them
	credit int       // bytes that may leave; negative after a large message

	probeIndex uint64 // of the last large probe
	probeTick  int

	lastAppend [2]uint64 // the indexes before and at the end of the last append in this Ready
}

// noteProposed earns the followers that are behind their share of the network.
func (o *office) noteProposed(bytes int) {
	o.proposed += bytes
	for _, f := range o.followers {
		if f.credit < 0 || len(f.held) > 0 {
			f.credit += catchUpFactor * bytes
		}
	}
}

func (o *office) tickLoad() {
	if o.proposed >= loadedTickBytes {
		o.loaded = min(o.loaded+1, 2*loadedTicks)
	} else {
		o.loaded = max(o.loaded-1, 0)
	}
	o.proposed = 0
}

func (r *Replica) paces(f *follower) bool {
	o := r.office
	return o.loaded >= loadedTicks && f.behind >= lateTicks &&
		r.known.majority(func(m Member) bool {
			other := o.follower(m.Addr)
			return !other.silent() && other.behind < lateTicks
		})
}

// releaseHeld sends as many of a follower's held messages as are due.
func (r *Replica) releaseHeld(f *follower) {
	paced, n := r.paces(f), 0
	for ; n < len(f.held) && (!paced || f.credit >= 0); n++ {
		f.credit -= len(f.held[n].Data)
	}
	r.out.Messages = append(r.out.Messages, f.held[:n]...)
	f.held = slices.Delete(f.held, 0, n)
	if !paced {
		f.credit = 0
	}
}

// admitAppend reports whether to send an append that has entries. It drops a large probe that has only just been sent.
func (r *Replica) admitAppend(f *follower, m *pb.Message) bool {
	// A follower that wakes answers all its heartbeats at once. Raft repeats the probe for each, and may have stopped probing by now.
	span := [2]uint64{m.GetIndex(), m.GetIndex() + uint64(len(m.Entries))}
	if span == f.lastAppend {
		return false
	}
	f.lastAppend = span
	if sizeOf(m.Entries) < largeProbe || r.progress(f.id).State != tracker.StateProbe {
		return true
	}
	if m.GetIndex() == f.probeIndex && r.office.ticks < f.probeTick+probeTicks {
		return false
	}
	f.probeIndex, f.probeTick = m.GetIndex(), r.office.ticks
	return true
}

// KeepsUp reports whether a follower votes, is in touch, and is at most a moment behind. Under
// heavy load the slower of two followers may keep up and yet never be CaughtUp.
func (r *Replica) KeepsUp(addr transport.Addr) bool {
	if !r.leading() {
		return false
	}
	f := r.office.follower(addr)
	return f.active() && r.known.votes(f.id) && r.wants(addr) && f.behind < lateTicks
}

// CatchingUpTo reports whether this replica leads, and a follower that is catching up has yet to get an entry.
func (r *Replica) CatchingUpTo(index uint64) bool {
	return r.office != nil && slices.ContainsFunc(r.office.followers, func(f *follower) bool {
		return f.active() && f.behind >= lateTicks && f.match < index
	})
}
