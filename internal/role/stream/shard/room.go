package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Each replica's owner says how many more bytes of inserts its disk has room for, and replicas
// tell each other in every message. The leader admits an insert only if a majority has room, so
// one full disk stops nothing, and the disks that must commit a delete keep their reserve.

const (
	// maxRoom stands for any amount of room that is too large to matter.
	maxRoom = 1 << 34
	// roomLife is how long a peer's report counts. One that is silent for longer is not helping to commit.
	roomLife = time.Second
	// roomLag is how long an insert may take to show in the reports: a measurement and a heartbeat.
	roomLag = 200 * time.Millisecond
	// refusalShown is how long after a refusal the shard is still reported as refusing inserts.
	refusalShown = 5 * time.Second
)

// peerRoom is a peer's last report.
type peerRoom struct {
	bytes int
	at    time.Duration
}

// insertBudget is what a leader knows about room for inserts.
type insertBudget struct {
	reported int // the room that a majority has
	// admitted counts the inserts of this period of roomLag and the last, which reports may not show yet.
	admitted    [2]int
	periodStart time.Duration
	// refusingUntil is when the last insert that did not fit stops being reported.
	refusingUntil time.Duration
}

// SetRoom says how many more bytes of inserts this replica's disk can take.
func (r *Replica) SetRoom(bytes int64) { r.room = int(min(max(bytes, 0), maxRoom)) }

func (r *Replica) notePeerRoom(now Now, from transport.Addr, bytes int) {
	r.peerRooms[from] = peerRoom{bytes, now.Elapsed}
	if r.leader != nil && r.leader.budget.reported == 0 {
		r.leader.updateBudget(now) // A new leader may have heard only from a full peer until now.
	}
}

// Refusal is a reason why a shard takes no inserts.
type Refusal uint8

// The refusals.
const (
	NotRefusing Refusal = iota
	BacklogFull         // too much is unsealed
	DisksFull           // no majority of the replicas has room
)

// Refusing says why this replica, if it leads, refuses inserts or has just refused one.
func (r *Replica) Refusing(now Now) Refusal {
	switch l := r.leader; {
	case l == nil:
	case l.budget.reported == 0 || now.Elapsed < l.budget.refusingUntil:
		return DisksFull
	case l.full():
		return BacklogFull
	}
	return NotRefusing
}

// updateBudget works out the room that a majority of the voters has.
func (l *leader) updateBudget(now Now) {
	rooms, voters := append(make([]int, 0, 8), l.room), 0
	for _, m := range l.Log.Status().Members {
		if !m.Voter {
			continue
		}
		voters++
		peer, ok := l.peerRooms[m.Addr]
		if ok && now.Elapsed < peer.at+roomLife {
			rooms = append(rooms, peer.bytes)
		}
	}
	slices.Sort(rooms)
	b := &l.budget
	b.reported = rooms[max(0, len(rooms)-(voters/2+1))]
	if now.Elapsed >= b.periodStart+roomLag {
		b.admitted, b.periodStart = [2]int{0, b.admitted[0]}, now.Elapsed
	}
}

// fits reports whether the disks have room for an insert, after all that has been promised.
func (l *leader) fits(size int) bool {
	b := &l.budget
	return size+b.admitted[0]+b.admitted[1]+l.proposedBytes+l.staging.remaining() <= b.reported
}

// takeRoom charges s to the budget and returns Applied, or says why it does not fit.
// Deletes need no room, and a staged insert had its room when the staging began.
func (l *leader) takeRoom(now Now, s *submission) protocol.Verdict {
	switch {
	case !s.inserts() || s.staged:
	case s.size > l.budget.reported:
		l.budget.refusingUntil = now.Elapsed + refusalShown
		return protocol.DiskFull
	case !l.fits(s.size):
		return protocol.Busy // The next reports will tell.
	default:
		l.budget.admitted[0] += s.size
	}
	if s.inserts() && !s.Guard.DryRun {
		l.throttle.charge(now.Elapsed, s.size)
		l.brake.charge(now.Elapsed, s.size, l.segment.Size(), l.MaxBacklog)
	}
	return protocol.Applied
}
