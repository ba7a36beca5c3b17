package milvus

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/parcelbright/tidewater/internal/failure"
)

const (
	// callBytes is what a call is charged on top of its request, for its stack and
	// its stream. It bounds the number of small calls: about 16,000 reads.
	callBytes = 16 << 10
	// scanBytes is the least that a scan or a delete by filter is charged. It bounds
	// their number to about a thousand, more than the query nodes will queue.
	scanBytes = 256 << 10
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
	budgets *budgets

	request hold    // for the request, and what is decoded or built from it
	charged int64   // to request, before any cap that the budget applies
	result  hold    // for the rows of a read
	pooled  *[]byte // the request's first buffer, or nil
}

// init gives c a context that ends with parent, or after timeout if that is sooner.
func (c *call) init(parent context.Context, timeout time.Duration, b *budgets) {
	if deadline, ok := parent.Deadline(); ok && time.Until(deadline) <= timeout {
		c.Context, c.cancel = context.WithCancel(parent) // It needs no timer of its own.
	} else {
		c.Context, c.cancel = context.WithTimeout(parent, timeout)
	}
	c.budgets, c.result.budget = b, &b.results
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

// admit charges the call to a budget. Until receive returns, the call may be evicted, by
// a call of t.abort that must make any blocked read of the request return.
func (c *call) admit(b *budget, t transfer) error {
	c.request.budget = b
	err := c.request.grow(callBytes)
	if err == nil {
		c.request.await(t)
	}
	return err
}

// receive reads a request of at most limit bytes. The body is valid until release.
//
// The length that a client announces is not charged, since it need never send it. The
// buffer grows only when the bytes that have arrived fill it, and it is what is charged.
func (c *call) receive(source io.Reader, limit int) (body []byte, err error) {
	c.request.bulky = limit > bulkyRequest
	for len(body) < limit && err == nil {
		if len(body) == cap(body) {
			body, err = c.enlarge(body, limit)
			continue
		}
		end := min(cap(body), len(body)+pieceBytes)
		for len(body) < end && err == nil {
			var n int
			n, err = source.Read(body[len(body):end])
			body = body[:len(body)+n]
		}
		if err == nil && len(body) < limit {
			c.request.advance()
		} else if err != nil && err != io.EOF {
			err = invalid("the request was cut short: %v", err)
		}
	}
	if err := c.request.resume(); err != nil {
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
	for size > callBytes && size/bufferGrowth > len(body) {
		size /= bufferGrowth
	}
	c.charged = callBytes + int64(size)
	if err := c.request.grow(c.charged); err != nil {
		return nil, err
	}
	if body == nil {
		c.pooled = mem.DefaultBufferPool().Get(size)
		return (*c.pooled)[:0:size], nil
	}
	return append(make([]byte, 0, size), body...), nil
}

// reserve charges the call for more memory that its request is about to take. It also
// fails if the caller has left, so that a long parse ends early.
func (c *call) reserve(bytes int64) error {
	if c == nil {
		return nil
	}
	if err := c.Err(); err != nil {
		return failure.Unavailable.Errorf("the call ended before it had been parsed: %v", err)
	}
	c.charged = max(c.charged, callBytes) + bytes
	return c.request.grow(c.charged)
}

// moveTo charges the call to another budget, and frees its place in the one that it had.
func (c *call) moveTo(b *budget) error {
	if c == nil || c.request.budget == b {
		return nil
	}
	c.request.release()
	c.request.budget, c.charged = b, max(c.charged, scanBytes)
	return c.request.grow(c.charged)
}

// reserveResult charges the call for total bytes of results. It is safe for concurrent use.
func (c *call) reserveResult(total int64) error {
	if c == nil || total <= callBytes {
		return nil
	}
	return c.result.grow(total)
}

// release gives back the memory of the request and of its results.
func (c *call) release() {
	if c.request.budget != nil {
		c.request.release()
	}
	if c.result.bytes > 0 { // Nobody else changes it, since it is never evicted.
		c.result.release()
	}
	if c.pooled != nil {
		mem.DefaultBufferPool().Put(c.pooled)
		c.pooled = nil
	}
}

// holdReply charges a reply of some size until its client has read it.
func (b *budgets) holdReply(h *hold, size int, stranger bool, t transfer) {
	switch {
	case stranger:
		h.budget = &b.strangers
	case size > callBytes:
		h.budget = &b.results
	default:
		h.budget = &b.replies
	}
	h.reply = true
	h.force(int64(max(size, callBytes)))
	h.await(t)
}
