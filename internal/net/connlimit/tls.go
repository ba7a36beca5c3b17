package connlimit

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// freeBytes covers a handshake, and the longest TLS record that could hold a token.
	freeBytes = 24 << 10
	// Beyond those, an anonymous connection is read in pieces of pieceBytes. A port reads one in
	// each pieceTime, which is 4 MB a second. A byte is costly if it has a TLS record or an HTTP chunk to itself.
	pieceBytes, pieceTime = 4 << 10, time.Millisecond
	// handshakeTimeout is for the connections of a listener that Secure returns.
	handshakeTimeout = 10 * time.Second
)

// Handshake makes the server's side of a TLS handshake on a socket that l has accepted. It returns the
// connection even if that fails.
//
// A stranger can replay one ClientHello at no cost, and each takes the server hundreds of microseconds.
// So only a few of a port's handshakes may be computing at once. One that waits for its client is not among them.
func (l *Listener) Handshake(socket net.Conn, config *tls.Config) (*tls.Conn, error) {
	wrapped := &tlsSocket{Conn: socket, record: l.Find(socket), semaphore: l.handshaking}
	secured := tls.Server(wrapped, config)
	err := secured.Handshake()
	wrapped.release()
	wrapped.semaphore = nil
	return secured, err
}

// tlsSocket is the socket under a TLS connection.
type tlsSocket struct {
	net.Conn
	record *Conn // or nil, if it has been evicted
	read   int   // bytes, while anonymous

	semaphore chan struct{} // nil after the handshake, before which only one goroutine has the socket
	holding   bool
}

func (s *tlsSocket) release() {
	if s.holding {
		s.holding = false
		<-s.semaphore
	}
}

// Read implements net.Conn. During the handshake it returns holding the semaphore, until the next Read or Write.
func (s *tlsSocket) Read(p []byte) (int, error) {
	s.release()
	anonymous := s.record != nil && !s.record.authenticated.Load()
	if anonymous && s.read >= freeBytes {
		waiting := &s.record.listener.paced
		time.Sleep(pieceTime * time.Duration(waiting.Add(1)))
		waiting.Add(-1)
	}
	if anonymous {
		p = p[:min(len(p), max(pieceBytes, freeBytes-s.read))]
	}
	n, err := s.Conn.Read(p)
	if anonymous {
		s.read += n
	}
	if s.semaphore != nil && err == nil {
		s.semaphore <- struct{}{}
		s.holding = true
	}
	return n, err
}

// Write implements net.Conn.
func (s *tlsSocket) Write(p []byte) (int, error) {
	s.release()
	return s.Conn.Write(p)
}

// SyscallConn implements syscall.Conn.
func (s *tlsSocket) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := s.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Secure returns a listener of l's connections once Handshake is done with them, or l itself
// if config is nil. It offers protocols, and is for an http.Server, which reports a failed handshake.
func (l *Listener) Secure(config *tls.Config, protocols ...string) net.Listener {
	if config == nil {
		return l
	}
	config.NextProtos = protocols
	s := &secureListener{Listener: l, config: config, next: make(chan accepted)}
	s.open, s.shut = context.WithCancel(context.Background())
	go s.run()
	return s
}

type secureListener struct {
	*Listener
	config *tls.Config
	next   chan accepted
	open   context.Context
	shut   context.CancelFunc
}

type accepted struct {
	conn net.Conn
	err  error
}

// run passes on the listener's errors too, so the server decides whether to wait or to stop.
func (s *secureListener) run() {
	for s.open.Err() == nil {
		if socket, err := s.Listener.Accept(); err == nil {
			go s.greet(socket)
		} else {
			s.offer(accepted{err: err})
		}
	}
}

func (s *secureListener) greet(socket net.Conn) {
	keep := context.AfterFunc(s.open, func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(handshakeTimeout))
	secured, _ := s.Handshake(socket, s.config) // The connection repeats the error to the server.
	socket.SetDeadline(time.Time{})
	keep()
	if !s.offer(accepted{conn: secured}) {
		socket.Close()
	}
}

func (s *secureListener) offer(a accepted) bool {
	select {
	case s.next <- a:
		return true
	case <-s.open.Done():
		return false
	}
}

// Accept implements net.Listener.
func (s *secureListener) Accept() (net.Conn, error) {
	select {
	case a := <-s.next:
		return a.conn, a.err
	case <-s.open.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (s *secureListener) Close() error {
	s.shut()
	return s.Listener.Close()
}
