package admission

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// expectAnswer checks how a wait has ended, once every goroutine has blocked.
func expectAnswer(t *testing.T, answer <-chan error, want error) {
	t.Helper()
	synctest.Wait()
	if len(answer) == 0 {
		t.Fatalf("the read is still waiting; want %v", want)
	}
	if got := <-answer; !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestSearchesAreServedInOrderInABurstAndNewestFirstUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q SearchQueue
		arrive := func() <-chan error {
			answer := make(chan error, 1)
			go func() { answer <- q.Acquire(t.Context()) }()
			synctest.Wait()
			return answer
		}
		for range searchPolicy().slots {
			expectAnswer(t, arrive(), nil)
		}
		first, second, third := arrive(), arrive(), arrive()
		q.Release()
		expectAnswer(t, first, nil)
		time.Sleep(searchPolicy().lifoAfter)
		q.Release()
		expectAnswer(t, third, nil)
		time.Sleep(searchPolicy().timeout)
		expectAnswer(t, second, ErrTooManySearches)
		q.Release()
		expectAnswer(t, arrive(), nil)

		oldest := arrive()
		for range searchPolicy().maxWaiting {
			go q.Acquire(t.Context())
		}
		expectAnswer(t, oldest, ErrTooManySearches)
	})
}

func TestASlowQueueIsBoundedAndForgetsCancelledReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewSlowQueues().Slow
		for q.TryAcquire() {
		}
		for _, full := range []struct{ reads, bytes int }{{slowQueueReads, 1}, {2, slowQueueBytes / 2}} {
			ctx, cancel := context.WithCancel(t.Context())
			answers := make(chan error, full.reads)
			for range full.reads {
				go func() { answers <- q.Acquire(ctx, full.bytes) }()
			}
			synctest.Wait()
			go func() { answers <- q.Acquire(ctx, 1) }()
			expectAnswer(t, answers, failure.Overloaded)
			cancel()
			for range full.reads {
				expectAnswer(t, answers, context.Canceled)
			}
			if reads, _ := q.Backlog(); reads != 0 || q.state.bytes != 0 {
				t.Errorf("%d reads and %d bytes are still waiting", reads, q.state.bytes)
			}
		}
	})
}

func TestNoSlotIsLostToAReadThatGivesUp(t *testing.T) {
	q := NewLargeReplyQueue()
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for i := range 500 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%50)*time.Microsecond)
				if q.Acquire(ctx, 0) == nil {
					time.Sleep(time.Microsecond)
					q.Release()
				}
				cancel()
			}
		})
	}
	readers.Wait()
	if !q.TryAcquire() || q.TryAcquire() {
		t.Errorf("%d slots are taken", q.state.running)
	}
}

func TestRetriesArePacedOnlyWhileTheyFail(t *testing.T) {
	for _, succeeds := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const rounds = 10
			var q RetryQueue
			var reads sync.WaitGroup
			began := time.Now()
			for range (1 + rounds) * retryPolicy.slots {
				reads.Go(func() {
					succeeded, err := q.Acquire(t.Context())
					if err != nil {
						t.Error(err)
					} else if succeeds {
						succeeded()
					}
				})
			}
			reads.Wait()
			want := rounds * RetryInterval
			if succeeds {
				want = 0
			}
			if took := time.Since(began); took != want {
				t.Errorf("if attempts succeed (%v), they took %v, not %v", succeeds, took, want)
			}
			time.Sleep(RetryInterval)
			synctest.Wait()
			if !q.state.takeFreeSlot(&queuePolicy{slots: 1}) {
				t.Error("a slot was lost, or released twice")
			}
		})
	}
}
