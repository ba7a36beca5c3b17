package query

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/sealed"
	"github.com/parcelbright/tidewater/internal/transport"
)

// A full queue refuses at once. A read that has waited longer than its queue's
// patience is refused unread, because its gateway has turned elsewhere by then.
const (
	quickQueuePerCore = 512
	quickPatience     = 500 * time.Millisecond
	slowQueue         = 512
	slowPatience      = 20 * time.Second
	// keptReplyBytes is the most that a worker holds on to after a large reply.
	keptReplyBytes = 1 << 20
	// yieldEvery is how long a worker may keep its core while reads wait. Go would leave it
	// there for 10 or 20 ms, with its replies unsent, and gateways would take the node for stopped.
	yieldEvery = time.Millisecond
)

// reads answers ReadSealed. Every read goes to a quick worker, one for each core, in
// a single hand-off. Those that prove long move on to fewer, patient workers, so
// that scans and exact searches cannot starve the rest.
type reads struct {
	follower    func(catalog.ID) *follower
	metrics     *metrics
	quick, slow chan task
}

type task struct {
	request transport.Request
	arrived time.Time
	view    *servedView // pinned by the quick worker, so that it outlasts the slow queue
}

func newReads(follower func(catalog.ID) *follower, m *metrics) *reads {
	return &reads{follower, m, make(chan task, quickQueuePerCore*runtime.GOMAXPROCS(0)), make(chan task, slowQueue)}
}

func (r *reads) accept(request transport.Request) {
	r.enqueue(r.quick, task{request: request, arrived: time.Now()})
}

func (r *reads) enqueue(queue chan task, t task) {
	select {
	case queue <- t:
	default:
		r.fail(t, failure.Overloaded.Errorf("%d reads are already waiting on this query node", cap(queue)))
	}
}

func (r *reads) fail(t task, err error) {
	if t.view != nil {
		t.view.unpin()
	}
	r.metrics.refused.WithLabelValues(failure.CodeOf(err).Error()).Inc()
	t.request.Fail(err)
}

func (r *reads) run(ctx context.Context) {
	var group sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for range cores {
		w := &worker{reads: r, queue: r.quick, patience: quickPatience, meter: r.metrics.meter("quick")}
		group.Go(func() { w.run(ctx) })
	}
	for range max(1, cores/2) {
		w := &worker{reads: r, queue: r.slow, patience: slowPatience, meter: r.metrics.meter("slow")}
		w.reader.Patient = true
		group.Go(func() { w.run(ctx) })
	}
	group.Wait()
	for len(r.slow) > 0 {
		r.fail(<-r.slow, errStopping)
	}
}

var errStopping = failure.Unavailable.Errorf("the query node is stopping")

// worker owns the memory that one read at a time needs.
type worker struct {
	*reads
	queue    chan task
	patience time.Duration
	meter    meter
	reader   sealed.Reader
	message  protocol.ReadSealed
	reply    codec.Writer
}

func (w *worker) run(ctx context.Context) {
	yielded := time.Now()
	for {
		select {
		case t := <-w.queue:
			w.serve(ctx, t)
			if len(w.queue) == 0 {
				yielded = time.Now()
			} else if time.Since(yielded) > yieldEvery {
				runtime.Gosched()
				yielded = time.Now()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (w *worker) serve(ctx context.Context, t task) {
	start := time.Now()
	switch err := w.answer(ctx, &t, start); {
	case err == nil:
		t.view.unpin()
		t.request.Reply(w.reply.Buf)
		w.meter.observe(start.Sub(t.arrived), time.Since(start), w.reader.Fetches())
	case errors.Is(err, sealed.ErrSlow):
		w.enqueue(w.slow, t)
	case ctx.Err() != nil:
		w.fail(t, errStopping)
	default:
		w.fail(t, err)
	}
	if w.reply.Buf = w.reply.Buf[:0]; cap(w.reply.Buf) > keptReplyBytes {
		w.reply.Buf = nil
	}
}

// answer pins t's view, and encodes the result in w.reply.
func (w *worker) answer(ctx context.Context, t *task, now time.Time) error {
	if waited := now.Sub(t.arrived); waited > w.patience {
		return failure.Overloaded.Errorf("the read waited %v on this query node", waited.Round(time.Millisecond))
	}
	m := &w.message
	if err := codec.Unmarshal(t.request.Body, m); err != nil {
		return failure.Invalid.Errorf("reading sealed rows: %w", err)
	}
	f := w.follower(m.Collection)
	if t.view == nil {
		var err error
		if t.view, err = f.pin(m.Stamp); err != nil {
			return err
		}
		if m.Room == read.MaxBytes { // Long replies go one at a time, and the call may want many more.
			f.views.extend(t.view, now)
		}
		if err := failpoint.Hit("query/read"); err != nil {
			return failure.Unavailable.Errorf("%w", err)
		}
	}
	result, err := w.reader.Read(ctx, t.view.Snapshot, m)
	if err != nil {
		f.noteFailure(err)
		return err
	}
	if size := result.Size(); size > read.MaxBytes {
		return read.ErrTooLarge
	} else if m.Room > 0 && size > m.Room {
		return failure.TooLarge.Errorf("a reply of %d bytes needs a lane to itself", size)
	}
	result.Encode(&w.reply)
	return nil
}
