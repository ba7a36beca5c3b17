package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
)

// IsStoreFailure reports whether a query node failed a read for want of the object store.
func IsStoreFailure(err error) bool {
	return errors.Is(err, failure.VectorsUnreadable)
}

// ErrStoreTooSlow ends a read just before its deadline, so that the caller learns why.
var ErrStoreTooSlow = failure.Unavailable.Errorf("the object store is too slow for this call's timeout: a query node has had to wait for vectors from it")

// maxReplyTime is the most of its timeout that a read gives up, so that ErrStoreTooSlow reaches the caller in time.
const maxReplyTime = 500 * time.Millisecond

// StoreDeadline is a context that brings a read's deadline forward once the read has waited for the object store, and then ends
// with ErrStoreTooSlow as its cause. The read may be doing anything when its time runs out, as when the store has only just answered.
type StoreDeadline struct {
	task.Context
	at    time.Time // or zero
	timer atomic.Pointer[time.Timer]
}

type storeDeadlineKey struct{}

// WithStoreDeadline returns a new StoreDeadline. The caller must call stop.
func WithStoreDeadline(ctx context.Context) (_ context.Context, stop func()) {
	d := new(StoreDeadline)
	d.Begin(ctx)
	return d, d.Stop
}

// Begin derives d from the read's context. The caller must call Stop.
func (d *StoreDeadline) Begin(ctx context.Context) {
	d.Init(ctx, time.Time{})
	if deadline, ok := ctx.Deadline(); ok {
		d.at = deadline.Add(-min(time.Until(deadline)/10, maxReplyTime))
	}
}

// Stop ends the context.
func (d *StoreDeadline) Stop() {
	d.Cancel()
	if timer := d.timer.Load(); timer != nil {
		timer.Stop()
	}
}

// Value implements context.Context.
func (d *StoreDeadline) Value(key any) any {
	if key == (storeDeadlineKey{}) {
		return d
	}
	return d.Context.Value(key)
}

func noteReadAwaitsStore(ctx context.Context) {
	d, ok := ctx.Value(storeDeadlineKey{}).(*StoreDeadline)
	if !ok || d.at.IsZero() || d.timer.Load() != nil {
		return
	}
	d.Done() // so that it counts as expanded, since the timer refers to it
	timer := time.AfterFunc(time.Until(d.at), func() { d.CancelWith(ErrStoreTooSlow) })
	if !d.timer.CompareAndSwap(nil, timer) {
		timer.Stop()
	}
}
