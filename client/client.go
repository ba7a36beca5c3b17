// Package client is a small Go client for Tidewater. Any Milvus SDK works too;
// this one adds what they lack: failover between gateways, sessions that track
// reads as well as writes, and writes that apply at most once however often
// they are retried.
//
// Invariant: a write whose error matches ErrRefused was not applied, and never
// will be. Any other failed write matches ErrUnknown.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/balance"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

var (
	// ErrRefused means that the call changed nothing, and never will.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that some or all of a write may have been applied, or may
	// yet be in the next few seconds.
	ErrUnknown = errors.New("outcome unknown")
	// ErrNotFound means that there is no such collection.
	ErrNotFound = errors.New("no such collection")
)

const (
	// retryFor is how long a call goes on starting new attempts. It outlasts any
	// one failure in the cluster.
	retryFor = 10 * time.Second
	// A call that is unanswered after quiet has its gateway probed, and moves to
	// another if the probe goes unanswered too. The two fit in the 1.5 s within
	// which writes must resume.
	quiet     = 200 * time.Millisecond
	probeWait = 400 * time.Millisecond
	// shunFor is how long a gateway that failed a call is not chosen for being idle.
	shunFor = retryFor
)

// Milvus's codes for errors.
const (
	codeUnavailable = 2
	codeInternal    = 5
	codeOverloaded  = 8
	codeNotFound    = 100
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	gateways []*gateway
	clock    *clock
	database string        // or empty for the default one
	current  atomic.Uint32 // the gateway that calls try first, until it fails one or is the busier
}

type gateway struct {
	*grpc.ClientConn
	load     balance.Load
	failedAt atomic.Pointer[time.Time]
}

// Dial returns a client of the gateways at those addresses. It connects when
// first used.
func Dial(gateways ...string) (*Client, error) { return DialTLS(nil, "", gateways...) }

// DialTLS is Dial for a secured cluster. A nil config means no TLS, and then the
// token is not sent.
//
// TLS and a token keep calls private and let a secured cluster serve them. Dial leaves them off because a cluster has
// neither by default. Use DialTLS whenever the nodes run with --security. See journal/reviews/review-of-security.md.
func DialTLS(config *tls.Config, token string, gateways ...string) (*Client, error) {
	if len(gateways) == 0 {
		return nil, errors.New("tidewater: no gateway was given")
	}
	reconnect := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second}
	c := &Client{clock: new(clock)}
	for _, addr := range gateways {
		conn, err := grpc.NewClient(addr, append(auth.Caller{TLS: config, Token: token}.DialOptions(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 5 * time.Second}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("tidewater: gateway %s: %w", addr, err), c.Close())
		}
		c.gateways = append(c.gateways, &gateway{ClientConn: conn})
	}
	c.current.Store(rand.Uint32N(uint32(len(gateways))))
	return c, nil
}

// Close ends the client's connections.
func (c *Client) Close() (err error) {
	for _, conn := range c.gateways {
		err = errors.Join(err, conn.Close())
	}
	return err
}

// effect says what follows from an attempt whose fate is not known.
type effect uint8

const (
	reads      effect = iota // nothing
	repeatable               // it may have applied, but another attempt can do no harm
	once                     // it may have applied, and must not be made again
)

// call makes one RPC through whichever gateway will answer.
func (c *Client) call(ctx context.Context, method string, effect effect, request, reply proto.Message) error {
	if c.database != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "dbname", c.database)
	}
	began, doubt := time.Now(), false
	for attempt := 0; ; attempt++ {
		i := c.choose()
		round := min(attempt/len(c.gateways), 5)
		sending := ctx
		if effect != reads && !doubt {
			sending = firstattempt.Mark(ctx)
		}
		failed := c.attempt(sending, c.gateways[i], probeWait<<round, method, request, reply)
		if failed == nil {
			return nil
		}
		doubt = doubt || failed.doubt && effect != reads
		if failed.passing && ctx.Err() == nil {
			c.gateways[i].failedAt.Store(new(time.Now()))
			c.current.CompareAndSwap(i, (i+1)%uint32(len(c.gateways)))
		}
		again := failed.passing && !(doubt && effect == once) && time.Since(began) < retryFor
		if again && wait.Sleep(ctx, rand.N(10*time.Millisecond<<round)) == nil {
			continue
		}
		failed.doubt, failed.cancelled = doubt, ctx.Err()
		return failed
	}
}

// choose returns the current gateway, unless one drawn at random has a lower
// load score. So concurrent calls spread out, and a slow gateway gets few.
func (c *Client) choose() uint32 {
	current, other := c.current.Load(), rand.Uint32N(uint32(len(c.gateways)))
	g, now := c.gateways[other], time.Duration(wait.Elapsed())
	if failed := g.failedAt.Load(); g.load.Score(now) >= c.gateways[current].load.Score(now) || failed != nil && time.Since(*failed) < shunFor {
		return current
	}
	c.current.CompareAndSwap(current, other)
	return other
}

func (c *Client) attempt(ctx context.Context, gateway *gateway, patience time.Duration, method string, request, reply proto.Message) (failed *callError) {
	began := time.Duration(wait.Elapsed())
	gateway.load.Begin(began)
	defer func() { gateway.load.End(began, time.Duration(wait.Elapsed()), failed != nil && failed.passing) }()
	if method == "DescribeCollection" {
		ctx = c.dated(ctx) // The gateway measures this clock by it, so that a slow one does not make writes look late.
	}
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	defer time.AfterFunc(quiet, func() {
		for answers(ctx, gateway, patience) && wait.Sleep(ctx, quiet) == nil {
		}
		abandon()
	}).Stop()

	var reached peer.Peer // set only once the request has a connection to go on
	if err := gateway.Invoke(ctx, "/milvus.proto.milvus.MilvusService/"+method, request, reply, grpc.Peer(&reached)); err != nil {
		if _, err := proto.Marshal(request); err != nil {
			return &callError{reason: err.Error()} // a string is not UTF-8, so nothing was sent
		}
		return &callError{reason: fmt.Sprintf("gateway %s did not answer: %v", gateway.Target(), err), passing: true, doubt: reached.Addr != nil}
	}
	status := statusIn(reply)
	if status.GetCode() == 0 {
		return nil
	}
	return &callError{
		reason: status.Reason, code: status.Code, info: status.ExtraInfo, doubt: status.ExtraInfo["outcome"] != "refused",
		passing: status.Code == codeUnavailable || status.Code == codeOverloaded || status.Code == codeInternal && status.ExtraInfo[infoBannedKeys] == "",
	}
}

// answers tells a slow call from a paused or unreachable gateway.
func answers(ctx context.Context, gateway *gateway, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := milvuspb.NewMilvusServiceClient(gateway).GetVersion(ctx, &milvuspb.GetVersionRequest{})
	return err == nil
}

func statusIn(reply proto.Message) *commonpb.Status {
	if status, ok := reply.(*commonpb.Status); ok {
		return status
	}
	return reply.(interface{ GetStatus() *commonpb.Status }).GetStatus()
}

// callError is how an attempt failed, and then how its call did.
type callError struct {
	reason    string
	code      int32 // 0 if the gateway did not answer
	passing   bool  // another attempt could succeed
	doubt     bool  // it may have been applied
	cancelled error
	info      map[string]string // the Status's extra_info
}

func (e *callError) outcome() error {
	if e.doubt {
		return ErrUnknown
	}
	return ErrRefused
}

// Error begins with the call's outcome, which need not be its last attempt's.
func (e *callError) Error() string {
	reason := strings.TrimPrefix(strings.TrimPrefix(e.reason, "refused: "), "outcome unknown: ")
	return fmt.Sprintf("tidewater: %v: %s", e.outcome(), reason)
}

func (e *callError) Is(target error) bool {
	return target == e.outcome() || target == ErrNotFound && e.code == codeNotFound ||
		target == ErrBanned && e.info[infoBannedKeys] != "" || target == ErrChanged && e.info[infoChangedKeys] != "" ||
		target == ErrCursorExpired && e.info[infoCursorExpired] != ""
}

func (e *callError) Unwrap() error { return e.cancelled }

// afterChange returns the error of a call's later step. It is no refusal, since an earlier step may have changed something.
func afterChange(err error) error {
	if failed, ok := errors.AsType[*callError](err); ok {
		failed.doubt = true
	}
	return err
}

// refuse reports a mistake that was found before anything was sent.
func refuse(format string, args ...any) error {
	return &callError{reason: fmt.Sprintf(format, args...)}
}
