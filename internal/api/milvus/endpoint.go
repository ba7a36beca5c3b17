package milvus

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
)

// maxRequest is Milvus's default, to which tools size their batches.
const maxRequest = admission.MaxRequestBytes

// endpoint takes one RPC from the wire to its handler and back.
type endpoint struct {
	handler
	server *server
	name   string
	need   auth.Level
	reply  protoreflect.MessageType
	// saturated is the reply to a call that the limiter refuses, as most calls may be.
	saturated proto.Message

	first   sync.Once // so that RPCs that nobody calls have no series
	latency prometheus.Observer
}

func (e *endpoint) serve(stream *rpcserver.Stream) {
	c := e.server.beginCall(stream)
	defer c.release() // Until then the call may be evicted.
	start, ctx := c.opened, &c.call
	var request []byte
	var reply proto.Message
	err := e.checkCaller(c)
	if err == nil {
		request, reply, err = e.answer(ctx, c, start)
	}
	e.conclude(c, request, reply, err)
}

// checkCaller fails unless the call's token may use the endpoint.
func (e *endpoint) checkCaller(c *grpcCall) error {
	err := e.server.authorize(&c.call, e.need)
	c.stranger = errors.Is(err, auth.ErrStranger)
	if !c.stranger {
		c.stream.Conn().Authenticated()
	}
	return err
}

// conclude ends every call, with its reply or its error. The request is nil if it was not read. It must not block.
func (e *endpoint) conclude(c *grpcCall, request []byte, reply proto.Message, err error) {
	stream, ctx := c.stream, &c.call
	if resend := resendStatus(err); resend != nil {
		e.server.countFailure(e.name, failure.Unknown)
		stream.Fail(resend)
		return
	}
	if err != nil {
		if e.changes && e.bulky {
			err = reportUnread(ctx, err)
		}
		reply = e.failed(err)
	}
	e.first.Do(func() { e.latency = e.server.latency.WithLabelValues(e.name) })
	took := time.Since(c.opened)
	e.latency.Observe(took.Seconds())
	e.server.observe(ctx, e.name, took, err)
	if thrown := e.pageStatus(ctx, request, err); thrown != nil {
		stream.Fail(thrown)
		return
	}
	c.send(reply)
}

// resendStatus returns the gRPC status of a challenge that is sent as one, and nil for any other error.
func resendStatus(err error) error {
	switch {
	case errors.Is(err, errResend):
		return status.Error(codes.Unavailable, errResend.Error())
	case errors.Is(err, errSentBack):
		return status.Error(codes.Aborted, err.Error())
	}
	return nil
}

// answer also returns the request if it was read, even though the call then failed.
func (e *endpoint) answer(ctx context.Context, c *grpcCall, now time.Time) (request []byte, reply proto.Message, err error) {
	defer e.server.panics.Recover("", e.name, &err) // gRPC would let it end the process.
	caller := c.request.Caller
	request, err = e.server.limiter.Admit(e.kind, caller, now, func() ([]byte, error) { return c.receiveMessage(e.budget, e.maxBody()) })
	if err != nil {
		return request, nil, err
	}
	defer e.server.limiter.Leave(e.kind, caller, time.Now())
	reply, err = e.run(ctx, request)
	return request, reply, err
}

// authorize comes before the request is read, so that a stranger takes no room in a budget.
func (s *server) authorize(ctx context.Context, need auth.Level) error {
	if s.guard == nil {
		return nil
	}
	method, _ := grpc.Method(ctx)
	return s.guard.Admit(tokenOf(ctx), need, path.Base(method), func() string { return addressOf(ctx) })
}

func tokenOf(ctx context.Context) string {
	token, _ := base64.StdEncoding.DecodeString(header(ctx, "authorization")) // what is not base64 is no token
	return string(token)
}

// failed returns a reply that holds nothing but err.
func (e *endpoint) failed(err error) proto.Message {
	e.server.countFailure(e.name, err)
	if err == admission.ErrSaturated {
		return e.saturated
	}
	return e.replyOf(err)
}

// encoded returns a message that is sent as m would be, for the price of a copy.
func encoded(m proto.Message) proto.Message {
	body, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	blank := &emptypb.Empty{}
	blank.ProtoReflect().SetUnknown(body)
	return blank
}

func (e *endpoint) replyOf(err error) proto.Message {
	status := statusOf(err, e.changes)
	if e.name == "Delete" {
		// AsyncMilvusClient 3.0.2 ignores the code, and would confirm the takedown. But it reads this as
		// an integer, so text makes it raise an error, which quotes the first 200 characters.
		status.ExtraInfo["report_value"] = fmt.Sprintf("%.200s", status.Reason)
	}
	field := e.reply.Descriptor().Fields().ByName("status")
	if field == nil {
		return status
	}
	reply := e.reply.New()
	reply.Set(field, protoreflect.ValueOfMessage(status.ProtoReflect()))
	return reply.Interface()
}

func (s *server) countFailure(method string, err error) {
	s.failures.WithLabelValues(method, failure.CodeOf(err).Error()).Inc()
	s.log.Debug("call failed", "method", method, "error", err)
}

// header returns one value of a call's metadata, or "".
func header(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}
