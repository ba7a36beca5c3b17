package rpcserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// service has a method for each way in which a handler can behave.
type service struct {
	*Server
	begun, ended, unsent atomic.Int64
	proceed              chan struct{}
}

const oddMessage = "100% gone: é\n."

func newService() *service {
	s := &service{proceed: make(chan struct{})}
	s.Server = New(Config{
		Handle: s.handle,
		Identify: func(call context.Context) (int, bool) {
			return 0, metadata.ValueFromIncomingContext(call, "stranger") == nil
		},
		Prepare:     func(socket net.Conn) (net.Conn, *connlimit.Conn) { return socket, nil },
		MaxCallTime: time.Hour,
		DrainTime:   time.Minute,
	})
	return s
}

func (s *service) handle(stream *Stream) {
	s.begun.Add(1)
	defer s.ended.Add(1)
	switch stream.Method() {
	case "/t/Echo":
		stream.Budgeted()
		s.echo(stream)
	case "/t/EchoFirst":
		stream.Budgeted()
		stream.Expedite()
		s.echo(stream)
	case "/t/EchoLater":
		stream.Budgeted()
		<-s.proceed
		s.echo(stream)
	case "/t/Header":
		stream.Fail(status.Error(codes.Aborted, metadata.ValueFromIncomingContext(stream.Context(), "text")[0]+oddMessage))
	case "/t/Hang":
		stream.Budgeted()
		<-stream.Context().Done()
		stream.Fail(stream.Context().Err())
	case "/t/Stuck":
		<-s.proceed
		stream.Fail(io.EOF)
	default:
		stream.Refuse(status.Error(codes.Unimplemented, "no such method"))
	}
}

// echo replies with the request, or with an empty message if there is none.
func (s *service) echo(stream *Stream) {
	message := make([]byte, PrefixBytes)
	_, err := stream.Read(message)
	if err == nil {
		message = append(message, make([]byte, min(binary.BigEndian.Uint32(message[1:]), 32<<20))...)
		_, err = stream.Read(message[PrefixBytes:])
	}
	if err != nil {
		message = message[:PrefixBytes]
	}
	s.unsent.Add(1)
	stream.Reply(message, s)
}

func (s *service) Sending(int) {}
func (s *service) Done()       { s.unsent.Add(-1) }

// idle reports whether nothing is running, unsent or counted.
func (s *service) idle() bool {
	return s.begun.Load() == s.ended.Load() && s.unsent.Load() == 0 && s.uncharged.Load() == 0 && s.throttled.backlog.Load() == 0
}

// rawClient sends frames of the test's choosing to one connection, inside a synctest bubble.
type rawClient struct {
	*http2.Framer // writes to script
	*service
	conn    *conn
	socket  net.Conn
	script  bytes.Buffer
	block   bytes.Buffer
	encoder *hpack.Encoder
	stream  uint32 // the last one opened
}

func newRawClient() *rawClient {
	near, far := net.Pipe()
	c := &rawClient{service: newService(), socket: near}
	c.conn, c.Framer, c.encoder = c.newConn(far, nil), http2.NewFramer(&c.script, near), hpack.NewEncoder(&c.block)
	c.script.WriteString(http2.ClientPreface)
	c.WriteSettings()
	return c
}

// open adds a call's headers to the script, and returns its stream.
func (c *rawClient) open(method string, end bool, extra ...string) uint32 {
	c.block.Reset()
	fields := append([]string{":method", "POST", ":path", "/t/" + method, "content-type", grpcContent}, extra...)
	for i := 0; i < len(fields); i += 2 {
		c.encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]})
	}
	c.stream = (c.stream + 1) | 1
	block := c.block.Bytes()
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: block, EndStream: end, EndHeaders: true})
	return c.stream
}

// start serves the connection. When the test ends it hangs up, and checks that nothing is left behind.
func (c *rawClient) start(t *testing.T) {
	served := make(chan struct{})
	go func() {
		defer close(served)
		c.conn.run(context.Background())
	}()
	t.Cleanup(func() {
		c.socket.Close()
		close(c.proceed)
		<-served
		c.awaitHandlers()
		if !c.idle() {
			t.Errorf("a closed connection still has %d unsent replies and %d uncharged streams", c.unsent.Load(), c.uncharged.Load())
		}
	})
}

// send returns once the server has read all of the script that it will without any time passing.
func (c *rawClient) send() {
	go c.socket.Write(bytes.Clone(c.script.Bytes()))
	c.script.Reset()
	synctest.Wait()
}

func (c *rawClient) discardReplies() {
	go io.Copy(io.Discard, c.socket)
	synctest.Wait()
}

// callsRead returns how many calls the server has taken in.
func (c *rawClient) callsRead() int {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return int(c.conn.lastStream+1) / 2
}
