package checker

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errUpstreamReset = status.Error(codes.Unavailable, "the proxy's connection to the gateway was reset")

// retryBehindProxies runs a client of each SDK, behind a proxy of its own.
func (r *Recorder) retryBehindProxies(ctx context.Context) {
	e := r.newEpisode(ProxiedRetries)
	r.insist(ctx, e.collection, createCollection)
	stories := []func(*retrier, context.Context){
		(*retrier).loseReplyInProxy, (*retrier).holdInProxy, (*retrier).deliverAfterReset, (*retrier).loseInsertReply, (*retrier).loseDeleteReply,
	}
	var clients sync.WaitGroup
	for _, sdk := range sdks {
		p, err := startProxy(r.gateways)
		if err != nil {
			continue // The report shows which calls were never made.
		}
		c := &retrier{sdkClient{session: r.newSession(), sdk: sdk, collection: e.collection, proxy: p}, e}
		clients.Go(func() {
			defer p.server.Stop()
			defer c.close()
			for n := 0; sleep(ctx, retryPause); n++ {
				if c.connection != nil || c.connect(ctx, 0) {
					stories[n%len(stories)](c, ctx)
				} else {
					c.close()
				}
			}
		})
	}
	e.sweep(ctx)
	clients.Wait()
}

// insertMishandled makes an insert whose first attempt the proxy mishandles. Calling overtake
// takes the rows down, too long after the insert was sent to race it. The insert ends with finish.
func (c *retrier) insertMishandled(ctx context.Context, mishandle func(overtake func()) mishandling, finish func()) {
	insert := c.newInsert()
	keys, via := insert.Keys, c.anyGateway()
	handler := mishandle(func() {
		sleep(ctx, takedownDelay)
		c.takeDown(ctx, keys, via)
	})
	c.proxy.next.Store(&handler)
	c.episode.timed(&insert, func() {
		c.begin().send(ctx, &insert)
		c.proxy.next.Store(nil)
		finish()
	})
	c.readBack(ctx, keys)
}

// loseReplyInProxy has an insert apply, and fail as unavailable once its rows have been taken down.
func (c *retrier) loseReplyInProxy(ctx context.Context) {
	c.insertMishandled(ctx, func(overtake func()) mishandling {
		return func(call context.Context, forward func(context.Context) error) error {
			_ = forward(call) // The reply is lost.
			overtake()
			return errUpstreamReset
		}
	}, func() {})
}

// holdInProxy has an insert wait in the proxy, with its client, until its rows have been taken down.
func (c *retrier) holdInProxy(ctx context.Context) {
	c.insertMishandled(ctx, func(overtake func()) mishandling {
		return func(call context.Context, forward func(context.Context) error) error {
			overtake()
			return forward(call)
		}
	}, func() {})
}

// deliverAfterReset has the proxy fail an insert, keep it, and deliver it after the SDK's last retry.
func (c *retrier) deliverAfterReset(ctx context.Context) {
	kept := make(chan func(context.Context) error, 1)
	c.insertMishandled(ctx, func(overtake func()) mishandling {
		return func(_ context.Context, forward func(context.Context) error) error {
			overtake()
			kept <- forward
			return errUpstreamReset
		}
	}, func() {
		delivery, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		select {
		case forward := <-kept:
			_ = forward(delivery) // Nobody is waiting for the reply.
		default:
		}
	})
}
