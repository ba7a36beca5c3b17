package replicaclient

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// window bounds the bytes of one class of writes that await a replica's answer, so that
// no class can fill a lane, or hold up another class. It is a fraction of what its lane can queue.
type window struct {
	*semaphore.Weighted
	bytes int64
	lane  transport.Lane
	kind  transport.Kind
}

type windows struct{ smallDeletes, largeDeletes, smallInserts, inserts, largeInserts window }

// smallInsertBytes is the largest insert that shares the lane of searches and deletes.
const smallInsertBytes = 64 << 10

func newWindows() windows {
	of := func(bytes int64, lane transport.Lane, kind transport.Kind) window {
		return window{semaphore.NewWeighted(bytes), bytes, lane, kind}
	}
	return windows{
		smallDeletes: of(8<<20, transport.Fast, protocol.KindForwardDelete),
		largeDeletes: of(16<<20, transport.Log, protocol.KindForwardDelete),
		smallInserts: of(8<<20, transport.Fast, protocol.KindForwardInsert),
		inserts:      of(32<<20, transport.Late, protocol.KindForwardInsert),
		largeInserts: of(32<<20, transport.Late, protocol.KindForwardInsert),
	}
}

func (w *windows) of(bytes, rows int) *window {
	switch {
	case rows == 0 && bytes <= maxQuickBytes:
		return &w.smallDeletes
	case rows == 0:
		return &w.largeDeletes
	case bytes <= smallInsertBytes:
		return &w.smallInserts
	case bytes < protocol.LargeMessage:
		return &w.inserts
	}
	return &w.largeInserts
}

// enter waits for room until a timeout. A write that is larger than the window has it to itself.
func (w *window) enter(ctx context.Context, bytes int, timeout time.Duration) (taken int64, err error) {
	taken = min(int64(bytes), w.bytes)
	if w.TryAcquire(taken) {
		return taken, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if w.Acquire(ctx, taken) != nil {
		return 0, failure.Overloaded.Errorf("this gateway has more writes under way than it may; retry later")
	}
	return taken, nil
}

// CheckBans does nothing, because the replica checks each write that it is sent.
func (*Collection) CheckBans(context.Context, []schema.Write, shardclient.Retry) error { return nil }

// Write forwards a write. shardclient.Forwarding decides what to send, and what the client may be told.
func (c *Collection) Write(ctx context.Context, w shardclient.Write) (hlc.Timestamp, []schema.Key, error) {
	began := time.Now()
	defer func() { shardclient.WriteTimerOf(ctx).Add(began, shardclient.WriteWait{Forwarded: time.Since(began)}) }()
	now := c.client.now()
	w.SetAges(c.client.origin, now)
	f := shardclient.Forward(now, w, c.client.nextName())
	bytes, rows := w.Size()
	if rows > 0 {
		if err := c.Limit.Insert(time.Now(), rows); err != nil {
			return 0, nil, err
		}
	}
	window := c.windows.of(bytes, rows)
	taken, err := window.enter(ctx, bytes, replicaWait)
	if err != nil {
		return 0, nil, err
	}
	defer window.Release(taken)
	ctx, cancel := context.WithTimeout(ctx, f.Deadline()-c.client.now())
	defer cancel()

	sent := c.newAttempts(need{enough: connected}, window.lane, window.kind)
	defer sent.cancel()
	outcome := shardclient.Outcome{Err: errNoReplica}
	for attempts := 0; c.client.now() < f.LastCopy(); attempts++ {
		if err := c.errEnded(); err != nil {
			outcome = shardclient.Outcome{Err: err}
			break
		}
		if replicas, _ := c.fittest(sent.need); len(replicas) > 0 {
			sent.turnTo(replicas, func(r *replica) []byte { return c.encodeCopy(f, r, bytes) })
			var resend bool
			outcome, resend = c.awaitCopies(ctx, f, &w, sent)
			if !resend {
				break
			}
		}
		if c.pause(ctx, attempts) != nil {
			break
		}
	}
	if outcome.Err != nil && len(sent.open) > 0 && !w.Retry.DryRun {
		outcome = c.settleOvertaken(ctx, f, sent.open, outcome)
		c.deletes.add(&w, &outcome)
	}
	if outcome.Err != nil {
		err = f.GiveUp(outcome.Err)
	}
	return outcome.Time(err), outcome.Skipped, err
}

func (c *Collection) encodeCopy(f *shardclient.Forwarding, r *replica, bytes int) []byte {
	c.mu.Lock()
	call := replicarpc.Call{Collection: c.id, Body: f.Copy(&r.remote, &c.client.suspensions)}
	c.mu.Unlock()
	const overhead = 256
	return protocol.MarshalLarge(&call, bytes+overhead)
}

// awaitCopies returns the outcome of the current copy, or of an earlier one that succeeds first.
func (c *Collection) awaitCopies(ctx context.Context, f *shardclient.Forwarding, w *shardclient.Write, sent *attempts) (_ shardclient.Outcome, resend bool) {
	for {
		call, reply, err := sent.next(ctx)
		outcome, resend := c.settle(f, call, reply, err)
		c.deletes.add(w, &outcome)
		if call == sent.current || outcome.Err == nil {
			return outcome, resend
		}
	}
}

// overtakenWait is how long a write that has been refused waits to hear of its earlier copies.
const overtakenWait = time.Second

// settleOvertaken waits for the copies whose replicas were left for being slow. If they are all
// refused too, the client can be told so, and not that the outcome is unknown.
func (c *Collection) settleOvertaken(ctx context.Context, f *shardclient.Forwarding, calls []*openCall, refusal shardclient.Outcome) shardclient.Outcome {
	ctx, cancel := context.WithTimeout(ctx, overtakenWait)
	defer cancel()
	for _, call := range calls {
		select {
		case result := <-call.done:
			if outcome, _ := c.settle(f, call, result.reply, result.err); outcome.Err == nil {
				return outcome
			}
		case <-ctx.Done():
		}
	}
	return refusal
}

// settle takes the end of one copy's call, and reports whether to send another.
func (c *Collection) settle(f *shardclient.Forwarding, call *openCall, reply []byte, err error) (outcome shardclient.Outcome, resend bool) {
	if err == nil {
		err = c.unmarshal(reply, &outcome)
	}
	switch {
	case failure.CodeOf(err) == failure.NotServed: // The node has no replica, so it has done nothing.
		f.Failed(err)
		return shardclient.Outcome{Err: errNoReplica}, true
	case failure.CodeOf(err) == failure.Overloaded || errors.Is(err, shardclient.ErrDropped):
		return shardclient.Outcome{Err: err}, f.Failed(err)
	case err != nil: // The copy remains in doubt.
		return shardclient.Outcome{Err: failure.Unavailable.Errorf("forwarding the write to %s: %v", call.to.node.Addr, err)}, fanout.Retryable(err)
	}
	if outcome.Status.Holder != 0 {
		// This reading of the replica's clock puts the client's next call after this write.
		c.mu.Lock()
		call.to.remote.Hear(call.asked, c.client.now(), outcome.Status)
		c.mu.Unlock()
	}
	if banned, ok := errors.AsType[*shardclient.BannedError](outcome.Err); ok {
		banned.KeyType = c.keyType
	}
	return outcome, outcome.Err != nil && f.Failed(outcome.Err)
}

func (c *Client) nextName() (name [16]byte) {
	binary.LittleEndian.PutUint64(name[:], c.name)
	binary.LittleEndian.PutUint64(name[8:], c.writes.Add(1))
	return name
}
