package checker

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
)

// proxy is an HTTP/2 proxy on loopback. It sends each call to any gateway, over old connections
// that it shares with other clients, and replaces the user agent. It can mishandle one call at a time.
type proxy struct {
	address  string
	server   *grpc.Server
	gateways []*gateway
	next     atomic.Pointer[mishandling] // of the next call, or nil
}

// mishandling stands in for the forwarding of a call. Its error, if any, takes the place of the reply.
type mishandling func(ctx context.Context, forward func(context.Context) error) error

func startProxy(gateways []*gateway) (*proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &proxy{address: listener.Addr().String(), gateways: gateways}
	p.server = grpc.NewServer(grpc.UnknownServiceHandler(p.handle), grpc.WaitForHandlers(true))
	go func() { _ = p.server.Serve(listener) }() // It returns when the server is stopped.
	return p, nil
}

func (p *proxy) handle(_ any, stream grpc.ServerStream) error {
	var request, reply emptypb.Empty // These keep the fields that they do not know.
	if err := stream.RecvMsg(&request); err != nil {
		return err
	}
	method, _ := grpc.MethodFromServerStream(stream)
	headers, _ := metadata.FromIncomingContext(stream.Context())
	forward := func(ctx context.Context) error {
		return p.gateways[rand.IntN(len(p.gateways))].conn.Invoke(metadata.NewOutgoingContext(ctx, headers), method, &request, &reply)
	}
	var err error
	if mishandle := p.next.Swap(nil); mishandle != nil {
		err = (*mishandle)(stream.Context(), forward)
	} else {
		err = forward(stream.Context())
	}
	if err != nil {
		return err
	}
	return stream.SendMsg(&reply)
}
