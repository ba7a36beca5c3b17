package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// twoOwners returns a slow read's scatter, and an assignment that is first asked of the first of two nodes.
// Its usual hedge would come only after an hour.
func twoOwners(t *testing.T, first, second func(transport.Request)) (*Call, Assignment) {
	client := NewClient(listen(t), nil)
	a, b := listen(t), listen(t)
	a.Handle(protocol.KindReadSealed, first)
	b.Handle(protocol.KindReadSealed, second)
	owners := client.QueryNodes.Resolve([]transport.Addr{a.Self(), b.Self()})
	s := &Call{Client: client, Kind: protocol.KindReadSealed, Class: Class{transport.Bulk, time.Hour, time.Hour, 0}, Encode: func(*codec.Writer, []Part) {}}
	return s, Assignment{owners[0], []Part{{Owners: owners}}}
}

func TestOnlyAHedgeThatIsFarQuickerPutsANodeOnProbation(t *testing.T) {
	for name, c := range map[string]struct {
		headStart, hedgeTook time.Duration
		backups              int
		mayUseStore, want    bool
	}{
		"a slow node":                   {time.Hour, time.Minute, 2, false, true},
		"a costly read":                 {time.Minute, time.Hour, 1, false, false},
		"a costly read, split six ways": {time.Hour, 20 * time.Minute, 6, false, false},
		"a wait for the store":          {time.Hour, time.Minute, 1, true, false},
	} {
		sub := &subRequest{Assignment: Assignment{Peer: &Peer{}}, hedgedAt: wait.Elapsed() - int64(c.hedgeTook)}
		f := fanOut{machine: &machine{Call: &Call{Client: &Client{}, MayUseStore: c.mayUseStore}}, start: sub.hedgedAt - int64(c.headStart)}
		f.noteOvertaken(sub, c.backups, wait.Elapsed())
		if sub.Peer.onProbation(0) != c.want || sub.Peer.suspected(wait.Elapsed()) {
			t.Errorf("after %s, on probation: %t, and passed over: %t", name, sub.Peer.onProbation(0), sub.Peer.suspected(wait.Elapsed()))
		}
	}
}

func TestASlowReadOfANodeOnProbationIsHedgedEarly(t *testing.T) {
	s, first := twoOwners(t, silent, honest)
	first.Peer.probationEnd.Store(wait.Elapsed() + int64(time.Hour))
	_, err := s.AskAssigned(t.Context(), []Assignment{first}, nil)
	must(t, err)
	if first.Peer.probationEnd.Load() == 0 {
		t.Error("the probation ended although the node never answered")
	}
}

func TestProbationEndsWhenANodeAnswersAheadOfItsStandIn(t *testing.T) {
	asked := make(chan transport.Request, 1)
	s, first := twoOwners(t, func(r transport.Request) { asked <- r }, func(transport.Request) {
		go func() { (<-asked).Reply(nil) }()
	})
	first.Peer.probationEnd.Store(wait.Elapsed() + int64(time.Hour))
	_, err := s.AskAssigned(t.Context(), []Assignment{first}, nil)
	must(t, err)
	if first.Peer.onProbation(wait.Elapsed()) {
		t.Error("the node is still on probation")
	}
}

func TestASilentNodeIsNotHedgedOntoTheSameSlowStore(t *testing.T) {
	for awaiting := range 4 {
		s, first := twoOwners(t, silent, silent)
		s.Class = Interactive
		s.Class.Timeout = time.Hour
		for i, owner := range first.Parts[0].Owners {
			if awaiting>>i&1 == 1 {
				owner.storeNotice.Store(wait.Elapsed() + int64(time.Hour))
			}
		}
		f := &begunAMinuteAgo(t, s, first).root
		first.Peer.lastReply.Store(f.start)
		must(t, f.checkLate(wait.Elapsed()))
		if both := awaiting == 3; f.subs[0].hedged == both {
			t.Errorf("with the nodes %02b waiting for the store, the read was hedged: %t", awaiting, f.subs[0].hedged)
		}
	}
}

func TestAFailureOfTheStoreIsNotHiddenByAStandInThatLacksTheView(t *testing.T) {
	s, first := twoOwners(t, func(r transport.Request) { r.Fail(failure.Unavailable.Errorf("%w", failure.VectorsUnreadable)) }, refusing)
	_, err := s.AskAssigned(t.Context(), []Assignment{first}, nil)
	if !IsStoreFailure(err) || errors.Is(err, failure.NotServed) {
		t.Errorf("got %v", err)
	}
}

func TestASlowReadTurnsToAnOwnerThatHasComeBack(t *testing.T) {
	for _, askedFirst := range []bool{true, false} {
		var calls atomic.Int32
		returning := func(r transport.Request) {
			if calls.Add(1) <= 5 {
				r.Fail(failure.Unavailable)
			} else {
				honest(r)
			}
		}
		handlers := []func(transport.Request){silent, returning}
		if askedFirst {
			handlers = []func(transport.Request){returning, silent}
		}
		s, first := twoOwners(t, handlers[0], handlers[1])
		s.Class.HedgeAfter = time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		replies, err := s.AskAssigned(ctx, []Assignment{first}, nil)
		cancel()
		if err != nil || len(replies) != 1 {
			t.Errorf("the returning owner was asked first: %t; got %d replies after %d calls, and the error %v", askedFirst, len(replies), calls.Load(), err)
		}
	}
}

func TestRetriesDoNotKeepASlowReadFromGivingUp(t *testing.T) {
	for _, handlers := range [][]func(transport.Request){{silent, refusing}, {refusing, silent}} {
		s, first := twoOwners(t, handlers[0], handlers[1])
		s.Class.HedgeAfter, s.Class.Timeout = time.Millisecond, 50*time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := s.AskAssigned(ctx, []Assignment{first}, nil)
		cancel()
		if !Retryable(err) {
			t.Errorf("got %v", err)
		}
	}
}

// Each owner takes many looks to fail, so that the other's retry is out by then.
func TestASlowReadEndsOnceBothOwnersHaveFailed(t *testing.T) {
	failingSlowly := func(r transport.Request) {
		time.AfterFunc(100*time.Millisecond, func() { r.Fail(failure.Unavailable) })
	}
	s, first := twoOwners(t, failingSlowly, failingSlowly)
	s.Class.HedgeAfter = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := s.AskAssigned(ctx, []Assignment{first}, nil); !Retryable(err) {
		t.Errorf("got %v", err)
	}
}
