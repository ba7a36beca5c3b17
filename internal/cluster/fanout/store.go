package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// IsStoreFailure reports whether a query node failed a read for want of the object store.
func IsStoreFailure(err error) bool {
	return errors.Is(err, failure.VectorsUnreadable)
}

// ErrStoreTooSlow ends a read just before its deadline, so that the caller learns why.
var ErrStoreTooSlow = failure.Unavailable.Errorf("the object store is too slow for this call's timeout: a query node has had to wait for vectors from it")

// maxReplyTime is the most of its timeout that a read gives up, so that ErrStoreTooSlow reaches the caller in time.
const maxReplyTime = 500 * time.Millisecond

// storeDeadline brings a read's deadline forward once the read has waited for the object store. The read may
// be doing anything when its time runs out, as when the store has only just answered.
type storeDeadline struct {
	at     time.Time
	cancel context.CancelCauseFunc
	timer  atomic.Pointer[time.Timer]
}

type storeDeadlineKey struct{}

// WithStoreDeadline returns a context that ends, with ErrStoreTooSlow as its cause, shortly before
// ctx's deadline, if noteReadAwaitsStore has been called with it. The caller must call stop.
func WithStoreDeadline(ctx context.Context) (_ context.Context, stop func()) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return ctx, func() {}
	}
	d := &storeDeadline{at: deadline.Add(-min(time.Until(deadline)/10, maxReplyTime))}
	ctx, d.cancel = context.WithCancelCause(ctx)
	return context.WithValue(ctx, storeDeadlineKey{}, d), func() {
		d.cancel(nil)
		if timer := d.timer.Load(); timer != nil {
			timer.Stop()
		}
	}
}

func noteReadAwaitsStore(ctx context.Context) {
	d, ok := ctx.Value(storeDeadlineKey{}).(*storeDeadline)
	if !ok || d.timer.Load() != nil {
		return
	}
	timer := time.AfterFunc(time.Until(d.at), func() { d.cancel(ErrStoreTooSlow) })
	if !d.timer.CompareAndSwap(nil, timer) {
		timer.Stop()
	}
}
