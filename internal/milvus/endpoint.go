package milvus

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/failure"
)

const (
	// maxRequest is Milvus's default, to which tools size their batches.
	maxRequest = 64 << 20
	// callBytes is what a call is charged on top of its request, for its stack and
	// its stream. It bounds the number of small calls: about 16,000 reads.
	callBytes = 16 << 10
	// maxFields keeps a request near the size that it was admitted at: an empty
	// column is 2 bytes on the wire, and over 100 once decoded.
	maxFields = 1 << 16
)

// lane bounds the memory of one kind of call. When it is full, calls are
// refused at once, in a way that stock clients retry.
type lane struct {
	name     string
	maxBytes int64
	bytes    atomic.Int64
}

func (l *lane) enter(bytes int64) error {
	for {
		used := l.bytes.Load()
		if used+bytes > l.maxBytes {
			return failure.Overloaded.Errorf("this gateway has %d MiB of %s in flight; retry later", used>>20, l.name)
		}
		if l.bytes.CompareAndSwap(used, used+bytes) {
			return nil
		}
	}
}

func (l *lane) leave(bytes int64) { l.bytes.Add(-bytes) }

// endpoint takes one RPC from the wire to its handler and back.
type endpoint struct {
	handler
	server *server
	name   string
	need   access.Level
	reply  protoreflect.MessageType
	// saturated is the reply to a call that the valve refuses, as most calls may be.
	saturated proto.Message

	first   sync.Once // so that RPCs that nobody calls have no series
	latency prometheus.Observer
}

func (e *endpoint) serve(_ any, stream grpc.ServerStream) error {
	start := time.Now()
	reply, err := e.answer(stream.Context(), start)
	if err != nil {
		reply = e.failed(err)
	}
	e.first.Do(func() { e.latency = e.server.latency.WithLabelValues(e.name) })
	e.latency.Observe(time.Since(start).Seconds())
	return stream.SendMsg(reply)
}

// wire is the stream under grpc.ServerStream. RecvMsg buffers a whole message
// before anyone learns its size, so nothing built on it can bound memory; and it
// reports damaged input with a code that stock clients retry for minutes.
type wire interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

func (e *endpoint) answer(ctx context.Context, now time.Time) (_ proto.Message, err error) {
	defer e.server.panics.Recover("", e.name, &err) // gRPC would let it end the process.
	if err := e.authorize(ctx); err != nil {
		return nil, err
	}
	if err := e.server.valve.enter(e.flow, now); err != nil {
		return nil, err
	}
	defer e.server.valve.leave(e.flow)
	if err := e.lane.enter(callBytes); err != nil {
		return nil, err
	}
	defer e.lane.leave(callBytes)

	stream := grpc.ServerTransportStreamFromContext(ctx).(wire)
	size, err := readSize(stream)
	if err != nil {
		return nil, err
	}
	if err := e.lane.enter(size); err != nil {
		return nil, err
	}
	defer e.lane.leave(size)

	frames, err := stream.Read(int(size))
	if err != nil {
		return nil, invalid("the request ended before its %d bytes: %v", size, err)
	}
	body := frames.MaterializeToBuffer(mem.DefaultBufferPool())
	frames.Free()
	defer body.Free()
	return e.run(ctx, body.ReadOnlyData())
}

// authorize comes before the request is read, so that a stranger takes no room in a lane.
func (e *endpoint) authorize(ctx context.Context) error {
	if e.server.guard == nil {
		return nil
	}
	token, _ := base64.StdEncoding.DecodeString(header(ctx, "authorization")) // what is not base64 is no token
	return e.server.guard.Check(string(token), e.need)
}

func readSize(stream wire) (int64, error) {
	var header [5]byte // whether the message is compressed, and its length
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return 0, invalid("the call has no request: %v", err)
	}
	if header[0] != 0 {
		return 0, unsupported("compression")
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if size > maxRequest {
		return 0, invalid("the request is too large: %d bytes, over the limit of %d; send smaller batches", size, maxRequest)
	}
	return size, nil
}

// failed returns a reply that holds nothing but err.
func (e *endpoint) failed(err error) proto.Message {
	e.server.countFailure(e.name, err)
	if err == errSaturated {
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

func decode(body []byte, into proto.Message) error {
	if len(body) > 2*maxFields && countFields(body) > maxFields {
		return invalid("a %s has over %d entries", into.ProtoReflect().Descriptor().Name(), maxFields)
	}
	// Template values nest as deep as a client likes.
	if err := (proto.UnmarshalOptions{RecursionLimit: 32}).Unmarshal(body, into); err != nil {
		return invalid("malformed protobuf for %s: %v", into.ProtoReflect().Descriptor().Name(), err)
	}
	return checkKnown(into)
}

// countFields counts the top-level fields of a message, as far as it is well formed.
func countFields(body []byte) (n int) {
	for ; len(body) > 0; n++ {
		_, _, size := protowire.ConsumeField(body)
		if size < 0 {
			break
		}
		body = body[size:]
	}
	return n
}

// checkKnown refuses a message in which a newer client has set an option that
// this version of the protocol lacks.
func checkKnown(m proto.Message) error {
	for rest := []byte(m.ProtoReflect().GetUnknown()); len(rest) > 0; {
		number, kind, tagSize := protowire.ConsumeTag(rest)
		size := tagSize + protowire.ConsumeFieldValue(number, kind, rest[tagSize:])
		if slices.ContainsFunc(rest[tagSize:size], func(b byte) bool { return b != 0 }) {
			return unsupported("field number %d of %s", number, m.ProtoReflect().Descriptor().Name())
		}
		rest = rest[size:]
	}
	return nil
}

// header returns one value of a call's metadata, or "".
func header(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}
