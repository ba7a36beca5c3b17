package transport

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const ms = time.Millisecond

// busy adds a letter every 5 ms in (from, to], and returns the scouts that fell due.
func busy(s *strand, from, to time.Duration) (scouts []scouting) {
	for now := from + 5*ms; now <= to; now += 5 * ms {
		s.add(now, other, nil)
		if paths := s.scout(now); paths != scoutNone {
			scouts = append(scouts, paths)
		}
	}
	return scouts
}

func TestAStrandThatIsAcknowledgedSendsNoScouts(t *testing.T) {
	var s strand
	for now := time.Duration(0); now < time.Second; now += 15 * ms {
		if scouts := busy(&s, now, now+15*ms); scouts != nil {
			t.Fatalf("at %v: %v", now, scouts)
		}
		s.acknowledge(now+15*ms, s.sent-1)
	}
}

func TestAStrandLeavesASilentPathAndComesBack(t *testing.T) {
	var s strand
	if scouts := busy(&s, 0, 40*ms); len(scouts) != 2 || scouts[0] != scoutInUse || scouts[1] != scoutAll {
		t.Fatalf("got scouts %v", scouts)
	}
	s.answered(44*ms, 40*ms, "first", 1)
	s.answered(45*ms, 40*ms, "second", 1)
	if s.turn(45*ms) || !s.turn(55*ms) || s.via != "first" || s.kept[0].number != 2 {
		t.Fatalf("after two relays answered: %+v", s)
	}
	if s.acknowledge(60*ms, s.sent); s.scout(160*ms) != scoutDirect {
		t.Fatal("the direct path was not tried")
	}
	if s.answered(161*ms, 40*ms, "", s.sent) {
		t.Fatal("a scout that had waited out the stall ended the detour")
	}
	if !s.answered(162*ms, 160*ms, "", s.sent) || s.via != "" {
		t.Fatalf("after a prompt answer: %+v", s)
	}
}

func TestAPeerThatWakesCostsNoDetour(t *testing.T) {
	var s strand
	busy(&s, 0, 200*ms)
	s.answered(201*ms, 40*ms, "relay", 0)
	if s.acknowledge(204*ms, 3); s.turn(210 * ms) {
		t.Fatal("turned from a path that had come alive")
	}
}

func TestADeadPeerCostsLittle(t *testing.T) {
	var s strand
	if scouts := busy(&s, 0, time.Minute); len(scouts) != maxTries {
		t.Errorf("%d scouts", len(scouts))
	}
	for range 100 {
		s.add(time.Minute, other, make([]byte, 1<<17))
	}
	if s.answered(time.Minute, time.Minute, "relay", 0); s.keptBytes > maxKept+headerSize || s.turn(time.Hour) {
		t.Errorf("keeps %d bytes, and goes via %q", s.keptBytes, s.via)
	}
}

func TestABulkLoadIsNotKept(t *testing.T) {
	var s strand
	for now := ms; now < 2*time.Second; now += 10 * ms {
		s.add(now, other, make([]byte, 1<<20))
	}
	if len(s.kept) > 0 {
		t.Errorf("%d letters are kept", len(s.kept))
	}
	s.acknowledge(2*time.Second, s.sent)
	if s.add(5*time.Second, other, nil); !s.whole() {
		t.Error("none are kept after it")
	}
}

// valve is a listener that can stop what one node sends, without losing any of it.
type valve struct {
	net.Listener
	from Addr
	shut sync.RWMutex
}

type valvedConn struct {
	net.Conn
	valve        *valve
	known, valid bool
}

func (v *valve) Accept() (net.Conn, error) {
	socket, err := v.Listener.Accept()
	return &valvedConn{Conn: socket, valve: v}, err
}

func (c *valvedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.known { // the hello names the dialler
		c.known, c.valid = true, bytes.Contains(p[:n], []byte(c.valve.from+" "))
	}
	if c.valid {
		c.valve.shut.RLock()
		defer c.valve.shut.RUnlock()
	}
	return n, err
}

// counter steers rising numbers from one node to another.
type counter struct {
	from, to *Network
	sent     uint64
	last     atomic.Uint64
}

func newCounter(t *testing.T, from, to *Network) *counter {
	c := &counter{from: from, to: to}
	to.Handle(other, func(r Request) {
		number := wire.Uint64(r.Body)
		if last := c.last.Swap(number); number <= last || r.From != from.Self() {
			t.Errorf("%d from %s came after %d", number, r.From, last)
		}
	})
	return c
}

// until sends until a condition holds.
func (c *counter) until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(2 * ms) {
		c.sent++
		if c.from.Steer(c.to.Self(), Log, other, wire.AppendUint64(nil, c.sent)); time.Since(start) > time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// flow sends until some more have arrived.
func (c *counter) flow(t *testing.T) {
	t.Helper()
	wanted := c.sent + 10
	c.until(t, "more arrived", func() bool { return c.last.Load() >= wanted })
}

// direct reports whether the sender is on the direct path, and has heard from the receiver.
func (c *counter) direct() bool {
	p := c.from.partner(c.to.Self())
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.boot == c.to.boot && p.out[Log].via == ""
}

func TestSteeredMessagesGoRoundAStallOnceAndInOrder(t *testing.T) {
	a, relay := pair(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	v := &valve{Listener: listener, from: a.Self()}
	b, err := Listen(Config{Listener: v, Cluster: "test"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	a.SetRelays(func() []Addr { return []Addr{a.Self(), b.Self(), relay.Self()} })
	c := newCounter(t, a, b)
	for range 3 {
		c.until(t, "the path was direct", c.direct)
		c.flow(t)
		func() {
			v.shut.Lock()
			defer v.shut.Unlock()
			c.flow(t)
		}()
	}
	c.until(t, "the path was direct", c.direct)
}

func TestSteeringOutlastsARestartOfEitherEnd(t *testing.T) {
	a, b := pair(t)
	to, fro := newCounter(t, a, b), newCounter(t, b, a)
	for range 2 {
		to.flow(t)
		fro.flow(t)
		b.Close()
		b = listen(t, b.Self(), "test")
		to = newCounter(t, a, b)
		fro.from = b
	}
	fro.flow(t)
}

func TestANewStartTakesNothingMeantForTheLast(t *testing.T) {
	n, _ := pair(t)
	p, first := n.partner("127.0.0.1:1"), frame{verb: verbLetter, call: 1}
	for _, c := range []struct {
		via   Addr
		mark  postmark
		fresh bool
	}{
		{"", postmark{from: 7, to: n.boot + 1}, false},
		{"relay", postmark{from: 7}, false},
		{"relay", postmark{from: 6, to: n.boot}, false},
		{"relay", postmark{from: 7, to: n.boot}, true},
		{"", postmark{from: 7, to: n.boot}, false},
		{"", postmark{from: 8}, true},
	} {
		if fresh := p.note(c.via, Fast, first, c.mark); fresh != c.fresh {
			t.Errorf("%+v: fresh is %v", c, fresh)
		}
	}
}

func FuzzPostmark(f *testing.F) {
	f.Add(postmark{"peer:1", 1, 2, [steerable]uint64{3, 4}, legOut}.appendTo([]byte("body")))
	f.Fuzz(func(t *testing.T, b []byte) {
		if body, mark, ok := cutPostmark(b); ok && !bytes.Equal(mark.appendTo(bytes.Clone(body)), b) {
			t.Errorf("%x and %+v do not make %x", body, mark, b)
		}
	})
}
