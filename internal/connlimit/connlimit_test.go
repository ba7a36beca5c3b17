package connlimit

import (
	"net"
	"testing"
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
