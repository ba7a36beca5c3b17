package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/balance"
)

const (
	// Several connections keep one's reader from being the limit. With many
	// addresses one each is enough, and more calls share a packet.
	connectionsWanted, connectionsPerAddress = 8, 4

	// These are the Go client's: how soon it wonders about a gateway, how long it
	// waits for a probe, and how long a shard must remember a write's ID.
	probeEvery, probeWait, writeLife = 200 * time.Millisecond, 400 * time.Millisecond, 30 * time.Second
)

// gateways spreads calls over a server's addresses, as a load balancer would: of
// a few that are up, it takes the one with the lowest load score, which is the Go client's. With failover, a
// call moves to another if its own dies or falls silent. A reply is never
// retried, whatever it says.
type gateways struct {
	connections []*connection
	failover    bool
	moved       atomic.Int64 // attempts after the first
	stop        context.CancelFunc
	probers     sync.WaitGroup
}

type connection struct {
	*grpc.ClientConn
	silent atomic.Bool   // its last probe went unanswered
	load   *balance.Load // over all the connections to its address
}

func dialGateways(target Target, failover bool) (*gateways, error) {
	if len(target.Addresses) == 0 {
		return nil, errors.New("no server address was given")
	}
	reconnect := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second}
	options := append(target.Caller.DialOptions(), grpc.WithDisableRetry(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: callTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	options = slices.Concat(options, target.clientOptions(), target.dialOptions)
	ctx, stop := context.WithCancel(context.Background())
	g := &gateways{failover: failover, stop: stop}
	loads := make([]balance.Load, len(target.Addresses))
	for range min(max(1, connectionsWanted/len(target.Addresses)), connectionsPerAddress) {
		for i, address := range target.Addresses {
			client, err := grpc.NewClient(address, options...)
			if err != nil {
				return nil, errors.Join(err, g.close())
			}
			c := &connection{ClientConn: client, load: &loads[i]}
			if g.connections = append(g.connections, c); failover {
				g.probers.Go(func() { c.probe(ctx) })
			}
		}
	}
	return g, nil
}

func (g *gateways) close() (err error) {
	g.stop()
	g.probers.Wait()
	for _, c := range g.connections {
		err = errors.Join(err, c.Close())
	}
	return err
}

func (c *connection) probe(ctx context.Context) {
	for wait.Sleep(ctx, probeEvery) == nil {
		limited, cancel := context.WithTimeout(ctx, probeWait)
		_, err := milvuspb.NewMilvusServiceClient(c).GetVersion(limited, &milvuspb.GetVersionRequest{})
		cancel()
		c.silent.Store(status.Code(err) == codes.DeadlineExceeded)
	}
}

func (c *connection) usable() bool {
	state := c.GetState()
	if state == connectivity.Idle {
		c.Connect()
	}
	return state == connectivity.Ready && !c.silent.Load()
}

func (c *connection) call(ctx context.Context, method string, request, reply any, options []grpc.CallOption) error {
	began := time.Duration(wait.Elapsed())
	c.load.Begin(began)
	err := c.Invoke(ctx, method, request, reply, options...)
	answer, hasStatus := reply.(interface{ GetStatus() *commonpb.Status })
	c.load.End(began, time.Duration(wait.Elapsed()), err != nil || hasStatus && answer.GetStatus().GetCode() != 0)
	return err
}

// draws is how many gateways are compared for each call. If two of seven are slow, one call in 500 finds no other.
const draws = 5

func (g *gateways) next() *connection {
	best, now := g.draw(), time.Duration(wait.Elapsed())
	for range draws - 1 {
		if other := g.draw(); other.load.Score(now) < best.load.Score(now) {
			best = other
		}
	}
	return best
}

// draw returns a usable connection, or else one that may yet become so.
func (g *gateways) draw() (c *connection) {
	if c = g.connections[rand.IntN(len(g.connections))]; c.usable() {
		return c
	}
	first := rand.IntN(len(g.connections)) // afresh, or the next in line would get a double share
	for _, fit := range []func(*connection) bool{
		(*connection).usable,
		func(c *connection) bool { return c.GetState() != connectivity.TransientFailure },
	} {
		for i := range g.connections {
			if c = g.connections[(first+i)%len(g.connections)]; fit(c) {
				return c
			}
		}
	}
	return c
}

// Invoke implements grpc.ClientConnInterface.
func (g *gateways) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if !g.failover {
		return g.next().call(ctx, method, request, reply, options)
	}
	for attempt := 1; ; attempt++ {
		c := g.next()
		attempting, abandon := context.WithCancel(ctx)
		watch := time.AfterFunc(probeEvery, func() {
			for !g.forsaken(c) && wait.Sleep(attempting, probeEvery/2) == nil {
			}
			abandon()
		})
		err := c.call(attempting, method, request, reply, options)
		watch.Stop()
		abandon()
		if code := status.Code(err); code != codes.Unavailable && code != codes.Canceled || ctx.Err() != nil || attempt > len(g.connections) {
			return err
		}
		g.moved.Add(1)
	}
}

// forsaken reports whether calls on c would do better elsewhere.
func (g *gateways) forsaken(c *connection) bool {
	return c.silent.Load() && slices.ContainsFunc(g.connections, (*connection).usable)
}

// NewStream implements grpc.ClientConnInterface.
func (g *gateways) NewStream(ctx context.Context, d *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return g.next().NewStream(ctx, d, method, options...)
}

// atMostOnce gives a write that may be moved an ID, so that a late attempt
// cannot undo whatever came after another.
func (g *gateways) atMostOnce(ctx context.Context) context.Context {
	if !g.failover {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx,
		"tidewater-retry-id", fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()),
		"tidewater-retry-expiry", strconv.FormatInt(time.Now().Add(writeLife).UnixMilli(), 10))
}
