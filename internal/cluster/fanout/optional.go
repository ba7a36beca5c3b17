package fanout

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Some calls are optional: the caller does better with an answer, but can go on without one.
// It should then not wait for a node that is slow, any more than for one that is dead.

const (
	// optionalDelay is the delay of a link that makes such calls not worth waiting for. It is
	// far more than a read allows, because there is no other copy to turn to.
	optionalDelay = 50 * time.Millisecond
	// timeoutSuspicion gives the measurement of a link time to begin.
	timeoutSuspicion = time.Second
)

// TooSlow reports whether an optional call to the node is not worth waiting for.
func (p *Peer) TooSlow() bool { return wait.Elapsed() < p.tooSlowUntil.Load() }

func (p *Peer) noteTooSlow() { p.tooSlowUntil.Store(wait.Elapsed() + int64(timeoutSuspicion)) }

// CallOptional makes a call with a timeout, which leaves out this process's own stalls. If the node is late, its link is measured for as long as it stays slow.
func (c *Client) CallOptional(ctx context.Context, p *Peer, timeout time.Duration, call func(context.Context) error) error {
	late := time.AfterFunc(optionalDelay, func() { c.checkLink(p) })
	defer late.Stop()
	short, cancel := wait.WithRunningTimeout(ctx, timeout)
	defer cancel()
	err := call(short)
	if err != nil && short.Err() != nil && ctx.Err() == nil {
		p.noteTooSlow()
		return context.DeadlineExceeded
	}
	return err
}
