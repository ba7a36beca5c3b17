package query

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// A quick worker does not even decode a request of over quickRequestBytes. A filter
	// that lists a million values would take it tens of milliseconds.
	quickRequestBytes = 64 << 10
	// keptReplyBytes is the most that a worker holds on to after a large reply.
	keptReplyBytes = 1 << 20
)

// reads answers ReadSealed. Every read goes to a quick worker, one for each core, in
// a single hand-off. Those that prove long move on to slowReads, so that scans, exact
// searches and costly filters cannot starve the rest.
type reads struct {
	panics   *panics.Monitor
	net      *transport.Network
	allows   func(compat.Version) bool
	follower func(catalog.ID) *follower
	metrics  *metrics
	host     *sealed.Host
	quick    chan task
	slowReads
}

type task struct {
	request transport.Request
	arrived time.Time
	view    *servedView // pinned by the quick worker, so that it outlasts the slow queue
}

func newReads(follower func(catalog.ID) *follower, host *sealed.Host, m *metrics) *reads {
	r := &reads{follower: follower, host: host, metrics: m, quick: make(chan task, admission.InboxSize())}
	r.queues = admission.NewSlowQueues()
	return r
}

func (r *reads) accept(request transport.Request) {
	t := task{request: request, arrived: time.Now()}
	select {
	case r.quick <- t:
	default:
		r.fail(t, admission.ErrInboxFull)
	}
}

func (r *reads) fail(t task, err error) {
	if t.view != nil {
		t.view.unpin()
	}
	reason := failure.CodeOf(err).Error()
	if err == errCancelled {
		reason = "cancelled"
	}
	r.metrics.refused.WithLabelValues(reason).Inc()
	t.request.Fail(err)
}

func (r *reads) run(ctx context.Context) {
	var group sync.WaitGroup
	for range cpu.Cores() {
		group.Go(func() { (&worker{reads: r}).run(ctx) })
	}
	group.Wait()
	r.stopping.Store(true)
	r.running.Wait()
}

var (
	errStopping  = failure.Unavailable.Errorf("the query node is stopping")
	errCancelled = failure.Unavailable.Errorf("the gateway cancelled the read")
)

// worker owns the memory that one read at a time needs.
type worker struct {
	*reads
	reader  sealed.Reader
	message protocol.ReadSealed
	reply   codec.Writer
}

// run serves the quick queue. While reads are waiting the worker never blocks, so it must give way
// to the log and the links. Otherwise its own replies would stay unsent for 10 ms or more.
func (w *worker) run(ctx context.Context) {
	var slice cpu.TimeSlice
	meter := w.metrics.meter("quick")
	for {
		idle := len(w.quick) == 0
		if !idle {
			slice.YieldIfOver()
		}
		select {
		case t := <-w.quick:
			if idle {
				slice.Start()
			}
			w.serve(ctx, t, meter)
		case <-ctx.Done():
			return
		}
	}
}

func (w *worker) serve(ctx context.Context, t task, m meter) {
	start := time.Now()
	if err := admission.CheckInboxWait(start.Sub(t.arrived)); err != nil {
		w.host.NoteSearch(start.Sub(t.arrived))
		w.fail(t, err)
		return
	}
	if t.request.Cancelled() {
		w.fail(t, errCancelled)
		return
	}
	if len(t.request.Body) > quickRequestBytes {
		w.passOn(t, w.queues.Heavy)
		return
	}
	defer w.reset()
	switch err := w.answer(ctx, &t, start); {
	case err == nil:
		w.send(&t, m, start)
		w.host.NoteSearch(time.Since(t.arrived))
	case errors.Is(err, sealed.ErrNeedsStore):
		w.passOn(t, w.queues.Store)
	case errors.Is(err, sealed.ErrSlow):
		w.passOn(t, w.queues.First(&w.message.Request))
	case ctx.Err() != nil:
		w.fail(t, errStopping)
	default:
		w.fail(t, err)
	}
}

func (w *worker) passOn(t task, c *admission.Queue) {
	w.running.Go(func() { w.serveSlowly(t, c) })
}

// send replies with what answer has encoded.
func (w *worker) send(t *task, m meter, start time.Time) {
	t.view.unpin()
	spent := protocol.Spent{Queued: start.Sub(t.arrived), Working: time.Since(start)}
	if w.allows(compat.Retained) {
		spent.Append(&w.reply)
	}
	t.request.Reply(w.reply.Buf)
	m.observe(spent.Queued, spent.Working, w.reader.Fetches())
	if n := w.reader.StoreFetches(); n > 0 {
		w.metrics.storeFetches.Add(float64(n))
	}
}

// reset lets go of a large filter or reply.
func (w *worker) reset() {
	w.message.Request.Filter, w.reply.Buf = nil, w.reply.Buf[:0]
	if cap(w.reply.Buf) > keptReplyBytes {
		w.reply.Buf = nil
	}
}

// answer pins t's view, and encodes the result in w.reply.
func (w *worker) answer(ctx context.Context, t *task, now time.Time) (err error) {
	m := &w.message
	if err := codec.UnmarshalInPlace(t.request.Body, m); err != nil {
		return failure.Invalid.Errorf("reading sealed rows: %w", err)
	}
	f := w.follower(m.Collection)
	defer w.recoverPanic(f, &err)
	if t.view == nil {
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
	if f != nil {
		failpoint.Panic("query/read", f.name)
	}
	w.reader.Deadline = time.Time{}
	if m.Timeout != 0 {
		w.reader.Deadline = t.arrived.Add(m.Timeout)
	}
	result, err := w.reader.Read(ctx, t.view.Snapshot, m)
	if err != nil {
		f.noteFailure(err)
		return err
	}
	size := result.Size()
	if size > read.MaxBytes {
		return read.ErrTooLarge
	} else if m.Room > 0 && size > m.Room {
		return failure.TooLarge.Errorf("a reply of %d bytes needs a lane to itself", size)
	}
	w.reply.Buf = codec.Grow(w.reply.Buf, int(size))
	result.Encode(&w.reply)
	return nil
}

// recoverPanic fails a read that has panicked. What it was reading is immutable, so only the
// worker's own memory must be discarded. It must be deferred directly.
func (w *worker) recoverPanic(f *follower, err *error) {
	recovered := recover()
	if recovered == nil {
		return
	}
	collection := ""
	if f != nil {
		collection = f.name
	}
	*err = w.panics.Report(collection, "a read", recovered)
	w.reader = sealed.Reader{Patient: w.reader.Patient}
}
