package connlimit

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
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
