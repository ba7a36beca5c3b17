package blob

import (
	"context"
	"sync"
	"time"
)

// Each check of a remote store's ID is a round trip, and a plain put waits for two. These are the ways in which a
// caller can wait for fewer. A folder's checks cost microseconds, so it gets them all. See journal/handoff/trips-to-the-store.md.
const (
	// provisionalTrust is how old the last check may be when a provisional put goes without
	// its own. Nodes poll the catalog every 1.5 s, and each poll ends with a check.
	provisionalTrust = 4 * time.Second
	// sharedTrust is how long a shared check stands. It is what a single endpoint is trusted for.
	sharedTrust = identifyEvery
)

type provisionalKey struct{}

// Provisional marks the puts of files whose names are never used twice, and on which nothing will depend until
// they have been found in the cluster's store, as a view's new files are when it is published. Such a put may be
// acknowledged by a store that has just been exchanged, where it leaves an orphan and changes nothing else.
func Provisional(ctx context.Context) context.Context {
	return context.WithValue(ctx, provisionalKey{}, true)
}

func isProvisional(ctx context.Context) bool { return ctx.Value(provisionalKey{}) != nil }

type sharedCheckKey struct{}

// sharedCheck is the one check that comes before all the puts of an operation.
type sharedCheck struct {
	begin sync.Once
	done  chan struct{} // closed once the fields below are set
	err   error
	ended time.Time
}

// SharingCheck has the puts of one brief operation on one store share the check that comes before them. That check
// begins with the operation's first put or ranged read, and takes no time beside a read. Each put is still checked afterwards.
func SharingCheck(ctx context.Context) context.Context {
	if ctx.Value(sharedCheckKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, sharedCheckKey{}, &sharedCheck{done: make(chan struct{})})
}

// beginSharedCheck starts the operation's check unless that has been done. It returns nil if the operation has none.
func (b *Bound) beginSharedCheck(ctx context.Context) *sharedCheck {
	shared, _ := ctx.Value(sharedCheckKey{}).(*sharedCheck)
	if shared == nil || !b.remote {
		return nil
	}
	shared.begin.Do(func() {
		go func() {
			shared.err = b.Check(ctx)
			shared.ended = time.Now()
			close(shared.done)
		}()
	})
	return shared
}

// checkBeforePut fails unless the store is the cluster's, as far as the put needs to know.
func (b *Bound) checkBeforePut(ctx context.Context) error {
	if passed := b.passed.Load(); b.remote && isProvisional(ctx) && passed != nil && time.Since(*passed) < provisionalTrust {
		return b.recheck(ctx)
	}
	if shared := b.beginSharedCheck(ctx); shared != nil {
		select {
		case <-shared.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		// A failure may be only that of the request which began the check, so it is not passed on.
		if shared.err == nil && time.Since(shared.ended) < sharedTrust {
			return b.recheck(ctx)
		}
	}
	return b.Check(ctx)
}
