package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

// calls are those that one planner has under way, each on a goroutine. Only the driver's
// goroutine uses its methods.
type calls struct {
	ctx     context.Context
	stop    context.CancelFunc
	perform func(context.Context, planner.Call) (any, error)
	follow  func(context.Context, planner.Call) // reports another node's progress, until the context ends
	running sync.WaitGroup
	open    map[planner.CallID]context.CancelFunc
	results chan result
}

type result struct {
	id    planner.CallID
	reply any
	err   error
}

func newCalls(ctx context.Context, perform func(context.Context, planner.Call) (any, error), follow func(context.Context, planner.Call)) *calls {
	ctx, stop := context.WithCancel(ctx)
	return &calls{ctx: ctx, stop: stop, perform: perform, follow: follow, open: map[planner.CallID]context.CancelFunc{}, results: make(chan result)}
}

func (c *calls) start(call planner.Call) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.open[call.ID] = cancel
	c.running.Go(func() {
		var reply any
		err := wait.WhileProgressing(ctx, call.Timeout, func(ctx context.Context) (err error) {
			if call.Attempt != "" {
				c.running.Go(func() { c.follow(ctx, call) })
			}
			reply, err = c.perform(ctx, call)
			return err
		})
		select {
		case c.results <- result{call.ID, reply, err}:
		case <-c.ctx.Done():
		}
	})
}

func (c *calls) cancel(id planner.CallID) {
	if cancel := c.open[id]; cancel != nil { // its result may have come since
		cancel()
	}
}

// report gives p a result, and any others that are waiting. A Step looks at every region,
// so they share the next.
func (c *calls) report(r result, p *planner.Planner) {
	for {
		c.open[r.id]()
		delete(c.open, r.id)
		p.Done(time.Now(), r.id, r.reply, r.err)
		select {
		case r = <-c.results:
		default:
			return
		}
	}
}

// close ends the calls, and waits for them.
func (c *calls) close() {
	c.stop()
	c.running.Wait()
}
