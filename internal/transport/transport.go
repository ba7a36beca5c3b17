// Package transport carries messages between nodes, many to a write, on
// long-lived connections.
//
// Invariant: sending never blocks. A message that cannot be queued is dropped
// and a call that cannot be queued fails, so no peer can stall another.
package transport

import "context"

// Addr is a node's host and port. It is also the node's identity.
type Addr string

// Lane names one of the connections between two nodes. Messages on a lane stay
// in order, though some may be lost, and never wait for another lane's.
type Lane uint8

// The lanes.
const (
	Fast Lane = iota // small and urgent: searches, heartbeats, barriers
	Log              // writes, log entries and feeds
	Bulk             // large or slow: snapshots, scans, views, jobs
)

// Kind says what a message means, and so which handler receives it.
type Kind uint8

// Request is one incoming message or call. The handler owns Body.
type Request struct {
	From Addr
	Body []byte
}

// Reply answers a call, once, from any goroutine. The body is copied.
func (r Request) Reply(body []byte) {}

// Fail answers a call with an error, which keeps its text and its failure.Code.
func (r Request) Fail(err error) {}

// Network is one node's end of all its connections. A node may send to itself.
type Network struct{ self Addr }

// Self returns this node's address.
func (n *Network) Self() Addr { return n.self }

// Handle sets the handler of a kind of message or call. The handler runs on the
// connection's reader, so it must not block.
func (n *Network) Handle(kind Kind, handler func(Request)) {}

// Serve sets a handler that may block. Each call gets a goroutine, up to limit
// at once; further calls fail with failure.Overloaded. The context ends when the
// caller's connection does.
func (n *Network) Serve(kind Kind, limit int, handler func(ctx context.Context, body []byte) ([]byte, error)) {
}

// Send sends a message that wants no reply, and may lose it. The body is copied.
func (n *Network) Send(to Addr, lane Lane, kind Kind, body []byte) {}

// Go starts a call. The body is copied. Unless the call is cancelled first, done
// runs exactly once, on any goroutine and perhaps before Go returns, and must not
// block. It owns the reply. A broken connection gives failure.Unavailable.
func (n *Network) Go(to Addr, lane Lane, kind Kind, body []byte, done func(reply []byte, err error)) Pending {
	return Pending{}
}

// Pending is a call that has been started.
type Pending struct{}

// Cancel forgets the call. It does nothing if the call has ended.
func (p Pending) Cancel() {}

// Call makes a call and waits for its reply, or for the end of ctx.
func (n *Network) Call(ctx context.Context, to Addr, lane Lane, kind Kind, body []byte) ([]byte, error) {
	return nil, nil
}
