package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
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
		acquire := func() (err error) {
			var slot Slot
			woken := wait.NewSignal()
			waiting := task.NewSimulated(woken.Raise)
			for {
				done, wakeAt := waiting.Step(task.Func(func(taking *task.Task) (status task.Status) {
					status, err = q.Take(t.Context(), taking, &slot)
					return status
				}))
				if done {
					return err
				}
				select {
				case <-woken:
				case <-t.Context().Done():
				case <-time.After(time.Duration(wakeAt - wait.Elapsed())):
				}
			}
		}
		arrive := func() <-chan error {
			answer := make(chan error, 1)
			go func() { answer <- acquire() }()
			synctest.Wait()
			return answer
		}
		for range searchPolicy().slots {
			expectAnswer(t, arrive(), nil)
		}
		first, second, third := arrive(), arrive(), arrive()
		q.state.release(searchPolicy())
		expectAnswer(t, first, nil)
		time.Sleep(searchPolicy().lifoAfter)
		q.state.release(searchPolicy())
		expectAnswer(t, third, nil)
		time.Sleep(searchPolicy().timeout)
		expectAnswer(t, second, ErrTooManySearches)
		q.state.release(searchPolicy())
		expectAnswer(t, arrive(), nil)

		oldest := arrive()
		for range searchPolicy().maxWaiting {
			go acquire()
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

func TestATasksClaimOnAQueueLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{policy: queuePolicy{slots: 1, timeout: time.Second, refusal: ErrTooManySearches}}
		var slots [4]Slot
		var wakes [4]int
		take := func(i int) (done bool, err error) {
			done, _ = task.NewSimulated(func() { wakes[i]++ }).Step(task.Func(func(taking *task.Task) (status task.Status) {
				status, err = q.Take(t.Context(), taking, &slots[i])
				return status
			}))
			return done, err
		}
		for i := range slots {
			if done, err := take(i); done != (i == 0) || err != nil {
				t.Fatalf("task %d: %t, %v", i, done, err)
			}
		}
		slots[1].Release() // It gives up its wait.
		slots[0].Release()
		if done, err := take(2); !done || err != nil || wakes[2] != 1 || wakes[3] != 0 {
			t.Errorf("the next task got %t, %v, after the wakes %v", done, err, wakes)
		}
		time.Sleep(time.Second)
		if done, err := take(3); !done || err != ErrTooManySearches {
			t.Errorf("at its timeout a task got %t, %v", done, err)
		}
		slots[2].Release()
		slots[3].Release()
		if waiting, _ := q.Backlog(); waiting != 0 || q.state.running != 0 {
			t.Errorf("%d wait, and %d slots are taken", waiting, q.state.running)
		}
	})
}

// Bug 1720. A third of the searches wait 400 ms for one node. They must not keep the rest from the others.
func TestSearchesThatAwaitASlowNodeLeaveSlotsForTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q SearchQueue
		var searches sync.WaitGroup
		var refused atomic.Int64
		rate := 14 * searchPolicy().slots // as 3,600 a second are for a gateway of eight cores
		for i := range 3 * rate {
			time.Sleep(time.Second / time.Duration(rate))
			latency := 25 * time.Millisecond
			if i > rate && i%3 == 0 {
				latency = 400 * time.Millisecond
			}
			searches.Go(func() {
				var slot Slot
				defer slot.Release()
				task.Run(t.Context(), task.Func(func(taking *task.Task) task.Status {
					status, err := q.Take(t.Context(), taking, &slot)
					if err != nil {
						refused.Add(1)
					}
					return status
				}))
				time.Sleep(latency)
			})
		}
		q.state.mu.Lock()
		waiting := q.state.waiting.Len()
		q.state.mu.Unlock()
		searches.Wait()
		if refused.Load() > 0 || waiting > 0 {
			t.Errorf("%d were refused, and %d were left waiting", refused.Load(), waiting)
		}
	})
}
