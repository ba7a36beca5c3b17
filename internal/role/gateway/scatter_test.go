package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func listen(t testing.TB) *transport.Network {
	network, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

// honest answers with the sum of the parts' bits, so a part counted twice shows.
func honest(r transport.Request) {
	var sum read.Result
	for _, id := range r.Body {
		sum.Count += 1 << (4 * id)
	}
	r.Reply(codec.Marshal(&sum))
}

func silent(transport.Request)     {}
func refusing(r transport.Request) { r.Fail(failure.NotServed) }
func tardy(r transport.Request) {
	time.AfterFunc(rand.N(3*time.Millisecond), func() { honest(r) })
}

// askThree asks about three parts, each of which two of the three nodes own.
func askThree(t *testing.T, times int, patience time.Duration, handlers ...func(transport.Request)) error {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
	var addrs []transport.Addr
	for _, handler := range handlers {
		network := listen(t)
		network.Handle(protocol.KindReadSealed, handler)
		addrs = append(addrs, network.Self())
	}
	var parts []part
	for i := range addrs {
		parts = append(parts, part{id: view.RegionID(i), owners: g.peers.resolve([]transport.Addr{addrs[i], addrs[(i+1)%3]})})
	}
	s := scatter{g: g, kind: protocol.KindReadSealed, pace: pace{transport.Fast, time.Millisecond, patience, 0}, encode: func(w *codec.Writer, parts []part) {
		for _, p := range parts {
			w.Byte(byte(p.id))
		}
	}}
	for range times {
		results, err := s.ask(t.Context(), parts)
		if err != nil {
			return err
		}
		counting := read.Collector{Count: true}
		if sum := counting.Merge(counting, results, nil).Count; sum != 0x111 {
			t.Fatalf("the parts were counted %03x times", sum)
		}
	}
	return nil
}

func TestEachPartIsCountedOnce(t *testing.T) {
	for name, handlers := range map[string][]func(transport.Request){
		"one node is silent":       {silent, honest, honest},
		"one node refuses":         {honest, refusing, honest},
		"hedges race with replies": {tardy, tardy, tardy},
	} {
		if err := askThree(t, 200, time.Minute, handlers...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPartWithNoOwnerLeftFailsTheRead(t *testing.T) {
	if err := askThree(t, 1, time.Minute, refusing, refusing, honest); !errors.Is(err, failure.NotServed) {
		t.Errorf("two nodes refuse: got %v", err)
	}
	if err := askThree(t, 1, 50*time.Millisecond, silent, silent, honest); !errors.Is(err, failure.Unavailable) {
		t.Errorf("two nodes are silent: got %v", err)
	}
}

func TestAFirstAttemptDoesNotWaitForASuspectWhenTheOtherCopyLacksTheView(t *testing.T) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
	behind, slow := listen(t), listen(t)
	behind.Handle(protocol.KindReadSealed, refusing)
	slow.Handle(protocol.KindReadSealed, honest)
	parts := []part{{owners: g.peers.resolve([]transport.Addr{behind.Self(), slow.Self()})}}
	for _, canRestart := range []bool{true, false} {
		parts[0].owners[0].suspectUntil.Store(0)
		parts[0].owners[1].suspectUntil.Store(elapsed() + int64(time.Hour))
		s := scatter{g: g, kind: protocol.KindReadSealed, pace: bulky, canRestart: canRestart, encode: func(*codec.Writer, []part) {}}
		_, err := s.ask(t.Context(), parts)
		if canRestart != errors.Is(err, failure.NotServed) {
			t.Errorf("with canRestart %v, got %v", canRestart, err)
		}
	}
}

func TestAFlightIsWokenByItsLastReplyOrAnyFailure(t *testing.T) {
	in := newInbox(3)
	if in.put(outcome{}); len(in.wake) != 0 {
		t.Error("woken with two legs still out")
	}
	if in.put(outcome{err: failure.NotServed}); len(in.wake) == 0 {
		t.Fatal("not woken by a failure")
	}
	<-in.wake
	if in.put(outcome{}); len(in.wake) == 0 {
		t.Error("not woken by the last leg")
	}
}

func TestHedgesWaitLongerOnlyWhenMostCallsAreSlow(t *testing.T) {
	var ps peers
	delayAfter := func(pattern ...time.Duration) time.Duration {
		for i := range 1000 {
			ps.timed(pattern[i%len(pattern)] * time.Millisecond)
		}
		return ps.hedgeDelay(quick.hedge)
	}
	if got := delayAfter(3, 100); got != quick.hedge {
		t.Errorf("with one slow node of two, the delay is %v", got)
	}
	if got := delayAfter(25, 35, 50); got < 80*time.Millisecond || got > quick.patience/2 {
		t.Errorf("with every reply late, the delay is %v", got)
	}
	if got := delayAfter(3); got != quick.hedge {
		t.Errorf("afterwards the delay is %v", got)
	}
}

func TestAGatewayThatHearsNobodyBlamesNobody(t *testing.T) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
	g.peers.lastReply.Store(-int64(time.Hour))
	parts := make([]part, 2*fewNodes)
	for i := range parts {
		network := listen(t)
		network.Handle(protocol.KindReadSealed, silent)
		parts[i].owners = g.peers.resolve([]transport.Addr{network.Self()})
	}
	s := scatter{g: g, kind: protocol.KindReadSealed, pace: pace{transport.Fast, time.Millisecond, 20 * time.Millisecond, 0}, encode: func(*codec.Writer, []part) {}}
	if _, err := s.ask(t.Context(), parts); !errors.Is(err, failure.Unavailable) {
		t.Errorf("got %v", err)
	}
	for _, p := range parts {
		if p.owners[0].suspectUntil.Load() != 0 {
			t.Errorf("%s is suspected", p.owners[0].addr)
		}
	}
}

func TestALateReplyWithVectorsIsNotBlamedOnTheNode(t *testing.T) {
	get := (*filter.Expr)(nil).Among(shopSchema, []schema.Key{{Int: 1}})
	for _, usesStore := range []bool{false, true} {
		g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
		network := listen(t)
		network.Handle(protocol.KindReadSealed, func(r transport.Request) {
			time.AfterFunc(10*quick.hedge, func() { r.Reply(codec.Marshal(&read.Result{})) })
		})
		// The node answers other reads all the while, so it is never silent.
		parts := []part{{owners: g.peers.resolve([]transport.Addr{network.Self()})}}
		owner := parts[0].owners[0]
		owner.lastReply.Store(elapsed() + int64(time.Hour))
		must(t, g.searches.Acquire(t.Context()))
		s := &search{collection: &collection{g: g}, view: &heldView{View: &view.View{}, usesStore: usesStore}, hasSlot: true}
		_, err := s.scatter(read.Request{Filter: get, Projection: read.Projection{WantVector: true}}, quick).ask(t.Context(), parts)
		must(t, err)
		if usesStore && s.hasSlot {
			t.Error("the read kept its slot while it waited")
		}
		blamed := owner.suspectUntil.Load() != 0 || g.peers.leeway.Load() != 0
		if blamed == usesStore {
			t.Errorf("the vectors are in the store: %t; the node was blamed: %t", usesStore, blamed)
		}
	}
}

func TestAnIdleGatewayHedgesWhenEveryNodeAskedIsInAZoneThatHasStopped(t *testing.T) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
	g.peers.lastReply.Store(-int64(time.Hour))
	shares := make([]share, 2*fewNodes)
	for i := range shares {
		stopped, working := listen(t), listen(t)
		stopped.Handle(protocol.KindReadSealed, silent)
		working.Handle(protocol.KindReadSealed, honest)
		owners := g.peers.resolve([]transport.Addr{stopped.Self(), working.Self()})
		shares[i] = share{owners[0], []part{{owners: owners}}}
	}
	s := scatter{g: g, kind: protocol.KindReadSealed, pace: pace{transport.Fast, time.Millisecond, 3 * time.Second, 0}, encode: func(*codec.Writer, []part) {}}
	if replies, err := s.call(t.Context(), shares, nil); err != nil || len(replies) != len(shares) {
		t.Errorf("got %d replies, and the error %v", len(replies), err)
	}
}

func TestASlowReadGivesUpAViewWhoseOnlyLoadedCopyHasStopped(t *testing.T) {
	for first := range 2 {
		g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
		behind, stopped := listen(t), listen(t)
		behind.Handle(protocol.KindReadSealed, refusing)
		stopped.Handle(protocol.KindReadSealed, silent)
		owners := g.peers.resolve([]transport.Addr{behind.Self(), stopped.Self()})
		s := scatter{g: g, kind: protocol.KindReadSealed, pace: pace{transport.Bulk, time.Millisecond, 5 * time.Second, 0}, canRestart: true, encode: func(*codec.Writer, []part) {}}
		if _, err := s.call(t.Context(), []share{{owners[first], []part{{owners: owners}}}}, nil); !errors.Is(err, failure.NotServed) {
			t.Errorf("asking owner %d first gave %v", first, err)
		}
	}
}

// deadlineOnly reports a deadline, but does not end at it.
type deadlineOnly struct {
	context.Context
	at time.Time
}

func (c deadlineOnly) Deadline() (time.Time, bool) { return c.at, true }

func TestAReadWaitsForANodeThatAwaitsTheStore(t *testing.T) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
	network := listen(t)
	network.Handle(protocol.KindReadSealed, func(transport.Request) {})
	parts := []part{{owners: g.peers.resolve([]transport.Addr{network.Self()})}}
	parts[0].owners[0].storeNotice.Store(elapsed() + int64(time.Hour))
	f := flight{scatter: g.scatter(&heldView{View: &view.View{}}, read.Request{}, quick), start: elapsed() - int64(time.Minute)}
	f.legs = []leg{{share: share{peer: parts[0].owners[0], parts: parts}, waiting: 1, hedged: true}}
	f.legs[0].peer.lastReply.Store(f.start)
	must(t, f.chase(t.Context(), 1))

	ending, stop := withStoreDeadline(deadlineOnly{t.Context(), time.Now()})
	defer stop()
	must(t, f.chase(ending, 1))
	// The node sends no more notices, as when the store has answered too late.
	f.legs[0].peer.storeNotice.Store(f.start)
	select {
	case <-ending.Done():
	case <-time.After(time.Minute):
	}
	if err := context.Cause(ending); !errors.Is(err, errStoreTooSlow) {
		t.Errorf("just before its deadline, the read got %v", err)
	}
	if err := f.chase(t.Context(), 1); !passing(err) {
		t.Errorf("a minute after the node's last notice, the read got %v", err)
	}
}

func TestAReadThatAwaitsTheStoreEndsJustBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, timeout := range []time.Duration{3 * time.Second, time.Minute} {
			caller, cancel := context.WithTimeout(t.Context(), timeout)
			ctx, stop := withStoreDeadline(caller)
			noteReadAwaitsStore(ctx)
			<-ctx.Done()
			deadline, _ := caller.Deadline()
			left := time.Until(deadline)
			if !errors.Is(context.Cause(ctx), errStoreTooSlow) || left < 100*time.Millisecond || left > maxReplyTime {
				t.Errorf("with %v left of %v, the read got %v", left, timeout, context.Cause(ctx))
			}
			stop()
			cancel()
		}
	})
}
