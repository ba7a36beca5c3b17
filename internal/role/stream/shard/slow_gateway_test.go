package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// linkDelays is a Links in which every node is a gateway.
type linkDelays map[transport.Addr]time.Duration

func (d linkDelays) Link(peer transport.Addr) transport.Link {
	return transport.Link{Delay: d[peer], Up: true}
}

func (linkDelays) Gateways() []transport.Addr { return []transport.Addr{"lossy", "healthy"} }

func TestANewLeaderWithholdsTheLeaseOfASlowReplicasGateway(t *testing.T) {
	now := Now{Elapsed: time.Minute}
	lossy, healthy := &gateway{addr: "lossy", revocable: true}, &gateway{addr: "healthy", revocable: true}
	l := &leader{Replica: &Replica{}, gateways: []*gateway{lossy, healthy}}
	l.Links = linkDelays{"lossy": 16 * time.Millisecond, "healthy": time.Millisecond}
	l.slowness.keepOnly(l.Links.Gateways())
	l.withholdLeases(now)
	if lossy.withheld(now) {
		t.Fatal("a lease was withheld on the evidence of one link")
	}
	l.slowness.with("lossy").theirsWorseUntil = now.Elapsed + healthyFor
	l.withholdLeases(now)
	if !lossy.withheld(now) || healthy.withheld(now) {
		t.Errorf("withheld from the lossy gateway: %v, and from the healthy one: %v", lossy.withheld(now), healthy.withheld(now))
	}
	if !l.blames(lossy) || l.blames(healthy) {
		t.Error("the inherited lease of the lossy gateway, and no other, should be revoked")
	}
}

// A lease would let it hold up deletes for a second time in one stall, and so be taken for a slow gateway.
func TestAGatewayThatReturnsFromAStallCatchesUpBeforeItHasALease(t *testing.T) {
	s := newSoloShard(t)
	leased := func(have hlc.Timestamp) bool {
		s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Probe: s.now.Elapsed, Have: have})
		s.step()
		return s.now.Elapsed < s.leader.gateways[0].leased
	}
	s.until(func() bool { return leased(s.newest) })
	beforeStall := s.newest
	s.runFor(leaseWait + roundEvery) // The leader has not yet forgotten it.
	for range 2 {
		if leased(beforeStall) {
			t.Fatal("a gateway that lacks much of the replication stream was given a lease")
		}
	}
	if !leased(s.newest) {
		t.Error("a gateway that has caught up was refused a lease")
	}
}

func TestAGatewayOutsideTheSampleIsWatchedOnceItHoldsUpADelete(t *testing.T) {
	now := Now{Elapsed: time.Minute}
	far := &gateway{addr: "seventeenth", leased: time.Hour}
	l := &leader{Replica: &Replica{}, gateways: []*gateway{far, {addr: "healthy", leased: time.Hour, replication: replication{have: 1}}}, late: 1}
	l.Replica.leader, l.Links = l, linkDelays{}
	l.noteHeldDelete(now, takedown{time: 1})
	if suspects := l.SuspectGateways(now); len(suspects) != 1 || suspects[0] != far.addr {
		t.Fatalf("the suspects are %v", suspects)
	}
	l.Links = linkDelays{far.addr: 200 * time.Millisecond}
	now.Elapsed += 2 * repeatWindow
	l.withholdLeases(now)
	if !far.withheld(now) || len(l.SuspectGateways(now)) != 1 {
		t.Error("a slow gateway must have no lease, and stay watched")
	}
	now.Elapsed += withholdFor
	if len(l.SuspectGateways(now)) > 0 {
		t.Error("a gateway that has recovered is still watched")
	}
}
