package reader

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// question puts one request to some regions of a view. As a task.Machine, it gathers the query nodes' results.
type question struct {
	call     fanout.Call
	message  protocol.ReadSealed
	deadline time.Time // the client's, or zero

	ctx      context.Context
	exchange *fanout.Exchange    // nil unless calls are out
	later    []fanout.Assignment // those that wait for a ceiling
	replies  [][]byte
	results  []read.Result
	err      error
	waits    NodeWaits // since start

	hits []read.Hit // the memory of every result since reset
}

// keptHits is several times what the replies to a usual search have.
const keptHits = 1024

// reset forgets a search's questions, but keeps their memory.
func (q *question) reset() {
	clear(q.hits)
	clear(q.results[:cap(q.results)])
	if cap(q.hits) > keptHits {
		q.hits = nil
	}
	q.call.Room.Reset()
	q.call.Caller, q.message.Request, q.ctx, q.hits = nil, read.Request{}, nil, q.hits[:0]
}

// prepare returns the call that asks the question. The deadline is the client's, or
// zero. A node sheds a read that the object store would make miss it.
func (q *question) prepare(h *Host, v *Routes, request *read.Request, class fanout.Class, deadline time.Time) *fanout.Call {
	q.message = protocol.ReadSealed{Collection: v.Collection, Stamp: v.Stamp, Request: *request, Room: class.MaxReply}
	q.deadline = deadline
	q.call = fanout.Call{
		Client: h.fanout, Kind: protocol.KindReadSealed, Class: class, Encode: q.call.Encode, Room: q.call.Room,
		Sources:     q.call.Sources[:0],
		MayUseStore: request.WantVector && v.usesStore,
	}
	if q.call.Encode == nil {
		q.call.Encode = q.encode
	}
	if byKey(request.Filter) {
		q.call.Keyed = h.metrics.keyedToQuery
	}
	return &q.call
}

func (q *question) encode(w *codec.Writer, parts []fanout.Part) {
	if !q.deadline.IsZero() {
		q.message.Timeout = max(time.Until(q.deadline), 1)
	}
	q.message.EncodeWith(w, len(parts), func(i int) protocol.RegionCells {
		return protocol.RegionCells{ID: parts[i].ID, Cells: parts[i].Cells, IfCheap: parts[i].IfCheap}
	})
}

// start sends a prepared question. With ceiling, it asks the likeliest node before the others.
func (q *question) start(ctx context.Context, t *task.Task, parts []fanout.Part, ceiling bool) {
	q.begin(ctx)
	now, ok := q.call.Assign(parts, nil)
	if !ok {
		q.err = fanout.ErrNoOwner
		return
	}
	q.call.Assigned = now
	if ceiling && len(now) > 1 {
		likeliestFirst(now)
		now, q.later = now[:1], now[1:]
	}
	q.exchange = q.call.Start(ctx, t, now, nil)
}

// startAssigned is start for a caller that has chosen the nodes.
func (q *question) startAssigned(ctx context.Context, t *task.Task, calls []fanout.Assignment) {
	q.begin(ctx)
	q.exchange = q.call.Start(ctx, t, calls, nil)
}

func (q *question) begin(ctx context.Context) {
	q.ctx, q.later, q.results, q.err = ctx, nil, q.results[:0], nil
	q.waits = NodeWaits{}
}

// sourceOf returns the call whose result has a key, as in fanout.Call.Sources.
func (q *question) sourceOf(key schema.Key) fanout.Assignment {
	for i := range q.results {
		if indexOfKey(q.results[i].Hits, key) >= 0 {
			return q.call.Sources[i]
		}
	}
	return fanout.Assignment{}
}

// Step implements task.Machine.
func (q *question) Step(t *task.Task) task.Status {
	for q.exchange != nil {
		if status := q.exchange.Step(t); status != task.Done {
			return status
		}
		q.endExchange()
		if q.err == nil && q.later != nil {
			q.message.Request.MaxDistance = ceilingOf(q.results, q.message.Request.Limit)
			q.exchange, q.later = q.call.Start(q.ctx, t, q.later, nil), nil
		}
	}
	return task.Done
}

// endExchange decodes the replies, or cancels the calls if they are still out.
func (q *question) endExchange() {
	if q.exchange == nil {
		return
	}
	q.replies, q.err = q.exchange.End(q.replies[:0])
	q.exchange = nil
	var spent protocol.Spent // by the node that answered last
	for i := 0; i < len(q.replies) && q.err == nil; i++ {
		q.results = append(q.results, read.Result{})
		if len(q.hits) > keptHits { // Appending would copy them all.
			q.hits = nil
		}
		r := codec.NewReader(q.replies[i])
		q.hits = q.results[len(q.results)-1].DecodeAfter(r, q.hits)
		spent = protocol.ReadSpent(r)
		q.err = r.Finish()
	}
	clear(q.replies)
	q.waits.note(q.call.Straggler, spent)
}
