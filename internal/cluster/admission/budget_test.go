package admission

import (
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

type fakeTransfer struct{ aborted bool }

func (t *fakeTransfer) Abort()         { t.aborted = true }
func (t *fakeTransfer) Orphaned() bool { return false }

// waiting adds a call that holds some bytes and has waited for its client for some time.
// Calls must be added oldest first.
func waiting(t *testing.T, b *Budget, bytes int64, idle time.Duration) *fakeTransfer {
	h, transfer := &Hold{budget: b}, &fakeTransfer{}
	if err := h.Grow(bytes); err != nil {
		t.Fatal(err)
	}
	h.Await(transfer)
	h.progress = time.Now().Add(-idle)
	return transfer
}

func TestStalledCallsMakeRoomForSmallOnes(t *testing.T) {
	b := &NewBudgets().Deletes
	var stalled []*fakeTransfer
	for range b.maxBytes / CallBytes {
		stalled = append(stalled, waiting(t, b, CallBytes, 0))
	}
	if err := (&Hold{budget: b}).Grow(CallBytes); err != nil || !stalled[0].aborted || stalled[1].aborted {
		t.Errorf("got %v, with the two oldest aborted: %v and %v", err, stalled[0].aborted, stalled[1].aborted)
	}
	b.Expire(time.Now().Add(StallTimeout))
	if b.bytes != CallBytes {
		t.Errorf("%d bytes are held after the stalled calls expired", b.bytes)
	}
}

func TestLargeCallsLeaveTheReserve(t *testing.T) {
	b := &NewBudgets().Deletes
	for (&Hold{budget: b}).Grow(2*smallCall) == nil {
	}
	if err := (&Hold{budget: b}).Grow(smallCall); err != nil {
		t.Error(err)
	}
}

// Bug 78: large replies that were read slowly, but never stalled, left no room for a small result.
func TestLargeRepliesLeaveTheReserve(t *testing.T) {
	budgets := NewBudgets()
	b, replies := &budgets.Results, make([]Hold, 20)
	for i := range replies {
		budgets.HoldReply(&replies[i], 60<<20, Repeatable, &fakeTransfer{})
		replies[i].progress = time.Now().Add(time.Hour) // so that it does not stall, however slow the test is
	}
	small := 0
	for (&Hold{budget: b}).Grow(smallCall) == nil {
		small++
	}
	if small != reserveBytes/smallCall {
		t.Errorf("%d small results fitted beside the large replies", small)
	}
	for i := range replies {
		replies[i].Release()
	}
	if b.largeBytes != 0 {
		t.Errorf("%d bytes are still counted as large", b.largeBytes)
	}
}

func TestOneTokensSlowReadersLeaveRoomForAnothersResults(t *testing.T) {
	budgets := NewBudgets()
	b, replies := &budgets.Results, make([]Hold, 17)
	for i := range replies {
		replies[i].Caller = 1
		budgets.HoldReply(&replies[i], 60<<20, Repeatable, &fakeTransfer{})
		replies[i].progress = time.Now().Add(time.Hour) // so that it does not stall, however slow the test is
	}
	if err := (&Hold{budget: b, Caller: 1}).Grow(10 << 20); err == nil || b.evictions > 0 {
		t.Errorf("the same token's result got %v, and evicted %d replies", err, b.evictions)
	}
	other := &Hold{budget: b, Caller: 2}
	if err := other.Grow(10 << 20); err != nil || b.evictions != 1 {
		t.Fatalf("another token's result got %v, and evicted %d replies", err, b.evictions)
	}
	if err := other.Grow(600 << 20); err == nil || b.evictions != 1 {
		t.Errorf("a result of over half the budget got %v, after %d evictions", err, b.evictions)
	}
}

func TestTheUploadThatIsFurthestAlongWins(t *testing.T) {
	const active = -time.Hour // so that it does not stall, however slow the test is
	b := &NewBudgets().Inserts
	behind := waiting(t, b, 16<<20, active)
	ahead := waiting(t, b, 208<<20, active)
	h := &Hold{budget: b, bulky: true}
	if err := h.Grow(32 << 20); err != nil || behind.aborted {
		t.Fatal(err)
	}
	if err := h.Grow(48 << 20); err != nil || !behind.aborted {
		t.Errorf("got %v, and an upload that was behind was aborted: %v", err, behind.aborted)
	}
	if err := h.Grow(64 << 20); !errors.Is(err, failure.Overloaded) || ahead.aborted {
		t.Errorf("got %v, and an upload that was ahead was aborted: %v", err, ahead.aborted)
	}
}

// Bug 174: one token's small calls could fill a budget, reserve and all, and keep out another's.
func TestACallerHasRoomInABudgetThatAnotherHasFilled(t *testing.T) {
	b := &NewBudgets().Others
	fill := func(caller int) (holds []*Hold) {
		for {
			h := &Hold{Caller: caller}
			h.Use(b)
			if h.Grow(smallCall) != nil {
				return holds
			}
			holds = append(holds, h)
		}
	}
	if n := len(fill(1)); int64(n) != b.maxBytes/smallCall {
		t.Errorf("the first caller got %d MiB", n)
	}
	for range 2 {
		holds := fill(2)
		if len(holds) != callerBytes/smallCall {
			t.Errorf("the second caller got %d MiB", len(holds))
		}
		for _, h := range holds {
			h.Release()
		}
	}
}

// Bug 1440.
func TestNoPileOfResultsEvictsAnAcknowledgement(t *testing.T) {
	budgets, acknowledgement, result := NewBudgets(), &fakeTransfer{}, &fakeTransfer{}
	budgets.HoldReply(&Hold{}, 100, Acknowledgement, acknowledgement)
	for range 2 * budgets.replies.graceBytes / CallBytes {
		budgets.HoldReply(&Hold{}, 1000, Repeatable, result)
	}
	if acknowledgement.aborted || !result.aborted || budgets.replies.bytes > budgets.replies.graceBytes {
		t.Errorf("the acknowledgement was evicted: %t; results hold %d bytes", acknowledgement.aborted, budgets.replies.bytes)
	}
}
