package replicaclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
)

// quickFinish is the first attempt at a Finish, for a task that must not block.
type quickFinish struct {
	hedgedCall
	message  replicarpc.Finish
	encoded  codec.Writer
	finished replicarpc.Finished
	exchange *fanout.Exchange
	asked    time.Duration // by the tickets' clock
}

var quickFinishes = sync.Pool{New: func() any { return new(quickFinish) }}

// StepFinish implements readreplica.Finisher. Any attempt but the first, and any that cannot be hedged, needs a goroutine.
func (c *Collection) StepFinish(ctx context.Context, t *task.Task, f *readreplica.Finishing) task.Status {
	if f.Remote == nil && t.MayBlock() {
		f.Reply, f.Err = c.Finish(ctx, &f.Request, f.Buf)
		return task.Done
	}
	if f.Remote == nil && !c.startFinish(ctx, t, f) {
		return task.Blocking
	}
	q := f.Remote.(*quickFinish)
	if status := q.exchange.Step(t); status != task.Done {
		return status
	}
	f.Remote = nil
	defer q.recycle()
	replies, err := q.exchange.End(make([][]byte, 0, 1))
	if fanout.Retryable(err) && c.client.ticketClock()-q.asked < replicaWait || errors.Is(err, failure.NotServed) {
		c.client.hurry.Raise()
		return task.Blocking
	}
	q.finished.Outcomes = f.Buf[len(f.Buf):]
	if err == nil {
		err = c.unmarshal(replies[0], &q.finished)
	}
	f.Reply, f.Err = c.replyOf(ctx, &f.Request, q.asked, &q.finished, err)
	return task.Done
}

// startFinish sends a request and sets f.Remote, or else returns false.
func (c *Collection) startFinish(ctx context.Context, t *task.Task, f *readreplica.Finishing) bool {
	request := &f.Request
	if !request.MayMove || !canSend(request) || slices.ContainsFunc(request.Reads, mayBeLong) || c.errEnded() != nil {
		return false
	}
	q := quickFinishes.Get().(*quickFinish)
	q.message, q.asked = finishMessage(request), c.client.ticketClock()
	envelope := c.envelope(ctx, &q.message)
	envelope.Encode(&q.encoded)
	replicas, _ := c.fittest(c.needOf(request))
	if len(replicas) == 0 || len(q.encoded.Buf) > maxQuickBytes {
		return false
	}
	first := q.prepare(c, replicas, request.At.Issuer, snapshotTimeout, protocol.KindFinish, q.encoded.Buf)
	q.exchange, f.Remote = q.call.Start(ctx, t, first, nil), q
	return true
}

// Close cancels the call.
func (q *quickFinish) Close() { _, _ = q.exchange.End(nil) }

func (q *quickFinish) recycle() {
	q.message, q.finished, q.encoded.Buf = replicarpc.Finish{}, replicarpc.Finished{}, q.encoded.Buf[:0]
	quickFinishes.Put(q)
}
