package raftlog

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func (c *cluster) plan() (Plan, error) {
	var reports []Report
	for _, n := range c.nodes {
		if n.Replica != nil {
			reports = append(reports, n.Report())
		}
	}
	return PlanRecovery(reports)
}

func (c *cluster) mustPlan(action Action, complete bool) Plan {
	c.t.Helper()
	plan, err := c.plan()
	if err != nil || plan.Action != action || plan.Complete != complete {
		c.fail("planned %+v, %v; want action %d, complete %v", plan, err, action, complete)
	}
	return plan
}

// carryOut does what a plan says. The ledger forgives nothing, so the plan must be complete.
func (c *cluster) carryOut(plan Plan) {
	for _, n := range c.nodes {
		switch {
		case n.Replica == nil:
		case plan.Action == ActionResume:
			n.ResumeWithout(plan.Missing)
		case plan.Action == ActionForce && n.addr == plan.Best.Addr:
			if _, err := n.Force(n.known.epoch+1, nil); err != nil {
				c.fail("%v", err)
			}
			// The new epoch may use the old one's terms again.
			clear(c.ledger.leaders)
			maps.DeleteFunc(c.ledger.proposed, func(p position, _ []byte) bool { return p.term >= n.log.hard.term })
		}
	}
}

func TestPowerCutWithOneMachineLost(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 1)
		leader, lagging, complete := c.roles()
		c.isolate(lagging)
		c.commit(10)
		c.cutPower(c.nodes...)
		clear(c.cut)
		c.start(lagging, complete, c.nodes[3])
		c.run(5 * time.Second)

		plan := c.mustPlan(ActionResume, true)
		if plan.Best.Addr != complete.addr || !slices.Equal(plan.Missing, addrs(leader)) {
			c.fail("planned %+v", plan)
		}
		c.carryOut(plan)
		c.commit(3)
		c.mustPlan(NoAction, true)
		if seed%2 == 0 { // The machine was not lost after all.
			c.start(leader)
			c.awaitWhole(c.nodes[:3]...)
		} else {
			c.want(lagging, complete, c.nodes[3])
			c.awaitWhole(lagging, complete, c.nodes[3])
		}
	})
}

func TestResumeNeedsAMajority(t *testing.T) {
	c := running(t, 0, 3, 0)
	c.cutPower(c.nodes...)
	survivor := c.nodes[0]
	c.start(survivor)
	c.run(time.Second)
	survivor.ResumeWithout(c.mustPlan(ActionForce, false).Missing)
	c.run(time.Second)
	if survivor.Status().Phase != Recovering {
		c.fail("one replica of three resumed")
	}
}

// An empty disk answers its peers, but does not count toward a majority.
func TestEmptyDisksDoNotRestoreAMajority(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, survivor, other := c.roles()
	c.kill(leader, other)
	leader.fs, other.fs = NewMemFS(), NewMemFS()
	c.start(leader, other)
	c.run(30 * time.Second)
	if plan := c.mustPlan(ActionForce, false); plan.Best.Addr != survivor.addr || len(plan.Missing) > 0 {
		c.fail("planned %+v", plan)
	}
}

func TestForceAfterEveryDiskIsLost(t *testing.T) {
	c := running(t, 0, 3, 0)
	c.want(c.nodes...)
	c.kill(c.nodes...)
	c.ledger = newLedger()
	for _, n := range c.nodes {
		n.fs = NewMemFS()
	}
	c.start(c.nodes...)
	c.run(time.Second)
	c.carryOut(c.mustPlan(ActionForce, false))
	c.awaitWhole(c.nodes...)
	c.cutPower(c.nodes...)
	c.start(c.nodes...)
	c.commit(1)
}

func TestPlanIgnoresALongerLogFromBeforeAForce(t *testing.T) {
	members := Membership{Index: 5, Members: []Member{{ID: 2, Addr: "b", Voter: true}}}
	plan, err := PlanRecovery([]Report{
		{Member: Member{ID: 1, Addr: "a"}, LastTerm: 9, LastIndex: 100},
		{Member: Member{ID: 2, Addr: "b"}, Epoch: 1, LastTerm: 3, LastIndex: 6, Committed: members, Latest: members},
	})
	if err != nil || plan.Best.Addr != "b" {
		t.Errorf("planned %+v, %v", plan, err)
	}
}

// TestCompletePlansLoseNothing cuts the power in the middle of a storm, perhaps during a change of members,
// and loses some machines. Whenever the plan says that nothing can be lost, the ledger holds it to that.
func TestCompletePlansLoseNothing(t *testing.T) {
	forSeeds(t, *seeds/2, func(t *testing.T, seed uint64) {
		size := []int{3, 5, 3, 2, 4}[seed%5]
		s := &storm{cluster: running(t, seed, size, 2), backups: map[*node][]*MemFS{}}
		s.members = slices.Clone(s.nodes[:size])
		s.want(s.members...)
		s.load()
		for range 6 {
			n := s.nodes[s.rand.IntN(len(s.nodes))]
			clear(s.cut)
			if s.rand.IntN(2) == 0 {
				s.move(n)
			} else {
				s.isolate(n)
			}
			s.run(s.upTo(s.upTo(2 * time.Second)))
		}
		s.over = true
		s.cutPower(s.nodes...)
		clear(s.cut)
		survivors := slices.Clone(s.nodes)
		s.rand.Shuffle(len(survivors), func(i, j int) { survivors[i], survivors[j] = survivors[j], survivors[i] })
		lost := 1 + s.rand.IntN(3)
		s.start(survivors[lost:]...)
		s.run(time.Second)

		for range 20 {
			plan, err := s.plan()
			switch {
			case err != nil:
			case !plan.Complete && lost == 1 && size > 2:
				s.fail("one machine is lost, and the plan is %+v", plan)
			case !plan.Complete:
				return
			case plan.Action == NoAction:
				s.commit(1)
				return
			case plan.Best.LastIndex < s.ledger.last():
				s.fail("the plan is %+v, and %d entries had committed", plan, s.ledger.last())
			default:
				s.carryOut(plan)
			}
			s.run(time.Second)
		}
		s.fail("the shard did not recover")
	})
}
