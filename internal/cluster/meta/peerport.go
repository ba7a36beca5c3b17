package meta

import (
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// peerLimits has room for a few streams and pipelines from each member, many times over.
var peerLimits = connlimit.Limits{Anonymous: 128, Authenticated: 1024}

// servePeers serves etcd's protocol between members on listener, until stop is called.
// etcd's own listener takes any number of strangers' connections, and stops for good at its first error.
func (s *Server) servePeers(e *embed.Etcd, listener net.Listener) (stop func()) {
	limited := connlimit.Listen(peerListener{listener}, peerLimits)
	// With TLS, only a client that has shown a node's certificate gets as far as a request.
	server := &http.Server{
		Handler: connlimit.Authenticating(etcdhttp.NewPeerHandler(e.GetLogger(), e.Server)), ConnContext: limited.ConnContext,
		ReadHeaderTimeout: time.Minute, ReadTimeout: 5 * time.Minute, MaxHeaderBytes: connlimit.MaxHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	if s.LoopbackOnly {
		server.Handler = auth.RequireLoopbackHost(server.Handler)
	}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(limited.Secure(s.Guard.Peer(), "http/1.1")) })
	return func() {
		server.Close()
		serving.Wait()
	}
}

// peerListener gives every write a deadline. etcd relies on that to give up a stream to a member that has stopped reading.
type peerListener struct{ net.Listener }

func (l peerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return peerConn{conn.(*net.TCPConn)}, nil
}

type peerConn struct{ *net.TCPConn }

func (c peerConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.TCPConn.Write(p)
}
