package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/admission"
	"github.com/parcelbright/tidewater/internal/cpu"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/sealed"
)

// runTimeout ends a read whose gateway has neither cancelled it nor disconnected.
const runTimeout = 10 * time.Minute

// errBecameLong stops a slow read that has run too long, if no long slot is free.
var errBecameLong = errors.New("the read must wait for a long slot")

// slowReads runs the reads that are too long for a quick worker, each on a goroutine of its own.
type slowReads struct {
	queues   admission.SlowQueues
	running  sync.WaitGroup
	stopping atomic.Bool
	workers  sync.Pool // of *worker, for their memory
}

// Problems reports the classes of reads that have a standing queue, and failures to read vectors.
func (s *Server) Problems() []protocol.Problem {
	return append(s.reads.queues.Problems(), s.storeProblems()...)
}

// serveSlowly answers a read that a quick worker has passed on. It ends as soon as
// the gateway cancels the read, whether that is waiting or running.
func (r *reads) serveSlowly(t task, c *admission.Queue) {
	ctx, stop := t.request.Context()
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	err := r.attempt(ctx, &t, c)
	if errors.Is(err, errBecameLong) {
		err = r.attempt(ctx, &t, r.queues.LongFor(c))
	}
	if errors.Is(err, context.Canceled) {
		err = errCancelled
	}
	if err != nil {
		r.fail(t, err)
	}
}

// attempt runs a read in a class, and replies unless it fails.
func (r *reads) attempt(ctx context.Context, t *task, c *admission.Queue) error {
	if err := c.Acquire(ctx, len(t.request.Body)); err != nil {
		return err
	}
	if c == r.queues.Heavy {
		c = r.queues.Slow
		err := c.Acquire(ctx, len(t.request.Body))
		r.queues.Heavy.Release()
		if err != nil {
			return err
		}
	}
	defer func() { c.Release() }()
	if r.stopping.Load() {
		return errStopping
	}
	w, _ := r.workers.Get().(*worker)
	if w == nil {
		w = &worker{reads: r, reader: sealed.Reader{Patient: true}}
	}
	defer r.workers.Put(w)
	defer w.reset()

	start, long := time.Now(), r.queues.LongFor(c)
	w.reader.Interrupt = func() error {
		switch {
		case r.stopping.Load():
			return errStopping
		case c == long || time.Since(start) < admission.LongAfter:
			return nil
		case !long.TryAcquire():
			// The read gives up its work so far, so that it holds no memory while it waits.
			return errBecameLong
		}
		c.Release()
		c = long
		return nil
	}
	err := cpu.Run(cpu.LongRead, func() error { return w.answer(ctx, t, start) })
	if err != nil {
		return err
	}
	w.send(t, r.metrics.meter(c.Name()), start)
	return nil
}
