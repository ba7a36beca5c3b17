package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Status is what a Machine tells the gateways that forward their calls to it.
type Status struct {
	Holder protocol.Holder
	Issuer Issuer
	// Elapsed is its own elapsed time, and Clocks is what each shard's clock read then, or zero if it is not known.
	Elapsed time.Duration
	Clocks  []hlc.Timestamp
	Epoch   catalog.Epoch
	// Ready is Machine.Ready, and Connected says that every shard's leader is answering. Both hold if it is Idle.
	Ready, Connected bool
}

// Status describes the Machine.
func (m *Machine) Status(now time.Duration) Status {
	s := Status{Holder: m.holder, Issuer: m.issuer(), Elapsed: now, Clocks: make([]hlc.Timestamp, len(m.links)), Epoch: m.Epoch(), Ready: m.Ready(now) || m.Idle(now), Connected: true}
	for i, l := range m.links {
		if l.clock != 0 {
			s.Clocks[i] = l.clock.Add(now - l.clockAt)
		}
		s.Connected = s.Connected && (!l.lost(now) || m.Idle(now))
	}
	return s
}

// Status is Machine.Status. It is the zero value if the machine has panicked.
func (f *Follower) Status() Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return Status{}
	}
	return f.machine.Status(f.now())
}

// Encode implements codec.Encoder.
func (s *Status) Encode(w *codec.Writer) {
	w.Uint64(uint64(s.Holder))
	w.Uint64(uint64(s.Issuer))
	w.Int(int64(s.Elapsed))
	encodeNumbers(w, s.Clocks)
	w.Uint(uint64(s.Epoch))
	w.Bool(s.Ready)
	w.Bool(s.Connected)
}

// Decode implements codec.Decoder.
func (s *Status) Decode(r *codec.Reader) {
	*s = Status{protocol.Holder(r.Uint64()), Issuer(r.Uint64()), time.Duration(r.Int()), decodeNumbers[hlc.Timestamp](r), catalog.Epoch(r.Uint()), r.Bool(), r.Bool()}
}

// driftParts allows two nodes' clocks to differ in rate by one part in this many, as leases do.
const driftParts = 32

// Remote is what a gateway knows of a Machine on another node. The zero value knows nothing.
type Remote struct {
	Status
	heard time.Duration // when Status arrived, by the gateway's clock

	// The Machine's clock had reached theirs by the time the gateway's read ours.
	theirs, ours time.Duration
}

// Hear takes a Status that was asked for, and has now arrived, at two of the gateway's elapsed times.
func (r *Remote) Hear(asked, now time.Duration, s Status) {
	// A slow reply gives a poor reading, so the old one is kept unless it is worse or has proved wrong.
	if s.Holder != r.Holder || s.Elapsed >= r.reached(now) || s.Elapsed < r.reached(asked) {
		r.theirs, r.ours = s.Elapsed, now
	}
	if s.Holder != r.Holder || s.Elapsed >= r.Elapsed {
		r.Status, r.heard = s, now
	}
}

// ClockAt returns what a shard's clock has reached at one of the gateway's elapsed times, or zero if that is not known.
func (r *Remote) ClockAt(shard int, now time.Duration) hlc.Timestamp {
	if r.Clocks[shard] == 0 {
		return 0
	}
	return r.Clocks[shard].Add(now - r.heard)
}

// reached returns an elapsed time that the Machine had reached at one of the gateway's.
func (r *Remote) reached(at time.Duration) time.Duration {
	span := at - r.ours
	return r.theirs + span - span.Abs()/driftParts
}
