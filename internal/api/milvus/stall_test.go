package milvus

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func (*stub) HasStatelessGateways() bool     { return false }
func (*stub) LatelyUnleased(catalog.ID) bool { return false }

// Bug 490.
func TestAPacedInsertRacesNoDelete(t *testing.T) {
	_, s := newStub(t)
	for range 50 { // Only a gateway that serves reads paces inserts. They are dated ahead, so that it stays one.
		at := time.Now().Add(time.Hour)
		_ = s.limiter.Enter(admission.Read, 0, at)
		s.limiter.Leave(admission.Read, 0, at)
	}
	rows := schema.Rows{Keys: make([]schema.Key, 100), Attrs: make([][]byte, 100), Vectors: make([]float32, runtime.GOMAXPROCS(0)<<18)}
	for _, waits := range []bool{false, true} {
		call, _ := s.beginWrite(t.Context())
		first := call.WorstCase()
		if err := call.pace(t.Context(), &collection{}, &rows, &first); err != nil {
			t.Fatal(err)
		}
		last := call.verified()
		if now := time.Now(); first.Stalled(now) != waits || last.Stalled(now) != waits {
			t.Errorf("an insert that waited (%v) has the guards %+v and %+v", waits, first, last)
		}
	}
}

// Bug 855. The times are those of a run in which the insert undid a delete that was sent 4 ms after it.
func TestAChallengeKeepsTheDateOfAStalledInsert(t *testing.T) {
	const ms = time.Millisecond
	for _, stalledBefore := range []time.Duration{15 * ms, time.Second} {
		answered := time.Now().Truncate(ms)
		sent := answered.Add(-383 * ms)
		attempt := func(sent, arrived time.Time) *writeCall {
			return &writeCall{Age: sdkretry.Age{SDK: sdkretry.Python, SendTime: hlc.At(sent), Arrived: arrived}, progress: &progress{}}
		}
		first := attempt(sent, sent.Add(163*ms))
		first.Earliest, first.StallsAt = sent.Add(-stalledBefore), first.Arrived
		second := attempt(answered.Add(14*ms), answered.Add(28*ms))
		second.challenge, second.absence = first.nextRecord(), 28*ms
		second.challenge.Soonest = protocol.FirstBackoff
		// The client slept 4 ms longer than it had to. A date much earlier than that would stop relistings.
		if early := sent.Sub(second.verified().Earliest); early < 0 || early > 5*ms {
			t.Errorf("an insert that was sent %v into a stall is dated %v early", stalledBefore, early)
		}
	}
}

// Bug 2003. A REST connection dates the relisting that follows up to 20 ms early.
func TestADeleteThatEndsAStallIsHeld(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			_, s := newStub(t)
			running, stall := context.WithCancel(t.Context())
			defer stall()
			go s.callers.Run(running)
			if stalled {
				stall()
			}
			time.Sleep(time.Second)
			began := time.Now()
			s.outwaitStalls(t.Context())
			if held := time.Since(began); stalled && held <= 20*time.Millisecond || !stalled && held > 0 {
				t.Errorf("the reply was held for %v (stalled: %v)", held, stalled)
			}
		})
	}
}
