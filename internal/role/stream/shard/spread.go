package shard

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A leader sends every write to each follower and read replica, so a node that inherits a second busy
// shard may have more to send than its network carries. The coordinator evens out leads only in a calm
// cluster, which that one is not. So the replicas of a busy shard tell each other their nodes' loads,
// and a leader hands over when that evens them out. journal/log/saturation.md has the measurements.

const (
	// defaultBusyBytes is how much a shard's leader must send in a second for the shard to count as busy. A few such leads fill a link of 100 Mbit/s.
	defaultBusyBytes = 2 << 20
	// spreadAfter is how long a move must have been worth making, with the follower keeping up throughout.
	spreadAfter = 1500 * time.Millisecond
	// spreadAgainAfter is the pause before a follower that has lost such a lead is given it again.
	spreadAgainAfter = 20 * time.Second
	// handBackFor is how long after an early election the old leader may have its lead back without those waits.
	handBackFor = 3 * time.Second
	// A leader whose messages are delayedTransit late did not merely stall. A step in their delay that caused an election is over that.
	delayedTransit = leastSilence - beatEvery
	// A lead that takes slowHandBack to go back was held up by a full link, and the election cost more than the stall. The node then
	// counts as crowded for crowdedFor, and four times as long with each repeat, up to maxCrowdings.
	slowHandBack, crowdedFor, maxCrowdings = 80 * time.Millisecond, 15 * time.Second, 4
	// moveGap is the least time between a node's hand-overs of busy shards, so that each sees the loads that the last has left.
	moveGap = 300 * time.Millisecond
)

// NodeLoad is what the replicas on one node share: the traffic of the busy shards that they lead.
// The zero value is ready to use, and it is safe for concurrent use.
type NodeLoad struct {
	mu       sync.Mutex // guards the fields below
	leads    map[catalog.ShardID]leadLoad
	heirs    map[catalog.ShardID]bequest
	nextMove time.Duration

	slowUntil   time.Duration // healthyFor after one of the node's leaders last handed over for being slow
	robbedUntil time.Duration // see spellGap

	crowdings    int // slow hand-backs in a row
	crowdedUntil time.Duration
}

// leadLoad counts until a time, since a replica that is closed does not say so.
type leadLoad struct {
	rate  int
	until time.Duration
}

// update takes the bytes a second that this node sends as a shard's leader, and returns the sum over all shards.
func (n *NodeLoad) update(now Now, id catalog.ShardID, rate int) (total int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leads == nil {
		n.leads = map[catalog.ShardID]leadLoad{}
	}
	n.leads[id] = leadLoad{rate, now.Elapsed + reportLife}
	for id, lead := range n.leads {
		if now.Elapsed < lead.until {
			total += lead.rate
		} else {
			delete(n.leads, id)
		}
	}
	return total
}

// bequest is a lead that should go to a follower if this node stalls.
type bequest struct {
	heir transport.Addr
	leadLoad
}

// bequeath chooses the follower that would have least to send if this node stalled, counting the other leads that are meant for it.
func (n *NodeLoad) bequeath(now Now, id catalog.ShardID, rate int, followers []*comparison) (heir transport.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.heirs == nil {
		n.heirs = map[catalog.ShardID]bequest{}
	}
	maps.DeleteFunc(n.heirs, func(other catalog.ShardID, b bequest) bool { return other == id || now.Elapsed >= b.until })
	least := math.MaxInt
	for _, c := range followers {
		load := c.load.Bytes
		for _, b := range n.heirs {
			if b.heir == c.peer {
				load += b.rate
			}
		}
		if load < least {
			heir, least = c.peer, load
		}
	}
	n.heirs[id] = bequest{heir, leadLoad{max(rate, 1), now.Elapsed + reportLife}}
	return heir
}

// chooseHeir returns the follower that should win an early election, or nobody.
func (l *leader) chooseHeir(now Now) transport.Addr {
	fit := slices.DeleteFunc(slices.Clone(l.slowness.comparisons), func(c *comparison) bool {
		return !l.Log.KeepsUp(c.peer) || l.leadsBetterThan(now, c.peer)
	})
	return l.NodeLoad.bequeath(now, l.ID, l.slowness.sendRate, fit)
}

// noteHandBack is told how long a lead took to go back.
func (n *NodeLoad) noteHandBack(now Now, took time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if took < slowHandBack {
		n.crowdings = 0
		return
	}
	n.crowdedUntil = now.Elapsed + crowdedFor<<(2*n.crowdings)
	n.crowdings = min(n.crowdings+1, maxCrowdings-1)
}

// crowded reports whether this node has lately lacked the bandwidth for one more lead.
func (n *NodeLoad) crowded(now Now) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now.Elapsed < n.crowdedUntil
}

// noteSlow is told that one of the node's leaders is handing over for being slow. Its replicas of other shards
// measure other links and may not think so, but its heir would then only even out the load by giving it another lead.
func (n *NodeLoad) noteSlow(now Now) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slowUntil = now.Elapsed + healthyFor
}

func (n *NodeLoad) slow(now Now) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now.Elapsed < n.slowUntil
}

// takeTurn reports whether one of the node's leaders may hand over now. If so, no other may for some time.
func (n *NodeLoad) takeTurn(now Now, gap time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now.Elapsed < n.nextMove {
		return false
	}
	n.nextMove = now.Elapsed + gap
	return true
}

func (r *Replica) busy() bool { return r.slowness.sendRate >= r.BusyBytes }

// updateLoad works out what to tell the peers. It is called at each tick.
func (r *Replica) updateLoad(now Now) {
	r.slowness.noteLogged(now, 0, 0)
	r.load = protocol.Load{}
	if !r.busy() {
		return
	}
	rate := 0
	if r.leader != nil {
		rate = r.slowness.sendRate
	}
	r.load = protocol.Load{Bytes: r.NodeLoad.update(now, r.ID, rate), Willing: !r.Slow(now) && !r.NodeLoad.slow(now) && r.HasStore()}
	r.noteTheft(now)
	if r.load.Bytes >= heavyBytes {
		r.slowness.stagedUntil = now.Elapsed + stagingEffect
	}
}

// evensOut reports whether handing over would bring the two nodes' loads closer, by more than the noise in them.
func (l *leader) evensOut(c *comparison) bool {
	return l.busy() && l.load.Bytes-c.load.Bytes > max(l.slowness.sendRate*8/5, l.load.Bytes/8)
}

// spreadLoad hands a busy shard to the follower whose node has least to send, if that evens out their loads.
func (l *leader) spreadLoad(now Now) {
	var heir *comparison
	for _, c := range l.slowness.comparisons {
		// A follower that is merely behind does not count, since a lossy leader has those.
		c.absent = now.Elapsed >= c.reported+reportLife || c.absent && !l.Log.KeepsUp(c.peer)
		switch {
		case !l.evensOut(c) || now.Elapsed < c.spreadAt || !l.couldLead(now, c):
			delete(l.lighterSince, c.peer)
		case l.lighterSince[c.peer] == 0:
			l.lighterSince[c.peer] = now.Elapsed
		case now.Elapsed >= max(l.lighterSince[c.peer]+spreadAfter, c.retryAt) && c.betterHeirThan(heir):
			heir = c
		}
	}
	if heir != nil && now.Elapsed >= l.transfer.until && l.takeTurnToYield(now, heir) {
		heir.spreadAt = now.Elapsed + spreadAgainAfter
		l.Observer.Spreading(heir.peer, l.load.Bytes, heir.load.Bytes)
		l.Log.HandOver(heir.peer)
	}
}

// handBack returns a busy lead to a predecessor that had only stalled, if that lightens this node's load at all. The node
// may now have more to send than its link carries, which costs far more than a second move. It is called at each step.
func (l *leader) handBack(now Now) {
	if l.predecessor == "" || now.Elapsed >= l.tookOver+handBackFor {
		return
	}
	c := l.slowness.with(l.predecessor)
	if c == nil || c.reported <= l.tookOver || !l.busy() || l.load.Bytes-c.load.Bytes <= l.slowness.sendRate*9/8 {
		return
	}
	// It does not wait for the heir to draw level. On a full link that happens only once the hand-over has stopped the writes.
	if l.couldLead(now, c) && c.transit.excess() < delayedTransit {
		l.predecessor = ""
		if now.Elapsed < l.tookOver+moveGap { // One that was away for longer has more to catch up on.
			l.handedBack = now.Elapsed
		}
		l.Observer.Spreading(c.peer, l.load.Bytes, c.load.Bytes)
		l.Log.HandOver(c.peer)
	}
}

func (l *leader) couldLead(now Now, c *comparison) bool {
	wall, _ := l.clock.read(now, l.Log.Status().Members)
	return c.load.Willing && !l.suffersMoreTheft(c) && c.theirs.Down <= c.ours.Down &&
		l.Log.KeepsUp(c.peer) && l.clock.agrees(now, c.peer, wall)
}

// takeTurnToYield reports whether this leader may hand over now. A busy shard may itself be what makes
// its node slow, and moving it to a node with as much to do would only gather the leads there.
func (l *leader) takeTurnToYield(now Now, heir *comparison) bool {
	switch {
	case !l.busy():
		return true
	case l.evensOut(heir):
		// This move may be all that the node needs, which its pings will take a while to show.
		return l.NodeLoad.takeTurn(now, stagingEffect)
	case heir.load.Bytes > 0 && slices.ContainsFunc(l.slowness.comparisons, func(c *comparison) bool { return c.absent }):
		return false // The two are doing a third node's work.
	}
	return l.NodeLoad.takeTurn(now, moveGap)
}
