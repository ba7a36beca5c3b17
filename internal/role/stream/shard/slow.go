package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Raft keeps a leader for as long as its heartbeats arrive, however late. A strong query makes
// about four trips through the leader, so a slow or lossy one delays every client.
//
// Each replica therefore tells each of its peers, in every Raft message, how well it reaches
// everybody else: the other voters and the gateways. The link between the two is left out, since
// its delay could be the fault of either. Any other slow node then adds the same to both figures,
// and so does a cluster that is slow all over. A leader hands over to a follower whose figure is far
// better than its own. Safety depends on none of this. journal/log/slow-nodes.md has the measurements.

const (
	// A figure is far worse than another if it exceeds slowFactor times that, plus slowMargin. The
	// factor covers the noise of a busy cluster. The margin is above what one stall can add, and
	// below what the loss of one packet in twenty does.
	slowFactor, slowMargin = 3, 8 * time.Millisecond
	// slowFor is how long a leader must have been far worse before it hands over. It covers the
	// time that the follower's figure takes to reflect a fault that they share.
	slowFor = 250 * time.Millisecond
	// Staging a large write keeps a leader busy enough to delay its pings, and would do the same to
	// any other. So until those pings have stopped counting, which takes stagingEffect, its figure
	// is discounted by stagingAllowance. That is far below what 100 ms of delay adds. It is more than
	// a lossy link adds, so the parts that are due to lost packets are also compared on their own.
	stagingEffect, stagingAllowance = 2500 * time.Millisecond, 60 * time.Millisecond
	// The same goes for a leader that sends its followers and read replicas heavyBytes within a second, since its
	// pings wait behind them. Handing over would gather all the leads on one idle node after another.
	heavyBytes = 48 << 20
	// reportLife is how long a peer's figure counts.
	reportLife = time.Second
	// transferTimeout is how long a slow leader refuses writes while a follower draws level.
	// Raft gives up sooner than a round trip of 600 ms allows.
	transferTimeout = 1200 * time.Millisecond
	// retryTransferAfter is the pause before the lead is offered to the same follower again.
	retryTransferAfter = 10 * time.Second
	// healthyFor is how long ago a replica must last have been slow for the coordinator to give it
	// a lead, since the figure of a lossy node comes and goes. It is reported as slow for as long.
	healthyFor = 10 * time.Second
	// A replica that recovers within settleTime of handing over may have been slow because it
	// led, as in a saturated cluster. So for holdDown it reports no better a figure than it had
	// then, which keeps the lead from going round and round. Lost packets are seldom the result of
	// leading, so they are left out of that figure, unless it has handed over twice within holdDown.
	settleTime, holdDown = 4 * time.Second, time.Minute
)

// Links tells a replica how well its node reaches the others.
type Links interface {
	// Link describes the path to a replica or a gateway.
	Link(peer transport.Addr) transport.Link
	// Gateways lists the gateways whose links are always measured. All replicas should list the same.
	// The links to those in Replica.SuspectGateways must be measured too.
	Gateways() []transport.Addr
}

func farWorse(a, b time.Duration) bool { return a > slowFactor*b+slowMargin }

// comparison sets this replica against one other voter.
type comparison struct {
	peer         transport.Addr
	ours, theirs protocol.Reach
	reported     time.Duration // when theirs arrived
	load         protocol.Load // the peer's
	transit      transit       // of its messages
	absent       bool          // this leader has lost touch with the peer, which has yet to catch up again

	oursWorseSince   time.Duration // zero unless ours is far worse now
	theirsWorseUntil time.Duration // healthyFor after theirs was last far worse
	retryAt          time.Duration // when the peer may next be offered the lead
	spreadAt         time.Duration // likewise, merely to even out the load
}

// slowness is what a replica knows about its own speed and its peers'.
type slowness struct {
	comparisons []*comparison // in the order of the members
	slowUntil   time.Duration // healthyFor after this replica was last slow
	stagedUntil time.Duration // stagingEffect after it last staged part of a write, or was logging heavily

	// logged counts the bytes, with all their copies, that have committed since loggedSince, which is at most a second ago.
	logged      int
	loggedSince time.Duration
	// sendRate is the recent average of those bytes in a second, which the shard's leader must send.
	sendRate int

	// yieldedAt is when this replica last began to hand over for being slow, and heldDown is the
	// best figure that it may report because of that. The figure is zero once it no longer counts.
	yieldedAt time.Duration
	heldDown  protocol.Reach
}

func (s *slowness) with(peer transport.Addr) *comparison {
	for _, c := range s.comparisons {
		if c.peer == peer {
			return c
		}
	}
	return nil
}

// Slow reports whether this replica has lately been far slower than one of its peers.
func (r *Replica) Slow(now Now) bool { return now.Elapsed < r.slowness.slowUntil }

// reachFor returns the figure to report to a peer.
func (s *slowness) reachFor(peer transport.Addr) protocol.Reach {
	c := s.with(peer)
	if c == nil {
		return protocol.Reach{}
	}
	reach := c.ours
	reach.Delay, reach.Loss = max(reach.Delay, s.heldDown.Delay), max(reach.Loss, s.heldDown.Loss)
	return reach
}

func (s *slowness) noteReport(now Now, from transport.Addr, reach protocol.Reach) {
	c := s.with(from)
	if c != nil && reach.Delay > 0 { // A peer that has measured nothing yet is not fast.
		c.theirs, c.reported = reach, now.Elapsed
	}
}

// compare brings the comparisons up to date. It is called at each tick.
func (r *Replica) compare(now Now) {
	voters := make([]transport.Addr, 0, 8)
	for _, m := range r.Log.Status().Members {
		if m.Voter && m.Addr != r.Self {
			voters = append(voters, m.Addr)
		}
	}
	r.compareWith(now, voters)
}

func (r *Replica) compareWith(now Now, voters []transport.Addr) {
	s := &r.slowness
	s.keepOnly(voters)
	slow, lossy := false, r.losesPackets(voters)
	for _, c := range s.comparisons {
		peers, gateways := r.meanReach(voters, c.peer), r.meanReach(r.Links.Gateways(), c.peer)
		c.ours = protocol.Reach{Delay: peers.Delay + gateways.Delay, Loss: peers.Loss + gateways.Loss, Down: peers.Down + gateways.Down}
		delay := s.discounted(now, c.ours.Delay)
		if !lossy {
			// The peer may not yet have lost a packet to the same voter, and commits do not need that voter.
			delay -= peers.Loss
		}
		worse := farWorse(delay, c.theirs.Delay) || lossy && farWorse(c.ours.Loss, c.theirs.Loss) && c.ours.Delay > c.theirs.Delay
		fresh := c.reported != 0 && now.Elapsed < c.reported+reportLife
		if fresh && c.ours.Delay > 0 && farWorse(c.theirs.Delay, c.ours.Delay) {
			c.theirsWorseUntil = now.Elapsed + healthyFor
		}
		switch {
		case !fresh || !worse || c.theirs.Down > c.ours.Down:
			c.oursWorseSince = 0
		case c.oursWorseSince == 0:
			c.oursWorseSince = now.Elapsed
		}
		slow = slow || c.peerIsFaster(now)
	}
	if slow {
		s.slowUntil = now.Elapsed + healthyFor
	}
	sinceYield := now.Elapsed - s.yieldedAt
	if sinceYield >= holdDown || sinceYield >= settleTime && slow && r.leader == nil {
		s.heldDown = protocol.Reach{}
	}
}

// losesPackets reports whether the links to at least two nodes have lost packets. Loss on one link
// alone may be the fault of the other end.
func (r *Replica) losesPackets(voters []transport.Addr) bool {
	var first transport.Addr
	for _, node := range slices.Concat(voters, r.Links.Gateways()) {
		if node == r.Self || node == first || r.Links.Link(node).Loss == 0 {
			continue
		}
		if first != "" {
			return true
		}
		first = node
	}
	return false
}

// noteYield is told that this replica has begun to hand over, with some figure.
func (s *slowness) noteYield(now Now, ours protocol.Reach) {
	repeated := s.yieldedAt != 0 && now.Elapsed < s.yieldedAt+holdDown
	s.yieldedAt, s.heldDown = now.Elapsed, ours
	if !repeated {
		s.heldDown = protocol.Reach{Delay: ours.Delay - ours.Loss}
	}
}

// noteLogged is told the size of each entry that commits, and how many read replicas it is sent to.
func (s *slowness) noteLogged(now Now, bytes, streams int) {
	if span := now.Elapsed - s.loggedSince; span >= time.Second {
		s.sendRate = (s.sendRate + int(float64(s.logged)/span.Seconds())) / 2
		s.logged, s.loggedSince = 0, now.Elapsed
	}
	s.logged += bytes * (len(s.comparisons) + streams)
	if s.logged >= heavyBytes {
		s.stagedUntil = now.Elapsed + stagingEffect
	}
}

// discounted returns this replica's figure, less what its own staging or heavy logging may have added.
func (s *slowness) discounted(now Now, delay time.Duration) time.Duration {
	if now.Elapsed < s.stagedUntil {
		return delay - stagingAllowance
	}
	return delay
}

func (c *comparison) peerIsFaster(now Now) bool {
	return c.oursWorseSince != 0 && now.Elapsed >= c.oursWorseSince+slowFor
}

// keepOnly leaves one comparison for each of the peers.
func (s *slowness) keepOnly(peers []transport.Addr) {
	s.comparisons = slices.DeleteFunc(s.comparisons, func(c *comparison) bool { return !slices.Contains(peers, c.peer) })
	for _, peer := range peers {
		if s.with(peer) == nil {
			s.comparisons = append(s.comparisons, &comparison{peer: peer})
		}
	}
}

// meanReach sums up the links to some nodes, leaving out this one and one other.
func (r *Replica) meanReach(nodes []transport.Addr, except transport.Addr) (reach protocol.Reach) {
	measured := 0
	for _, node := range nodes {
		if node == r.Self || node == except {
			continue
		}
		link := r.Links.Link(node)
		if !link.Up {
			reach.Down++
		}
		if link.Delay > 0 {
			reach.Delay += link.Delay
			reach.Loss += link.Loss
			measured++
		}
	}
	count := time.Duration(max(measured, 1))
	reach.Delay /= count
	reach.Loss /= count
	return reach
}

// isSlower reports whether a peer would make a worse leader than this replica.
func (s *slowness) isSlower(now Now, peer transport.Addr) bool {
	c := s.with(peer)
	return c == nil || now.Elapsed < c.theirsWorseUntil || c.theirs.Down > c.ours.Down
}

// transfer is a leader's attempt to hand over because it is slow.
type transfer struct {
	to    transport.Addr
	until time.Duration
}

// yieldIfSlow hands over to a follower that is far faster than this leader.
func (l *leader) yieldIfSlow(now Now) {
	if now.Elapsed < l.transfer.until {
		if !l.Log.HandingOver() && l.Log.CaughtUp(l.transfer.to) {
			l.Log.HandOver(l.transfer.to)
		}
		return
	}
	s := &l.slowness
	caughtUp := l.Log.CaughtUp
	if l.busy() {
		caughtUp = l.Log.KeepsUp
	}
	c := s.fastestHeir(now, caughtUp)
	if c == nil || !l.takeTurnToYield(now, c) {
		return
	}
	c.retryAt = now.Elapsed + retryTransferAfter
	s.noteYield(now, c.ours)
	l.NodeLoad.noteSlow(now)
	l.transfer = transfer{c.peer, now.Elapsed + transferTimeout}
	l.Observer.Yielding(c.peer, c.ours.Delay, c.theirs.Delay)
	l.Log.HandOver(c.peer)
}

// fastestHeir returns the follower to hand over to, or nil.
func (s *slowness) fastestHeir(now Now, caughtUp func(transport.Addr) bool) (best *comparison) {
	for _, c := range s.comparisons {
		fit := c.peerIsFaster(now) && now.Elapsed >= c.retryAt && caughtUp(c.peer)
		if fit && c.betterHeirThan(best) {
			best = c
		}
	}
	return best
}

// betterHeirThan prefers the node that sends less for other shards, and then the faster one. The other may be nil.
func (c *comparison) betterHeirThan(other *comparison) bool {
	return other == nil || cmp.Or(cmp.Compare(c.load.Bytes, other.load.Bytes), cmp.Compare(c.theirs.Delay, other.theirs.Delay)) < 0
}

// Revoking a lease deals with a gateway that stops. One that is merely slow catches up, wins
// another lease, and holds up the next deletes too. So the leader withholds its lease for as long
// as its link is far worse than another gateway's. It still answers correctly, because without a
// lease every query waits for a barrier, and it reports that it is not ready.

const (
	// slowDelete is how long a gateway must hold up a delete for that to count against it. It
	// is about half of the 150 ms that a write may take.
	slowDelete = 80 * time.Millisecond
	// Deletes that are held up within sameStall of each other count once. A gateway loses its
	// lease if it holds them up a second time within repeatWindow.
	sameStall, repeatWindow = 250 * time.Millisecond, 5 * time.Second
	// stalledAfter is a silence that one lost packet does not explain.
	stalledAfter = 500 * time.Millisecond
	// withholdFor is how long a gateway's link must have been healthy for it to have a lease again.
	withholdFor = 3 * time.Second
)

// noteHeldDelete is told that the oldest waiting delete is still waiting.
func (l *leader) noteHeldDelete(now Now, t takedown) {
	if now.Elapsed < t.applied+slowDelete {
		return
	}
	for _, g := range l.gateways {
		atFault := now.Elapsed < g.leased && g.have < min(t.time, l.late)
		if !atFault || now.Elapsed < g.heldDeleteAt+sameStall {
			continue
		}
		if g.heldDeleteLately(now) && l.hasSlowLink(g) {
			g.withheldUntil = now.Elapsed + withholdFor
		}
		g.heldDeleteAt = now.Elapsed
	}
}

// withholdLeases extends the time for which slow gateways get no lease. One whose link is
// so slow that it would hold up every delete need not do so first. Nor need one that shares its
// node with a replica that is known to be slow, as when that replica has just handed over the lead.
func (l *leader) withholdLeases(now Now) {
	for _, g := range l.gateways {
		suspect := g.withheld(now) || l.Links.Link(g.addr).Delay >= slowDelete
		if c := l.slowness.with(g.addr); c != nil && now.Elapsed < c.theirsWorseUntil {
			suspect = true
		}
		if suspect && l.hasSlowLink(g) {
			g.withheldUntil = now.Elapsed + withholdFor
		}
		g.slow = g.withheld(now)
	}
}

func (g *gateway) withheld(now Now) bool { return now.Elapsed < g.withheldUntil }

func (g *gateway) heldDeleteLately(now Now) bool {
	return g.heldDeleteAt != 0 && now.Elapsed < g.heldDeleteAt+repeatWindow
}

// hasSlowLink reports whether the link to g is far worse than that to some other gateway. The
// fastest gateway therefore always keeps its lease. Delays are doubled because farWorse is
// scaled for the sum of two.
func (l *leader) hasSlowLink(g *gateway) bool {
	delay := l.Links.Link(g.addr).Delay
	return slices.ContainsFunc(l.Links.Gateways(), func(other transport.Addr) bool {
		link := l.Links.Link(other)
		return link.Up && farWorse(2*delay, 2*link.Delay)
	})
}

// SlowGateways lists the gateways from which this replica, if it leads, is withholding leases.
func (r *Replica) SlowGateways(now Now) (slow []transport.Addr) {
	if r.leader == nil {
		return nil
	}
	for _, g := range r.leader.gateways {
		if g.withheld(now) {
			slow = append(slow, g.addr)
		}
	}
	return slow
}

// SuspectGateways lists the gateways that this replica, if it leads, must be able to judge by their links:
// those that have lately held up a delete, and those from which it is withholding leases.
func (r *Replica) SuspectGateways(now Now) (suspects []transport.Addr) {
	if r.leader == nil {
		return nil
	}
	for _, g := range r.leader.gateways {
		if g.addr != "" && (g.withheld(now) || g.heldDeleteLately(now)) {
			suspects = append(suspects, g.addr)
		}
	}
	return suspects
}
