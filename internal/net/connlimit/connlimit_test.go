package connlimit

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheOldestOfItsOwnKindMakesRoomForAConnection(t *testing.T) {
	bare, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Listen(bare, Limits{Anonymous: 2, Authenticated: 2})
	defer l.Close()
	connect := func() *Conn {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		socket, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close(); socket.Close() })
		return l.Find(socket)
	}
	busy, idle := connect(), connect()
	busy.Authenticated()
	idle.Authenticated()

	first, gone := connect(), connect()
	gone.Close()
	second := connect()
	if l.Evictions() != 0 {
		t.Error("a closed connection was counted against the limit")
	}
	third := connect()
	if !first.Closed() || second.Closed() || busy.Closed() || idle.Closed() {
		t.Error("an anonymous connection did not displace just the oldest anonymous one")
	}

	busy.Authenticated()
	third.Authenticated()
	if busy.Closed() || !idle.Closed() || l.Evictions() != 2 {
		t.Error("an authenticated connection did not displace just the least recently used one")
	}
}

// Bug 134: a stranger's requests were served as fast as they came.
func TestOnlyAConnectionThatStaysAnonymousIsThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Conn{listener: Listen(nil, Limits{Anonymous: 1, Authenticated: 1})}
		c.listener.throttled.Store(999)
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), contextKey{}, c), "GET", "/", nil)
		delay := func() time.Duration {
			start := time.Now()
			Throttling(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), request)
			return time.Since(start)
		}
		first, second, third := delay(), delay(), delay()
		c.Authenticated()
		if last := delay(); first != 0 || second != 0 || third != 1000*requestTime || last != 0 {
			t.Errorf("the requests waited %v, %v and %v, and %v once authenticated", first, second, third, last)
		}
	})
}

// accept records one end of a pipe as l's newest connection, and returns that and the client's end.
func accept(t *testing.T, l *Listener) (*Conn, net.Conn) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close(); far.Close() })
	c := &Conn{listener: l, socket: near}
	if l.add(c) != 0 {
		t.Fatal("the port is full")
	}
	return c, far
}

// Bug 174: 512 connections with a read token closed that of a backup, which makes one long request.
func TestAFullPortClosesAConnectionOfTheCallerThatHasMost(t *testing.T) {
	l := Listen(nil, Limits{Anonymous: 1, Authenticated: 3})
	connect := func(caller int) *Conn {
		c, _ := accept(t, l)
		c.SetCaller(caller)
		c.Authenticated()
		return c
	}
	backup := connect(1)
	for range 10 {
		connect(2)
	}
	if l.authenticated[backup.socket] == nil || len(l.authenticated) != 3 {
		t.Errorf("the first caller's connection was closed, or %d are open", len(l.authenticated))
	}
}

// Bug 153: a connection whose client never paused was served for as long as the scheduler liked.
func TestTurnsShortenAsMoreConnectionsAreBusy(t *testing.T) {
	for others, want := range map[int]int{0: callsPerRound, 15: callsPerRound / 16, 2000: 1} {
		l := Listen(nil, Limits{})
		for range others {
			if (&Conn{listener: l}).CountCall() {
				t.Fatal("a connection's first call ended its turn")
			}
		}
		c := &Conn{listener: l}
		length := func() (calls int) {
			for calls = 1; !c.CountCall(); {
				calls++
			}
			return calls
		}
		if first, second := length(), length(); first != want+1 || second != want {
			t.Errorf("beside %d others, turns had %d and %d calls, not %d", others, first, second, want)
		}
		for range 2 * callsPerPeriod {
			c.CountCall()
		}
		if length(); length() < callsPerRound {
			t.Errorf("%d connections still count after they have gone quiet", others)
		}
	}
}

// Bug 171: a thousand strangers' handshakes were computed at once.
func TestFewHandshakesComputeAtOnceAndSilentClientsHoldUpNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, finish := Listen(nil, Limits{Anonymous: 1000}), make(chan struct{})
		var computing atomic.Int64
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			computing.Add(1)
			<-finish
			return nil, io.EOF
		}}
		slots := cap(l.handshaking)
		for i := range 4 * slots {
			c, client := accept(t, l)
			go l.Handshake(c.socket, config)
			if i < slots {
				go client.Write([]byte{22}) // the first byte of a ClientHello
			} else {
				go tls.Client(client, &tls.Config{ServerName: "any"}).Handshake()
			}
			synctest.Wait()
		}
		if n := computing.Load(); n != int64(slots) {
			t.Errorf("%d handshakes are computing, not %d", n, slots)
		}
		close(finish)
		synctest.Wait()
		if n := computing.Load(); n != int64(3*slots) || len(l.handshaking) > 0 {
			t.Errorf("%d handshakes were computed, and %d slots are still held", n, len(l.handshaking))
		}
	})
}

// Bug 171: a stranger's bytes were read as fast as they came.
func TestOnlyAnAnonymousConnectionIsReadSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := accept(t, Listen(nil, Limits{Anonymous: 1, Authenticated: 1}))
		c.listener.paced.Store(999)
		socket := &tlsSocket{Conn: c.socket, record: c}
		read := func(n int) time.Duration {
			start := time.Now()
			go client.Write(make([]byte, n))
			if _, err := io.ReadFull(socket, make([]byte, n)); err != nil {
				t.Fatal(err)
			}
			return time.Since(start)
		}
		first, second := read(freeBytes), read(3*pieceBytes)
		c.Authenticated()
		if last := read(1 << 20); first != 0 || second != 3000*pieceTime || last != 0 {
			t.Errorf("the reads took %v and %v, and %v once authenticated", first, second, last)
		}
	})
}

// Bug 153: beside a thousand clients that each made one call at a time, a busy connection had turns of one call, and its takedowns timed out.
func TestClientsThatWaitForTheirRepliesDoNotShortenTurns(t *testing.T) {
	l := Listen(nil, Limits{})
	handler := Throttling(http.NotFoundHandler())
	for range 1000 {
		overGRPC, overHTTP := &Conn{listener: l}, &Conn{listener: l}
		overGRPC.NoteIdle()
		overGRPC.CountCall()
		ctx := context.WithValue(t.Context(), contextKey{}, overHTTP)
		handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil))
	}
	busy, calls := &Conn{listener: l}, 1
	for busy.NoteIdle(); !busy.CountCall(); {
		calls++
	}
	if want := callsAfterIdle + 1 + callsPerRound; calls != want {
		t.Errorf("the turn had %d calls, not %d", calls, want)
	}
}
