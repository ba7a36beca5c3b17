package milvus

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"syscall"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/internal/connlimit"
)

// port shares one listener between gRPC and REST. gRPC accepts every connection
// and, on a goroutine of that connection's own and under a deadline, has port do
// the handshake. To the HTTP server, port is a listener of those that speak HTTP/1.
//
// gRPC is left with the bare socket, or the TLS connection, as if it were alone.
type port struct {
	credentials.TransportCredentials // for the methods that only clients use

	listener *connlimit.Listener
	tls      *tls.Config // or nil
	rest     chan net.Conn

	open context.Context
	shut context.CancelFunc
}

func newPort(ctx context.Context, listener *connlimit.Listener, config *tls.Config) *port {
	p := &port{TransportCredentials: insecure.NewCredentials(), listener: listener, tls: config, rest: make(chan net.Conn)}
	p.open, p.shut = context.WithCancel(ctx)
	if config != nil {
		// The server's order decides. curl and browsers offer both; gRPC offers only h2.
		config.NextProtos = []string{"http/1.1", "h2"}
	}
	return p
}

// connInfo is how a gRPC call finds its connection.
type connInfo struct{ conn *connlimit.Conn }

// AuthType implements credentials.AuthInfo.
func (connInfo) AuthType() string { return "token" }

// ServerHandshake returns a connection that speaks gRPC, and passes any other to Accept.
func (p *port) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	keep := context.AfterFunc(p.open, func() { socket.Close() }) // or a silent client would hold up shutdown
	conn, http2, err := p.identify(socket)
	if keep(); err != nil || http2 {
		return conn, connInfo{p.listener.Find(socket)}, err
	}
	select {
	case p.rest <- conn:
		return nil, nil, credentials.ErrConnDispatched
	case <-p.open.Done():
		return nil, nil, net.ErrClosed
	}
}

func (p *port) identify(socket net.Conn) (conn net.Conn, http2 bool, err error) {
	if p.tls != nil {
		secured := tls.Server(socket, p.tls)
		err = secured.Handshake()
		return secured, secured.ConnectionState().NegotiatedProtocol == "h2", err
	}
	const preface = "PRI" // how HTTP/2 begins, and no method of HTTP/1
	first := make([]byte, len(preface))
	err = peek(socket, first)
	return socket, string(first) == preface, err
}

// peek waits for a socket's first bytes, and leaves them there. Reading them would
// take a wrapper to put them back, and gRPC reads faster from a socket that has none.
func peek(socket net.Conn, first []byte) error {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var n int
	if waitErr := raw.Read(func(fd uintptr) (done bool) {
		n, _, err = syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK)
		return err != syscall.EAGAIN && (n <= 0 || n == len(first))
	}); waitErr != nil {
		return waitErr
	}
	if n == 0 {
		return io.EOF
	}
	return err
}

// Accept returns the next connection that does not speak gRPC.
func (p *port) Accept() (net.Conn, error) {
	select {
	case conn := <-p.rest:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

// Close ends Accept, and every handshake.
func (p *port) Close() error {
	p.shut()
	return nil
}

// Addr returns the address of the shared listener.
func (p *port) Addr() net.Addr { return p.listener.Addr() }
