package client

import (
	"context"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	// minStep is the least step of the wall clock that is noticed. A gateway takes less for variation in transit time.
	minStep = 10 * time.Millisecond
	// maxLag is how slow the clock may be without being corrected. Its writes then still live for longer than they are retried.
	maxLag = retryFor
)

// clock dates a client's calls. It is the wall clock, plus a correction if that has been shown to be wrong.
// A slow clock would make new calls look late, and new writes expired. The zero value is ready.
type clock struct {
	mu sync.Mutex // guards the fields below
	// last is the previous reading. Its monotonic part shows whether the wall clock has stepped since.
	last       time.Time
	correction time.Duration
}

// now returns the time with which to date a call.
func (c *Client) now(ctx context.Context) time.Time {
	k := c.clock
	k.mu.Lock()
	defer k.mu.Unlock()
	previous := k.last
	k.last = time.Now()
	step := k.last.Round(0).Sub(previous.Round(0)) - k.last.Sub(previous)
	if !previous.IsZero() && (step <= -minStep || step >= minStep && k.correction > 0) {
		lag, known := c.lagBehindGateway(ctx)
		k.correction = correctionAfter(step, k.correction, lag, known)
	}
	return time.Now().Add(k.correction)
}

// correctionAfter returns the correction that follows a step of the wall clock. The step may have spoilt that clock or put it right,
// so it is undone unless a gateway's clock, which the wall clock now trails by lag, agrees better with no correction.
func correctionAfter(step, correction, lag time.Duration, known bool) time.Duration {
	undoing := max(correction-step, 0)
	if known && lag < undoing/2 {
		return 0
	}
	return undoing
}

// lagBehindGateway returns how far the wall clock is behind the current gateway's, if that answers soon.
func (c *Client) lagBehindGateway(ctx context.Context) (lag time.Duration, known bool) {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	reply, err := milvuspb.NewMilvusServiceClient(c.gateways[c.current.Load()]).AllocTimestamp(ctx, &milvuspb.AllocTimestampRequest{})
	if err != nil || reply.Timestamp == 0 {
		return 0, false
	}
	return time.Until(hlc.Timestamp(reply.Timestamp).Time()), true
}

// checkClock corrects a clock that has been slow all along. A gateway's own may be wrong, so the collection's logs must agree.
func (c *Collection[K]) checkClock(ctx context.Context) {
	lag, _ := c.client.lagBehindGateway(ctx)
	if lag <= maxLag {
		return
	}
	result, err := c.Get(ctx, nil, Options{Level: Strong})
	if err != nil {
		return
	}
	lag = min(lag, time.Until(hlc.Timestamp(result.Snapshot).Time()))
	if k := c.client.clock; lag > maxLag {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.last, k.correction = time.Now(), lag
	}
}
