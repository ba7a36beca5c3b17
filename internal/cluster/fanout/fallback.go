package fanout

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

var errPassedOver = failure.Unavailable.Errorf("the node has just failed a call, or fallen silent")

// Try makes a call whose caller has a fallback that is not a node, such as the object store. It judges the node as a
// slow read does. One that has lately failed is passed over. The call is given up once the node has answered nobody for
// hedgeAfter, or at the timeout. A node that is merely busy keeps its calls, so that the fallback is not swamped too.
func (ps *Tracker) Try(ctx context.Context, addr transport.Addr, hedgeAfter, timeout time.Duration, call func(context.Context) error) error {
	p, start := ps.of(addr), wait.Elapsed()
	if p.suspected(start) {
		return errPassedOver
	}
	attempt, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	go func() {
		defer cancel()
		for left := hedgeAfter; left > 0 && wait.Sleep(attempt, left) == nil; {
			left = hedgeAfter - time.Duration(wait.Elapsed()-max(start, p.lastReply.Load()))
		}
	}()
	err := call(attempt)
	switch {
	case err == nil || errors.Is(err, failure.NotFound) || errors.Is(err, failure.Overloaded):
		p.lastReply.Store(wait.Elapsed())
	case ctx.Err() == nil:
		p.suspect(wait.Elapsed())
	}
	return err
}
