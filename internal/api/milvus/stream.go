package milvus

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// grpcCall is a call on a gRPC stream.
type grpcCall struct {
	call
	stream   context.Context // which ends when the stream is reset or finished
	prefix   [5]byte         // whether the request is compressed, and its length
	reply    grpcReply
	handler  handlerState
	received bool // its request was read, and the stream had not been reset by then
	empty    bool // its client ended the stream without a request
}

type grpcCallKey struct{}

// Value implements context.Context.
func (c *grpcCall) Value(key any) any {
	if key == (grpcCallKey{}) {
		return c
	}
	return c.call.Value(key)
}

// beginCall is gRPC's tap handler. The context that it returns is the one on which gRPC
// waits for the request, so cancelling it is the one way to interrupt that wait.
func (s *server) beginCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	c := &grpcCall{stream: ctx}
	c.init(ctx, maxCallTime, s.budgets)
	from, _ := peer.FromContext(ctx)
	info := from.AuthInfo.(connInfo)
	c.reply.conn, c.reply.meter = info.conn, info.meter
	// The token is checked before gRPC reads on, since a stranger's connection is read one call at a time.
	if !info.meter.authenticated.Load() {
		if caller, valid := s.guard.Identify(tokenOf(ctx)); valid {
			info.conn.SetCaller(caller)
			info.conn.Authenticated()
			info.meter.authenticated.Store(true)
		}
	}
	c.reply.hold.Caller = info.conn.Caller()
	c.setCaller(c.reply.hold.Caller)
	info.meter.noteHeaders(call.Header)
	return c, nil
}

// end is the last thing that a handler does.
func (c *grpcCall) end() {
	c.release() // Until then the call may be evicted.
	c.reply.meter.endHandler(&c.handler, c.empty || !c.received && c.stream.Err() != nil)
}

// Abort interrupts the reading of the request. A reply can still be sent.
func (c *grpcCall) Abort() {
	c.reply.meter.setUnbudgeted(&c.handler, true)
	c.cancel()
}

func (c *grpcCall) Orphaned() bool { return false }

// rawStream is the stream under grpc.ServerStream, which is not part of gRPC's public API.
// RecvMsg buffers a whole message out of sight, so nothing built on it can bound memory;
// and it reports damaged input with a code that stock clients retry for minutes.
type rawStream interface {
	// ReadMessageHeader fills p, whatever its length.
	ReadMessageHeader(p []byte) error
}

// streamReader is an io.Reader of a stream's bytes. Its Read fills the buffer or fails.
type streamReader struct{ rawStream }

func (r streamReader) Read(p []byte) (int, error) {
	err := r.ReadMessageHeader(p)
	switch err {
	case nil:
		return len(p), nil
	case io.EOF:
		return 0, io.ErrUnexpectedEOF
	}
	return 0, err
}

// receiveMessage reads the call's request, which may have limit bytes.
func (c *grpcCall) receiveMessage(ctx context.Context, b *admission.Budget, limit int) ([]byte, error) {
	source := streamReader{grpc.ServerTransportStreamFromContext(ctx).(rawStream)}
	if err := c.admit(b); err != nil {
		return nil, err
	}
	c.reply.meter.setUnbudgeted(&c.handler, false)
	c.request.Await(c)
	prefix := c.prefix[:]
	if _, err := source.Read(prefix); err != nil {
		c.empty = err == io.ErrUnexpectedEOF
		return nil, cmp.Or(c.request.Resume(), invalid("the call has no request: %v", err))
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	switch {
	case prefix[0] != 0:
		return nil, unsupported("compression")
	case size > int64(limit):
		return nil, invalid("the request is too large: %d bytes, over the limit of %d; send smaller batches", size, limit)
	}
	body, err := c.receive(source, int(size))
	c.received = err == nil && c.stream.Err() == nil
	return body, err
}

// grpcReply is a reply that gRPC has queued. SendMsg returns at once, and gRPC then keeps
// the message for as long as the client declines to read it. To learn when it has gone,
// the reply poses as the pool of its own buffers, to which gRPC returns each as it is sent.
type grpcReply struct {
	hold     admission.Hold
	conn     *connlimit.Conn
	meter    *meteredConn
	released atomic.Bool
	pieces   mem.BufferSlice
	unsent   atomic.Int32 // pieces
	pooled   *[]byte      // the memory of a small reply, or nil
}

const (
	// gRPC does not return a buffer with less capacity than this to its pool.
	leastPooled = 2 << 10
	// Beyond mostPooled, gRPC's own pool rounds sizes up to a megabyte.
	mostPooled = 32 << 10
)

// send queues a reply, and keeps it charged to a budget until it has been sent.
func (c *grpcCall) send(stream grpc.ServerStream, m proto.Message, stranger bool) error {
	r, size := &c.reply, proto.Size(m)
	var body []byte
	if size <= mostPooled {
		r.pooled = mem.DefaultBufferPool().Get(max(size, leastPooled))
		body = (*r.pooled)[:0]
	} else {
		body = make([]byte, 0, size+leastPooled) // so that the last piece has that capacity too
	}
	body, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(body, m)
	if err != nil {
		r.release()
		return err
	}
	if len(body) == 0 {
		// Only a Status can be empty. It spells out its first field, a zero, so that it has a piece to be charged for.
		body = append(body, 1<<3, 0)
	}
	for ; len(body) > 0; body = body[min(len(body), admission.PieceBytes):] {
		piece := body[:min(len(body), admission.PieceBytes)]
		r.pieces = append(r.pieces, mem.NewBuffer(&piece, r))
	}
	r.unsent.Store(int32(len(r.pieces)))
	r.meter.queueReply()
	c.budgets.HoldReply(&r.hold, size, stranger, r)
	err = stream.SendMsg(r)
	if err != nil || c.stream.Err() != nil {
		// The stream has been reset, and gRPC may drop the pieces without returning them.
		r.release()
	}
	return err
}

// fail ends a call with a gRPC status in place of a reply. The handler returns its result.
func (c *grpcCall) fail(stream grpc.ServerStream, status error) error {
	_ = stream.SendHeader(nil) // Some proxies mangle a reply that has only trailers.
	c.reply.release()
	return status
}

// release ends the call's charges. It may be called more than once.
func (r *grpcReply) release() {
	r.hold.Release()
	if !r.released.Swap(true) {
		r.meter.discharge(r.pieces != nil)
	}
}

// Get implements mem.BufferPool. gRPC does not call it.
func (r *grpcReply) Get(length int) *[]byte { return mem.NopBufferPool{}.Get(length) }

// Put implements mem.BufferPool. It is called when a piece has been sent or discarded.
func (r *grpcReply) Put(*[]byte) {
	if r.unsent.Add(-1) > 0 {
		r.hold.Advance()
		return
	}
	r.release()
	if r.pooled != nil {
		mem.DefaultBufferPool().Put(r.pooled)
	}
}

// Abort closes the connection. gRPC gives a server no way to reset a single stream.
func (r *grpcReply) Abort() { r.conn.Close() }

// Orphaned is needed because gRPC does not return the buffers of a closed connection.
func (r *grpcReply) Orphaned() bool { return r.conn.Closed() }

// replyCodec lets gRPC send a grpcReply, which is encoded already.
type replyCodec struct{ encoding.CodecV2 }

// Marshal implements encoding.CodecV2.
func (replyCodec) Marshal(v any) (mem.BufferSlice, error) { return v.(*grpcReply).pieces, nil }
