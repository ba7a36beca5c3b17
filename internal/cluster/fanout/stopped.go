package fanout

import "time"

// A host takes a node's processors for 50 to 150 ms now and then. The hedge delay follows the time that calls take, which
// with batching and a slow network is 40 ms or more. But a busy node's replies come every few milliseconds however long each
// took, so a gap in them shows sooner that it has stopped. See journal/cluster/steering-by-price.md.

const (
	// samePacket is a gap between two replies that shows nothing, since they probably came together.
	samePacket = 200 * time.Microsecond
	// A node has stopped once it has been silent for stoppedGaps times the usual gap, and for the least hedge delay.
	stoppedGaps = 4
)

// noteSilence is told for how long a node had owed a reply and given none. A gateway that is short of
// processors sees long gaps on every link, and so blames no node for them.
func (ps *Tracker) noteSilence(gap time.Duration) {
	if gap > samePacket {
		ps.usualSilence.add(gap, 32)
	}
}

// hearing reports whether the gateway is reading replies from some node.
func (f *fanOut) hearing(now int64) bool {
	return time.Duration(now-f.Client.QueryNodes.lastReply.Load()) < f.Class.HedgeAfter/4
}

// hedgeStopped hedges the quick sub-requests whose nodes have stopped, whatever the budget. It returns when to look again.
func (f *fanOut) hedgeStopped(now int64) (next int64) {
	if !f.hearing(now) {
		return now + int64(f.Class.HedgeAfter)
	}
	limit := max(f.Class.HedgeAfter, stoppedGaps*f.Client.QueryNodes.usualSilence.get())
	next = never
	for i := range f.subs {
		sub := &f.subs[i]
		silence := f.silence(sub, now)
		switch {
		case sub.done || sub.hedged || sub.Peer.awaitsStore(now, storeNoticeLasts):
		case silence < limit:
			next = min(next, now+int64(limit-silence))
		default:
			sub.Peer.suspect(now)
			sub.Peer.stopped.Store(true)
			f.hedge(i, now)
		}
	}
	return next
}
