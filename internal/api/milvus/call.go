package milvus

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
)

const (
	// maxCallTime is the deadline of a call whose client gives none, or a later one.
	maxCallTime = 10 * time.Minute
	// bufferGrowth is how many times longer a request's buffer is made when it fills.
	bufferGrowth = 4
)

// call is one gRPC or REST call's context, and its account with the budgets. Handlers
// reach it with callOf.
//
// A nil *call has no limits, so that a handler can be called directly.
type call struct {
	context.Context
	cancel  context.CancelFunc
	budgets *admission.Budgets
	batched bool      // it is being prepared by a worker that other searches need
	opened  time.Time // when its headers had arrived
	read    readNote

	request admission.Hold // for the request, and what is decoded or built from it
	charged int64          // to request, before any cap that the budget applies
	result  admission.Hold // for the rows of a read
	names   int64          // bytes of the request's field names that the reply will repeat
	pooled  *[]byte        // the request's first buffer, or nil
}

// setCaller says which token the call is charged to. It comes before any charge.
func (c *call) setCaller(number int) { c.request.Caller, c.result.Caller = number, number }

// init gives c a context that ends with parent, or after timeout if that is sooner.
func (c *call) init(parent context.Context, timeout time.Duration, b *admission.Budgets) {
	if deadline, ok := parent.Deadline(); ok && time.Until(deadline) <= timeout {
		c.Context, c.cancel = context.WithCancel(parent) // It needs no timer of its own.
	} else {
		c.Context, c.cancel = context.WithTimeout(parent, timeout)
	}
	c.drawOn(b)
}

// drawOn gives c its budgets.
func (c *call) drawOn(b *admission.Budgets) {
	c.budgets = b
	c.result.Use(&b.Results)
}

type callKey struct{}

// Value implements context.Context.
func (c *call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Context.Value(key)
}

func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return c
}

// admit charges the call to a budget. The caller then passes a Transfer to c.request.Await. Until receive
// returns, the call may be evicted, by a call of its Abort that must make any blocked read of the request return.
func (c *call) admit(b *admission.Budget) error {
	c.request.Use(b)
	return c.request.Grow(admission.CallBytes)
}

// receive reads a request of at most limit bytes. The body is valid until release.
//
// The length that a client announces is not charged, since it need never send it. The
// buffer grows only when the bytes that have arrived fill it, and it is what is charged.
func (c *call) receive(source io.Reader, limit int) (body []byte, err error) {
	c.request.Expect(limit)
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
			c.request.Advance()
		} else if err != nil && err != io.EOF {
			err = invalid("the request was cut short: %v", err)
		}
	}
	if err := c.request.Resume(); err != nil {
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
	c.charged = admission.CallBytes + int64(size)
	if err := c.request.Grow(c.charged); err != nil {
		return nil, err
	}
	if body == nil {
		c.pooled = mem.DefaultBufferPool().Get(size)
		return (*c.pooled)[:0:size], nil
	}
	return codec.Append(make([]byte, 0, size), body), nil
}

// reserve charges the call for more memory that its request is about to take. It also
// fails if the caller has left, so that a long parse ends early.
func (c *call) reserve(bytes int64) error {
	if c == nil {
		return nil
	}
	if c.Err() != nil {
		return errEndedInParsing(c)
	}
	c.charged = max(c.charged, admission.CallBytes) + bytes
	return c.request.Grow(c.charged)
}

func errEndedInParsing(ctx context.Context) error {
	return failure.Unavailable.Errorf("the call ended before it had been parsed: %v", ctx.Err())
}

// reserveScratch charges the call, beside its request, for memory that one of its steps takes and
// the next reuses. It is safe for concurrent use.
func (c *call) reserveScratch(bytes int64) error {
	if c == nil {
		return nil
	}
	return c.request.Grow(c.charged + bytes)
}

// checkpoint returns a function that takes the call's account back to this point, so that a
// request which is parsed again uses the memory that it has, and is not charged for it twice.
func (c *call) checkpoint() (restore func()) {
	if c == nil {
		return func() {}
	}
	charged := c.charged
	return func() { c.charged = charged }
}

// moveTo charges the call to another budget, and frees its place in the one that it had.
func (c *call) moveTo(b *admission.Budget) error {
	if c == nil || c.request.Budget() == b {
		return nil
	}
	c.request.Use(b)
	c.charged = max(c.charged, admission.ScanBytes)
	return c.request.Grow(c.charged)
}

// reserveResult charges the call for total bytes of results. It is safe for concurrent use.
func (c *call) reserveResult(total int64) error {
	if c == nil || c.names+total <= admission.CallBytes {
		return nil
	}
	return c.result.Grow(c.names + total)
}

// reserveNames charges the call's results for the names of its output fields, before any row is read.
func (c *call) reserveNames(names []string) error {
	if c == nil {
		return nil
	}
	c.names = 0
	for _, name := range names {
		c.names += int64(len(name))
	}
	return c.reserveResult(0)
}

// release gives back the memory of the request and of its results.
func (c *call) release() {
	c.request.Release()
	if c.result.Bytes() > 0 { // Nobody else changes it, since it is never evicted.
		c.result.Release()
	}
	if c.pooled != nil {
		mem.DefaultBufferPool().Put(c.pooled)
		c.pooled = nil
	}
}
