// Package task runs state machines that wait for other nodes. A Machine does what it can each time that it is
// stepped, and says what it needs next. Whoever has news for it calls Wake, and it is stepped again.
//
// Run steps one machine on the caller's goroutine. A Pool steps many in batches, on a goroutine for each core.
//
// Machines nest: an outer one steps an inner one, and returns its Status until that is Done.
//
// Invariant: a machine is stepped by one goroutine at a time, and at least once after every Wake.
package task

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Machine is work that may have to wait. It may be stepped when there is no news for it.
type Machine interface {
	Step(*Task) Status
}

// Func is a Machine whose state is in a closure.
type Func func(*Task) Status

// Step implements Machine.
func (f Func) Step(t *Task) Status { return f(t) }

// Status says what a machine needs after a step.
type Status uint8

// The statuses.
const (
	Done     Status = iota
	Waiting         // for a call of Wake, or for the time given to WakeAt
	Yielded         // it can go on, once the rest of its batch has caught up
	Blocking        // its next step will block, so MayBlock must be true
)

const never = math.MaxInt64

// Task is one run of a Machine. Its memory is reused afterwards, so a late Wake merely steps another machine early.
type Task struct {
	signal    wait.Signal
	timer     *time.Timer
	simulated func() // takes the place of Wake, unless nil

	state atomic.Int32

	// These are set only while a Pool has the task.
	pool    *Pool
	ctx     context.Context
	machine Machine
	next    *Task // in a queue
	shared  *any  // of the worker that is stepping it, or nil

	// These belong to whoever is stepping the machine.
	wakeAt  int64 // what this step has asked for
	timerAt int64 // what timer was last set to
}

// The states of a task.
const (
	alone    = iota // it has a goroutine of its own, or is not in use
	stepping        // a pool is stepping it, or is about to
	woken           // as stepping, and it has had news since the step began
	parked          // it is waiting, and a pool has it
)

var tasks sync.Pool

func newTask() *Task {
	if t, ok := tasks.Get().(*Task); ok {
		return t
	}
	t := &Task{signal: wait.NewSignal(), timerAt: never}
	t.timer = time.AfterFunc(time.Hour, t.Wake)
	t.timer.Stop()
	return t
}

// Run steps a machine on the caller's goroutine until it is done. The end of ctx wakes it, and it must notice that itself.
func Run(ctx context.Context, m Machine) {
	t := newTask()
	t.runHere(ctx, m)
	t.recycle()
}

func (t *Task) recycle() {
	t.setTimer(never)
	t.state.Store(alone)
	t.pool, t.ctx, t.machine, t.shared = nil, nil, nil, nil
	tasks.Put(t)
}

func (t *Task) runHere(ctx context.Context, m Machine) {
	for ended := false; ; {
		switch t.step(m) {
		case Done:
			return
		case Waiting:
			if ended {
				<-t.signal
				continue
			}
			select {
			case <-t.signal:
			case <-ctx.Done():
				ended = true
			}
		}
	}
}

func (t *Task) step(m Machine) Status {
	t.wakeAt = never
	status := m.Step(t)
	if status == Waiting {
		t.setTimer(t.wakeAt)
	}
	return status
}

func (t *Task) setTimer(at int64) {
	if at != never {
		t.timer.Reset(time.Duration(at - wait.Elapsed()))
	} else if t.timerAt != never {
		t.timer.Stop()
	}
	t.timerAt = at
}

// Wake has the machine stepped again. It may be called from any goroutine, never blocks, and does nothing if t is nil.
func (t *Task) Wake() {
	if t == nil {
		return
	}
	if t.simulated != nil {
		t.simulated()
		return
	}
	for {
		switch state := t.state.Load(); {
		case state == alone:
			t.signal.Raise()
			return
		case state == parked && t.state.CompareAndSwap(parked, stepping):
			t.pool.push(&t.pool.resumed, t)
			return
		case state != parked && t.state.CompareAndSwap(state, woken):
			return
		}
	}
}

// WakeAt has the machine stepped again by a time, as wait.Elapsed gives it. It holds only until the next step.
func (t *Task) WakeAt(elapsed int64) { t.wakeAt = min(t.wakeAt, elapsed) }

// MayBlock reports whether the machine has a goroutine to itself.
func (t *Task) MayBlock() bool { return t.state.Load() == alone }

// Shared returns a variable that the machines of one batch can use to do some work together, each after it has yielded.
// It is nil if the machine is in no batch. It keeps its value for the worker's next batch.
func (t *Task) Shared() *any { return t.shared }
