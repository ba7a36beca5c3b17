package checker

import (
	"context"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/net/auth"
)

// SDK is a stock client. This file imitates what each one sends, and how it retries.
// test/sdk runs the real ones, though without faults in the cluster.
type SDK string

// The stock clients. pymilvus has two interfaces, which reconnect differently.
const (
	PythonClient SDK = "pymilvus"
	PythonORM    SDK = "pymilvus's ORM"
	NodeSDK      SDK = "the Node SDK"
	GoSDK        SDK = "the Go SDK"
)

var sdks = []SDK{PythonClient, PythonORM, NodeSDK, GoSDK}

func (s SDK) isPython() bool { return s == PythonClient || s == PythonORM }

func (s SDK) userAgent() string {
	switch s {
	case NodeSDK:
		return "grpc-node-js/1.14.0"
	case GoSDK:
		return ""
	}
	return "grpc-python/1.76.0"
}

// retries reports whether the SDK resends a write after an attempt that ended with these codes.
func (s SDK) retries(rpc codes.Code, status int32) bool {
	switch rpc {
	case codes.OK:
		return s.isPython() && status == codeRateLimit
	case codes.Unavailable:
		return true
	case codes.ResourceExhausted:
		return s == GoSDK
	case codes.DeadlineExceeded, codes.PermissionDenied, codes.Unauthenticated, codes.InvalidArgument, codes.AlreadyExists, codes.Unimplemented:
		return false
	}
	return s != GoSDK
}

// backoff returns how long the SDK sleeps after a call's nth failure, or false if it gives up.
// left is what remains of the call's timeout, which Node ignores.
func (s SDK) backoff(failures int, left time.Duration) (time.Duration, bool) {
	tripling := func(first time.Duration) time.Duration {
		for range min(failures-1, 6) {
			first *= 3
		}
		return first
	}
	switch s {
	case NodeSDK:
		return 10 * time.Millisecond << failures, failures <= 3
	case GoSDK:
		pause := tripling(180 * time.Millisecond)
		return pause, failures <= 5 && pause < left
	}
	return min(tripling(10*time.Millisecond), 3*time.Second), left > 0
}

// sdkConnection is one TCP connection to a gateway, whose outgoing bytes can be held up.
type sdkConnection struct {
	*gateway
	index int
	// stall is locked to keep what the client sends from reaching the gateway.
	stall sync.Mutex
}

type stallingConn struct {
	net.Conn
	stall *sync.Mutex
}

func (c stallingConn) Write(p []byte) (int, error) {
	c.stall.Lock()
	defer c.stall.Unlock()
	return c.Conn.Write(p)
}

// sdkClient is one instance of an SDK behind a load balancer, so that each new connection
// may reach any gateway. Its calls never overlap.
type sdkClient struct {
	*session
	sdk        SDK
	collection string
	connection *sdkConnection
	identifier int64
	// retryDelay is how long the network holds up the first retry after a lost reply.
	retryDelay time.Duration
	// proxy, unless nil, takes all its connections, and chooses the gateway for each call.
	proxy *proxy
}

// dial replaces the client's connection. As in every SDK, the new one opens when it is first used.
func (c *sdkClient) dial(index int) {
	c.close()
	connection := &sdkConnection{index: index}
	dialer := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return stallingConn{conn, &connection.stall}, err
	}
	address, options := c.config.Gateways[index], c.config.Caller.DialOptions()
	if c.proxy != nil {
		address, options = c.proxy.address, auth.Caller{}.DialOptions()
	}
	options = append(options, grpc.WithContextDialer(dialer), grpc.WithUserAgent(c.sdk.userAgent()))
	conn, err := grpc.NewClient(address, options...)
	if err != nil {
		panic(err) // The recorder has already dialled this address with these credentials.
	}
	connection.gateway = &gateway{conn: conn, api: milvuspb.NewMilvusServiceClient(conn), collection: c.collection}
	c.connection = connection
}

func (c *sdkClient) close() {
	if c.connection != nil {
		_ = c.connection.conn.Close() // It stands for a connection that has broken.
		c.connection = nil
	}
}

// connect dials a gateway and makes the Connect call with which every SDK begins.
func (c *sdkClient) connect(ctx context.Context, index int) bool {
	c.dial(index)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	info := &commonpb.ClientInfo{}
	if c.sdk.isPython() {
		info.SdkType, info.LocalTime = "Python", time.Now().Format("2006-01-02 15:04:05.000000")
	} else {
		ctx = withSendTime(ctx)
		info.SdkType = map[SDK]string{NodeSDK: "nodejs", GoSDK: "GoMilvusClient"}[c.sdk]
	}
	reply, err := c.connection.api.Connect(ctx, &milvuspb.ConnectRequest{ClientInfo: info})
	if failed(reply.GetStatus(), err) != nil {
		return false
	}
	c.identifier = reply.GetIdentifier()
	return true
}

// sdkWrite is the state that an SDK keeps between the attempts at one write.
type sdkWrite struct {
	client   *sdkClient
	began    time.Time
	failures int
}

// timeout is what the application gives each call.
func (c *sdkClient) timeout() time.Duration { return callTimeout + c.retryDelay }

func (c *sdkClient) begin() *sdkWrite { return &sdkWrite{client: c, began: time.Now()} }

// attemptContext returns the metadata and the deadline of the next attempt.
func (w *sdkWrite) attemptContext(ctx context.Context) (context.Context, context.CancelFunc) {
	sent, deadline := time.Now(), time.Now().Add(w.client.timeout())
	switch w.client.sdk {
	case NodeSDK:
		sent, deadline = w.began, time.Now().Add(15*time.Second)
	case GoSDK:
		deadline = w.began.Add(w.client.timeout())
		if w.failures > 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, "x-retry-attempty", strconv.Itoa(w.failures)) // The SDK spells it so.
		}
	}
	ctx = metadata.AppendToOutgoingContext(ctx, "dbname", "default",
		"identifier", strconv.FormatInt(w.client.identifier, 10), "client-request-unixmsec", strconv.FormatInt(sent.UnixMilli(), 10))
	return context.WithDeadline(ctx, deadline)
}

// send makes attempts until the SDK would return to its caller.
func (w *sdkWrite) send(ctx context.Context, c *Call) {
	for {
		attempt, cancel := w.attemptContext(ctx)
		c.Gateway = w.client.connection.index
		code := w.client.connection.write(attempt, c)
		cancel()
		if !w.client.sdk.retries(code, c.Code) || !w.prepareRetry(ctx, code == codes.Unavailable) {
			return
		}
	}
}

// resend carries on as the SDK does when it finds that its connection has broken.
func (w *sdkWrite) resend(ctx context.Context, c *Call) {
	c.Outcome = Unknown
	if !w.prepareRetry(ctx, true) {
		return
	}
	if w.client.retryDelay > 0 {
		stall := &w.client.connection.stall
		stall.Lock()
		held, cancel := context.WithTimeout(ctx, w.client.retryDelay)
		defer cancel()
		context.AfterFunc(held, stall.Unlock)
	}
	w.send(ctx, c)
}

// prepareRetry reconnects if need be and sleeps. It returns false if the SDK gives up.
func (w *sdkWrite) prepareRetry(ctx context.Context, disconnected bool) bool {
	c := w.client
	if disconnected && c.sdk == PythonClient {
		c.connect(ctx, c.anyGateway()) // If this fails, so does the next attempt.
	} else if disconnected {
		c.dial(c.anyGateway())
	}
	w.failures++
	pause, again := c.sdk.backoff(w.failures, c.timeout()-time.Since(w.began))
	return again && sleep(ctx, pause)
}
