package milvus

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/access"
)

func TestOnePortSpeaksBothProtocols(t *testing.T) {
	dir, guard := secured(t)
	caller, _ := access.CallerIn(dir, access.Read)
	t.Run("plain", func(t *testing.T) { testPort(t, nil, access.Caller{}) })
	t.Run("TLS", func(t *testing.T) { testPort(t, guard, caller) })
}

func testPort(t *testing.T, guard *access.Guard, caller access.Caller) {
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
	socket, _ := listener.Accept()
	defer socket.Close()
	go func() { io.WriteString(client, "RI *"); client.Close() }()
	conn, _, err := newPort(t.Context(), limited(listener), nil).ServerHandshake(socket)
	if text, _ := io.ReadAll(socket); err != nil || conn != socket || string(text) != "PRI *" {
		t.Errorf("gRPC got a %T that holds %q: %v", conn, text, err)
	}
}
