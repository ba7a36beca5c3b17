package task

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// BatchSize is the most tasks that a worker steps together.
	BatchSize = 16
	// Each task waits for the whole of its batch, and so do the links' readers if every core is busy. So a batch has only about
	// batchTime of work. Sixteen searches of a small collection take that long, and three of a large one.
	batchTime = time.Millisecond
	// leastBatch keeps a worker from waking another for every task.
	leastBatch = 2
)

// Pool steps machines in batches. A worker takes each of its batch as far as that yields, and then goes round
// again, so the code and the tables of one stage stay in the processor's caches for them all. So does its stack.
//
// Tasks that have been woken go before new ones. The pool does not bound how many wait: its callers do.
type Pool struct {
	size    int
	blocked Goroutines[*Task]

	mu             sync.Mutex // guards the fields below
	resumed, fresh queue
	workers        int
	taskTime       time.Duration // of a task in a batch, on average
	idle           []wait.Signal
	calling        bool // a worker has been woken, and has yet to take its batch
	closed         bool
}

// NewPool returns a pool of up to so many workers.
func NewPool(workers int) *Pool {
	p := &Pool{size: workers}
	p.blocked.Run = func(t *Task) {
		t.runHere(t.ctx, t.machine)
		t.recycle()
	}
	return p
}

// Start runs a machine until it is done. Its first step is made on the caller's goroutine, and should soon yield. It must
// recover its own panics. The end of ctx wakes it only once it has a goroutine of its own; see Context.WakeAtEnd.
func (p *Pool) Start(ctx context.Context, m Machine) {
	t := newTask()
	t.pool, t.ctx, t.machine = p, ctx, m
	if p.advance(t, nil) {
		p.push(&p.fresh, t)
	}
}

// Backlog returns how many tasks are waiting for a worker.
func (p *Pool) Backlog() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.resumed.len() + p.fresh.len()
}

// Close has each of the pool's goroutines end once it has no work. Tasks still run to their ends.
func (p *Pool) Close() {
	p.blocked.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, worker := range p.idle {
		worker.Raise()
	}
	p.idle = nil
}

// advance steps a task once, and reports whether it has yielded. If not, the caller no longer has it.
func (p *Pool) advance(t *Task, shared *any) (yielded bool) {
	t.state.Swap(stepping)
	t.shared = shared
	switch t.step(t.machine) {
	case Yielded:
		return true
	case Done:
		t.recycle()
	case Blocking:
		t.shared = nil
		t.state.Swap(alone)
		p.blocked.Go(t)
	case Waiting:
		if !t.state.CompareAndSwap(stepping, parked) {
			p.push(&p.resumed, t)
		}
	}
	return false
}

func (p *Pool) push(q *queue, t *Task) {
	p.mu.Lock()
	defer p.mu.Unlock()
	q.push(t)
	p.callWorker()
}

// callWorker wakes one worker at a time, so that the tasks which arrive meanwhile make a batch. The caller holds mu.
func (p *Pool) callWorker() {
	switch last := len(p.idle) - 1; {
	case p.calling:
	case last >= 0:
		p.idle[last].Raise()
		p.calling, p.idle = true, p.idle[:last]
	case p.workers < p.size:
		p.calling = true
		p.workers++
		go p.work()
	}
}

// work never blocks while tasks are waiting, so it gives way to the links and to writes between batches.
func (p *Pool) work() {
	var (
		shared any
		slice  cpu.TimeSlice
		wake   = wait.NewSignal()
		room   = make([]*Task, 0, BatchSize)
		each   time.Duration // of a task in the last batch, or zero
	)
	for called := true; ; {
		batch, open := p.take(room, each, called, wake)
		each = 0
		if !open {
			return
		}
		if len(batch) == 0 {
			<-wake
			called = true
			continue
		}
		if called {
			slice.Start()
		}
		began, tasks := wait.Elapsed(), len(batch)
		for called = false; len(batch) > 0; {
			batch = slices.DeleteFunc(batch, func(t *Task) bool { return !p.advance(t, &shared) })
		}
		each = time.Duration(wait.Elapsed()-began) / time.Duration(tasks)
		if p.Backlog() > 0 {
			slice.YieldIfOver()
		}
	}
}

// take fills a batch. If there are no tasks it lists the worker as idle, or ends it if the pool is closed.
func (p *Pool) take(batch []*Task, lastEach time.Duration, called bool, worker wait.Signal) (_ []*Task, open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calling = p.calling && !called
	p.noteTaskTime(lastEach)
	batch = p.fresh.popInto(p.resumed.popInto(batch[:0:p.batchSize()]))
	switch {
	case p.resumed.len()+p.fresh.len() > 0:
		p.callWorker()
	case len(batch) == 0 && p.closed:
		p.workers--
		return nil, false
	case len(batch) == 0:
		p.idle = append(p.idle, worker)
	}
	return batch, true
}

// noteTaskTime counts a stall for little, since smaller batches would not have avoided it. The caller holds mu.
func (p *Pool) noteTaskTime(each time.Duration) {
	const memory = 32 // batches
	if each > 0 {
		p.taskTime += (min(each, batchTime) - p.taskTime) / memory
	}
}

func (p *Pool) batchSize() int {
	return max(leastBatch, int(batchTime/max(p.taskTime, batchTime/BatchSize)))
}

// queue is a list of tasks, oldest first.
type queue struct {
	first, last *Task
	length      int
}

func (q *queue) len() int { return q.length }

func (q *queue) push(t *Task) {
	if q.length == 0 {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
	q.length++
}

// popInto moves tasks to a batch until that is full.
func (q *queue) popInto(batch []*Task) []*Task {
	for ; q.length > 0 && len(batch) < cap(batch); q.length-- {
		batch, q.first = append(batch, q.first), q.first.next
	}
	return batch
}
