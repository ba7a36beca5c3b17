package milvus

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/net/socket"
)

// handshakeTimeout is how long a client may take to show which protocol it speaks, and then to set up HTTP/2.
const handshakeTimeout = 20 * time.Second

// port shares one listener between gRPC and REST. It finds out which of them each connection
// speaks before either server sees it, so that only one server ever sets a socket's deadlines.
//
// gRPC accepts the bare socket, or the TLS connection, as if it were alone.
type port struct {
	listener  *connlimit.Listener
	tls       *tls.Config // or nil
	rpc, rest *protocolListener
	readPause func() time.Duration // see Config

	open context.Context
	shut context.CancelFunc
}

func newPort(ctx context.Context, listener *connlimit.Listener, config *tls.Config) *port {
	p := &port{listener: listener, tls: config}
	p.rpc, p.rest = &protocolListener{p, make(chan accepted)}, &protocolListener{p, make(chan accepted)}
	p.open, p.shut = context.WithCancel(ctx)
	if config != nil {
		// The server's order decides. curl and browsers offer both; gRPC offers only h2.
		config.NextProtos = []string{"http/1.1", "h2"}
	}
	return p
}

// run accepts connections until the port is shut. The listener's errors go to the
// gRPC server, which waits after a temporary one and stops after any other.
func (p *port) run() {
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	context.AfterFunc(p.open, func() { p.listener.Close() })
	for p.open.Err() == nil {
		socket, err := p.listener.Accept()
		if err == nil {
			handshakes.Go(func() { p.dispatch(socket) })
		} else {
			p.rpc.offer(accepted{err: err})
		}
	}
}

// dispatch passes a new connection to the server whose protocol it speaks.
func (p *port) dispatch(socket net.Conn) {
	keep := context.AfterFunc(p.open, func() { socket.Close() }) // or a silent client would hold up shutdown
	socket.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, http2, err := p.Identify(socket)
	socket.SetDeadline(time.Time{})
	keep()
	to := p.rest
	if http2 {
		to = p.rpc
	}
	if err != nil || !to.offer(accepted{conn: conn}) {
		socket.Close()
	}
}

// prepare is for rpcserver.Config. Any TLS handshake is already done.
func (p *port) prepare(conn net.Conn) (net.Conn, *connlimit.Conn) {
	record := p.listener.Find(conn)
	conn = socket.Direct(conn)
	if p.tls == nil && p.readPause != nil { // TLS returns one record at a time, so a small read proves nothing.
		conn = socket.Paced(conn, p.readPause)
	}
	return conn, record
}

func (p *port) Identify(socket net.Conn) (conn net.Conn, http2 bool, err error) {
	if p.tls != nil {
		secured, err := p.listener.Handshake(socket, p.tls)
		return secured, secured.ConnectionState().NegotiatedProtocol == "h2", err
	}
	const preface = "PRI" // how HTTP/2 begins, and no method of HTTP/1
	first := make([]byte, len(preface))
	err = peek(socket, first)
	return socket, string(first) == preface, err
}

// peek waits for a socket's first bytes, and leaves them there. Reading them would
// take a wrapper to put them back, and socket.Direct needs a socket that has none.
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

// protocolListener is a net.Listener of a port's connections that speak one protocol.
type protocolListener struct {
	port *port
	next chan accepted
}

type accepted struct {
	conn net.Conn
	err  error
}

// offer waits for a call of Accept to take a, and returns false if the port is shut first.
func (l *protocolListener) offer(a accepted) bool {
	if l.port.open.Err() != nil {
		return false
	}
	select {
	case l.next <- a:
		return true
	case <-l.port.open.Done():
		return false
	}
}

// Accept returns the next connection.
func (l *protocolListener) Accept() (net.Conn, error) {
	select {
	case a := <-l.next:
		return a.conn, a.err
	case <-l.port.open.Done():
		return nil, net.ErrClosed
	}
}

// Close shuts the whole port, and ends every handshake.
func (l *protocolListener) Close() error {
	l.port.shut()
	return nil
}

// Addr returns the address of the shared listener.
func (l *protocolListener) Addr() net.Addr { return l.port.listener.Addr() }
