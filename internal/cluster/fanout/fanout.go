// Package fanout puts one question to many parts of a collection, each of which several nodes hold.
// A Tracker keeps the health of those nodes, Assign chooses among them, and a Call hedges the late ones.
//
// Invariant: each part is answered once. An assignment is answered either by the node first asked or
// by its backup replicas taken together, never by some of each.
package fanout

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Client is what the calls of one process share. It is safe for concurrent use.
type Client struct {
	// QueryNodes has the health of the query nodes. It also sets the hedge delay for calls to any node.
	QueryNodes Tracker

	net           *transport.Network // nil in a simulation
	send          Send
	now           func() int64 // as wait.Elapsed
	hedges        hedgeBudget
	gateways      atomic.Int64 // that are alive
	manyLateUntil int64        // for weigh alone
	firstSample   atomic.Int64 // see MaySample
	linkChecks    chan *Peer   // those whose links are to be measured
	metrics       struct{ calls, hedges prometheus.Counter }
}

// Send is transport.Network.Go.
type Send func(to transport.Addr, lane transport.Lane, kind transport.Kind, body []byte, done func([]byte, error)) transport.Pending

// NewClient returns a Client, and registers its handler and its metrics.
func NewClient(net *transport.Network, registry prometheus.Registerer) *Client {
	c := newClient(net.Go, wait.Elapsed, registry)
	c.net, c.QueryNodes.self = net, net.Self()
	net.Handle(protocol.KindAwaitingStore, c.QueryNodes.noteStoreWait)
	return c
}

// NewSimulatedClient returns a Client with another network and another clock. It must not be Run.
func NewSimulatedClient(send Send, now func() int64) *Client { return newClient(send, now, nil) }

func newClient(send Send, now func() int64, registry prometheus.Registerer) *Client {
	c := &Client{send: send, now: now, linkChecks: make(chan *Peer, maxLinkChecks)}
	c.metrics.calls = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_read_calls_total", Help: "Calls made to other nodes to answer reads.",
	})
	c.metrics.hedges = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_read_hedges_total", Help: "Calls repeated to other replicas because the first was slow or failed.",
	})
	return c
}

// Run measures doubtful links, and keeps the nodes' load scores up to date, until ctx ends.
func (c *Client) Run(ctx context.Context, members func() []meta.Member) {
	var loops sync.WaitGroup
	loops.Go(func() { c.keepCheckingLinks(ctx) })
	loops.Go(func() { c.spareSmallNodes(ctx, members) })
	loops.Wait()
}

// Retryable reports whether another view or a later try could do better.
func Retryable(err error) bool {
	return errors.Is(err, failure.NotServed) || errors.Is(err, failure.Unavailable)
}
