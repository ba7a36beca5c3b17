package shardclient

import (
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// A Machine whose collection is not being used stops sending requests. Its leases run out, and the shards forget it.
// That is the state of one which has been cut off from them, and it comes back in the same way.

// resumeWithin is how long a Machine may take to regain its leases and still count as idle. It covers an election.
const resumeWithin = 1500 * time.Millisecond

// idleness tracks the use of a Machine.
type idleness struct {
	read    atomic.Bool   // since the last step
	usedAt  time.Duration // or 0 before the first step
	stopped atomic.Bool
	resumed atomic.Int64 // the elapsed time at which it last did, or 0
}

// Idle reports whether the Machine has stopped following the logs for lack of use, or has only just resumed.
// It is safe for concurrent use.
func (m *Machine) Idle(now time.Duration) bool {
	if m.idle.stopped.Load() {
		return true
	}
	resumed := time.Duration(m.idle.resumed.Load())
	return resumed != 0 && now < resumed+resumeWithin
}

// Idle reports whether the Follower has stopped for lack of use.
func (f *Follower) Idle() bool { return f.machine.idle.stopped.Load() }

// Following is Ready, but false if the Follower is idle and so cannot know.
func (f *Follower) Following() bool { return !f.Idle() && f.machine.Ready(f.now()) }

// Wake has the Follower resume, as a call would.
func (f *Follower) Wake() { f.do((*Machine).noteUse) }

// noteRead counts as use a read that needs no barrier. It is safe for concurrent use.
func (i *idleness) noteRead() {
	if !i.read.Load() { // Most reads need not write to the shared cache line.
		i.read.Store(true)
	}
}

// noteUse resumes if the Machine has stopped. Writes then wait for a leader's reply, which also tells its clock.
func (m *Machine) noteUse(now time.Duration) {
	m.idle.usedAt = now
	if !m.idle.stopped.Load() {
		return
	}
	for _, l := range m.links {
		l.leader, l.probed, l.awaiting, l.unheard = "", 0, 0, 0
	}
	m.idle.resumed.Store(int64(now))
	m.idle.stopped.Store(false)
}

// NoteSealed is given the floor of a published view. An idle Machine resumes if that shows writes through another gateway.
func (m *Machine) NoteSealed(now time.Duration, floor hlc.Timestamp) {
	for _, l := range m.links {
		if floor > l.have() {
			m.noteUse(now)
		}
	}
}

// stopIfIdle reports whether the Machine has stopped. One that cannot reach a shard goes on trying, so that it is not called ready.
func (m *Machine) stopIfIdle(now time.Duration) bool {
	if m.idle.stopped.Load() {
		return true
	}
	if m.idle.read.Swap(false) || m.idle.usedAt == 0 || len(m.queries)+len(m.calls) > 0 {
		m.idle.usedAt = now
	}
	if m.IdleAfter == 0 || now < m.idle.usedAt+m.IdleAfter || !m.Ready(now) {
		return false
	}
	for _, l := range m.links {
		l.noteBans(true) // It will not hear of new ones.
	}
	m.idle.stopped.Store(true)
	return true
}
