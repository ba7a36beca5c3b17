// Package rpcserver serves gRPC calls of one request and one reply, on the framer of golang.org/x/net/http2.
//
// It takes the place of grpc-go's server, which cost more than the rest of a search's handling, and hid the memory
// that a client can make it hold. journal/api/own-grpc-server.md has the measurements. A handler's context still
// answers grpc.Method, peer.FromContext and metadata.FromIncomingContext.
//
// Each connection has a goroutine that reads (read.go) and one that writes (write.go). The reader takes in every
// frame that has arrived before it starts their handlers, so those usually find their whole request waiting. The
// writer sends all the replies that are ready in one system call.
//
// Invariant: every stream is either charged to a budget by its handler, or counts towards a limit at which its
// connection is no longer read (backpressure.go). Frames that serve no call are read at a bounded rate (throttle.go).
package rpcserver

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// Config describes a Server.
type Config struct {
	// Handle runs for each call, on a goroutine of its own. It must end the call with Reply, Fail or Refuse.
	Handle func(*Stream)
	// Start, if set, is first offered each call whose whole request has arrived, on its connection's reader, so it must not
	// block. If it takes the call, that gets no goroutine. It must then end the call as Handle does, and afterwards
	// call Handled, from any goroutine. The request is valid until then.
	Start func(s *Stream, request []byte) (taken bool)
	// Arrived, if set, is told of each call, with the number that are being handled. It must not block.
	Arrived func(underWay int)
	// Identify checks the token in a call's metadata, and returns its number. Until a connection has shown
	// a valid one, it is read one call at a time. Identify must not block.
	Identify func(context.Context) (caller int, valid bool)
	// Prepare is given each new connection. It returns what to read and write, and the port's record of it, or nil.
	Prepare func(net.Conn) (net.Conn, *connlimit.Conn)
	// MaxCallTime is the deadline of a call whose client gives none, or a later one.
	MaxCallTime time.Duration
	// DrainTime is how long the calls in flight may take to finish at shutdown.
	DrainTime time.Duration
}

// Server serves the gRPC connections of one port.
type Server struct {
	config    Config
	workers   task.Goroutines[*Stream]
	handlers  sync.WaitGroup
	underWay  atomic.Int64 // the count of handlers
	uncharged atomic.Int64 // streams, on all connections
	throttled throttledConns
}

// New returns a server, which may Serve once.
func New(config Config) *Server {
	return &Server{config: config, workers: task.Goroutines[*Stream]{Run: (*Stream).handle}}
}

// awaitHandlers waits for the handlers that are running. No other may be started.
func (s *Server) awaitHandlers() {
	s.workers.Close()
	s.handlers.Wait()
}

// acceptPause follows a failure to accept that may pass, such as a lack of file descriptors.
const acceptPause = 50 * time.Millisecond

// Serve answers calls until ctx ends or the listener fails. It then closes the listener, drains the
// connections, and waits for every handler. It returns nil if ctx has ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var conns sync.WaitGroup
	defer s.awaitHandlers()
	defer conns.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(serving, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		var passing interface{ Temporary() bool }
		switch {
		case err == nil:
			conns.Go(func() { s.newConn(s.config.Prepare(socket)).run(serving) })
		case ctx.Err() != nil:
			return nil
		case errors.As(err, &passing) && passing.Temporary():
			_ = wait.Sleep(ctx, acceptPause)
		default:
			return err
		}
	}
}
