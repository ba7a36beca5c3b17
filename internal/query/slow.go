package query

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/parcelbright/tidewater/internal/cpu"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/sealed"
)

const (
	// A slow read that has run for longAfter becomes a long one.
	longAfter = 200 * time.Millisecond
	// Each class of reads has a queue with these bounds, and refuses a read at once
	// when it is full.
	queueReads = 512
	queueBytes = 128 << 20
	// queueTimeout is how long a read may wait in a queue before it is refused.
	queueTimeout = 20 * time.Second
	// runTimeout ends a read whose gateway has neither cancelled it nor disconnected.
	runTimeout = 10 * time.Minute
	// A class is reported as a problem once its reads have waited for backedUpAfter.
	backedUpAfter = 5 * time.Second
)

// errBecameLong stops a slow read that has run too long, if no long slot is free.
var errBecameLong = errors.New("the read must wait for a long slot")

// class limits how many reads of one kind run at once. The others wait in order of arrival.
type class struct {
	name  string
	slots *semaphore.Weighted

	mu      sync.Mutex // guards the fields below
	waiting map[*task]time.Time
	bytes   int // of the waiting requests
}

func newClass(name string) *class {
	slots := semaphore.NewWeighted(int64(max(1, cpu.Cores()/2)))
	return &class{name: name, slots: slots, waiting: map[*task]time.Time{}}
}

// acquire waits for a slot, which the caller must release.
func (c *class) acquire(ctx context.Context, t *task) error {
	if err := c.join(t); err != nil {
		return err
	}
	defer c.leave(t)
	waitCtx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	err := c.slots.Acquire(waitCtx, 1)
	if err != nil && ctx.Err() == nil {
		return failure.Overloaded.Errorf("the read waited %v behind other %s reads on this query node", queueTimeout, c.name)
	}
	return err
}

func (c *class) join(t *task) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) >= queueReads || c.bytes >= queueBytes {
		return failure.Overloaded.Errorf("%d %s reads are already waiting on this query node", len(c.waiting), c.name)
	}
	c.waiting[t] = time.Now()
	c.bytes += len(t.request.Body)
	return nil
}

func (c *class) leave(t *task) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, t)
	c.bytes -= len(t.request.Body)
}

// backlog returns how many reads are waiting, and the longest wait among them.
func (c *class) backlog() (reads int, longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, since := range c.waiting {
		longest = max(longest, time.Since(since))
	}
	return len(c.waiting), longest
}

// slowReads runs the reads that are too long for a quick worker, each on a goroutine of
// its own. They begin in the slow class and move to the long class after longAfter. So
// however many long reads there are, a scan or an exact search of modest size has slots
// that they cannot take.
type slowReads struct {
	slow, long *class
	// These take their places for approximate searches, such as the first on a field that has no
	// index yet, so that those never queue behind exact searches and scans.
	search, longSearch *class
	// heavy is for batches, complex filters and large requests. It does not run them, but
	// lets a few at a time into slow's queue, so that hundreds cannot delay a plain read.
	heavy    *class
	running  sync.WaitGroup
	stopping atomic.Bool
	workers  sync.Pool // of *worker, for their memory
}

// classOf returns the class in which a slow read begins. A filter that is costly for each
// row goes straight to the long class, but a long list of keys is soon looked up.
func (s *slowReads) classOf(q *read.Request) *class {
	_, _, onlyKeys := q.Filter.Keys()
	switch {
	case q.Filter.Costly() && !onlyKeys:
		return s.long
	case q.Filter.Complex() || q.Batch:
		return s.heavy
	case q.Mode == read.Nearest:
		return s.search
	}
	return s.slow
}

// longClass returns the class to which a read that began in c moves after longAfter.
func (s *slowReads) longClass(c *class) *class {
	if c == s.search || c == s.longSearch {
		return s.longSearch
	}
	return s.long
}

func (s *slowReads) classes() []*class {
	return []*class{s.search, s.longSearch, s.slow, s.heavy, s.long}
}

func (s *slowReads) register(metrics prometheus.Registerer) {
	for _, c := range s.classes() {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tidewater_query_longest_wait_seconds", Help: "How long the oldest read in a queue has waited.",
			ConstLabels: prometheus.Labels{"queue": c.name},
		}, func() float64 {
			_, longest := c.backlog()
			return longest.Seconds()
		})
	}
}

// Problems reports the classes of reads that have a standing queue.
func (s *Server) Problems() []protocol.Problem {
	var problems []protocol.Problem
	for _, c := range s.reads.classes() {
		if reads, longest := c.backlog(); longest > backedUpAfter {
			problems = append(problems, protocol.Problem{
				Kind:   "reads_backed_up",
				Detail: fmt.Sprintf("%d %s reads (scans, exact searches or costly filters) have waited up to %v", reads, c.name, longest.Round(time.Second)),
			})
		}
	}
	return problems
}

// serveSlowly answers a read that a quick worker has passed on. It ends as soon as
// the gateway cancels the read, whether that is waiting or running.
func (r *reads) serveSlowly(t task, c *class) {
	ctx, stop := t.request.Context()
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	err := r.attempt(ctx, &t, c)
	if errors.Is(err, errBecameLong) {
		err = r.attempt(ctx, &t, r.longClass(c))
	}
	if errors.Is(err, context.Canceled) {
		err = errCancelled
	}
	if err != nil {
		r.fail(t, err)
	}
}

// attempt runs a read in a class, and replies unless it fails.
func (r *reads) attempt(ctx context.Context, t *task, c *class) error {
	if err := c.acquire(ctx, t); err != nil {
		return err
	}
	if c == r.heavy {
		c = r.slow
		err := c.acquire(ctx, t)
		r.heavy.slots.Release(1)
		if err != nil {
			return err
		}
	}
	defer func() { c.slots.Release(1) }()
	if r.stopping.Load() {
		return errStopping
	}
	w, _ := r.workers.Get().(*worker)
	if w == nil {
		w = &worker{reads: r, reader: sealed.Reader{Patient: true}}
	}
	defer r.workers.Put(w)
	defer w.reset()

	start, long := time.Now(), r.longClass(c)
	w.reader.Interrupt = func() error {
		switch {
		case r.stopping.Load():
			return errStopping
		case c == long || time.Since(start) < longAfter:
			return nil
		case !long.slots.TryAcquire(1):
			// The read gives up its work so far, so that it holds no memory while it waits.
			return errBecameLong
		}
		c.slots.Release(1)
		c = long
		return nil
	}
	if err := w.answer(ctx, t, start); err != nil {
		return err
	}
	w.send(t, r.metrics.meter(c.name), start)
	return nil
}
