package task

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Every kind of step races with wakes here. A lost wake leaves a machine waiting, and two steps at once fail under -race.
func TestAPoolStepsEachMachineAfterEveryWake(t *testing.T) {
	const machines, events = 300, 40
	pool := NewPool(3)
	defer pool.Close()
	var ended sync.WaitGroup
	for n := range machines {
		var arrived atomic.Int32
		var asked int32
		yielded := false
		ended.Add(1)
		pool.Start(t.Context(), Func(func(task *Task) Status {
			yielded = !yielded
			switch {
			case yielded && n%2 == 0:
				return Yielded
			case arrived.Load() < asked:
				return Waiting
			case int(asked) == n && !task.MayBlock():
				return Blocking
			case asked == events:
				ended.Done()
				return Done
			}
			asked++
			go func() {
				arrived.Add(1)
				task.Wake()
			}()
			return Waiting
		}))
	}
	ended.Wait()
}

func TestABatchGoesThroughEachStageTogether(t *testing.T) {
	pool := NewPool(1)
	defer pool.Close()
	var ended sync.WaitGroup
	start := func(stage func(int)) {
		steps := 0
		ended.Add(1)
		pool.Start(t.Context(), Func(func(*Task) Status {
			if steps > 0 {
				stage(steps)
			}
			steps++
			if steps < 3 {
				return Yielded
			}
			ended.Done()
			return Done
		}))
	}
	busy, free := make(chan struct{}, 2), make(chan struct{})
	start(func(int) {
		busy <- struct{}{}
		<-free
	})
	<-busy
	var stages []int
	for range 3 {
		start(func(stage int) { stages = append(stages, stage) })
	}
	if pool.Backlog() != 3 {
		t.Errorf("the backlog is %d", pool.Backlog())
	}
	close(free)
	ended.Wait()
	if !slices.Equal(stages, []int{1, 1, 1, 2, 2, 2}) {
		t.Errorf("the stages ran in the order %v", stages)
	}
}

func TestAMachineThatBlocksHoldsUpNoOther(t *testing.T) {
	pool := NewPool(1)
	defer pool.Close()
	timedOut, ended := make(chan struct{}), make(chan struct{})
	pool.Start(t.Context(), Func(func(task *Task) Status {
		if !task.MayBlock() {
			return Blocking
		}
		<-timedOut
		close(ended)
		return Done
	}))
	due := wait.Elapsed() + int64(5*time.Millisecond)
	pool.Start(t.Context(), Func(func(task *Task) Status {
		if wait.Elapsed() < due {
			task.WakeAt(due)
			return Waiting
		}
		close(timedOut)
		return Done
	}))
	<-ended
}

func TestAContextEndsAsAStandardOneDoes(t *testing.T) {
	for _, watched := range []bool{false, true} {
		for _, want := range []error{context.Canceled, context.DeadlineExceeded} {
			synctest.Test(t, func(t *testing.T) {
				var parent, child Context
				parent.Init(context.Background(), time.Now().Add(time.Second))
				child.Init(&parent, time.Time{})
				if watched {
					child.Done()
				}
				if child.Err() != nil || parent.Expanded() != watched {
					t.Fatalf("at first the error is %v, and it is expanded: %t", child.Err(), parent.Expanded())
				}
				if want == context.Canceled {
					parent.Cancel()
				} else {
					time.Sleep(2 * time.Second)
				}
				if child.Err() != want || context.Cause(&child) != want {
					t.Errorf("got %v because of %v, want %v", child.Err(), context.Cause(&child), want)
				}
				<-child.Done()
			})
		}
	}
}

func TestBatchesOfCostlyTasksAreSmall(t *testing.T) {
	var p Pool
	for _, c := range []struct {
		each time.Duration
		want int
	}{{20 * time.Microsecond, BatchSize}, {300 * time.Microsecond, 3}, {time.Second, leastBatch}, {20 * time.Microsecond, BatchSize}} {
		for range 500 {
			p.noteTaskTime(c.each)
		}
		if got := p.batchSize(); got != c.want {
			t.Errorf("tasks of %v go in batches of %d, not %d", c.each, got, c.want)
		}
	}
}
