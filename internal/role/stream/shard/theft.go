package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A host that runs other machines takes their time from this one in spells of 10 to 60 s, and every strong read and write waits
// for such a leader. Its pings show that too faintly for the rule in slow.go, which must allow for the work of leading.
// The kernel's count of stolen time shows it plainly, and does not follow the lead to the next node. So a leader
// under steady load goes by that. journal/log/stolen-leaders.md has the measurements.

const (
	// A leader hands over once its host steals heavyTheft percent, to a follower that loses theftGain points less.
	// Slow commits began at about 50, which a spell passes soon after that.
	heavyTheft, theftGain = 35, 20
	// A node that loses under slightTheft percent takes up to mostLeads busy leads. Any other takes one more than the leader has.
	slightTheft, mostLeads = 15, 3
	// A follower that loses lightTheft percent, and theftMargin points more than the leader, is given no lead merely to even out the load.
	lightTheft, theftMargin = 25, 10
	// A node that has given up a lead reports at least lightTheft until its last spell is spellGap old, since hosts that steal mostly do so again.
	spellGap = 30 * time.Second
	// Stolen time counts for nothing against a node whose pings are pingMargin better than the other's. That one has more leads than its link carries.
	pingMargin = slowMargin / 2
	// fleeAfter outlasts a sample of the stolen time, so that nodes on one host have all seen a new spell.
	fleeAfter = 300 * time.Millisecond
	// fleeAgainAfter is the least time between two such hand-overs by one replica. It doubles for each in the same
	// spell, up to maxFlights times, since the lead has then come back from a node that could not carry it.
	fleeAgainAfter, maxFlights = 3 * time.Second, 6
)

// theft is what a replica remembers of the leads that it has given up for stolen time.
type theft struct {
	flights int // in this spell
	fledAt  time.Duration
}

// noteTheft adds the stolen time to the load that the peers are told.
func (r *Replica) noteTheft(now Now) {
	if r.Stolen == nil || r.Allows == nil || !r.Allows(compat.Retained) {
		return
	}
	stolen := r.Stolen()
	if stolen < lightTheft {
		r.theft.flights = 0
	}
	r.load.Stolen = r.NodeLoad.rememberTheft(now, stolen)
}

// rememberTheft takes the percentage that is being stolen, and returns the one to report.
func (n *NodeLoad) rememberTheft(now Now, stolen int) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now.Elapsed >= n.robbedUntil {
		return stolen
	}
	if stolen >= heavyTheft {
		n.robbedUntil = now.Elapsed + spellGap
	}
	return max(stolen, lightTheft)
}

// noteFlight is told that one of the node's leaders is handing over for stolen time.
func (n *NodeLoad) noteFlight(now Now) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.robbedUntil = now.Elapsed + spellGap
}

func (r *Replica) suffersMoreTheft(c *comparison) bool {
	return c.load.Stolen >= max(lightTheft, r.load.Stolen+theftMargin) && c.ours.Delay < c.theirs.Delay+pingMargin
}

// leadsBetterThan reports whether a peer would make a worse leader than this replica.
func (r *Replica) leadsBetterThan(now Now, peer transport.Addr) bool {
	return r.slowness.isSlower(now, peer) || r.suffersMoreTheft(r.slowness.with(peer))
}

// fleeTheft hands over once there has been a refuge for fleeAfter.
func (l *leader) fleeTheft(now Now) {
	t, heir := &l.theft, l.refuge(now)
	if heir == nil {
		l.noRefugeAt = now.Elapsed
		return
	}
	rested := t.fledAt == 0 || now.Elapsed >= t.fledAt+fleeAgainAfter<<t.flights
	if rested && now.Elapsed >= max(l.noRefugeAt+fleeAfter, l.transfer.until) && l.NodeLoad.takeTurn(now, moveGap) {
		t.flights, t.fledAt = min(t.flights+1, maxFlights), now.Elapsed
		l.NodeLoad.noteFlight(now)
		l.Observer.Fleeing(heir.peer, l.load.Stolen, heir.load.Stolen)
		l.Log.HandOver(heir.peer)
	}
}

// refuge returns the follower that loses least time, among those with room for the lead. It is nil unless a move is worth making.
func (l *leader) refuge(now Now) (heir *comparison) {
	if l.load.Stolen < heavyTheft || !l.beats.promise.Promised {
		return nil
	}
	for _, c := range l.slowness.comparisons {
		room := l.load.Bytes
		if c.load.Stolen < slightTheft {
			room = max(room, (mostLeads-1)*l.slowness.sendRate)
		}
		fit := c.load.Stolen <= l.load.Stolen-theftGain && c.load.Bytes < room+l.slowness.sendRate/2 &&
			c.theirs.Delay < c.ours.Delay+pingMargin && l.couldLead(now, c) && !l.slowness.isSlower(now, c.peer)
		if fit && (heir == nil || c.load.Stolen < heir.load.Stolen) {
			heir = c
		}
	}
	return heir
}
