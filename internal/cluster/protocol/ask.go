package protocol

import (
	"context"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Ask makes a call that is not yet declared as a Method.
func Ask[Reply any](ctx context.Context, net *transport.Network, to transport.Addr, kind transport.Kind, request any) (Reply, error) {
	return Control[any, Reply](kind).Call(ctx, net, to, request)
}

// Answer serves the calls that Ask makes, up to limit at once.
func Answer[Request, Reply any](net *transport.Network, kind transport.Kind, limit int, handler func(context.Context, Request) (Reply, error)) {
	Control[Request, Reply](kind).Serve(net, limit, handler)
}
