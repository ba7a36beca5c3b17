package shardclient

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Writes, snapshots, replication streams and replies reach the Machine through a mailbox, and never queue for its lock. On a node
// that is short of processor time, thousands of writes would form a convoy there. Each piece of a stream would join its end,
// and stop its whole connection meanwhile. So whoever finds the Machine free runs all the events that
// are waiting, as in flat combining. See journal/cluster/follower-mailbox.md.

// event is something for the Machine to do, at an elapsed time.
type event = func(*Machine, time.Duration)

// maxBatches is how many batches a goroutine runs before it goes back to its own work.
const maxBatches = 4

// mailbox holds the events that wait for the Machine. The calls in progress and the replication streams' windows bound their number.
type mailbox struct {
	mu       sync.Mutex // guards the fields below
	events   []event    // oldest first
	spare    []event    // the memory of an earlier batch
	draining bool       // some goroutine is running a batch
}

// post has the Machine run an event after those posted earlier, perhaps on another goroutine after post has returned.
func (f *Follower) post(e event) {
	f.mailbox.mu.Lock()
	f.mailbox.events = append(f.mailbox.events, e)
	f.mailbox.mu.Unlock()
	f.drain()
}

// drain runs the events that are waiting, unless another goroutine is doing so.
func (f *Follower) drain() {
	box := &f.mailbox
	box.mu.Lock()
	defer box.mu.Unlock()
	for batches := 0; !box.draining && len(box.events) > 0; batches++ {
		if batches == maxBatches {
			go f.drain() // unless the next to post gets there first
			return
		}
		batch := box.events
		box.events, box.draining = box.spare, true
		box.mu.Unlock()
		f.do(func(m *Machine, now time.Duration) {
			for _, e := range batch {
				e(m, now)
			}
		})
		clear(batch)
		box.mu.Lock()
		box.spare, box.draining = batch[:0], false
	}
}

// callStarter starts a Call that ends by calling done.
type callStarter func(m *Machine, now time.Duration, done func(hlc.Timestamp, error)) *Call

var errMachineBroken = failure.Unknown.Errorf("a bug stopped this gateway from following the collection's logs")

// await starts a call, and waits for it to end. It returns what describe then makes of it, which runs
// inside the Machine and must not change it. It fails only if the Machine has panicked.
func await[Result any](ctx context.Context, f *Follower, start callStarter, describe func(*Machine, *Call, error) Result) (result Result, _ error) {
	ended := make(chan struct{})
	var call *Call // like the next two, only the Machine's events use it
	var callErr error
	var callEnded bool
	f.post(func(m *Machine, now time.Duration) {
		conclude := func() {
			if callEnded && call != nil { // A call may end before start returns it.
				result = describe(m, call, callErr)
				close(ended)
			}
		}
		call = start(m, now, func(_ hlc.Timestamp, err error) {
			callEnded, callErr = true, err
			conclude()
		})
		conclude()
	})
	for cancelled := ctx.Done(); ; cancelled = nil {
		select {
		case <-ended:
			return result, nil
		case <-f.broken:
			return *new(Result), errMachineBroken
		case <-cancelled:
			f.post(func(*Machine, time.Duration) { call.Abandon(failure.Unavailable.Errorf("%w", ctx.Err())) })
		}
	}
}
