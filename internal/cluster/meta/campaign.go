package meta

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Campaign stands for coordinator until ctx ends, and calls coordinate each
// time this node is elected. The context given to coordinate ends when another
// node could have been elected, which includes etcd being away for a whole
// lease. A Client runs one Campaign at a time.
func (c *Client) Campaign(ctx context.Context, coordinate func(context.Context)) {
	c.stand(true)
	defer c.stand(false)
	for ctx.Err() == nil {
		left, changed := c.mandate()
		if left > 0 {
			c.holdOffice(ctx, coordinate)
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// holdOffice runs coordinate for as long as the mandate lasts, starting it
// again should it return early.
func (c *Client) holdOffice(ctx context.Context, coordinate func(context.Context)) {
	c.log.Info("elected coordinator")
	defer c.log.Info("no longer coordinator")
	defer background(ctx, func(ctx context.Context) {
		for coordinate(ctx); wait.Sleep(ctx, heartbeat) == nil; {
			coordinate(ctx)
		}
	})()
	for left, changed := c.mandate(); left > 0 && ctx.Err() == nil; left, changed = c.mandate() {
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(left):
		}
	}
}

// mandate returns how much longer this node is sure to be the coordinator.
func (c *Client) mandate() (left time.Duration, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.elected() {
		left = time.Until(c.leaseEnd)
	}
	return left, c.changed.next()
}

func (c *Client) elected() bool {
	return c.coordinator.Name == c.self.Name && c.coordinator.Incarnation == c.self.Incarnation
}

func (c *Client) stand(campaigning bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.campaigning = campaigning
	c.wake.Raise()
}
