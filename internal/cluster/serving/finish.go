package serving

import (
	"context"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// A Finish of up to maxTicketBytes has no reads, or only a tiny one. It must not wait behind searches.
	maxTicketBytes = 96
	// maxBatchedFinishBytes has room for a vector of 4,096 dimensions and a thousand hits.
	maxBatchedFinishBytes = 48 << 10
)

// batchedFinish is the task.Machine of another node's Finish. If the call needs any wait but for its turn, or
// cannot be answered, it is passed to a handler that has a goroutine.
type batchedFinish struct {
	server  *replicaServer
	request transport.Request
	alone   func(transport.Request)
	slot    admission.Slot
	hasSlot bool

	// These keep their memory from one call to the next.
	message  replicarpc.Finish
	finished replicarpc.Finished
	encoded  codec.Writer
}

var batchedFinishes = sync.Pool{New: func() any { return new(batchedFinish) }}

func (s *replicaServer) batchFinishes(alone func(transport.Request)) {
	s.Net.Handle(protocol.KindFinish, func(r transport.Request) {
		if len(r.Body) <= maxTicketBytes || len(r.Body) > maxBatchedFinishBytes {
			alone(r)
			return
		}
		b := batchedFinishes.Get().(*batchedFinish)
		b.server, b.request, b.alone, b.hasSlot = s, r, alone, false
		s.batches.Start(context.Background(), b)
	})
}

// Step implements task.Machine.
func (b *batchedFinish) Step(t *task.Task) task.Status {
	var err error
	if b.hasSlot {
		err = b.answer(t)
	} else {
		var status task.Status
		status, err = b.server.batchQueue.Take(context.Background(), t, &b.slot)
		if status != task.Done {
			return status
		}
		if err == nil {
			b.hasSlot = true
			return task.Yielded
		}
	}
	if err != nil {
		b.request.Fail(err)
	}
	b.slot.Release()
	b.request = transport.Request{}
	batchedFinishes.Put(b)
	return task.Done
}

// answer replies to the call or passes it on, unless it returns an error.
func (b *batchedFinish) answer(t *task.Task) (err error) {
	defer b.server.Panics.Recover("", "a gateway's call", &err)
	if b.request.Cancelled() {
		return context.Canceled
	}
	call := replicarpc.Call{Body: &b.message}
	if codec.UnmarshalInPlace(b.request.Body, &call) == nil {
		if c := b.server.localReplica(call.Collection); c != nil && b.finish(t, c) {
			return nil
		}
	}
	b.alone(b.request)
	return nil
}

// finish reports whether it has replied.
func (b *batchedFinish) finish(t *task.Task, c *Collection) bool {
	defer c.RecoverPanic("a gateway's call", nil)
	m := &b.message
	f := readreplica.Finishing{Request: readreplica.Request{Freshness: m.Freshness, View: m.View, Reads: m.Reads}, Buf: b.finished.Outcomes[:0]}
	if m.Ticket.Issuer != 0 {
		f.Request.At, f.Err = c.logs.Redeem(m.Ticket)
	}
	if f.Err != nil || c.replica.StepFinish(context.Background(), t, &f) != task.Done || c.errCrashed() != nil {
		return false
	}
	b.finished = replicarpc.Finished{Ticket: f.Reply.At.Ticket(), Time: f.Reply.Time, Outcomes: f.Reply.Outcomes}
	reply := replicarpc.Reply{Epoch: f.Reply.Epoch, Body: &b.finished}
	reply.Encode(&b.encoded)
	b.request.Reply(b.encoded.Buf)
	clear(b.finished.Outcomes)
	b.encoded.Buf = b.encoded.Buf[:0]
	if cap(b.encoded.Buf) > maxBatchedFinishBytes {
		b.encoded.Buf = nil
	}
	return true
}
