package milvus

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/net/auth"
)

func TestOnePortSpeaksBothProtocols(t *testing.T) {
	dir, guard := secured(t)
	caller, _ := auth.CallerIn(dir, auth.Read)
	t.Run("plain", func(t *testing.T) { testPort(t, nil, auth.Caller{}) })
	t.Run("TLS", func(t *testing.T) { testPort(t, guard, caller) })
}

func testPort(t *testing.T, guard *auth.Guard, caller auth.Caller) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, _ := newStub(t)
	ctx, stop := context.WithCancel(t.Context())
	addr, served := listener.Addr().String(), make(chan error, 1)
	go func() { served <- serve(ctx, listener, g, guard) }()
	var silent []net.Conn
	for _, opening := range []string{"", "P", "POST /v2"} {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, opening)
		silent = append(silent, conn)
	}

	conn, err := grpc.NewClient(addr, caller.DialOptions()...)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if reply, err := milvuspb.NewMilvusServiceClient(conn).GetVersion(ctx, &milvuspb.GetVersionRequest{}); reply.GetVersion() != version {
		t.Errorf("gRPC: %v, %v", reply, err)
	}
	for _, offerHTTP2 := range []bool{false, true} {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: caller.TLS.Clone(), ForceAttemptHTTP2: offerHTTP2}}
		request, _ := http.NewRequest("POST", guard.Scheme()+"://"+addr+restPrefix+"collections/list", nil)
		request.Header.Set("Authorization", "Bearer "+caller.Token)
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := io.ReadAll(response.Body); string(body) != `{"code":0,"data":["items"]}`+"\n" {
			t.Errorf("REST: %s", body)
		}
	}

	if stop(); <-served != nil {
		t.Error("Serve failed")
	}
	for _, conn := range silent {
		io.Copy(io.Discard, conn) // which ends once the server has hung up
	}
}

func TestGRPCGetsTheBareSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	io.WriteString(client, "P")
	shared := newPort(t.Context(), limited(listener), nil)
	go shared.run()
	go func() { io.WriteString(client, "RI *"); client.Close() }()
	socket, err := shared.rpc.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	conn, _ := shared.prepare(socket)
	_, bare := socket.(*net.TCPConn)
	if text, err := io.ReadAll(conn); err != nil || !bare || string(text) != "PRI *" {
		t.Errorf("gRPC got a %T that holds %q: %v", socket, text, err)
	}
}

// watchedListener's connections count the calls of SetDeadline that follow one of SetReadDeadline.
// Only the HTTP server calls the latter, to time a request's header.
type watchedListener struct {
	net.Listener
	overridden atomic.Int64
}

type watchedConn struct {
	*net.TCPConn
	listener *watchedListener
	timed    chan struct{}
	once     atomic.Bool
}

func (l *watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &watchedConn{TCPConn: conn.(*net.TCPConn), listener: l, timed: make(chan struct{})}, nil
}

func (c *watchedConn) SetReadDeadline(t time.Time) error {
	if !c.once.Swap(true) {
		close(c.timed)
	}
	return c.TCPConn.SetReadDeadline(t)
}

func (c *watchedConn) SetDeadline(t time.Time) error {
	select {
	case <-c.timed:
		c.listener.overridden.Add(1)
	case <-time.After(100 * time.Millisecond): // If the HTTP server has the connection, let it win the race.
	}
	return c.TCPConn.SetDeadline(t)
}

func TestNothingClearsTheHeaderTimeoutOfREST(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, _ := newStub(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	watched, served := &watchedListener{Listener: listener}, make(chan error, 1)
	go func() { served <- serve(ctx, watched, g, nil) }()
	response, err := http.Post("http://"+listener.Addr().String()+restPrefix+"collections/list", "application/json", nil)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	stop()
	<-served
	if watched.overridden.Load() > 0 {
		t.Error("a deadline of the HTTP server was overridden")
	}
}
