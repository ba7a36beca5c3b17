package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
)

// stallingListener stands for a cut that has healed. What is written to the sockets that it accepted
// before the cut does not arrive, as while TCP waits to retransmit, but new sockets work.
type stallingListener struct {
	net.Listener
	cuts atomic.Int32
}

func (l *stallingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &stallingSocket{socket, l, l.cuts.Load()}, nil
}

type stallingSocket struct {
	net.Conn
	listener   *stallingListener
	cutsBefore int32
}

func (s *stallingSocket) Write(p []byte) (int, error) {
	if s.listener.cuts.Load() > s.cutsBefore {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

// Bug 240.
func TestTheBulkLaneRecoversFromACutWithTheFastLane(t *testing.T) {
	t.Parallel()
	a, b := afterAHealedCut(t, compat.Fenced)
	recovered := time.Now()
	awaitEcho(t, a, b, Bulk)
	if wait := time.Since(recovered); wait > time.Second {
		t.Fatalf("the Bulk lane answered %v after the Fast lane", wait)
	}
}

func TestTheSpareLaneWaitsForTheClusterVersion(t *testing.T) {
	t.Parallel()
	a, b := afterAHealedCut(t, compat.Fenced-1)
	if lane := a.connForCall(route{b.Self(), Bulk}).lane; lane != Bulk {
		t.Fatalf("a call took the %v lane, which an earlier release refuses", lane)
	}
}

// afterAHealedCut returns two nodes whose Fast lane has just recovered, while a Bulk call still waits.
func afterAHealedCut(t *testing.T, active compat.Version) (a, b *Network) {
	sockets, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &stallingListener{Listener: sockets}
	b, err = Listen(Config{Listener: listener, Cluster: "test"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	b.Handle(echo, func(r Request) { r.Reply(r.Body) })
	a = listen(t, "127.0.0.1:0", "test")
	a.RequireVersion(active)
	awaitEcho(t, a, b, Fast)
	awaitEcho(t, a, b, Bulk)

	listener.cuts.Add(1)
	start(a, b, Bulk, echo)
	awaitEcho(t, a, b, Fast)
	return a, b
}
