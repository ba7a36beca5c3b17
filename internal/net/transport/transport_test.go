package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

const (
	echo Kind = iota
	other
)

func listen(t testing.TB, addr Addr, cluster string) *Network {
	t.Helper()
	n, err := Listen(Config{Addr: addr, Cluster: cluster})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	n.Handle(echo, func(r Request) { r.Reply(r.Body) })
	return n
}

func pair(t *testing.T) (a, b *Network) {
	t.Parallel()
	return listen(t, "127.0.0.1:0", "test"), listen(t, Addr(portstest.Addr(t)), "test") // b may restart
}

func awaitEcho(t testing.TB, from, to *Network, lane Lane) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		_, err := from.Call(t.Context(), to.Self(), lane, echo, nil)
		if err == nil {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
}

func setPoint(t *testing.T, name, action string) {
	failpoint.Set(name, action)
	t.Cleanup(func() { failpoint.Set(name, "") })
}

func wantError(t *testing.T, err error, code failure.Code, interrupted bool) {
	t.Helper()
	if err == nil || failure.CodeOf(err) != code || strings.Contains(err.Error(), "interrupted") != interrupted {
		t.Fatalf("got error %v; want %v, interrupted: %v", err, code, interrupted)
	}
}

// start makes a call, and returns where its error will arrive.
func start(from, to *Network, lane Lane, kind Kind) <-chan error {
	result := make(chan error, 1)
	from.Go(to.Self(), lane, kind, nil, func(_ []byte, err error) { result <- err })
	return result
}

func TestCallsOfAllSizes(t *testing.T) {
	a, b := pair(t)
	var callers sync.WaitGroup
	for i := range 48 {
		callers.Go(func() {
			body, to := bytes.Repeat([]byte{byte(i)}, 1<<(i/2)-1), []*Network{a, b}[i%2]
			reply, err := a.Call(t.Context(), to.Self(), Lane(i%3), echo, body)
			if err != nil || !bytes.Equal(reply, body) {
				t.Errorf("sent %d bytes, got %d and %v", len(body), len(reply), err)
			}
		})
	}
	callers.Wait()
}

func TestMessagesStayInOrderAsDelaysComeAndGo(t *testing.T) {
	a, b := pair(t)
	const count = 9000
	got := make(chan string, count)
	b.Handle(other, func(r Request) { got <- fmt.Sprint(r.From, " ", string(r.Body)) })
	for i := range count {
		if i%1000 == 0 {
			delay := []string{"", "sleep 30ms", "sleep 5ms"}[i/1000%3]
			setPoint(t, "link/to/"+string(b.Self()), delay)
			setPoint(t, "link/from/"+string(a.Self()), delay)
			time.Sleep(2 * time.Millisecond)
		}
		a.Send(b.Self(), Log, other, fmt.Append(nil, i))
	}
	for i := range count {
		if message, want := <-got, fmt.Sprint(a.Self(), " ", i); message != want {
			t.Fatalf("got %q, want %q", message, want)
		}
	}
}

func TestErrorsKeepTheirCodeAndText(t *testing.T) {
	a, b := pair(t)
	wantError(t, <-start(a, b, Fast, other), failure.Unavailable, false)
	sent := failure.NotServed.Errorf("view 7")
	b.Handle(other, func(r Request) { r.Fail(sent) })
	if err := <-start(a, b, Fast, other); !errors.Is(err, failure.NotServed) || err.Error() != sent.Error() {
		t.Errorf("got %v", err)
	}
}

func TestServeIsBoundedAndEndsWithTheCaller(t *testing.T) {
	a, b := pair(t)
	ended := make(chan struct{})
	b.Serve(other, 1, func(ctx context.Context, _ []byte) ([]byte, error) {
		<-ctx.Done()
		close(ended)
		return nil, nil
	})
	first := start(a, b, Bulk, other)
	wantError(t, <-start(a, b, Bulk, other), failure.Overloaded, false)
	a.Close()
	wantError(t, <-first, failure.Unavailable, true)
	wantError(t, <-start(a, b, Bulk, other), failure.Unavailable, false)
	<-ended
}

func TestLongRepliesDoNotMix(t *testing.T) {
	a, b := pair(t)
	const callers = 4
	long := func(room, body []byte) []byte { return append(room, bytes.Repeat(body, 50_000)...) }
	b.ServeLong(other, callers, func(_ context.Context, body, room []byte) ([]byte, error) { return long(room, body), nil })
	var calling sync.WaitGroup
	for caller := range byte(callers) {
		calling.Go(func() {
			for call := range byte(20) {
				body := []byte{caller, call}
				if reply, err := a.Call(t.Context(), b.Self(), Bulk, other, body); err != nil || !bytes.Equal(reply, long(nil, body)) {
					t.Errorf("call %v got %d bytes that are not its own: %v", body, len(reply), err)
				}
			}
		})
	}
	calling.Wait()
}

func TestSlowCallOutlastsThePulse(t *testing.T) {
	a, b := pair(t)
	b.Serve(other, 1, func(context.Context, []byte) ([]byte, error) {
		time.Sleep(time.Duration(lanes[Fast].patience+3) * pulseTick)
		return nil, nil
	})
	if err := <-start(a, b, Fast, other); err != nil {
		t.Fatal(err)
	}
}

func TestCancelledCallIsForgotten(t *testing.T) {
	a, b := pair(t)
	held := make(chan Request, 1)
	b.Handle(other, func(r Request) { held <- r })
	a.Go(b.Self(), Fast, other, nil, func([]byte, error) { t.Error("done ran") }).Cancel()
	(<-held).Reply(nil)
	awaitEcho(t, a, b, Fast)
}

func TestPeerRestarts(t *testing.T) {
	a, b := pair(t)
	arrived := make(chan struct{})
	b.Handle(other, func(Request) { close(arrived) })
	open := start(a, b, Fast, other)
	<-arrived
	b.Close()
	wantError(t, <-open, failure.Unavailable, true)
	wantError(t, <-start(a, b, Fast, echo), failure.Unavailable, false)
	awaitEcho(t, a, listen(t, b.Self(), "test"), Fast)
}

func TestCutLinkIsNoticedAndHeals(t *testing.T) {
	for _, lost := range []string{"call leaving", "call arriving", "reply leaving", "reply arriving"} {
		t.Run(lost, func(t *testing.T) {
			a, b := pair(t)
			point := map[string]Addr{
				"call leaving": "link/to/" + b.Self(), "call arriving": "link/from/" + a.Self(),
				"reply leaving": "link/to/" + a.Self(), "reply arriving": "link/from/" + b.Self(),
			}[lost]
			awaitEcho(t, a, b, Fast)
			setPoint(t, string(point), "fail")
			wantError(t, <-start(a, b, Fast, echo), failure.Unavailable, true)
			setPoint(t, string(point), "")
			awaitEcho(t, a, b, Fast)
		})
	}
}

func TestStuckLaneFillsUpAndHoldsNoOtherBack(t *testing.T) {
	a, b := pair(t)
	awaitEcho(t, a, b, Fast)
	unstuck := make(chan struct{})
	defer close(unstuck)
	b.Handle(other, func(Request) { <-unstuck })
	body := make([]byte, 1<<20)
	full := make(chan error, 1)
	for sent := 0; len(full) == 0; sent += len(body) {
		if sent > 4*lanes[Fast].queue {
			t.Fatal("the queue has no bound")
		}
		a.Go(b.Self(), Fast, other, body, func(_ []byte, err error) {
			select {
			case full <- err:
			default:
			}
		})
	}
	awaitEcho(t, a, b, Log)
}

func TestStrangersAreRefused(t *testing.T) {
	a, _ := pair(t)
	if err := <-start(listen(t, "127.0.0.1:0", "another"), a, Fast, echo); !strings.Contains(fmt.Sprint(err), "another cluster") {
		t.Errorf("another cluster's call gave %v", err)
	}
	future := hello{route: route{peer: "x:1"}, cluster: "test"}.frame()
	future.kind = Kind(compat.Newest + 1)
	var newer bytes.Buffer
	writeOne(&newer, future)
	for greeting, want := range map[string]string{"GET / HTTP/1.1\r\nHost: x\r\n\r\n": "", newer.String(): "protocol version"} {
		socket, err := net.Dial("tcp", string(a.Self()))
		if err != nil {
			t.Fatal(err)
		}
		io.WriteString(socket, greeting)
		if answer, _ := io.ReadAll(socket); !strings.Contains(string(answer), want) {
			t.Errorf("answered %q with %q", greeting, answer)
		}
		socket.Close()
	}
}

// Each letter is a tick. In: h heard, a asked, b both, w waiting, . nothing.
// Out: i ping, o pong, D dead.
func TestPulse(t *testing.T) {
	for in, want := range map[string]string{
		"........": "........",
		"bbbb....": "........",
		"a.h.....": ".i......",
		"a.....":   ".i...D",
		"wwhwwhww": ".i..i..i",
		"hh":       ".o",
	} {
		var p pulse
		got := ""
		for _, e := range in {
			asked := e == 'a' || e == 'b'
			send, dead := p.tick(activity{e == 'h' || e == 'b', asked, asked, e == 'w'}, 6)
			if dead {
				got += "D"
			} else {
				got += map[verb]string{0: ".", verbPing: "i", verbPong: "o"}[send]
			}
		}
		if got != want {
			t.Errorf("%s gave %s, want %s", in, got, want)
		}
	}
}

func FuzzFrame(f *testing.F) {
	var seed bytes.Buffer
	writeOne(&seed, hello{route{"a:1", Log}, "test", 1, 2, compat.Supported()}.frame())
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		parseHello(frame{verb: verbHello, kind: Kind(compat.Oldest), body: b}, compat.Supported())
		if got, err := readFrame(bufio.NewReader(bytes.NewReader(b)), 1024); err == nil {
			var again bytes.Buffer
			if writeOne(&again, got); !bytes.HasPrefix(b, again.Bytes()) {
				t.Errorf("accepted %x", b)
			}
		}
	})
}

func TestCancellationReachesTheHandler(t *testing.T) {
	a, b := pair(t)
	requests := make(chan Request, 3)
	b.Handle(other, func(r Request) { requests <- r })
	call := func() (Pending, Request) {
		return a.Go(b.Self(), Fast, other, nil, func([]byte, error) {}), <-requests
	}
	running, runningRequest := call()
	queued, queuedRequest := call()
	_, keptRequest := call()

	ctx, stop := runningRequest.Context()
	defer stop()
	queued.Cancel()
	running.Cancel()
	<-ctx.Done()
	// This handler asks only after the cancellation has arrived, as one with a queue does.
	ctx, stop = queuedRequest.Context()
	defer stop()
	if ctx.Err() == nil || !queuedRequest.Cancelled() || keptRequest.Cancelled() {
		t.Errorf("the queued call has %v, and is cancelled: %v; the kept one: %v", ctx.Err(), queuedRequest.Cancelled(), keptRequest.Cancelled())
	}
}
