// Package transport carries messages between nodes, many to a write, on
// long-lived connections.
//
// A node dials one connection for each peer and lane that it uses. Its messages
// and calls go out on it, and the replies come back on it. Two busy nodes that call
// each other share one such connection. Between machines, bursts are spread out, and
// steered messages go round a path that has stalled.
//
// Invariant: sending never blocks. A message that cannot be queued is dropped
// and a call that cannot be queued fails, so no peer can stall another.
package transport

import (
	"context"
	"fmt"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Addr is a node's host and port. It is also the node's identity.
type Addr string

// Lane names one of the connections between two nodes. Messages on a lane stay
// in order, though some may be lost, and never wait for another lane's.
type Lane uint8

// The lanes.
const (
	Fast Lane = iota // small and urgent: searches, heartbeats, barriers
	Log              // writes, log entries and replication streams
	Bulk             // large or slow: scans, loans, views, jobs
	Late             // log entries and snapshots for a replica that is behind, and large writes

	probe // timed pings, and nothing else
	spare // Bulk calls, while that lane recovers from a cut
)

func (l Lane) String() string { return lanes[l].name }

// Kind says what a message means, and so which handler receives it.
type Kind uint8

// MaxBody is the size of the largest message, call or reply.
const MaxBody = 512 << 20

// Request is one incoming message or call. The handler owns Body.
type Request struct {
	From Addr
	Body []byte

	conn *conn
	call uint64 // 0 for a message
}

// Reply answers a call, once, from any goroutine. The body is copied.
func (r Request) Reply(body []byte) {
	if len(body) > MaxBody {
		r.Fail(fmt.Errorf("a reply of %d bytes is over the limit of %d", len(body), MaxBody))
		return
	}
	r.answer(frame{verb: verbReply, body: body})
}

// Fail answers a call with an error, which keeps its text, its failure.Code and its failure.Reason.
func (r Request) Fail(err error) {
	body := append([]byte{byte(failure.ReasonOf(err))}, err.Error()...)
	r.answer(frame{verb: verbFail, kind: Kind(failure.CodeOf(err)), body: body})
}

func (r Request) answer(f frame) {
	if f.call = r.call; r.call == 0 {
		return
	}
	r.conn.owed.Add(-1)
	if r.conn.lane == Fast {
		r.conn.network.urgency.raise()
	}
	if _, err := r.conn.enqueue(f, nil); err != nil {
		r.conn.close(err) // the caller must not wait for a reply that was dropped
	}
}

// Self returns this node's address.
func (n *Network) Self() Addr { return n.self }

// Cluster returns the name that all the nodes share.
func (n *Network) Cluster() string { return n.cluster }

// Handle sets the handler of a kind of message or call. The handler runs on the
// connection's reader, or on the goroutine of a caller in this process, so it must not block.
func (n *Network) Handle(kind Kind, handler func(Request)) { n.handlers[kind].Store(&handler) }

// Serve sets a handler that may block. Each call gets a goroutine, up to limit
// at once; further calls fail with failure.Overloaded. The context ends when the
// caller's connection does.
func (n *Network) Serve(kind Kind, limit int, handler func(ctx context.Context, body []byte) ([]byte, error)) {
	n.serve(kind, limit, handler, func([]byte) {})
}

// ServeLong is Serve for a handler that makes many long replies. It appends each to
// room, which is empty, and is the memory of an earlier one if there is any to spare.
func (n *Network) ServeLong(kind Kind, limit int, handler func(ctx context.Context, body, room []byte) ([]byte, error)) {
	spare := sync.Pool{New: func() any { return new([]byte) }}
	n.serve(kind, limit,
		func(ctx context.Context, body []byte) ([]byte, error) {
			return handler(ctx, body, (*spare.Get().(*[]byte))[:0])
		},
		func(reply []byte) { spare.Put(&reply) })
}

// serve passes each reply to sent, once it has been copied.
func (n *Network) serve(kind Kind, limit int, handler func(context.Context, []byte) ([]byte, error), sent func([]byte)) {
	slots := make(chan struct{}, limit)
	n.Handle(kind, func(r Request) {
		select {
		case slots <- struct{}{}:
		default:
			r.Fail(failure.Overloaded.Errorf("%s is already serving %d calls of kind %d", n.self, limit, kind))
			return
		}
		r.conn.serving.Add(1)
		// If this is not started, the network is closing, which fails the call.
		n.spawn(func() {
			reply, err := handler(r.conn.ctx, r.Body)
			r.conn.serving.Add(-1)
			<-slots
			if err != nil {
				r.Fail(err)
			} else {
				r.Reply(reply)
				sent(reply)
			}
		})
	})
}

// Send sends a message that wants no reply, and may lose it. The body is copied.
func (n *Network) Send(to Addr, lane Lane, kind Kind, body []byte) {
	n.connTo(route{to, lane}).enqueue(frame{verb: verbRequest, kind: kind, body: body}, nil)
}

// SendLarge is Send for a message that takes long to encode and copy. It does both on a
// goroutine of its own, and uses the Late lane, so that no urgent message waits for it.
// The caller must bound how many such messages it has unanswered.
func (n *Network) SendLarge(to Addr, kind Kind, encode func() []byte) {
	n.spawn(func() { n.Send(to, Late, kind, encode()) })
}

// Go starts a call. The body is copied. Unless the call is cancelled first, done
// runs exactly once, on any goroutine and perhaps before Go returns, and must not
// block. It owns the reply. A broken connection gives failure.Unavailable, at
// once if the peer is known to be down. The peer may have acted on a call that was
// interrupted.
func (n *Network) Go(to Addr, lane Lane, kind Kind, body []byte, done func(reply []byte, err error)) Pending {
	c := n.connForCall(route{to, lane})
	call, err := c.enqueue(frame{verb: verbRequest, kind: kind, body: body}, done)
	if err != nil {
		done(nil, err)
		return Pending{}
	}
	return Pending{c, call}
}

// Pending is a call that has been started.
type Pending struct {
	conn *conn
	call uint64
}

// Cancel forgets the call, unless it has ended. It reports whether it did, in
// which case the call's callback never runs, and the peer is told: see Request.Cancelled.
func (p Pending) Cancel() bool {
	if p.conn == nil || p.conn.take(p.call) == nil {
		return false
	}
	p.conn.enqueue(frame{verb: verbCancel, call: p.call}, nil) // A broken connection cancels its calls too.
	return true
}

// Call makes a call and waits for its reply, or for the end of ctx.
func (n *Network) Call(ctx context.Context, to Addr, lane Lane, kind Kind, body []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type result struct {
		reply []byte
		err   error
	}
	done := make(chan result, 1)
	pending := n.Go(to, lane, kind, body, func(reply []byte, err error) { done <- result{reply, err} })
	select {
	case r := <-done:
		return r.reply, r.err
	case <-ctx.Done():
		pending.Cancel()
		return nil, ctx.Err()
	}
}
