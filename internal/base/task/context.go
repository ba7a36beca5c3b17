package task

import (
	"context"
	"sync/atomic"
	"time"
)

// Context is a context.Context that costs nothing until somebody waits on it. One from the standard library takes a
// timer and several allocations, and a task needs only Err. This makes such a one at the first call of Done.
type Context struct {
	parent    context.Context
	deadline  time.Time // or zero
	cancelled atomic.Bool
	full      atomic.Pointer[fullContext]
	waiting   atomic.Pointer[Task]
}

type fullContext struct {
	context.Context
	cancel     context.CancelFunc      // if it has a deadline of its own
	cancelWith context.CancelCauseFunc // otherwise
}

// Init has c end with its parent. If deadline is not zero c also ends then, and the parent must have none.
func (c *Context) Init(parent context.Context, deadline time.Time) {
	c.parent, c.deadline = parent, deadline
}

// Deadline implements context.Context.
func (c *Context) Deadline() (time.Time, bool) {
	if c.deadline.IsZero() {
		return c.parent.Deadline()
	}
	return c.deadline, true
}

// Done implements context.Context.
func (c *Context) Done() <-chan struct{} { return c.expand().Done() }

// Err implements context.Context.
func (c *Context) Err() error {
	if c.Expanded() || c.cancelled.Load() || !c.deadline.IsZero() && time.Until(c.deadline) <= 0 || c.parent.Err() != nil {
		return c.expand().Err()
	}
	return nil
}

// Value implements context.Context.
func (c *Context) Value(key any) any {
	if full := c.full.Load(); full != nil {
		return full.Value(key)
	}
	return c.parent.Value(key)
}

// Expanded reports whether anybody has waited on c, and so may still refer to it.
func (c *Context) Expanded() bool { return c.full.Load() != nil }

// WakeAtEnd has Cancel wake a task, or none if that is nil.
func (c *Context) WakeAtEnd(t *Task) { c.waiting.Store(t) }

// Cancel ends c. It must be called in the end, and may be called more than once.
func (c *Context) Cancel() {
	c.cancelled.Store(true)
	if full := c.full.Load(); full != nil {
		full.end()
	}
	c.waiting.Load().Wake()
}

// CancelWith ends a context that has no deadline of its own, with a cause.
func (c *Context) CancelWith(cause error) { c.expand().cancelWith(cause) }

func (c *Context) expand() *fullContext {
	full := c.full.Load()
	if full == nil {
		full = &fullContext{}
		if c.deadline.IsZero() {
			full.Context, full.cancelWith = context.WithCancelCause(c.parent)
		} else {
			full.Context, full.cancel = context.WithDeadline(c.parent, c.deadline)
		}
		if !c.full.CompareAndSwap(nil, full) {
			full.end()
			full = c.full.Load()
		}
	}
	if c.cancelled.Load() && full.Err() == nil {
		full.end()
	}
	return full
}

func (f *fullContext) end() {
	if f.cancel != nil {
		f.cancel()
	} else {
		f.cancelWith(nil)
	}
}
