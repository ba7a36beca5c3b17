package transport

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

func listenAs(t *testing.T, oldest, newest compat.Version) *Network {
	t.Helper()
	n, err := Listen(Config{Addr: "127.0.0.1:0", Versions: compat.Range{Oldest: oldest, Newest: newest}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	n.Handle(echo, func(r Request) { r.Reply(r.Body) })
	return n
}

func TestNodesTalkOnlyIfTheyShareAVersion(t *testing.T) {
	first, second, third, raised := listenAs(t, 40, 40), listenAs(t, 40, 41), listenAs(t, 41, 42), listenAs(t, 40, 41)
	raised.RequireVersion(41)
	for _, c := range []struct {
		a, b *Network
		talk bool
	}{{first, second, true}, {second, third, true}, {second, raised, true}, {first, third, false}, {first, raised, false}} {
		for _, err := range []error{<-start(c.a, c.b, Fast, echo), <-start(c.b, c.a, Fast, echo)} {
			if (err == nil) != c.talk || err != nil && !strings.Contains(err.Error(), "protocol version") {
				t.Errorf("between %v and %v: %v", c.a.versions.Load(), c.b.versions.Load(), err)
			}
		}
	}
}

func TestAnUnversionedNodeIsToldBothVersions(t *testing.T) {
	socket, err := net.Dial("tcp", string(listenAs(t, 33, 34).Self()))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	writeOne(socket, frame{verb: verbHello, kind: 32, body: append(make([]byte, 9), "a:1 test"...)})
	if answer, err := readOne(socket); answer.verb != verbFail || string(answer.body) != "protocol version 32 is not this node's 33 to 34" {
		t.Errorf("the answer is %q, %v", answer.body, err)
	}
}

func TestAFailureKeepsItsReason(t *testing.T) {
	a, b := pair(t)
	for sent, hasReason := range map[error]bool{
		failure.Overloaded.Errorf("%w: too slow", failure.VectorsUnreadable):        true,
		failure.Overloaded.Errorf("no field %q", failure.VectorsUnreadable.Error()): false, // a user's text
	} {
		b.Handle(other, func(r Request) { r.Fail(sent) })
		got := <-start(a, b, Fast, other)
		if errors.Is(got, failure.VectorsUnreadable) != hasReason || failure.CodeOf(got) != failure.Overloaded || fmt.Sprint(got) != sent.Error() {
			t.Errorf("%v arrived as %#v", sent, got)
		}
	}
}
