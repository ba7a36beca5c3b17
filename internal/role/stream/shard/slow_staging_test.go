package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestStagingExcusesABusyLeaderButNotASlowOne(t *testing.T) {
	const follower, busy, slow = 4 * time.Millisecond, 21 * time.Millisecond, 100 * time.Millisecond
	s := slowness{stagedUntil: stagingEffect}
	during, after := Now{Elapsed: time.Second}, Now{Elapsed: stagingEffect}
	if farWorse(s.discounted(during, busy), follower) {
		t.Error("a leader that is busy staging counts as slow")
	}
	if !farWorse(s.discounted(during, slow), follower) {
		t.Error("staging hides a delay of 100 ms")
	}
	if !farWorse(s.discounted(after, busy), follower) {
		t.Error("the allowance outlasts the staging")
	}
}

var (
	healthyLink = transport.Link{Delay: time.Millisecond, Up: true}
	busyLink    = transport.Link{Delay: 10 * time.Millisecond, Up: true}
	// One ping in twenty takes 200 ms.
	lossyLink = transport.Link{Delay: 11 * time.Millisecond, Loss: 10 * time.Millisecond, Up: true}
)

// fixedLinks gives every link of a node the same state, apart from some exceptions.
type fixedLinks struct {
	all    transport.Link
	except map[transport.Addr]transport.Link
}

func (l *fixedLinks) Gateways() []transport.Addr { return []transport.Addr{"gateway-1", "gateway-2"} }

func (l *fixedLinks) Link(peer transport.Addr) transport.Link {
	if link, ok := l.except[peer]; ok {
		return link
	}
	return l.all
}

// trio runs the comparisons of three replicas, of which the first leads at the start.
type trio struct {
	now      Now
	replicas [3]*Replica
	links    [3]fixedLinks
	leader   int
	staging  bool
	logging  int // bytes a second
	streams  int
}

func newTrio() *trio {
	c := &trio{now: Now{Elapsed: time.Second}, streams: 2}
	for i, addr := range []transport.Addr{"a", "b", "c"} {
		c.links[i].all = healthyLink
		c.replicas[i] = &Replica{Config: Config{Self: addr, Links: &c.links[i]}}
	}
	return c
}

// movesWithin runs until the lead moves, and reports whether it did so in time.
func (c *trio) movesWithin(limit time.Duration) bool {
	for end := c.now.Elapsed + limit; c.now.Elapsed < end; c.now.Elapsed += 50 * time.Millisecond {
		leading := &c.replicas[c.leader].slowness
		leading.noteLogged(c.now, c.logging/20, c.streams)
		if c.staging {
			leading.stagedUntil = c.now.Elapsed + stagingEffect
		}
		for i, r := range c.replicas {
			peers := []*Replica{c.replicas[(i+1)%3], c.replicas[(i+2)%3]}
			r.leader = nil
			if i == c.leader {
				r.leader = &leader{}
			}
			r.compareWith(c.now, []transport.Addr{peers[0].Self, peers[1].Self})
			for _, peer := range peers {
				peer.slowness.noteReport(c.now, r.Self, r.slowness.reachFor(peer.Self))
			}
		}
		for i, comparison := range leading.comparisons {
			if comparison.peerIsFaster(c.now) {
				leading.noteYield(c.now, comparison.ours)
				c.leader = (c.leader + 1 + i) % 3
				return true
			}
		}
	}
	return false
}

// movesWhileLeadingCauses counts the moves in some time, if whichever replica leads has links in a state.
func (c *trio) movesWhileLeadingCauses(link transport.Link, limit time.Duration) (moves int) {
	for end := c.now.Elapsed + limit; ; moves++ {
		old := c.leader
		c.links[old].all = link
		if !c.movesWithin(end - c.now.Elapsed) {
			return moves
		}
		c.links[old].all = healthyLink
	}
}

func TestStagingDoesNotExcuseLostPackets(t *testing.T) {
	for _, followers := range []time.Duration{time.Millisecond, 4 * time.Millisecond} {
		c := newTrio()
		c.staging = true
		c.links[1].all.Delay, c.links[2].all.Delay = followers, followers
		c.links[0].all = busyLink
		if c.movesWithin(2 * time.Second) {
			t.Errorf("with followers at %v, a leader that is merely busy handed over", followers)
		}
		c.links[0].all = lossyLink
		if !c.movesWithin(time.Second) {
			t.Errorf("with followers at %v, staging hides the loss of one packet in twenty", followers)
		}
	}
}

func TestALossyLeaderHandsOverToReplicasThatWereLossyBefore(t *testing.T) {
	c := newTrio()
	c.staging = true
	for fault := range 5 {
		old := c.leader
		c.links[old].all = lossyLink
		if !c.movesWithin(time.Second) {
			t.Fatalf("the leader kept its lead after %d earlier faults", fault)
		}
		c.links[old].all = healthyLink
		if c.movesWithin(5 * time.Second) {
			t.Fatal("a healthy leader handed over")
		}
	}
}

func TestALeaderDoesNotBlameItselfForALossyFollower(t *testing.T) {
	c := newTrio()
	// The other follower has, by chance, not yet lost a packet to the lossy one.
	c.links[0].except = map[transport.Addr]transport.Link{"c": {Delay: 21 * time.Millisecond, Loss: 20 * time.Millisecond, Up: true}}
	c.links[2].all = lossyLink
	if c.movesWithin(2 * time.Second) {
		t.Error("a healthy leader handed over")
	}
}

func TestALossyLeaderDoesNotHandOverToASlowerFollower(t *testing.T) {
	c := newTrio()
	c.links[0].all, c.links[1].all.Delay = lossyLink, 30*time.Millisecond
	if !c.movesWithin(time.Second) || c.leader != 2 {
		t.Errorf("replica %d leads", c.leader)
	}
}

func TestTheLeadDoesNotGoRoundWhenLeadingMakesANodeSlow(t *testing.T) {
	if moves := newTrio().movesWhileLeadingCauses(busyLink, holdDown); moves > 2 {
		t.Errorf("among busy nodes the lead moved %d times in %v", moves, holdDown)
	}
	if moves := newTrio().movesWhileLeadingCauses(lossyLink, holdDown); moves > 5 {
		t.Errorf("among nodes whose links overflow the lead moved %d times in %v", moves, holdDown)
	}
}

func TestABulkLoadDoesNotMoveTheLead(t *testing.T) {
	queued := transport.Link{Delay: 22 * time.Millisecond, Up: true}
	c := newTrio()
	c.logging = 30 << 20
	c.movesWithin(time.Second)
	if moves := c.movesWhileLeadingCauses(queued, 5*time.Minute); moves != 0 {
		t.Errorf("the lead moved %d times because pings waited behind the leader's own entries", moves)
	}
	c.links[c.leader].all.Delay = 100 * time.Millisecond
	if !c.movesWithin(time.Second) {
		t.Error("a bulk load hides 100 ms of delay")
	}

	c = newTrio()
	c.logging, c.links[0].all = 11<<20, queued
	if !c.movesWithin(time.Second) {
		t.Error("a shard's part of the full load hides a slow leader")
	}
}

func TestManyReadReplicasDoNotMoveTheLead(t *testing.T) {
	c := newTrio()
	c.logging, c.streams = 10<<20, 6
	c.movesWithin(time.Second)
	if moves := c.movesWhileLeadingCauses(transport.Link{Delay: 22 * time.Millisecond, Up: true}, 5*time.Minute); moves != 0 {
		t.Errorf("the lead moved %d times because pings waited behind the leader's own replication streams", moves)
	}
}

func TestASlowLeaderChoosesTheFasterFollower(t *testing.T) {
	for busy, want := range map[int]transport.Addr{1: "c", 2: "b"} {
		c := newTrio()
		c.links[0].all.Delay, c.links[busy].all = 100*time.Millisecond, busyLink
		c.movesWithin(time.Second)
		heir := c.replicas[0].slowness.fastestHeir(c.now, func(transport.Addr) bool { return true })
		if heir == nil || heir.peer != want {
			t.Errorf("the heir is %+v, want %s", heir, want)
		}
	}
}
