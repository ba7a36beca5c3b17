package transport

import (
	"context"
	"sync"
)

// rememberedCancels is how many cancelled calls a connection remembers, at least. It is
// several times the calls that a handler's queue can hold. A call whose cancellation
// has been forgotten merely runs to its end.
const rememberedCancels = 8192

// cancellations records which of the calls that a connection has received were cancelled by their
// caller. Nearly all calls are short and never cancelled, so they leave no entry here.
type cancellations struct {
	mu            sync.Mutex // guards the fields below
	recent, older map[uint64]bool
	watched       map[uint64]context.CancelFunc
}

func (c *cancellations) cancel(call uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil || len(c.recent) >= rememberedCancels {
		c.recent, c.older = map[uint64]bool{}, c.recent
	}
	c.recent[call] = true
	if stop := c.watched[call]; stop != nil {
		stop()
	}
}

// Cancelled reports whether the caller has cancelled the call, or has lost its connection.
func (r Request) Cancelled() bool {
	c := &r.conn.cancellations
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recent[r.call] || c.older[r.call] || r.conn.ctx.Err() != nil
}

// Context returns a context that ends when Cancelled becomes true. A handler may ask
// for it once, and must call stop when it has finished.
func (r Request) Context() (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancel(r.conn.ctx)
	c := &r.conn.cancellations
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent[r.call] || c.older[r.call] {
		cancel()
	}
	if c.watched == nil {
		c.watched = map[uint64]context.CancelFunc{}
	}
	c.watched[r.call] = cancel
	return ctx, func() {
		cancel()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.watched, r.call)
	}
}
