package milvus

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
)

// maxRequest is Milvus's default, to which tools size their batches.
const maxRequest = admission.MaxRequestBytes

// overloads are the errors with which most calls may be refused, before they have had any effect.
var overloads = [...]error{admission.ErrSaturated, admission.ErrTooManySearches, admission.ErrTooManyWrites}

// endpoint takes one RPC from the wire to its handler and back.
type endpoint struct {
	*ops.Op
	run    handler
	server *server
	reply  protoreflect.MessageType
	// refusals has the reply for each of the overloads, ready encoded.
	refusals [len(overloads)]proto.Message

	first   sync.Once // so that RPCs that nobody calls have no series
	latency prometheus.Observer
}

func (e *endpoint) serve(stream *rpcserver.Stream) {
	c := e.beginCall(stream)
	defer c.release() // Until then the call may be evicted.
	start, ctx := c.Opened, &c.call
	var request []byte
	var reply proto.Message
	err := e.checkCaller(c, (*ops.Layer).Admit)
	if c.Principal.User() != "" { // This may be the gateway's first sight of the password.
		stream.Authenticate(c.Principal.Number)
	}
	if err == nil {
		request, reply, err = e.answer(ctx, c, start)
	}
	e.conclude(c, request, reply, err)
}

// refuseAtOnce is for rpcserver.Config.Start. It takes a call only if the limiter refuses that. A goroutine would have to
// wait in the very queue that is too long, and the connection's later calls, takedowns too, would wait unread meanwhile.
func (e *endpoint) refuseAtOnce(stream *rpcserver.Stream, request []byte) bool {
	if e.Kind == admission.Unlimited {
		return false
	}
	refusal := e.server.limiter.Check(e.Kind, callerOf(e.Kind, stream.Conn()), time.Now())
	if refusal == nil {
		return false
	}
	c := e.beginCall(stream)
	denial := e.checkCaller(c, (*ops.Layer).AdmitAtOnce)
	if denial == ops.ErrMustWait {
		return false
	}
	stream.IgnoreRest()
	e.conclude(c, request, nil, cmp.Or(denial, refusal))
	c.release()
	stream.Handled()
	return true
}

// callerOf returns whose share of the limiter a call takes.
func callerOf(kind admission.Kind, conn *connlimit.Conn) int {
	if kind == admission.Delete {
		return conn.Number()
	}
	return conn.Caller()
}

// checkCaller fails unless the call's token may use the endpoint. Admit is one of the layer's two methods of that name.
func (e *endpoint) checkCaller(c *grpcCall, admit func(*ops.Layer, *ops.Call, string) error) error {
	layer, token := &e.server.layer, ""
	if layer.Guard != nil { // A token takes allocations to read.
		token = tokenOf(c)
	}
	err := admit(layer, &c.Call, token)
	if c.Principal.Known() {
		c.stream.Conn().Authenticated()
	}
	return err
}

// conclude ends every call, with its reply or its error. The request is nil if it was not read. It must not block.
func (e *endpoint) conclude(c *grpcCall, request []byte, reply proto.Message, err error) {
	stream, ctx := c.stream, &c.call
	if resend := resendStatus(err); resend != nil {
		e.server.countFailure(e.Name, failure.Unknown)
		e.server.layer.Refund(&c.Call)
		stream.Fail(resend)
		return
	}
	if err != nil {
		err = c.settle(err)
		reply = e.failed(err)
	}
	e.first.Do(func() { e.latency = e.server.latency.WithLabelValues(e.Name) })
	took := time.Since(c.Opened)
	e.latency.Observe(took.Seconds())
	e.server.observe(ctx, e.Name, took, err)
	if e.Name == "Search" && e.server.searched != nil {
		e.server.searched(took)
	}
	if thrown := e.pageStatus(ctx, request, err); thrown != nil {
		stream.Fail(thrown)
		return
	}
	c.send(reply, replyKind(e.Changes, err))
}

// replyKind classifies the reply to a call that ended with err, and that may be one that changes something.
func replyKind(changes bool, err error) admission.ReplyKind {
	switch {
	case errors.Is(err, auth.ErrStranger):
		return admission.ToStranger
	case changes && failure.CodeOf(err) != failure.Overloaded:
		return admission.Acknowledgement
	}
	return admission.Repeatable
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
	defer e.server.panics.Recover("", e.Name, &err) // gRPC would let it end the process.
	caller := callerOf(e.Kind, c.stream.Conn())
	request, err = e.server.limiter.Admit(e.Kind, caller, now, func() ([]byte, error) { return c.receiveMessage(maxBody(e.Op)) })
	if err != nil {
		return request, nil, err
	}
	defer e.server.limiter.Leave(e.Kind, caller, time.Now())
	reply, err = e.run(ctx, request)
	return request, reply, err
}

func tokenOf(ctx context.Context) string {
	token, _ := base64.StdEncoding.DecodeString(header(ctx, "authorization")) // what is not base64 is no token
	return string(token)
}

// failed returns a reply that holds nothing but err.
func (e *endpoint) failed(err error) proto.Message {
	e.server.countFailure(e.Name, err)
	if i := slices.Index(overloads[:], err); i >= 0 {
		return e.refusals[i]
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
	status := statusOf(err, e.Changes)
	if e.Name == "Delete" {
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
