package admission

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Slot is a task's claim on a queue, from when it begins to wait until it is released. The zero value claims nothing.
type Slot struct {
	// Patient, if it is set before Take, has the task wait even under overload. Refusing one search of a call's many would waste the others.
	Patient bool

	queue  *queueState
	policy *queuePolicy
	waiter *waiter // nil unless it is waiting

	delay   *DelayLimit // that it has entered, or nil
	entered time.Time
}

// Take is Acquire for a task. It must be called again, with the same slot, for as long as it returns task.Waiting.
func (q *Queue) Take(ctx context.Context, t *task.Task, slot *Slot) (task.Status, error) {
	return slot.take(ctx, t, &q.state, &q.policy)
}

// Take is as for a Queue.
func (q *SearchQueue) Take(ctx context.Context, t *task.Task, slot *Slot) (task.Status, error) {
	return slot.take(ctx, t, &q.state, searchPolicy())
}

func (s *Slot) take(ctx context.Context, t *task.Task, q *queueState, p *queuePolicy) (task.Status, error) {
	if err := ctx.Err(); err != nil {
		s.Release()
		return task.Done, err
	}
	if s.queue == nil && p.delay != nil && !s.Patient {
		now := time.Now()
		if err := q.delay.Enter(ctx, p.delay, now); err != nil {
			return task.Done, err
		}
		s.policy, s.delay, s.entered = p, &q.delay, now
	}
	if s.queue == nil {
		w, err := q.join(p, 0, t)
		if err != nil {
			s.Release()
			return task.Done, err
		}
		s.queue, s.policy, s.waiter = q, p, w
	}
	if s.waiter == nil {
		return task.Done, nil
	}
	select {
	case err := <-s.waiter.answer:
		s.waiter = nil
		if err != nil {
			s.queue = nil
			s.Release()
		}
		return task.Done, err
	default:
	}
	if p.timeout > 0 {
		left := p.timeout - time.Since(s.waiter.since)
		if left <= 0 {
			s.Release()
			return task.Done, p.refusal
		}
		t.WakeAt(wait.Elapsed() + int64(left))
	}
	return task.Waiting, nil
}

// Held reports whether the slot has been taken, and not released.
func (s *Slot) Held() bool { return s.queue != nil && s.waiter == nil }

// Release gives up the slot, or the wait for it. It may be called more than once.
func (s *Slot) Release() {
	if s.delay != nil {
		s.delay.Leave(s.policy.delay, s.entered, time.Now(), s.Held())
	}
	switch {
	case s.waiter != nil:
		s.queue.leave(s.policy, s.waiter)
	case s.queue != nil:
		s.queue.release(s.policy)
	}
	*s = Slot{}
}
