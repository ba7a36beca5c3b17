package transport

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// listenAlone returns a network whose address nobody can dial, so only local traffic works.
func listenAlone(t *testing.T) *Network {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n, err := Listen(Config{Addr: "127.0.0.1:1", Listener: listener})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func TestLocalCallsCopyTheirBodies(t *testing.T) {
	n, requests := listenAlone(t), make(chan Request, 1)
	n.Handle(other, func(r Request) { requests <- r })
	var reply []byte
	body := []byte("ask")
	n.Go(n.Self(), Fast, other, body, func(r []byte, _ error) { reply = r })
	clear(body)
	r := <-requests
	body = append(body[:0], "say"...)
	r.Reply(body)
	clear(body)
	if string(r.Body) != "ask" || r.From != n.Self() || !bytes.Equal(reply, []byte("say")) {
		t.Fatalf("the handler got %q from %s, and the caller %q", r.Body, r.From, reply)
	}
}

func TestLocalCallsEnd(t *testing.T) {
	n, requests := listenAlone(t), make(chan Request, 1)
	n.Handle(other, func(r Request) { requests <- r })
	n.Go(n.Self(), Fast, other, nil, func([]byte, error) { t.Error("done ran") }).Cancel()
	if r := <-requests; !r.Cancelled() {
		t.Error("the handler was not told of the cancellation")
	}
	wantError(t, <-start(n, n, Fast, echo), failure.Unavailable, false) // It has no handler.

	n.Serve(echo, 1, func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, errClosed })
	served, unanswered := start(n, n, Bulk, echo), start(n, n, Fast, other)
	n.Close()
	if <-served == nil || <-unanswered == nil || <-start(n, n, Fast, other) == nil {
		t.Error("a call succeeded after Close")
	}
}

func TestLocalMessagesMayBeSentUnderTheHandlersLock(t *testing.T) {
	const messages = 1000
	n, got := listenAlone(t), make(chan string, messages)
	var mu sync.Mutex
	n.Handle(other, func(r Request) {
		mu.Lock()
		defer mu.Unlock()
		got <- string(r.Body)
	})
	for i := range messages {
		mu.Lock()
		n.Steer(n.Self(), Log, other, fmt.Append(nil, i))
		mu.Unlock()
	}
	for i := range messages {
		if message := <-got; message != fmt.Sprint(i) {
			t.Fatalf("message %d is %q", i, message)
		}
	}
}
