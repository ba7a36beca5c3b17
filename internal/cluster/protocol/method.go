package protocol

import (
	"context"
	"encoding/json"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A Method is one call between nodes: its number, its lane, and the types and encoding of
// its request and reply. Caller and server share the declaration, so they cannot disagree.
type Method[Request, Reply any] struct {
	kind    transport.Kind
	lane    transport.Lane
	request encoding[Request]
	reply   encoding[Reply]
}

// Control declares a call whose bodies are JSON, on the Bulk lane. Use it unless the call is on the path of reads or writes.
func Control[Request, Reply any](kind transport.Kind) Method[Request, Reply] {
	return Method[Request, Reply]{kind, transport.Bulk, asJSON[Request](), asJSON[Reply]()}
}

// Binary declares a call whose bodies encode themselves with package codec.
func Binary[Request, Reply any, P codable[Request], Q codable[Reply]](kind transport.Kind, lane transport.Lane) Method[Request, Reply] {
	return Method[Request, Reply]{kind, lane, asBinary[Request, P](), asBinary[Reply, Q]()}
}

// download declares a call, on the Bulk lane, whose reply is bare bytes.
func download[Request any, P codable[Request]](kind transport.Kind) Method[Request, []byte] {
	return Method[Request, []byte]{kind, transport.Bulk, asBinary[Request, P](), encoding[[]byte]{
		func(v *[]byte) ([]byte, error) { return *v, nil },
		func(body []byte, v *[]byte) error { *v = body; return nil },
	}}
}

// Kind returns the call's number.
func (m Method[Request, Reply]) Kind() transport.Kind { return m.kind }

// Call makes the call and waits for its reply, or for the end of ctx.
func (m Method[Request, Reply]) Call(ctx context.Context, net *transport.Network, to transport.Addr, request Request) (Reply, error) {
	body, err := m.request.marshal(&request)
	if err == nil {
		body, err = net.Call(ctx, to, m.lane, m.kind, body)
	}
	return m.decodeReply(body, err)
}

// Go starts the call, and passes its outcome to done, which must not block. See transport.Network.Go.
func (m Method[Request, Reply]) Go(net *transport.Network, to transport.Addr, request Request, done func(Reply, error)) transport.Pending {
	body, err := m.request.marshal(&request)
	if err != nil {
		done(m.decodeReply(nil, err))
		return transport.Pending{}
	}
	return net.Go(to, m.lane, m.kind, body, func(body []byte, err error) { done(m.decodeReply(body, err)) })
}

func (m Method[Request, Reply]) decodeReply(body []byte, err error) (Reply, error) {
	var reply Reply
	if err == nil {
		err = m.reply.unmarshal(body, &reply)
	}
	return reply, err
}

// Serve answers the calls that reach this node, up to limit at once.
func (m Method[Request, Reply]) Serve(net *transport.Network, limit int, handler func(context.Context, Request) (Reply, error)) {
	net.Serve(m.kind, limit, func(ctx context.Context, body []byte) ([]byte, error) {
		var request Request
		if err := m.request.unmarshal(body, &request); err != nil {
			return nil, failure.Invalid.Errorf("message of kind %d: %w", m.kind, err)
		}
		reply, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return m.reply.marshal(&reply)
	})
}

// encoding turns a body into bytes and back.
type encoding[T any] struct {
	marshal   func(*T) ([]byte, error)
	unmarshal func([]byte, *T) error
}

func asJSON[T any]() encoding[T] {
	return encoding[T]{
		func(v *T) ([]byte, error) { return json.Marshal(v) },
		func(body []byte, v *T) error { return json.Unmarshal(body, v) },
	}
}

// codable is a pointer to a T that encodes itself.
type codable[T any] interface {
	*T
	codec.Encoder
	codec.Decoder
}

func asBinary[T any, P codable[T]]() encoding[T] {
	return encoding[T]{
		func(v *T) ([]byte, error) { return codec.Marshal(P(v)), nil },
		func(body []byte, v *T) error { return codec.Unmarshal(body, P(v)) },
	}
}
