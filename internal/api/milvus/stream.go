package milvus

import (
	"cmp"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
)

// grpcCall is a call on a gRPC stream.
type grpcCall struct {
	call
	stream *rpcserver.Stream
	prefix [rpcserver.PrefixBytes]byte // of the request
	reply  grpcReply
}

func (e *endpoint) beginCall(stream *rpcserver.Stream) *grpcCall {
	c := &grpcCall{stream: stream}
	c.server, c.Context, c.Op, c.Opened, c.Peer = e.server, stream.Context(), e.Op, time.Now(), c
	c.reply.stream = stream
	c.reply.hold.Caller = stream.Conn().Caller()
	c.drawOnServer(c.reply.hold.Caller)
	return c
}

// Address implements ops.Peer.
func (c *grpcCall) Address() string {
	if from, known := peer.FromContext(c); known {
		return from.Addr.String()
	}
	return ""
}

// Abort interrupts the reading of the request. A reply can still be sent.
func (c *grpcCall) Abort() { c.stream.Interrupt() }

func (c *grpcCall) Orphaned() bool { return false }

// receiveMessage reads the call's request, which may have limit bytes. It does not wait for
// the client to close its side, which Node's retries never do.
func (c *grpcCall) receiveMessage(limit int) ([]byte, error) {
	if err := c.Open(0); err != nil {
		return nil, err
	}
	c.stream.Budgeted()
	defer c.stream.DoneReading()
	c.Request.Await(c)
	prefix := c.prefix[:]
	if _, err := c.stream.Read(prefix); err != nil {
		return nil, cmp.Or(c.Request.Resume(), invalid("the call has no request: %v", err))
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	switch {
	case prefix[0] != 0:
		return nil, unsupported("compression")
	case size > int64(limit):
		return nil, invalid("the request is too large: %d bytes, over the limit of %d; send smaller batches", size, limit)
	}
	return c.receive(c.stream, int(size))
}

// grpcReply is a reply on its way. It stays charged to a budget for as long as the client declines to read it.
type grpcReply struct {
	hold   admission.Hold
	stream *rpcserver.Stream
	kind   admission.ReplyKind
	sent   int     // bytes, since the budget was last told of progress
	pooled *[]byte // the memory of a small reply, or nil
}

// Beyond mostPooled, gRPC's pool rounds sizes up to a megabyte.
const mostPooled = 32 << 10

// send queues a reply.
func (c *grpcCall) send(m proto.Message, kind admission.ReplyKind) {
	r := &c.reply
	r.kind = kind
	body, err := r.encode(m)
	if err != nil {
		c.stream.Fail(err)
		return
	}
	c.Budgets.HoldReply(&r.hold, len(body), kind, r)
	if kind == admission.Acknowledgement && len(body) <= admission.CallBytes {
		c.stream.Expedite()
	}
	c.stream.Reply(body, r)
}

// encode returns a message behind room for its prefix.
func (r *grpcReply) encode(m proto.Message) ([]byte, error) {
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(r.buffer(proto.Size(m)), m)
}

func (r *grpcReply) buffer(messageBytes int) []byte {
	size := rpcserver.PrefixBytes + messageBytes
	if size > mostPooled {
		return make([]byte, rpcserver.PrefixBytes, size)
	}
	r.pooled = mem.DefaultBufferPool().Get(size)
	return (*r.pooled)[:rpcserver.PrefixBytes]
}

// Sending implements rpcserver.Progress.
func (r *grpcReply) Sending(bytes int) {
	r.sent += bytes
	if r.sent >= admission.PieceBytes {
		r.sent = 0
		r.hold.Advance()
	}
}

// Done implements rpcserver.Progress.
func (r *grpcReply) Done() {
	r.hold.Release()
	if r.pooled != nil {
		mem.DefaultBufferPool().Put(r.pooled)
	}
}

// Abort spares the connection's other calls if it can. No status would tell every SDK that a write's outcome is unknown, but a closed connection does.
func (r *grpcReply) Abort() {
	if r.kind == admission.Repeatable {
		r.stream.Discard()
	} else {
		r.stream.Conn().Close()
	}
}

// Orphaned is needed because a connection that is not being read may take long to notice that its socket has been closed.
func (r *grpcReply) Orphaned() bool { return r.stream.Conn().Closed() }
