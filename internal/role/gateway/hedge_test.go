package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// twoOwners returns a slow read's scatter, and a share that is first asked of the first of two nodes.
// Its usual hedge would come only after an hour.
func twoOwners(t *testing.T, first, second func(transport.Request)) (*scatter, share) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}
	a, b := listen(t), listen(t)
	a.Handle(protocol.KindReadSealed, first)
	b.Handle(protocol.KindReadSealed, second)
	owners := g.peers.resolve([]transport.Addr{a.Self(), b.Self()})
	s := &scatter{g: g, kind: protocol.KindReadSealed, pace: pace{transport.Bulk, time.Hour, time.Hour, 0}, encode: func(*codec.Writer, []part) {}}
	return s, share{owners[0], []part{{owners: owners}}}
}

func TestOnlyAHedgeThatIsFarQuickerPutsANodeOnProbation(t *testing.T) {
	for name, c := range map[string]struct {
		headStart, hedgeTook time.Duration
		standIns             int
		mayUseStore, want    bool
	}{
		"a slow node":                   {time.Hour, time.Minute, 2, false, true},
		"a costly read":                 {time.Minute, time.Hour, 1, false, false},
		"a costly read, split six ways": {time.Hour, 20 * time.Minute, 6, false, false},
		"a wait for the store":          {time.Hour, time.Minute, 1, true, false},
	} {
		l := &leg{share: share{peer: &peer{}}, hedgedAt: elapsed() - int64(c.hedgeTook)}
		f := flight{scatter: &scatter{g: &Gateway{}, mayUseStore: c.mayUseStore}, start: l.hedgedAt - int64(c.headStart)}
		f.noteOvertaken(l, c.standIns)
		if l.peer.onProbation(0) != c.want || l.peer.suspected(elapsed()) {
			t.Errorf("after %s, on probation: %t, and passed over: %t", name, l.peer.onProbation(0), l.peer.suspected(elapsed()))
		}
	}
}

func TestASlowReadOfANodeOnProbationIsHedgedEarly(t *testing.T) {
	s, first := twoOwners(t, silent, honest)
	first.peer.probationEnd.Store(elapsed() + int64(time.Hour))
	_, err := s.call(t.Context(), []share{first}, nil)
	must(t, err)
	if first.peer.probationEnd.Load() == 0 {
		t.Error("the probation ended although the node never answered")
	}
}

func TestProbationEndsWhenANodeAnswersAheadOfItsStandIn(t *testing.T) {
	asked := make(chan transport.Request, 1)
	s, first := twoOwners(t, func(r transport.Request) { asked <- r }, func(transport.Request) {
		go func() { (<-asked).Reply(nil) }()
	})
	first.peer.probationEnd.Store(elapsed() + int64(time.Hour))
	_, err := s.call(t.Context(), []share{first}, nil)
	must(t, err)
	if first.peer.onProbation(elapsed()) {
		t.Error("the node is still on probation")
	}
}

func TestASilentNodeIsNotHedgedOntoTheSameSlowStore(t *testing.T) {
	for awaiting := range 4 {
		s, first := twoOwners(t, silent, silent)
		s.pace = quick
		s.pace.patience = time.Hour
		for i, owner := range first.parts[0].owners {
			if awaiting>>i&1 == 1 {
				owner.storeNotice.Store(elapsed() + int64(time.Hour))
			}
		}
		f := flight{scatter: s, start: elapsed() - int64(time.Minute), inbox: newInbox(1), legs: []leg{{share: first, waiting: 1}}}
		first.peer.lastReply.Store(f.start)
		must(t, f.chase(t.Context(), 1))
		if both := awaiting == 3; f.legs[0].hedged == both {
			t.Errorf("with the nodes %02b waiting for the store, the read was hedged: %t", awaiting, f.legs[0].hedged)
		}
	}
}

func TestAFailureOfTheStoreIsNotHiddenByAStandInThatLacksTheView(t *testing.T) {
	s, first := twoOwners(t, func(r transport.Request) { r.Fail(failure.Unavailable.Errorf("%w", failure.VectorsUnreadable)) }, refusing)
	_, err := s.call(t.Context(), []share{first}, nil)
	if !isStoreFailure(err) || errors.Is(err, failure.NotServed) {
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
		s.pace.hedge = time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		replies, err := s.call(ctx, []share{first}, nil)
		cancel()
		if err != nil || len(replies) != 1 {
			t.Errorf("the returning owner was asked first: %t; got %d replies after %d calls, and the error %v", askedFirst, len(replies), calls.Load(), err)
		}
	}
}

func TestRetriesDoNotKeepASlowReadFromGivingUp(t *testing.T) {
	for _, handlers := range [][]func(transport.Request){{silent, refusing}, {refusing, silent}} {
		s, first := twoOwners(t, handlers[0], handlers[1])
		s.pace.hedge, s.pace.patience = time.Millisecond, 50*time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := s.call(ctx, []share{first}, nil)
		cancel()
		if !passing(err) {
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
	s.pace.hedge = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := s.call(ctx, []share{first}, nil); !passing(err) {
		t.Errorf("got %v", err)
	}
}
