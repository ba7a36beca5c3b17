package admission

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Slot is a task's claim on a queue, from when it begins to wait until it is released. The zero value claims nothing.
type Slot struct {
	queue  *queueState
	policy *queuePolicy
	waiter *waiter // nil unless it is waiting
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
	if s.queue == nil {
		w, err := q.join(p, 0, t)
		if err != nil {
			return task.Done, err
		}
		*s = Slot{queue: q, policy: p, waiter: w}
	}
	if s.waiter == nil {
		return task.Done, nil
	}
	select {
	case err := <-s.waiter.answer:
		s.waiter = nil
		if err != nil {
			*s = Slot{}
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
	switch {
	case s.waiter != nil:
		s.queue.leave(s.policy, s.waiter)
	case s.queue != nil:
		s.queue.release(s.policy)
	}
	*s = Slot{}
}
