package transport

import (
	"bufio"
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// unstartedConn returns a connection with no writer, on a network with no goroutines.
func unstartedConn(t *testing.T) *conn {
	n := &Network{ctx: t.Context(), metrics: newMetrics(nil), coalescer: coalescer{wake: wait.NewSignal()}}
	return n.newConn(route{"peer", Fast})
}

func TestOnlyABusyNodeHoldsCallsBack(t *testing.T) {
	c := unstartedConn(t)
	wakesWriter := func(f frame) bool {
		t.Helper()
		if _, err := c.enqueue(f, nil); err != nil {
			t.Fatal(err)
		}
		select {
		case <-c.wake:
			return true
		default:
			return false
		}
	}
	call, message := frame{verb: verbRequest, call: 1}, frame{verb: verbLetter, call: 1}

	for range 2 * busyFrames {
		if !wakesWriter(call) {
			t.Fatal("a lone call was held back")
		}
		c.takeQueue(nil)
	}
	c.network.coalescer.tick(true)
	if !wakesWriter(call) {
		t.Fatal("a lone caller made the node busy")
	}

	for range busyFrames {
		wakesWriter(call)
	}
	c.takeQueue(nil)
	c.network.coalescer.tick(true)
	for range 2 {
		if wakesWriter(call) {
			t.Error("a busy node sent a call at once")
		}
	}
	if !wakesWriter(message) {
		t.Error("a message waited behind calls")
	}
	c.takeQueue(nil)
	if !wakesWriter(frame{verb: verbReply, call: 1, body: make([]byte, fullBatch)}) {
		t.Error("a full batch was held back")
	}

	c.takeQueue(nil)
	c.network.coalescer.tick(true)
	if !wakesWriter(call) {
		t.Error("the node stayed busy after its calls had thinned out")
	}
}

func TestHeldCallsAreFlushed(t *testing.T) {
	a, b := pair(t)
	awaitEcho(t, a, b, Fast)
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 20 {
				a.coalescer.busy.Store(true)
				b.coalescer.busy.Store(true)
				if _, err := a.Call(t.Context(), b.Self(), Fast, echo, nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

func TestBusyPeersShareAConnection(t *testing.T) {
	high, low := pair(t)
	if high.Self() < low.Self() {
		high, low = low, high
	}
	received := make(chan Request, 1)
	low.Handle(other, func(r Request) { received <- r })
	awaitEcho(t, high, low, Fast)
	awaitEcho(t, low, high, Fast)

	// callShared repeats a call if a pulse tick has just cleared the flag.
	callShared := func() (Pending, Request, <-chan error) {
		for {
			high.coalescer.busy.Store(true)
			ended := make(chan error, 1)
			call := high.Go(low.Self(), Fast, other, nil, func(_ []byte, err error) { ended <- err })
			r := <-received
			if r.conn == low.connTo(route{high.Self(), Fast}) {
				return call, r, ended
			}
		}
	}

	_, r, ended := callShared()
	awaitEcho(t, low, high, Fast) // Each end numbers its own calls.
	r.Reply(nil)
	if err := <-ended; err != nil {
		t.Fatal(err)
	}

	call, r, _ := callShared()
	ctx, stop := r.Context()
	defer stop()
	call.Cancel()
	<-ctx.Done()

	_, _, ended = callShared()
	low.Close()
	wantError(t, <-ended, failure.Unavailable, true)
}

// A busy peer may call on a connection as soon as it has accepted it, so the dialler can find the
// call in the same read as the answer to its hello.
func TestACallRightBehindTheHandshakeIsAnswered(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, size := range []int{10, 2 * maxGreeting} {
		dialler := listen(t, "127.0.0.1:0", "test")
		dialler.Send(Addr(listener.Addr().String()), Fast, other, nil)
		peer, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer peer.Close()
		peer.SetDeadline(time.Now().Add(30 * time.Second))
		if _, err := readOne(peer); err != nil {
			t.Fatal(err)
		}
		call := frame{verb: verbRequest, kind: echo, call: 7, body: bytes.Repeat([]byte{1}, size)}
		batch := call.appendTo(frame{verb: verbReply}.appendTo(nil))
		seal(batch)
		if _, err := peer.Write(batch); err != nil {
			t.Fatal(err)
		}
		for in := bufio.NewReader(peer); ; {
			f, err := readFrame(in, MaxBody)
			if err != nil {
				t.Errorf("a call of %d bytes was never answered: %v", size, err)
				break
			}
			if f.verb == verbReply && f.call == call.call && bytes.Equal(f.body, call.body) {
				break
			}
		}
		dialler.Close()
	}
}

// The peer's barriers and deletes use its own connection, and must not queue behind megabytes of replies.
func TestLargeRepliesEndTheSharingOfAConnection(t *testing.T) {
	high, low := pair(t)
	if high.Self() < low.Self() {
		high, low = low, high
	}
	awaitEcho(t, high, low, Fast)
	awaitEcho(t, low, high, Fast)
	if _, err := high.Call(t.Context(), low.Self(), Fast, echo, make([]byte, fullBatch)); err != nil {
		t.Fatal(err)
	}
	toLow := route{low.Self(), Fast}
	for range 10 { // A pulse tick may clear the flag.
		high.coalescer.busy.Store(true)
		if high.connForCall(toLow) != high.connTo(toLow) {
			t.Fatal("a node that gets large replies called on its peer's connection")
		}
	}
}

func TestRepliesLeaveOnceEveryCallIsAnswered(t *testing.T) {
	c := unstartedConn(t)
	var calls []Request
	c.network.Handle(other, func(r Request) { calls = append(calls, r) })
	// wakes answers some calls that arrive together, and says after which replies the writer was woken.
	wakes := func(n int) (after []int) {
		calls = nil
		for call := range uint64(n) {
			if err := c.dispatch(frame{verb: verbRequest, kind: other, call: call + 1}); err != nil {
				t.Fatal(err)
			}
		}
		for i, r := range calls {
			r.Reply(nil)
			select {
			case <-c.wake:
				after = append(after, i+1)
			default:
			}
		}
		c.takeQueue(nil)
		return after
	}
	c.network.coalescer.busy.Store(true)
	c.network.started = time.Now().Add(-time.Hour)
	if after := wakes(3); len(after) != 1 || after[0] != 3 {
		t.Errorf("of three replies, the writer was woken after %v", after)
	}
	c.settledAt = c.network.elapsed() + time.Hour
	if after := wakes(1); after != nil {
		t.Error("a reply left at once just after the last had")
	}
}

func TestOnlyASaturatedNodePausesItsIntakeAndIgnoresHurry(t *testing.T) {
	for _, own := range []uint64{0, fullPressure} {
		c := unstartedConn(t)
		c.network.started = time.Now()
		c.network.coalescer.busy.Store(true)
		c.network.pressure.own.Store(own)
		Pending{conn: c}.Hurry()
		if saturated, woken, pause := own > 0, len(c.wake) > 0, c.network.IntakePause(); woken == saturated || pause > 0 != saturated {
			t.Errorf("at a pressure of %d, the writer was woken: %t, and the pause is %v", own, woken, pause)
		}
	}
}
