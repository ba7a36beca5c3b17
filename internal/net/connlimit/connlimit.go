// Package connlimit bounds the connections of a listening port, and with them the memory
// and the file descriptors that its clients can hold.
//
// Invariant: a new connection always gets in. Room is made by closing an old one, since
// refusing new ones would let whoever filled the port keep everybody else out. A client
// that has not authenticated can only displace others that have not.
//
// It also keeps many busy connections from holding up the rest of the process: see tls.go and turns.go.
package connlimit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// grace is how long a connection has to authenticate before a newer one may displace it.
// Until then the newer ones wait in the kernel's backlog.
const grace = 250 * time.Millisecond

// MaxHeaderBytes is for http.Server, which reads up to 4 KiB more. Parsed into a map, short
// headers take about 20 times their size, and they are parsed before any token is checked.
const MaxHeaderBytes = 8 << 10

// Limits says how many connections of each kind may be open.
type Limits struct{ Anonymous, Authenticated int }

// Listener is a net.Listener with limits. It returns sockets unwrapped, because gRPC and
// net/http are faster with a *net.TCPConn than with anything around one.
type Listener struct {
	net.Listener
	limits Limits
	start  time.Time

	handshaking  chan struct{} // a semaphore; see Handshake
	throttled    atomic.Int64  // requests that are waiting in Throttling
	paced        atomic.Int64  // anonymous connections that are waiting to be read
	grpcTurns    turns
	httpTurns    turns // apart, since HTTP clients need a connection for every call in flight
	accepted     atomic.Int64
	evictions    atomic.Int64
	lastEviction atomic.Int64 // since start

	// Sockets are closed without the listener's knowledge, so these may list closed
	// ones. Those are removed when a map is full.
	mu                       sync.Mutex // guards the maps
	anonymous, authenticated map[net.Conn]*Conn
}

// Conn is a Listener's record of one connection. A nil *Conn is one with no limits.
type Conn struct {
	listener      *Listener
	socket        net.Conn
	number        int
	authenticated atomic.Bool
	caller        atomic.Int64 // see SetCaller
	requests      atomic.Int64 // that it has made while anonymous
	turn          turn
	lastUsed      atomic.Int64 // since the listener's start
}

// Number tells the connection from the others of its port. It is zero for a nil Conn.
func (c *Conn) Number() int {
	if c == nil {
		return 0
	}
	return c.number
}

// Listen puts limits on l.
func Listen(l net.Listener, limits Limits) *Listener {
	return &Listener{
		Listener: l, limits: limits, start: time.Now(), handshaking: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
		anonymous: map[net.Conn]*Conn{}, authenticated: map[net.Conn]*Conn{},
	}
}

func (l *Listener) now() int64 { return int64(time.Since(l.start)) }

// Accept returns the next connection, which is anonymous until it is Authenticated.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// Waiting behind the handshakes under way keeps their queue short, so that none is evicted while it is there.
	l.handshaking <- struct{}{}
	<-l.handshaking
	c := &Conn{listener: l, socket: socket, number: int(l.accepted.Add(1))}
	for {
		wait := l.add(c)
		if wait <= 0 {
			return socket, nil
		}
		// An older connection may authenticate or close at any moment.
		time.Sleep(min(wait, 5*time.Millisecond))
	}
}

// add records c, or returns how long it may be until there is room for it.
func (l *Listener) add(c *Conn) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if oldest := oldestIfFull(l.anonymous, l.limits.Anonymous); oldest != nil {
		if age := time.Duration(l.now() - oldest.lastUsed.Load()); age < grace {
			return grace - age
		}
		l.evict(l.anonymous, oldest)
	}
	c.lastUsed.Store(l.now())
	l.anonymous[c.socket] = c
	return 0
}

// oldestIfFull returns nil unless limit of conns are open. It then returns the least recently used one of the caller that has most.
func oldestIfFull(conns map[net.Conn]*Conn, limit int) (oldest *Conn) {
	if len(conns) < limit {
		return nil
	}
	counts, most := map[int]int{}, 0
	for socket, c := range conns {
		if c.Closed() {
			delete(conns, socket)
			continue
		}
		caller := c.Caller()
		counts[caller]++
		if counts[caller] > counts[most] {
			most = caller
		}
	}
	if len(conns) < limit {
		return nil
	}
	for _, c := range conns {
		if c.Caller() == most && (oldest == nil || c.lastUsed.Load() < oldest.lastUsed.Load()) {
			oldest = c
		}
	}
	return oldest
}

func (l *Listener) evict(conns map[net.Conn]*Conn, c *Conn) {
	delete(conns, c.socket)
	c.Close()
	l.lastEviction.Store(l.now())
	l.evictions.Add(1)
}

// Evictions returns how many connections have been closed to make room for others.
func (l *Listener) Evictions() int64 { return l.evictions.Load() }

// EvictedWithin reports whether any was closed to make room in the last d.
func (l *Listener) EvictedWithin(d time.Duration) bool {
	return l.Evictions() > 0 && l.now()-l.lastEviction.Load() < int64(d)
}

// Find returns the record of a connection that has not yet authenticated, given the
// socket or a TLS connection over it. It returns nil if that has been evicted.
func (l *Listener) Find(conn net.Conn) *Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if wrapped, ok := conn.(*tlsSocket); ok {
		conn = wrapped.Conn
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.anonymous[conn]
}

type contextKey struct{}

// ConnContext is for the field of that name in http.Server. It lets FromRequest work.
func (l *Listener) ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, contextKey{}, l.Find(conn))
}

// FromRequest returns the connection on which a request arrived, or nil.
func FromRequest(r *http.Request) *Conn {
	c, _ := r.Context().Value(contextKey{}).(*Conn)
	return c
}

// Authenticating returns a handler that marks each request's connection as Authenticated,
// and then calls next. It belongs behind whatever checks the client's credentials.
func Authenticating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		FromRequest(r).Authenticated()
		next.ServeHTTP(w, r)
	})
}

const (
	// freeRequests lets a client be refused, and try again with its credentials, without waiting.
	freeRequests = 2
	// requestTime gives a port's anonymous connections about 2,000 further requests a second between them.
	requestTime = 500 * time.Microsecond
)

// Throttling returns a handler that delays the requests of a connection which goes on without
// authenticating, and then calls next. Otherwise a few hundred such connections would take all the
// processor time. It belongs in front of whatever checks the client's credentials. It also makes busy connections take turns.
func Throttling(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := FromRequest(r)
		if c != nil && !c.authenticated.Load() && c.requests.Add(1) > freeRequests {
			time.Sleep(requestTime * time.Duration(c.listener.throttled.Add(1)))
			c.listener.throttled.Add(-1)
		}
		if c != nil && c.listener.httpTurns.count(&c.turn) {
			runtime.Gosched()
		}
		next.ServeHTTP(w, r)
	})
}

// Authenticated records that the client has just shown valid credentials. It is cheap
// enough to call for every request, which keeps a busy connection from being evicted.
func (c *Conn) Authenticated() {
	if c == nil {
		return
	}
	l := c.listener
	c.lastUsed.Store(l.now())
	if c.authenticated.Load() || c.authenticated.Swap(true) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if oldest := oldestIfFull(l.authenticated, l.limits.Authenticated); oldest != nil {
		l.evict(l.authenticated, oldest)
	}
	delete(l.anonymous, c.socket)
	l.authenticated[c.socket] = c
}

// SetCaller records which token the client has shown. A full port closes the connections of the
// token that has most, so a flood with one does not end another's backup or takedown.
func (c *Conn) SetCaller(number int) {
	if c != nil {
		c.caller.Store(int64(number))
	}
}

// Caller returns what SetCaller has recorded, or zero.
func (c *Conn) Caller() int {
	if c == nil {
		return 0
	}
	return int(c.caller.Load())
}

// Exempt takes an anonymous connection out of the port's limits, in place of Authenticated.
func (c *Conn) Exempt() {
	if c == nil {
		return
	}
	c.authenticated.Store(true)
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	delete(c.listener.anonymous, c.socket)
}

// Close closes the socket, under any TLS, so it does not wait for the client.
func (c *Conn) Close() {
	if c != nil {
		c.socket.Close()
	}
}

// Closed reports whether this end has closed the socket. It makes no system call.
func (c *Conn) Closed() bool {
	if c == nil {
		return false
	}
	socket, ok := c.socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
