package milvus

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/mem"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxCallTime is the deadline of a call whose client gives none, or a later one.
	maxCallTime = 10 * time.Minute
	// bufferGrowth is how many times longer a request's buffer is made when it fills.
	bufferGrowth = 4
)

// call is an ops.Call with what only gRPC and REST need. Handlers reach it with callOf.
type call struct {
	ops.Call
	server  *server
	batched bool // it is being prepared by a worker that other searches need
	read    readNote
	writes  shardclient.WriteTimer
	age     *sdkretry.Age // of an action, until date takes it
	write   *progress     // of a change, once it has been dated
	pooled  *[]byte       // the request's first buffer, or nil
}

// limit gives c a context that ends with parent, or after timeout if that is sooner.
func (c *call) limit(parent context.Context, timeout time.Duration) (cancel context.CancelFunc) {
	if deadline, ok := parent.Deadline(); ok && time.Until(deadline) <= timeout {
		c.Context, cancel = context.WithCancel(parent) // It needs no timer of its own.
	} else {
		c.Context, cancel = context.WithTimeout(parent, timeout)
	}
	return cancel
}

// drawOnServer says which caller's share of the server's budgets and limits the call takes. Without security there is only one.
func (c *call) drawOnServer(caller int) {
	c.DrawOn(c.server.budgets, caller)
	if c.server.layer.Guard != nil {
		c.Claim.Limiter = c.server.limiter
	}
}

type callKey struct{}

// Value implements context.Context.
func (c *call) Value(key any) any {
	switch key.(type) {
	case callKey:
		return c
	case shardclient.WriteTimerKey:
		return &c.writes
	}
	return c.Call.Value(key)
}

// callOf returns nil if a handler has been called directly.
func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return c
}

// perform completes a call from its decoded request, and has the layer run its handler.
func perform[Request, Reply any](ctx context.Context, request Request, handle func(context.Context, Request) (Reply, error)) (reply Reply, err error) {
	c := callOf(ctx)
	if c.Op.OfUsers && c.server.layer.Guard == nil { // Nothing would enforce their rights.
		return reply, unsupported("%s, in a cluster without --security,", c.Op.Name)
	}
	if err := c.setTarget(request); err != nil {
		return reply, err
	}
	if err := checkConditions(ctx, c.Op); err != nil {
		return reply, err
	}
	if c.Op.Attributed() {
		c.Reasons, err = reasonsOf(ctx)
		if err != nil {
			return reply, err
		}
	}
	if c.Op.Action {
		c.dateAction()
	}
	err = c.server.layer.Run(ctx, func() string { return describeRequest(request) }, func(ctx context.Context) (err error) {
		reply, err = handle(ctx, request)
		return err
	})
	return reply, err
}

// setTarget notes what a request names. If it names no database, its metadata may.
func (c *call) setTarget(request any) error {
	c.Target = ops.Target{}
	if c.Op.OfUsers {
		request = nil
	}
	switch r := request.(type) {
	case interface{ GetCollectionName() string }:
		c.Collection = r.GetCollectionName()
	case *milvuspb.RenameCollectionRequest:
		c.Collection = r.OldName
	case *milvuspb.FlushRequest:
		c.Collection = cmp.Or(r.CollectionNames...)
	}
	if r, ok := request.(interface{ GetAlias() string }); ok {
		c.Alias = r.GetAlias()
	}
	if r, ok := request.(interface{ GetDbName() string }); ok {
		c.Database = r.GetDbName()
	}
	if c.Database == "" {
		c.Database = header(c, "dbname")
	}
	if c.Database == "" || c.Database == catalog.DefaultDatabase {
		return nil
	}
	return schema.CheckName("database", c.Database)
}

// receive reads a request of at most limit bytes. The body is valid until release. The call has been opened, and has passed
// a Transfer to Request.Await. Until this returns it may be evicted, by an Abort that must make any blocked read return.
//
// The length that a client announces is not charged, since it need never send it. The
// buffer grows only when the bytes that have arrived fill it, and it is what is charged.
func (c *call) receive(source io.Reader, limit int) (body []byte, err error) {
	c.Request.Expect(limit)
	for len(body) < limit && err == nil {
		if len(body) == cap(body) {
			body, err = c.enlarge(body, limit)
			continue
		}
		end := min(cap(body), len(body)+admission.PieceBytes)
		for len(body) < end && err == nil {
			var n int
			n, err = source.Read(body[len(body):end])
			body = body[:len(body)+n]
		}
		if err == nil && len(body) < limit {
			c.Request.Advance()
		} else if err != nil && err != io.EOF {
			err = invalid("the request was cut short: %v", err)
		}
	}
	if err := c.Request.Resume(); err != nil {
		return nil, err
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	return body, nil
}

// enlarge returns a copy of body with more capacity. The sizes are counted down from limit,
// so that the last step is not a small one that copies nearly everything.
func (c *call) enlarge(body []byte, limit int) ([]byte, error) {
	size := limit
	for size > admission.CallBytes && size/bufferGrowth > len(body) {
		size /= bufferGrowth
	}
	if err := c.ReserveBuffer(size); err != nil {
		return nil, err
	}
	if body == nil {
		c.pooled = mem.DefaultBufferPool().Get(size)
		return (*c.pooled)[:0:size], nil
	}
	return codec.Append(make([]byte, 0, size), body), nil
}

// release gives back the memory of the request and of its results.
func (c *call) release() {
	c.Release()
	if c.pooled != nil {
		mem.DefaultBufferPool().Put(c.pooled)
		c.pooled = nil
	}
}
