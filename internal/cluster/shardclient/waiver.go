package shardclient

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// When a gateway stalls, every delete waits for the notice. That is long only because an idle gateway seldom probes. While deletes
// flow it talks to the leader all the time, so it gives a protocol.Waiver, and probes often enough for the short notice.

const (
	// waiveFor is how far ahead of the replication stream a waiver reaches. It outlasts the leader's pause between tellings of its followers, and an election.
	waiveFor = 2 * time.Second
	// waivedBarrierEvery takes the place of barrierEvery. It leaves over half of the short notice for the grant to arrive.
	waivedBarrierEvery = protocol.ShortNotice * 2 / 5
	// A gateway gives no waiver while more than maxSlowGrants of its recent grants took longer than that. Its bounded queries would keep waiting for vouchers.
	maxSlowGrants, recentGrants = 0.1, 32
)

// considerWaiver is given each of the leader's replies that has a new grant. The horizon must be published before the next request leaves.
func (l *link) considerWaiver(now time.Duration, reply *protocol.Reply) {
	l.slowGrants -= l.slowGrants / recentGrants
	if now-reply.Grant.Probe > protocol.ShortNotice-waivedBarrierEvery {
		l.slowGrants += 1.0 / recentGrants
	}
	if reply.AsksWaiver && l.slowGrants <= maxSlowGrants {
		l.waived = max(l.waived, l.have().Add(waiveFor))
	}
}

func (l *link) waives() bool { return l.have() < l.waived }

// waives reports whether the short notice applies. One shard's waiver does for all, since they are probed together.
func (m *Machine) waives() bool { return slices.ContainsFunc(m.links, (*link).waives) }

// barrierPause returns the pause between barriers that no query has asked for.
func (m *Machine) barrierPause() time.Duration {
	if m.waives() {
		return waivedBarrierEvery
	}
	return barrierEvery
}

// notice returns how long a proof that the leases are unrevoked counts.
func notice(waived bool) time.Duration {
	if waived {
		return protocol.ShortNotice
	}
	return protocol.Notice
}
