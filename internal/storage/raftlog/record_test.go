package raftlog

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// replace moves the shard from one of its members to a spare, and returns the new members.
func (c *cluster) replace(members []*node, old, spare *node) []*node {
	members = slices.Clone(members)
	members[slices.Index(members, old)] = spare
	c.want(members...)
	c.awaitWhole(members...)
	return members
}

// dismiss does what a stream node does once a shard has no more use for it.
func (c *cluster) dismiss(n *node) {
	c.kill(n)
	n.fs = NewMemFS()
	c.start(n)
}

func TestOldDiskAndReplacedReplicaElectNobody(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 2)
		drained, old, dead := c.roles()
		backup := old.fs.Clone()
		c.kill(dead)
		members := c.replace(c.nodes[:3], dead, c.nodes[3])
		members = c.replace(members, drained, c.nodes[4])
		c.dismiss(drained)
		c.commit(5)

		c.cutPower(c.nodes...)
		old.fs = backup
		c.start(drained, old, dead)
		if c.within(10*time.Second, func() bool { return c.leader() != nil }) {
			c.fail("the former members elected a leader")
		}
		c.start(c.nodes...)
		c.awaitWhole(members...)
		c.commit(1)
	})
}

func TestReplicaWhosePeersHaveMovedDropsItsLog(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		c := running(t, 0, 3, 3)
		a, b, absent := c.roles()
		c.isolate(absent)
		members := c.replace(c.nodes[:3], absent, c.nodes[3])
		absent.paused = true
		members = c.replace(members, a, c.nodes[4])
		c.replace(members, b, c.nodes[5])
		c.dismiss(a)
		c.dismiss(b)
		clear(c.cut)
		if restarts {
			c.kill(absent)
			c.start(absent)
		} else {
			c.resume(absent)
		}
		c.await("it to drop its log", func() bool { return absent.Status().Phase == Joining && absent.Report().Empty() })
	}
}

func TestNoMemberLeavesUntilTheMembersAreRecorded(t *testing.T) {
	c := running(t, 0, 3, 1)
	leader, stays, leaves := c.roles()
	leader.storeless = true
	c.want(leader, stays, c.nodes[3])
	c.run(5 * time.Second)
	if !leader.known.votes(leaves.id) || !leader.known.votes(c.nodes[3].id) {
		c.fail("the successor should vote, and its predecessor too")
	}
	c.commit(1)
	leader.storeless = false
	c.awaitWhole(leader, stays, c.nodes[3])
}

// TestFormerMembersNeverForkTheLog moves a shard about. Each member that leaves has either died with its log or
// deleted it. Then the power fails, one member gets a disk of any age, and the nodes return one by one.
func TestFormerMembersNeverForkTheLog(t *testing.T) {
	forSeeds(t, *seeds/3, func(t *testing.T, seed uint64) {
		size := []int{3, 3, 5}[seed%3]
		s := &storm{cluster: running(t, seed, size, 5), backups: map[*node][]*MemFS{}}
		s.members = slices.Clone(s.nodes[:size])
		s.load()
		for _, spare := range s.nodes[size : size+1+s.rand.IntN(5)] {
			for _, n := range s.members {
				s.backups[n] = append(s.backups[n], n.fs.Clone())
			}
			n := s.nodes[s.rand.IntN(len(s.nodes))]
			n.storeless = true
			s.soon(func() { n.storeless = false })
			leaver, dies := s.members[s.rand.IntN(size)], s.rand.IntN(2) == 0
			if dies {
				s.cutPower(leaver)
			}
			s.members = s.replace(s.members, leaver, spare)
			if !dies {
				s.dismiss(leaver)
			}
		}
		s.run(s.upTo(s.upTo(time.Second)))

		s.cutPower(s.nodes...)
		victim := s.members[s.rand.IntN(size)]
		if backups := s.backups[victim]; len(backups) > 0 {
			victim.fs = backups[s.rand.IntN(1+s.rand.IntN(len(backups)))].Clone()
		}
		for _, i := range s.rand.Perm(len(s.nodes)) {
			if n := s.nodes[i]; n == victim || !slices.Contains(s.members, n) {
				s.start(n)
			}
		}
		for _, n := range s.members {
			s.run(s.upTo(3 * time.Second))
			s.start(n)
		}
		s.awaitWhole(s.members...)
		s.over = true
		s.commit(1)
		s.await("the former members to drop their logs", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !slices.Contains(s.members, n) && !n.Report().Empty() })
		})
	})
}

// forceWithLoss does what an operator's consent allows. The ledger becomes the history that the best replica holds.
func (c *cluster) forceWithLoss(plan Plan) *node {
	best := c.nodes[plan.Best.Addr[0]-'a']
	epoch := max(plan.Best.Epoch, plan.Best.Record.Epoch) + 1
	if err := RecordForce(c.t.Context(), c.store, "test", epoch, plan.Best.Member); err != nil {
		c.fail("%v", err)
	}
	c.ledger = newLedger()
	for _, e := range best.log.entries { // These tests never trim.
		c.ledger.proposed[positionOf(e)] = entryOf(e).Data
		if e.GetIndex() <= best.index {
			c.ledger.entries = append(c.ledger.entries, record{entryOf(e), digest(c.ledger.at(c.ledger.last()).state, entryOf(e).Data)})
		}
	}
	maps.DeleteFunc(c.ledger.proposed, func(p position, _ []byte) bool { return p.term > best.log.hard.term })
	for _, n := range c.nodes {
		n.owed = 0
	}
	if _, err := best.Force(epoch, nil); err != nil {
		c.fail("%v", err)
	}
	return best
}

func TestLogsFromBeforeAForceAreKeptButNeverResumed(t *testing.T) {
	c := running(t, 0, 3, 0)
	a, b, forced := c.roles()
	c.cutPower(a, b)
	c.run(time.Second)
	c.forceWithLoss(c.mustPlan(ActionForce, false))
	c.commit(3)

	// Even an answer from the forced replica's address, with an empty disk, does not let them go on.
	c.cutPower(forced)
	disk := forced.fs
	forced.fs = NewMemFS()
	c.start(c.nodes...)
	c.run(3 * time.Second)
	plan := c.mustPlan(ActionForce, false)
	a.ResumeWithout(addrs(forced))
	b.ResumeWithout(addrs(forced))
	if c.run(3 * time.Second); c.leader() != nil || !plan.Fenced || plan.Best.Empty() {
		c.fail("planned %+v", plan)
	}

	c.kill(forced)
	forced.fs = disk
	c.want(c.nodes...)
	c.start(forced)
	c.awaitWhole(c.nodes...)
	c.commit(1)
}

func TestRecordFencesAMajorityThatIsCutOff(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, follower, survivor := c.roles()
	c.isolate(survivor)
	if err := RecordForce(t.Context(), c.store, "test", 1, survivor.Report().Member); err != nil {
		t.Fatal(err)
	}
	c.await("the majority to stop", func() bool { return leader.Status().Phase == Recovering && follower.Status().Phase == Recovering })
}

// TestRepeatedRecoveriesKeepOneHistory cuts the power again and again, and recovers the shard on whichever nodes
// return. The ledger forgives a loss only when the plan admits that there may be one.
func TestRepeatedRecoveriesKeepOneHistory(t *testing.T) {
	forSeeds(t, *seeds/3, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 2)
		c.want(c.nodes[:3]...)
		for range 5 {
			c.cutPower(c.nodes...)
			var up []*node
			for _, i := range c.rand.Perm(len(c.nodes))[:1+c.rand.IntN(4)] {
				up = append(up, c.nodes[i])
			}
			c.want(up[:min(len(up), 3)]...)
			c.start(up...)
			for tries := 0; c.leader() == nil; tries++ {
				c.run(2 * time.Second)
				switch plan, err := c.plan(); {
				case tries == 5:
					c.fail("the shard did not recover: %+v, %v", plan, err)
				case err != nil:
				case plan.Complete && plan.Best.LastIndex < c.ledger.last():
					c.fail("the plan is %+v, and %d entries had committed", plan, c.ledger.last())
				case plan.Action == ActionResume:
					c.carryOut(plan)
				case plan.Action == ActionForce:
					best := c.nodes[plan.Best.Addr[0]-'a']
					best.SetMembers(append(slices.Clone(best.wanted), best.addr))
					c.forceWithLoss(plan).SetMembers(up[0].wanted)
				}
			}
			c.commit(1 + c.rand.IntN(3))
			c.run(c.upTo(2 * time.Second))
		}
		c.want(c.nodes[:3]...)
		c.start(c.nodes...)
		c.awaitWhole(c.nodes[:3]...)
		c.commit(1)
	})
}

// A process that has since died offered a new identity, and the message arrives while its successor is briefly silent.
func TestDelayedOfferDoesNotReplaceAVoter(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, n, _ := c.roles()
	id, answered := n.id, leader.office.poll()
	c.run(time.Second)
	c.isolate(n)
	c.run(silence)
	late := envelope{hello: &hello{answer: answered, id: 1 << 62, offer: 1 << 62, term: 1, last: origin, known: n.known, pending: n.known}}
	if err := leader.Receive(n.addr, codec.Marshal(late)); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	if !leader.known.votes(id) {
		c.fail("a voter with a sound log was replaced")
	}
}

func TestDamagedRecordIsReadFromItsSpare(t *testing.T) {
	for damaged := range 2 {
		store := blob.NewMemory()
		err := RecordForce(t.Context(), store, "test", 7, Member{ID: 1, Addr: "a"})
		objects, _ := store.List(t.Context(), recordFolder("test"))
		if err != nil || len(objects) != 2 {
			t.Fatalf("wrote %v, %v", objects, err)
		}
		name := objects[damaged].Name
		if err := errors.Join(store.Delete(t.Context(), name), store.Put(t.Context(), name, []byte("not a record"))); err != nil {
			t.Fatal(err)
		}
		if rec, err := ReadRecord(t.Context(), store, "test"); err != nil || rec.Epoch != 7 {
			t.Errorf("with %s damaged, got %+v, %v", name, rec, err)
		}
	}
}

func TestDamagedRecordIsRefused(t *testing.T) {
	store := blob.NewMemory()
	if err := store.Put(t.Context(), recordFolder("test")+"1", []byte("not a record")); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadRecord(t.Context(), store, "test"); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}

func TestPausedMajorityCommitsNothingAfterAForce(t *testing.T) {
	for _, toldBy := range []string{"the store", "the survivor"} {
		c := running(t, 0, 3, 0)
		leader, follower, survivor := c.roles()
		c.isolate(survivor)
		leader.paused, follower.paused, leader.storeless, follower.storeless = true, true, true, true
		c.run(3 * time.Second)
		c.forceWithLoss(Plan{Best: survivor.Report()})
		notes := []func(Record){leader.NotePause(), follower.NotePause()}
		c.resume(leader)
		c.resume(follower)
		c.run(TickEvery)
		if c.within(PauseCheckTimeout/2, func() bool { return leader.Status().Leading || follower.Status().Leading }) {
			c.fail("a replica of the old epoch leads")
		}
		if toldBy == "the survivor" {
			clear(c.cut)
		} else {
			for _, note := range notes {
				note(c.config(survivor).Record)
			}
		}
		c.run(2 * PauseCheckTimeout)
		if c.leader() != survivor || leader.Status().Leading || follower.Status().Leading {
			c.fail("%s did not fence the old epoch", toldBy)
		}
	}
}

func TestBarredReplicasVoteButDoNotLead(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, follower, other := c.roles()
	c.isolate(other)
	leader.SetBarred(true)
	follower.SetBarred(true)
	c.run(4 * TickEvery)
	if c.within(10*time.Second, func() bool { return leader.Status().Leading || follower.Status().Leading }) {
		c.fail("a barred replica leads")
	}
	follower.SetBarred(false)
	c.commit(1)
}

func TestPausedReplicasLeadAgain(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, _, _ := c.roles()
	term := leader.Status().Term
	leader.NotePause()(Record{})
	if c.commit(1); leader.Status().Term != term {
		c.fail("a record that was read at once cost an election")
	}

	for _, n := range c.nodes {
		early := n.NotePause()
		n.NotePause()
		early(Record{})
	}
	if c.run(PauseCheckTimeout / 2); c.leader() != nil {
		c.fail("a record from before the last pause was trusted")
	}
	c.run(PauseCheckTimeout / 2)
	c.commit(1) // The store never answered.
}

func TestOldRecordsOfMembersArePruned(t *testing.T) {
	store, members := blob.NewMemory(), []Member{{ID: 1, Addr: "a:1", Voter: true}}
	if err := RecordForce(t.Context(), store, "1/0", 1, members[0]); err != nil {
		t.Fatal(err)
	}
	for index := uint64(1); index <= 100; index++ {
		latest, err := SyncRecord(t.Context(), store, "1/0", Record{Epoch: 1, Term: 1, Index: index, Members: members})
		if err != nil || latest.Index != index {
			t.Fatalf("after record %d, the latest is %v, %v", index, latest, err)
		}
	}
	if objects, _ := store.List(t.Context(), recordFolder("1/0")); len(objects) != keptRecords+1 {
		t.Errorf("%d objects are left", len(objects))
	}
	if err := RecordForce(t.Context(), store, "1/0", 1, Member{ID: 2, Addr: "b:1"}); !errors.Is(err, blob.ErrExists) {
		t.Errorf("forcing the same epoch again gave %v", err)
	}
}
