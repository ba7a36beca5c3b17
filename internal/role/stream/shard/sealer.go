package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// slowSealer is the figure, as in slow.go, from which a follower would hold up seals. The worst hosts' stolen time gave about 40 ms.
const slowSealer = 80 * time.Millisecond

// Sealer returns the follower that should write this leader's seals, or nobody. A seal sends about as much
// as a lead while it lasts, and a node that has inherited a second busy lead has no room for that.
// A follower that is unwilling to lead will do, if its stolen time explains that.
func (r *Replica) Sealer() transport.Addr {
	l, rate := r.leader, r.slowness.sendRate
	if l == nil || !l.busy() || l.load.Bytes < rate*3/2 || l.Allows == nil || !l.Allows(compat.Retained) {
		return ""
	}
	var best *comparison
	for _, c := range l.slowness.comparisons {
		fit := (c.load.Willing || c.load.Stolen >= heavyTheft) && c.theirs.Delay < slowSealer && c.theirs.Down <= c.ours.Down
		if fit && c.load.Bytes < l.load.Bytes-rate/2 && l.Log.KeepsUp(c.peer) && (best == nil || c.load.Bytes < best.load.Bytes) {
			best = c
		}
	}
	if best == nil {
		return ""
	}
	return best.peer
}
