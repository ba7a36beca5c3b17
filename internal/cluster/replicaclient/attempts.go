package replicaclient

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// attempts are the copies of one write or long read that await replies, at most one at each replica. A copy stays
// open when another replica becomes fitter. On busy nodes each replica is late with some polls, so a call
// that always started again would add to their load, and might never end. Whoever makes attempts must cancel them.
type attempts struct {
	collection *Collection
	need       need
	lane       transport.Lane
	kind       transport.Kind

	open    []*openCall
	current *openCall // the one at a fittest replica
	ended   wait.Signal
}

// openCall is a call to one replica.
type openCall struct {
	transport.Pending
	to    *replica
	asked time.Duration
	done  chan callResult
}

type callResult struct {
	reply []byte
	err   error
}

func (c *Collection) newAttempts(n need, lane transport.Lane, kind transport.Kind) *attempts {
	return &attempts{collection: c, need: n, lane: lane, kind: kind, ended: wait.NewSignal()}
}

// turnTo makes a copy at one of some replicas the current one. It sends one only if none is open there.
func (a *attempts) turnTo(replicas []*replica, body func(*replica) []byte) {
	if i := slices.IndexFunc(a.open, func(call *openCall) bool { return slices.Contains(replicas, call.to) }); i >= 0 {
		a.current = a.open[i]
		return
	}
	client, ended, r := a.collection.client, a.ended, choose(replicas)
	encoded := body(r)
	call := &openCall{to: r, asked: client.now(), done: make(chan callResult, 1)}
	call.Pending = client.net.Go(r.node.Addr, a.lane, a.kind, encoded, func(reply []byte, err error) {
		call.done <- callResult{reply, err}
		ended.Raise()
	})
	a.open, a.current = append(a.open, call), call
}

// next waits for any copy to end. If ctx ends first, or another replica becomes
// fitter (errOvertaken), it returns the current copy with that error, and leaves it open.
func (a *attempts) next(ctx context.Context) (_ *openCall, reply []byte, _ error) {
	c := a.collection
	for changed, overtaken := c.nextChange(), false; ; {
		if i := slices.IndexFunc(a.open, func(call *openCall) bool { return len(call.done) > 0 }); i >= 0 {
			call := a.open[i]
			a.open = slices.Delete(a.open, i, i+1)
			result := <-call.done
			return call, result.reply, result.err
		}
		if overtaken {
			c.client.failovers.Inc()
			return a.current, nil, errOvertaken
		}
		select {
		case <-a.ended:
		case <-ctx.Done():
			return a.current, nil, ctx.Err()
		case <-changed:
			changed = c.nextChange()
			fittest, best := c.fittest(a.need)
			overtaken = best >= ready && !slices.Contains(fittest, a.current.to)
		}
	}
}

func (a *attempts) cancel() {
	for _, call := range a.open {
		call.Cancel()
	}
}
