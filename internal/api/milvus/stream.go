package milvus

import (
	"cmp"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
)

// grpcCall is a call on a gRPC stream.
type grpcCall struct {
	call
	stream *rpcserver.Stream
	prefix [rpcserver.PrefixBytes]byte // of the request
	reply  grpcReply

	stranger bool // it has no valid token
}

func (s *server) beginCall(stream *rpcserver.Stream) *grpcCall {
	c := &grpcCall{stream: stream}
	c.Context, c.opened = stream.Context(), time.Now()
	c.drawOn(s.budgets)
	c.reply.conn = stream.Conn()
	c.reply.hold.Caller = stream.Conn().Caller()
	c.setCaller(c.reply.hold.Caller)
	return c
}

// Abort interrupts the reading of the request. A reply can still be sent.
func (c *grpcCall) Abort() { c.stream.Interrupt() }

func (c *grpcCall) Orphaned() bool { return false }

// receiveMessage reads the call's request, which may have limit bytes. It does not wait for
// the client to close its side, which Node's retries never do.
func (c *grpcCall) receiveMessage(b *admission.Budget, limit int) ([]byte, error) {
	if err := c.admit(b); err != nil {
		return nil, err
	}
	c.stream.Budgeted()
	defer c.stream.DoneReading()
	c.request.Await(c)
	prefix := c.prefix[:]
	if _, err := c.stream.Read(prefix); err != nil {
		return nil, cmp.Or(c.request.Resume(), invalid("the call has no request: %v", err))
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
	conn   *connlimit.Conn
	sent   int     // bytes, since the budget was last told of progress
	pooled *[]byte // the memory of a small reply, or nil
}

// Beyond mostPooled, gRPC's pool rounds sizes up to a megabyte.
const mostPooled = 32 << 10

// send queues a reply.
func (c *grpcCall) send(m proto.Message) {
	r := &c.reply
	body, err := r.encode(m)
	if err != nil {
		c.stream.Fail(err)
		return
	}
	c.budgets.HoldReply(&r.hold, len(body), c.stranger, r)
	c.stream.Reply(body, r)
}

// encode returns a message behind room for its prefix.
func (r *grpcReply) encode(m proto.Message) ([]byte, error) {
	if results, maxSize := usualResults(m); results != nil {
		return appendResults(r.buffer(maxSize), results), nil
	}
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

// Abort closes the connection, since a client that reads no replies would not read a reset either.
func (r *grpcReply) Abort() { r.conn.Close() }

// Orphaned is needed because a connection that is not being read may take long to notice that its socket has been closed.
func (r *grpcReply) Orphaned() bool { return r.conn.Closed() }
