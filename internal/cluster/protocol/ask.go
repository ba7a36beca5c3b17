package protocol

import (
	"context"
	"encoding/json"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Ask makes a call whose request and reply are JSON.
func Ask[Reply any](ctx context.Context, net *transport.Network, to transport.Addr, kind transport.Kind, request any) (Reply, error) {
	var reply Reply
	body, err := json.Marshal(request)
	if err == nil {
		body, err = net.Call(ctx, to, transport.Bulk, kind, body)
	}
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// Answer serves the calls that Ask makes, up to limit at once.
func Answer[Request, Reply any](net *transport.Network, kind transport.Kind, limit int, handler func(context.Context, Request) (Reply, error)) {
	net.Serve(kind, limit, func(ctx context.Context, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, failure.Invalid.Errorf("message of kind %d: %w", kind, err)
		}
		reply, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}
