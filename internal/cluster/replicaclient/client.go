// Package replicaclient lets a gateway that follows no log use the read replicas on other nodes. It
// polls them, chooses one for each call, and turns to another if that one is slow or fails.
//
// Invariant: what a poll says only decides whom to ask. Every answer is one replica's, given after
// the call arrived, and no reply is ever used for a call that arrived after it was asked for.
package replicaclient

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// pollEvery is the pause between polls of one node, and urgentPollEvery the first of those, which grow, while a call is waiting for news.
	pollEvery, urgentPollEvery = 250 * time.Millisecond, 10 * time.Millisecond
	// silentAfter is how long a poll may go unanswered before the calls that are waiting for its node turn to another.
	silentAfter = 200 * time.Millisecond
	// pollTimeout ends a poll, in case it has been lost.
	pollTimeout = 5 * time.Second
	// Linger is how long a node is still used after it has left the layout, while its successor catches up.
	Linger = 20 * time.Second
)

// Client is what the collections of one gateway share. It is safe for concurrent use.
type Client struct {
	net         *transport.Network
	fanout      *fanout.Client
	health      fanout.Tracker
	largeReads  *admission.Queue
	origin      time.Time
	now         func() time.Duration // the elapsed time since origin
	suspensions shardclient.Suspensions
	hurry       wait.Signal
	failovers   prometheus.Counter

	// These name the forwarded writes.
	name   uint64
	writes atomic.Uint64

	mu          sync.Mutex // guards collections
	collections map[catalog.ID]*Collection
}

// New returns a Client, and registers its handler and its metrics.
func New(net *transport.Network, calls *fanout.Client, registry prometheus.Registerer) *Client {
	c := &Client{
		net: net, fanout: calls, largeReads: admission.NewLargeReplyQueue(), origin: time.Now(),
		hurry: wait.NewSignal(), name: rand.Uint64(), collections: map[catalog.ID]*Collection{},
	}
	c.now = c.suspensions.Clock(c.origin)
	c.failovers = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_replica_failovers_total", Help: "Calls that gave up on a read replica because it had stopped answering, or had lost a shard's leader.",
	})
	protocol.ForwardedDeletesMethod.Serve(net, maxRecoveryCalls, c.serveForwardedDeletes)
	return c
}

// ticketClock returns the time by which tickets age.
func (c *Client) ticketClock() time.Duration { return c.suspensions.WithSuspensions(c.now()) }

// node is one of the nodes that run replicas.
type node struct {
	*fanout.Peer
	polling atomic.Bool
	silent  atomic.Bool // a poll has been unanswered for silentAfter
	listed  time.Time   // when it was last in the layout; Run's own
}

// Run polls the nodes that hosts lists, until ctx ends.
func (c *Client) Run(ctx context.Context, hosts func() []transport.Addr) {
	var polls sync.WaitGroup
	defer polls.Wait()
	nodes := map[*fanout.Peer]*node{}
	for pause := urgentPollEvery; ; {
		for _, peer := range c.health.Resolve(hosts()) {
			if nodes[peer] == nil {
				nodes[peer] = &node{Peer: peer}
			}
			nodes[peer].listed = time.Now()
		}
		for peer, n := range nodes {
			switch {
			case n.polling.Load():
			case time.Since(n.listed) > Linger:
				delete(nodes, peer)
				c.hear(n, 0, c.open(), nil)
			default:
				n.polling.Store(true)
				polls.Go(func() { c.poll(ctx, n, c.open()) })
			}
		}
		if wait.Sleep(ctx, pause) != nil {
			return
		}
		select {
		case <-c.hurry:
			pause = min(pause*3/2, pollEvery/2)
		case <-time.After(pollEvery - pause):
			pause = urgentPollEvery
		case <-ctx.Done():
			return
		}
	}
}

func (c *Client) poll(ctx context.Context, n *node, open []*Collection) {
	defer n.polling.Store(false)
	var poll replicarpc.Poll
	for _, collection := range open {
		poll.Collections = append(poll.Collections, collection.use(n))
	}
	asked := c.now()
	late := time.AfterFunc(silentAfter, func() {
		n.silent.Store(true)
		for _, collection := range open {
			collection.wakeCalls()
		}
	})
	// A node that cannot be reached has no replicas. One that is late has its link measured, so that writes too avoid it.
	var polled replicarpc.Polled
	_ = c.fanout.CallOptional(ctx, n.Peer, pollTimeout, func(ctx context.Context) (err error) {
		polled, err = replicarpc.PollMethod.Call(ctx, c.net, n.Addr, poll)
		return err
	})
	late.Stop()
	n.silent.Store(false)
	c.hear(n, asked, open, polled.Replicas)
}

// hear takes a node's answer to a poll about some collections.
func (c *Client) hear(n *node, asked time.Duration, about []*Collection, replicas []replicarpc.Replica) {
	byID := make(map[catalog.ID]*replicarpc.Replica, len(replicas))
	for i := range replicas {
		byID[replicas[i].Collection] = &replicas[i]
	}
	for _, collection := range about {
		collection.hear(n, asked, byID[collection.id])
	}
}

func (c *Client) open() []*Collection {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.collections))
}
