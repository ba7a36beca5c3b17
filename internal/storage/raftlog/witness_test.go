package raftlog

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// These stories need timing too fine for a storm to find, so they arrange it by hand.

// deliver hands n a message, and returns what n sends once its disk is done.
func (c *cluster) deliver(from, n *node, e envelope) (replies []envelope) {
	if err := n.Receive(from.addr, codec.Marshal(e)); err != nil {
		c.fail("%v", err)
	}
	for {
		out := n.Ready()
		for _, m := range out.Messages {
			var reply envelope
			if err := codec.Unmarshal(m.Data, &reply); err != nil {
				c.fail("%v", err)
			}
			replies = append(replies, reply)
		}
		if out.Write == nil {
			return replies
		}
		out.Write.Do()
		n.Written(out.Write)
	}
}

func answerFrom(n *node, nonce, term uint64) envelope {
	return envelope{hello: &hello{answer: nonce, id: n.id, term: term, last: n.log.last(), known: n.known, pending: n.known}}
}

// restartedAlone returns a cluster whose first node has restarted and heard from nobody.
func restartedAlone(t *testing.T) (c *cluster, n, a, b *node) {
	c = running(t, 0, 3, 0)
	n, a, b = c.nodes[0], c.nodes[1], c.nodes[2]
	c.isolate(n)
	c.kill(n)
	c.start(n)
	return c, n, a, b
}

// a is a candidate in term 7, and may have had a vote that n has forgotten.
func TestNoSecondVoteInATerm(t *testing.T) {
	c, n, a, b := restartedAlone(t)
	nonce := n.recovery.inquiry.nonce
	c.deliver(a, n, answerFrom(a, nonce, 7))
	c.deliver(b, n, answerFrom(b, nonce, 2))
	for _, term := range []uint64{7, 8} {
		replies := c.deliver(b, n, envelope{raft: &pb.Message{
			Type: pb.MsgVote.Enum(), From: &b.id, To: &n.id, Term: &term, LogTerm: new(uint64(6)), Index: new(uint64(99)),
		}})
		if granted := !replies[0].raft.GetReject(); granted != (term == 8) {
			t.Errorf("in term %d: granted = %v", term, granted)
		}
	}
}

func TestAnswersToAnEarlierStartDoNotCount(t *testing.T) {
	c, n, a, b := restartedAlone(t)
	stale := n.recovery.inquiry.nonce
	c.kill(n)
	c.start(n)
	c.deliver(a, n, answerFrom(a, stale, 2))
	c.deliver(b, n, answerFrom(b, stale, 2))
	if n.Status().Phase != Recovering {
		c.fail("it took stale answers")
	}
}

// n holds a committed entry that its peers have lost or never had. A heartbeat
// from before that commit arrives late.
func TestCatchesUpWithItsOwnLog(t *testing.T) {
	c, n, a, b := restartedAlone(t)
	nonce, hard := n.recovery.inquiry.nonce, n.log.hard
	if hard.commit == n.log.last().index {
		t.Fatal("the story needs a commit that the disk has not heard of")
	}
	for _, peer := range []*node{a, b} {
		answer := answerFrom(peer, nonce, hard.term)
		answer.hello.last = n.log.at(hard.commit)
		c.deliver(peer, n, answer)
	}
	c.deliver(a, n, envelope{raft: &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &a.id, To: &n.id, Term: &hard.term}})
	if n.Status().Phase != CatchingUp {
		c.fail("it should be catching up")
	}
}

// n's disk is from before its two peers were replaced, and they have since been
// wiped. They can tell it nothing of what it promised to their successors.
func TestWipedFormerMembersDoNotVouch(t *testing.T) {
	c := running(t, 0, 3, 2)
	n, former, successors := c.nodes[0], c.nodes[1:3], c.nodes[3:]
	backup := n.fs.Clone()
	c.want(n, successors[0], successors[1])
	c.awaitWhole(n, successors[0], successors[1])
	c.commit(5)
	c.kill(c.nodes...)
	n.fs, former[0].fs, former[1].fs = backup, NewMemFS(), NewMemFS()
	c.start(c.nodes[:3]...)
	if c.run(5 * time.Second); n.Status().Phase != Recovering {
		c.fail("it recovered without its present peers")
	}
	c.start(successors...)
	c.awaitWhole(n, successors[0], successors[1])
}

// The leader of two removes its follower, which hears of the commit and leaves.
// The leader then forgets the commit, and needs a vote that is gone for ever.
func TestRemovalThatOnlyTheRemovedRemembers(t *testing.T) {
	c := running(t, 0, 2, 0)
	leader, other := c.nodes[0], c.nodes[1]
	c.want(leader)
	c.await("the removal to commit", func() bool { return len(leader.Status().Members) == 1 })
	leader.fs.FailAfter(0)
	leader.greet(other.addr, 0, 0)
	c.await("the follower to leave", func() bool { return other.Status().Phase == Joining })
	c.cutPower(leader)
	leader.fs.FailAfter(-1)
	c.start(leader)
	c.commit(1)
}

func TestSplitVoteIsSettledWithinASecond(t *testing.T) {
	var worst time.Duration
	splits := 0
	for seed := range uint64(200) {
		c := running(t, seed, 3, 0)
		leader, a, b := c.roles()
		c.run(time.Second)
		term, began := leader.Status().Term, c.now
		c.kill(leader)
		c.isolate(a) // until both campaign at the same instant
		c.run(electionTimeout)
		clear(c.cut)
		for _, n := range []*node{a, b} {
			n.campaign()
			c.drain(n)
		}
		if c.awaitLeader().Status().Term > term+1 {
			splits++
		}
		worst = max(worst, c.now-began)
	}
	t.Logf("%d split votes; worst %v", splits, worst)
	if splits < 50 || worst > time.Second {
		t.Fail()
	}
}
