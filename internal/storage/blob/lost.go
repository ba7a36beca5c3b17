package blob

import (
	"context"
	"errors"
	"sync/atomic"
)

// IsLost reports whether a read has shown that its object is missing or damaged. Only then may a reader carry on without the
// object, or offer to. Any other error says nothing about the data, and must fail the reader.
//
// That includes ErrUnreadable, which a passing fault can cause. It is reason enough to use another copy, and never to do without one.
func IsLost(err error) bool {
	return errors.Is(err, ErrNotFound) && !errors.Is(err, errNoBucket) || errors.Is(err, ErrShort) || errors.Is(err, ErrDamaged)
}

type failedReadKey struct{}

// WatchReads is for a caller that excuses an operation's failure, unless the store is to blame, and cannot tell that from the error.
// failed returns the error of any read or listing in watched that a Patient store has given up, or nil.
func WatchReads(ctx context.Context) (watched context.Context, failed func() error) {
	var last atomic.Pointer[error]
	return context.WithValue(ctx, failedReadKey{}, &last), func() error {
		if err := last.Load(); err != nil {
			return *err
		}
		return nil
	}
}

// noteRead tells WatchReads how a read has ended, and returns err.
func noteRead(ctx context.Context, err error) error {
	if err == nil || IsLost(err) || errors.Is(err, context.Canceled) {
		return err
	}
	if last, ok := ctx.Value(failedReadKey{}).(*atomic.Pointer[error]); ok {
		last.Store(new(err))
	}
	return err
}
