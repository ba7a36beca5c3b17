package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A leader that only its peers can reach looks well to Raft, and serves nobody. It cannot
// tell that from a cluster with no gateways, so it waits for a follower to say that one is
// looking for it. While any gateway hears it, it stays: one that is merely slow must not
// be able to cost the others an election.

const (
	// hiddenAfter is how long a leader may go without a sign that any gateway hears it.
	// Those come every 100 ms, and service must resume in 1.5 s.
	hiddenAfter = 700 * time.Millisecond
	// soughtFor covers a few of a stranded gateway's probes.
	soughtFor = 100 * time.Millisecond
)

// noteReach takes a gateway's word of how far it has got. That it speaks is not
// enough, since a link may be cut one way.
func (l *leader) noteReach(now Now, g *gateway, have hlc.Timestamp) {
	if have > g.have || have >= l.newest {
		l.reached = now.Elapsed
	}
}

// yieldIfHidden hands over to a follower that some gateway can reach, if none can reach
// this leader.
func (l *leader) yieldIfHidden(now Now, follower transport.Addr) {
	if now.Elapsed > l.reached+hiddenAfter {
		l.reached = now.Elapsed
		l.Log.HandOver(follower)
	}
}
