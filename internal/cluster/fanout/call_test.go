package fanout

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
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
	client := NewClient(listen(t), nil)
	var addrs []transport.Addr
	for _, handler := range handlers {
		network := listen(t)
		network.Handle(protocol.KindReadSealed, handler)
		addrs = append(addrs, network.Self())
	}
	var parts []Part
	for i := range addrs {
		parts = append(parts, Part{ID: view.RegionID(i), Owners: client.QueryNodes.Resolve([]transport.Addr{addrs[i], addrs[(i+1)%3]})})
	}
	s := Call{Client: client, Kind: protocol.KindReadSealed, Class: Class{transport.Fast, time.Millisecond, patience, 0}, Encode: func(w *codec.Writer, parts []Part) {
		for _, p := range parts {
			w.Byte(byte(p.ID))
		}
	}}
	for range times {
		results, err := s.Read(t.Context(), parts)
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
	client := NewClient(listen(t), nil)
	behind, slow := listen(t), listen(t)
	behind.Handle(protocol.KindReadSealed, refusing)
	slow.Handle(protocol.KindReadSealed, honest)
	parts := []Part{{Owners: client.QueryNodes.Resolve([]transport.Addr{behind.Self(), slow.Self()})}}
	for _, canRestart := range []bool{true, false} {
		parts[0].Owners[0].suspectUntil.Store(0)
		parts[0].Owners[1].suspectUntil.Store(wait.Elapsed() + int64(time.Hour))
		s := Call{Client: client, Kind: protocol.KindReadSealed, Class: LargeReply, CanRestart: canRestart, Encode: func(*codec.Writer, []Part) {}}
		_, err := s.Read(t.Context(), parts)
		if canRestart != errors.Is(err, failure.NotServed) {
			t.Errorf("with canRestart %v, got %v", canRestart, err)
		}
	}
}

func TestAFlightIsWokenByItsLastReplyOrAnyFailure(t *testing.T) {
	var in inbox
	in.open(new(task.Task), 3)
	if in.put(outcome{}) != nil {
		t.Error("woken with two subs still out")
	}
	if in.put(outcome{err: failure.NotServed}) == nil {
		t.Fatal("not woken by a failure")
	}
	if in.put(outcome{}) == nil {
		t.Error("not woken by the last leg")
	}
}

func TestHedgesWaitLongerOnlyWhenMostCallsAreSlow(t *testing.T) {
	var ps Tracker
	delayAfter := func(pattern ...time.Duration) time.Duration {
		for i := range 1000 {
			ps.timed(pattern[i%len(pattern)] * time.Millisecond)
		}
		return ps.hedgeDelay(Interactive.HedgeAfter)
	}
	if got := delayAfter(3, 100); got != Interactive.HedgeAfter {
		t.Errorf("with one slow node of two, the delay is %v", got)
	}
	if got := delayAfter(25, 35, 50); got < 80*time.Millisecond || got > Interactive.Timeout/2 {
		t.Errorf("with every reply late, the delay is %v", got)
	}
	if got := delayAfter(3); got != Interactive.HedgeAfter {
		t.Errorf("afterwards the delay is %v", got)
	}
}

func TestAGatewayThatHearsNobodyBlamesNobody(t *testing.T) {
	client := NewClient(listen(t), nil)
	client.QueryNodes.lastReply.Store(-int64(time.Hour))
	parts := make([]Part, 2*fewNodes)
	for i := range parts {
		network := listen(t)
		network.Handle(protocol.KindReadSealed, silent)
		parts[i].Owners = client.QueryNodes.Resolve([]transport.Addr{network.Self()})
	}
	s := Call{Client: client, Kind: protocol.KindReadSealed, Class: Class{transport.Fast, time.Millisecond, 20 * time.Millisecond, 0}, Encode: func(*codec.Writer, []Part) {}}
	if _, err := s.Read(t.Context(), parts); !errors.Is(err, failure.Unavailable) {
		t.Errorf("got %v", err)
	}
	for _, p := range parts {
		if p.Owners[0].suspectUntil.Load() != 0 {
			t.Errorf("%s is suspected", p.Owners[0].Addr)
		}
	}
}

func TestAnIdleGatewayHedgesWhenEveryNodeAskedIsInAZoneThatHasStopped(t *testing.T) {
	client := NewClient(listen(t), nil)
	client.QueryNodes.lastReply.Store(-int64(time.Hour))
	assignments := make([]Assignment, 2*fewNodes)
	for i := range assignments {
		stopped, working := listen(t), listen(t)
		stopped.Handle(protocol.KindReadSealed, silent)
		working.Handle(protocol.KindReadSealed, honest)
		owners := client.QueryNodes.Resolve([]transport.Addr{stopped.Self(), working.Self()})
		assignments[i] = Assignment{owners[0], []Part{{Owners: owners}}}
	}
	s := Call{Client: client, Kind: protocol.KindReadSealed, Class: Class{transport.Fast, time.Millisecond, 3 * time.Second, 0}, Encode: func(*codec.Writer, []Part) {}}
	if replies, err := s.AskAssigned(t.Context(), assignments, nil); err != nil || len(replies) != len(assignments) {
		t.Errorf("got %d replies, and the error %v", len(replies), err)
	}
}

func TestASlowReadGivesUpAViewWhoseOnlyLoadedCopyHasStopped(t *testing.T) {
	for first := range 2 {
		client := NewClient(listen(t), nil)
		behind, stopped := listen(t), listen(t)
		behind.Handle(protocol.KindReadSealed, refusing)
		stopped.Handle(protocol.KindReadSealed, silent)
		owners := client.QueryNodes.Resolve([]transport.Addr{behind.Self(), stopped.Self()})
		s := Call{Client: client, Kind: protocol.KindReadSealed, Class: Class{transport.Bulk, time.Millisecond, 5 * time.Second, 0}, CanRestart: true, Encode: func(*codec.Writer, []Part) {}}
		if _, err := s.AskAssigned(t.Context(), []Assignment{{owners[first], []Part{{Owners: owners}}}}, nil); !errors.Is(err, failure.NotServed) {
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
	client := NewClient(listen(t), nil)
	network := listen(t)
	network.Handle(protocol.KindReadSealed, func(transport.Request) {})
	parts := []Part{{Owners: client.QueryNodes.Resolve([]transport.Addr{network.Self()})}}
	parts[0].Owners[0].storeNotice.Store(wait.Elapsed() + int64(time.Hour))
	r := begunAMinuteAgo(t, &Call{Client: client, Kind: protocol.KindReadSealed, Class: Interactive, Encode: func(*codec.Writer, []Part) {}}, Assignment{parts[0].Owners[0], parts})
	f := &r.root
	f.subs[0].hedged = true
	f.subs[0].Peer.lastReply.Store(f.start)
	must(t, f.checkLate(wait.Elapsed()))

	ending, stop := WithStoreDeadline(deadlineOnly{t.Context(), time.Now()})
	defer stop()
	r.ctx = ending
	must(t, f.checkLate(wait.Elapsed()))
	// The node sends no more notices, as when the store has answered too late.
	f.subs[0].Peer.storeNotice.Store(f.start)
	select {
	case <-ending.Done():
	case <-time.After(time.Minute):
	}
	if err := context.Cause(ending); !errors.Is(err, ErrStoreTooSlow) {
		t.Errorf("just before its deadline, the read got %v", err)
	}
	if err := f.checkLate(wait.Elapsed()); !Retryable(err) {
		t.Errorf("a minute after the node's last notice, the read got %v", err)
	}
}

func TestAReadThatAwaitsTheStoreEndsJustBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, timeout := range []time.Duration{3 * time.Second, time.Minute} {
			caller, cancel := context.WithTimeout(t.Context(), timeout)
			ctx, stop := WithStoreDeadline(caller)
			noteReadAwaitsStore(ctx)
			<-ctx.Done()
			deadline, _ := caller.Deadline()
			left := time.Until(deadline)
			if !errors.Is(context.Cause(ctx), ErrStoreTooSlow) || left < 100*time.Millisecond || left > maxReplyTime {
				t.Errorf("with %v left of %v, the read got %v", left, timeout, context.Cause(ctx))
			}
			stop()
			cancel()
		}
	})
}

// begunAMinuteAgo starts a call of one assignment, and leaves it to the test to give the machine its events.
func begunAMinuteAgo(t *testing.T, call *Call, only Assignment) *Exchange {
	r := newExchange()
	r.ctx = t.Context()
	r.begin(wait.Elapsed()-int64(time.Minute), call, []Assignment{only}, nil)
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// slotHolder is a Caller that notes when it is told to give up its slot.
type slotHolder struct{ released bool }

func (*slotHolder) Receive([][]byte) error { return nil }

func (h *slotHolder) ReleaseSlot() { h.released = true }

func TestALateReplyWithVectorsIsNotBlamedOnTheNode(t *testing.T) {
	for _, usesStore := range []bool{false, true} {
		client, network, caller := NewClient(listen(t), nil), listen(t), &slotHolder{}
		network.Handle(protocol.KindReadSealed, func(r transport.Request) {
			time.AfterFunc(10*Interactive.HedgeAfter, func() { r.Reply(codec.Marshal(&read.Result{})) })
		})
		// The node answers other reads all the while, so it is never silent.
		parts := []Part{{Owners: client.QueryNodes.Resolve([]transport.Addr{network.Self()})}}
		owner := parts[0].Owners[0]
		owner.lastReply.Store(wait.Elapsed() + int64(time.Hour))
		get := Call{
			Client: client, Kind: protocol.KindReadSealed, Class: Interactive, Encode: func(*codec.Writer, []Part) {},
			Keyed: client.metrics.calls, Caller: caller, MayUseStore: usesStore,
		}
		_, err := get.Read(t.Context(), parts)
		must(t, err)
		if usesStore && !caller.released {
			t.Error("the read kept its slot while it waited")
		}
		blamed := owner.suspectUntil.Load() != 0 || client.QueryNodes.extraDelay.Load() != 0
		if blamed == usesStore {
			t.Errorf("the vectors are in the store: %t; the node was blamed: %t", usesStore, blamed)
		}
	}
}
