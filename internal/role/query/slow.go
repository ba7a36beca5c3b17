package query

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
)

// runTimeout ends a read whose gateway has neither cancelled it nor disconnected.
const runTimeout = 10 * time.Minute

// slowStoreAfter is how long a read waits for vectors before the node reports a problem. The read goes on waiting.
const slowStoreAfter = 5 * time.Second

var errSlowStore = fmt.Errorf("%w: it has not answered for %v", sealed.ErrBadStore, slowStoreAfter)

// errBecameLong stops a slow read that has run too long, if no long slot is free.
var errBecameLong = errors.New("the read must wait for a long slot")

// errStoreIsBusy stops a slow read that needs the object store, if too many others are waiting for it.
var errStoreIsBusy = errors.New("the read must wait for its turn at the object store")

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
	held := slots{queues: &r.queues, class: c, requestBytes: len(t.request.Body)}
	defer held.releaseStore()
	if c == r.queues.Store {
		defer r.sendStoreNotices(ctx, t.request.From)()
	}
	err := r.attempt(ctx, &t, &held)
	// Each of these errors comes at most once, because the next attempt begins with what this one lacked.
	for {
		if lacking, ok := errors.AsType[*sealed.LacksChanges](err); ok {
			err = r.fetchChanges(ctx, &t, lacking)
			if err != nil {
				break
			}
		} else if !errors.Is(err, errBecameLong) && !errors.Is(err, errStoreIsBusy) {
			break
		}
		err = r.attempt(ctx, &t, &held)
	}
	if errors.Is(err, context.Canceled) {
		err = errCancelled
	}
	if err != nil {
		r.fail(t, err)
	}
}

// attempt runs a read in its class, and replies unless it fails.
func (r *reads) attempt(ctx context.Context, t *task, held *slots) error {
	if err := held.acquire(ctx); err != nil {
		return err
	}
	defer held.releaseClass()
	if r.stopping.Load() {
		return errStopping
	}
	w, _ := r.workers.Get().(*worker)
	if w == nil {
		w = &worker{reads: r, reader: sealed.Reader{Patient: true}}
	}
	defer r.workers.Put(w)
	defer w.reset()

	start := time.Now()
	w.reader.Interrupt = func() error {
		if r.stopping.Load() {
			return errStopping
		}
		return held.moveIfLong()
	}
	w.reader.WaitForStore = func(fetch func() error) error {
		if held.class != r.queues.Store {
			defer r.sendStoreNotices(ctx, t.request.From)()
		}
		f := r.follower(w.message.Collection)
		defer time.AfterFunc(slowStoreAfter, func() { f.noteFailure(errSlowStore) }).Stop()
		return held.waitForStore(ctx, fetch)
	}
	err := cpu.Run(cpu.LongRead, func() error {
		held.used = cpu.Stopwatch()
		return w.answer(ctx, t, start)
	})
	if err != nil {
		return err
	}
	w.send(t, r.metrics.meter(held.class.Name()), start)
	return nil
}

// sendStoreNotices keeps telling a gateway that its read is waiting for the object store, until stop
// is called. Otherwise the gateway could not tell this node from one that has stopped. The notices also end
// with ctx, since a cancelled read that is stuck on a disk must not keep the gateway waiting for this node.
func (r *reads) sendStoreNotices(ctx context.Context, gateway transport.Addr) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, protocol.StoreNoticeEvery) == nil {
			r.net.Send(gateway, transport.Fast, protocol.KindAwaitingStore, nil)
		}
	}()
	return stop
}

// slots tracks what one slow read holds in the queues. A read that needs a slot which is not free
// gives up its work so far and waits in another attempt, so that it holds no memory while it waits.
// It never waits for SlowStore while it has a slot in its class, so the two cannot deadlock.
type slots struct {
	queues       *admission.SlowQueues
	requestBytes int

	class    *admission.Queue
	hasClass bool
	longAt   time.Time            // when the read may first have used admission.LongAfter
	used     func() time.Duration // the processor time of this attempt

	// keepsStore says that the read once found SlowStore full. It then holds a slot there to its end.
	keepsStore, hasStore bool
}

// acquire waits for the slots with which an attempt begins.
func (s *slots) acquire(ctx context.Context) error {
	if s.keepsStore && !s.hasStore {
		err := s.queues.SlowStore.Acquire(ctx, s.requestBytes)
		if err != nil {
			return err
		}
		s.hasStore = true
	}
	if s.class == s.queues.Heavy {
		err := s.class.Acquire(ctx, s.requestBytes)
		if err != nil {
			return err
		}
		defer s.class.Release()
		s.class = s.queues.Slow
	}
	err := s.class.Acquire(ctx, s.requestBytes)
	s.hasClass, s.longAt = err == nil, time.Now().Add(admission.LongAfter)
	return err
}

// moveIfLong moves a read that has run for long to its class for long reads. One that is fetching from the store has no slot to exchange.
func (s *slots) moveIfLong() error {
	long := s.queues.LongFor(s.class)
	if !s.hasClass || s.class == long || time.Now().Before(s.longAt) {
		return nil
	}
	if s.used() < admission.LongAfter && time.Since(s.longAt) < admission.MaxSlowWait {
		return nil
	}
	moved := long.TryAcquire()
	s.releaseClass()
	s.class, s.hasClass = long, moved
	if !moved {
		return errBecameLong
	}
	return nil
}

// waitForStore runs a fetch in SlowStore, and then takes the read back to its class.
func (s *slots) waitForStore(ctx context.Context, fetch func() error) error {
	if s.class == s.queues.Store {
		return fetch()
	}
	if !s.hasStore {
		s.hasStore = s.queues.SlowStore.TryAcquire()
		if !s.hasStore {
			s.keepsStore = true
			return errStoreIsBusy
		}
		defer s.releaseStore()
	}
	left := time.Until(s.longAt)
	s.releaseClass()
	err := fetch()
	if err != nil {
		return err
	}
	err = s.class.Acquire(ctx, s.requestBytes)
	s.hasClass, s.longAt = err == nil, time.Now().Add(left)
	return err
}

func (s *slots) releaseClass() {
	if s.hasClass {
		s.class.Release()
		s.hasClass = false
	}
}

func (s *slots) releaseStore() {
	if s.hasStore {
		s.queues.SlowStore.Release()
		s.hasStore = false
	}
}
