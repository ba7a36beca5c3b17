package serving

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// These are the calls that gateways on other nodes make to this node's replicas. The
// gateway has already admitted the client, and checked that a restore does not hold it back.

const (
	// maxReplicaCalls bounds the calls of one kind that are handled at once. Most only wait for the logs.
	maxReplicaCalls = 1 << 15
	// maxForwardedBytes bounds the results of the whole reads that are under way.
	maxForwardedBytes = 2 * read.MaxBytes
	// maxFilteredSlotTime is how long a filtered search keeps its slot in Host.finishes. By then it has joined the slow reads.
	maxFilteredSlotTime = 10 * time.Millisecond
	// maxAnnouncedViews is more than a gateway would fall back through.
	maxAnnouncedViews = 8
)

var errNoReplica = failure.NotServed.Errorf("this node has no read replica of the collection")

// replicaServer answers those calls.
type replicaServer struct {
	*registry
	polled   func() // is told of each poll
	handlers task.Goroutines[func()]
	// Most searches are finished in batches, which they enter through batchQueue. The others take turns in finishes.
	batches              *task.Pool
	batchQueue, finishes *admission.Queue
	// forwardedBytes is the memory of the reads that other nodes have forwarded.
	forwardedBytes atomic.Int64
}

// newReplicaServer also registers its handlers.
func newReplicaServer(collections *registry, polled func()) *replicaServer {
	s := &replicaServer{registry: collections, polled: polled, finishes: admission.NewFinishQueue(1)}
	s.handlers.Run = func(handler func()) { handler() }
	s.batches, s.batchQueue = task.NewPool(admission.FinishWorkers()), admission.NewFinishQueue(2*task.BatchSize)
	replicarpc.PollMethod.Serve(s.Net, maxReplicaCalls, s.servePoll)
	s.batchFinishes(replicaHandler(s, protocol.KindFinish, s.serveFinish))
	serveReplica(s, protocol.KindForwardRead, s.serveRead)
	serveReplica(s, protocol.KindForwardInsert, (*Collection).serveWrite)
	serveReplica(s, protocol.KindForwardDelete, (*Collection).serveWrite)
	serveReplica(s, protocol.KindTakeAutoIDs, func(c *Collection, ctx context.Context, m *replicarpc.TakeAutoIDs) (replicarpc.Message, error) {
		first, free, err := c.takeAutoIDs(ctx, m.Shard, m.Count)
		return &replicarpc.AutoIDs{First: first, Free: free}, err
	})
	serveReplica(s, protocol.KindRecentChanges, func(c *Collection, ctx context.Context, m *replicarpc.AskChanges) (replicarpc.Message, error) {
		changes, err := c.recentChanges(ctx, *m)
		return &changes, err
	})
	serveReplica(s, protocol.KindUnsealedRows, func(c *Collection, ctx context.Context, _ *replicarpc.None) (replicarpc.Message, error) {
		written, deleted, err := c.UnsealedRows(ctx)
		return &replicarpc.UnsealedRows{Written: written, Deleted: deleted}, err
	})
	serveReplica(s, protocol.KindUnsealedBans, func(c *Collection, ctx context.Context, _ *replicarpc.None) (replicarpc.Message, error) {
		records, err := c.UnsealedBans(ctx)
		return &replicarpc.UnsealedBans{Records: records}, err
	})
	return s
}

// close ends the idle goroutines.
func (s *replicaServer) close() {
	s.batches.Close()
	s.handlers.Close()
}

// serveReplica handles one kind of replicarpc.Call. The handler's context ends if the gateway cancels the call.
func serveReplica[Body any, P interface {
	*Body
	replicarpc.Message
}](s *replicaServer, kind transport.Kind, handler func(*Collection, context.Context, P) (replicarpc.Message, error)) {
	s.Net.Handle(kind, replicaHandler(s, kind, handler))
}

// replicaHandler returns a transport handler that gives each call a goroutine.
func replicaHandler[Body any, P interface {
	*Body
	replicarpc.Message
}](s *replicaServer, kind transport.Kind, handler func(*Collection, context.Context, P) (replicarpc.Message, error)) func(transport.Request) {
	answer := func(ctx context.Context, request []byte) (_ []byte, err error) {
		defer s.Panics.Recover("", "a gateway's call", &err)
		body := P(new(Body))
		call := replicarpc.Call{Body: body}
		if err := codec.UnmarshalInPlace(request, &call); err != nil {
			return nil, failure.Invalid.Errorf("message of kind %d: %w", kind, err)
		}
		reply, err := s.answerCall(ctx, &call, func(ctx context.Context, c *Collection) (replicarpc.Message, error) { return handler(c, ctx, body) })
		if err != nil {
			return nil, err
		}
		const usualSize = 512
		return protocol.MarshalLarge(&reply, usualSize), nil
	}
	var calls atomic.Int32
	return func(r transport.Request) {
		if calls.Add(1) > maxReplicaCalls {
			calls.Add(-1)
			r.Fail(failure.Overloaded.Errorf("the read replica on %s has too many calls under way; retry later", s.Name))
			return
		}
		ctx, stop := r.Context()
		s.handlers.Go(func() {
			defer calls.Add(-1)
			defer stop()
			if reply, err := answer(ctx, r.Body); err != nil {
				r.Fail(err)
			} else {
				r.Reply(reply)
			}
		})
	}
}

// answerCall fails only if another replica might do better.
func (s *replicaServer) answerCall(ctx context.Context, call *replicarpc.Call, handler func(context.Context, *Collection) (replicarpc.Message, error)) (reply replicarpc.Reply, err error) {
	dropped := replicarpc.Reply{Epoch: catalog.DropEpoch, Err: shardclient.ErrDropped}
	c := s.localReplica(call.Collection)
	if c == nil && s.State.Catalog().Closed(call.Collection) {
		return dropped, nil
	}
	if c == nil {
		return reply, errNoReplica
	}
	if call.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, call.Timeout)
		defer cancel()
	}
	defer c.RecoverPanic("a gateway's call", &reply.Err)
	reply.Body, reply.Err = handler(ctx, c)
	reply.Epoch = c.logs.Epoch()
	switch {
	case errors.Is(reply.Err, ErrDropped):
		return dropped, nil
	case errors.Is(reply.Err, shardclient.ErrClosed):
		return reply, errNoReplica
	case errors.Is(reply.Err, failure.Overloaded), fanout.Retryable(reply.Err) && c.cutOff():
		return reply, reply.Err
	}
	return reply, nil
}

// localReplica returns a collection if its replica is in this process and can be used, and otherwise nil.
func (s *replicaServer) localReplica(id catalog.ID) *Collection {
	c := s.Opened(id)
	if c == nil || c.remote != nil || len(c.views()) == 0 || c.crashed.Load() != nil {
		return nil
	}
	return c
}

func (s *replicaServer) servePoll(_ context.Context, poll replicarpc.Poll) (polled replicarpc.Polled, _ error) {
	now, current := wait.Elapsed(), s.State.Catalog()
	s.polled()
	for _, use := range poll.Collections {
		id := use.Collection
		replica := replicarpc.Replica{Collection: id}
		switch c := s.localReplica(id); {
		case c != nil:
			replica.Status = c.logs.Status()
			replica.Status.Ready = replica.Status.Ready && !c.stuck() && !c.cutOff()
			replica.Samples = c.samples.exchange(use.Samples)
			held := c.views()
			for _, v := range held {
				if slices.Contains(use.Stamps, v.Stamp) {
					v.usedUntil.Store(now + int64(remoteViewGrace))
				}
			}
			for _, v := range held[:min(len(held), maxAnnouncedViews)] {
				replica.Views = append(replica.Views, v.ID())
			}
		case current.Closed(id):
			replica.Status.Epoch = catalog.DropEpoch
		default:
			s.State.Poll()
			continue
		}
		polled.Replicas = append(polled.Replicas, replica)
	}
	return polled, nil
}

func (s *replicaServer) serveFinish(c *Collection, ctx context.Context, m *replicarpc.Finish) (_ replicarpc.Message, err error) {
	request := readreplica.Request{Freshness: m.Freshness, View: m.View, Reads: m.Reads}
	if m.Ticket.Issuer != 0 {
		request.At, err = c.logs.Redeem(m.Ticket)
	}
	if m.Ticket.Issuer == 0 || err != nil && m.MayMove {
		request.At, err = c.logs.Acquire(ctx, m.Freshness)
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(m.Reads, func(q readreplica.Read) bool { return !q.Slow }) { // Slow reads have a queue of their own.
		if err := s.finishes.Acquire(ctx, 0); err != nil {
			return nil, err
		}
		release := sync.OnceFunc(s.finishes.Release)
		defer release()
		if slices.ContainsFunc(m.Reads, func(q readreplica.Read) bool { return q.Request.Filter != nil }) {
			defer time.AfterFunc(maxFilteredSlotTime, release).Stop()
		}
	}
	reply, err := c.replica.Finish(ctx, &request, nil)
	return &replicarpc.Finished{Ticket: reply.At.Ticket(), Time: reply.Time, Outcomes: reply.Outcomes}, cmp.Or(err, c.errCrashed())
}

func (s *replicaServer) serveRead(c *Collection, ctx context.Context, m *replicarpc.Read) (replicarpc.Message, error) {
	share := memoryShare{total: &s.forwardedBytes}
	defer share.set(0)
	q := Query{Freshness: m.Freshness, Recall: m.Recall, Requests: m.Requests, Reserve: share.reserve}
	if m.Paged {
		q.Page = &Page{Snapshot: m.Snapshot}
	}
	answer, err := c.read(ctx, q)
	reply := &replicarpc.Answer{Snapshot: answer.Snapshot, Token: answer.Token}
	for i := range answer.Results {
		reply.Size += answer.Results[i].Size()
	}
	if reply.Size <= m.Room {
		reply.Results = answer.Results
	}
	return reply, err
}

// serveWrite never fails by itself, since only the outcome can say what has been applied.
func (c *Collection) serveWrite(ctx context.Context, m *shardclient.Forwarded) (replicarpc.Message, error) {
	return new(c.logs.WriteForwarded(ctx, m)), nil
}

// memoryShare is one forwarded read's part of a total.
type memoryShare struct {
	total *atomic.Int64
	own   atomic.Int64
}

func (s *memoryShare) set(bytes int64) (total int64) { return s.total.Add(bytes - s.own.Swap(bytes)) }

// reserve is a Query.Reserve. It lets small reads pass, so that a few large ones cannot stop them.
func (s *memoryShare) reserve(bytes int64) error {
	if s.set(bytes) > maxForwardedBytes && bytes > fanout.Interactive.MaxReply {
		return failure.Overloaded.Errorf("a read replica has too many large results under way; retry later")
	}
	return nil
}
