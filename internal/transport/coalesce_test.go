package transport

import (
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/wait"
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
	c.network.coalescer.tick()
	if !wakesWriter(call) {
		t.Fatal("a lone caller made the node busy")
	}

	for range busyFrames {
		wakesWriter(call)
	}
	c.takeQueue(nil)
	c.network.coalescer.tick()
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
	c.network.coalescer.tick()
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
