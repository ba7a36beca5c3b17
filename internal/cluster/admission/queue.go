package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
)

// queuePolicy says how many reads a queue runs at once, and what happens to the others.
type queuePolicy struct {
	name  string
	slots int
	// A queue is full at maxWaiting reads, or at maxBytes of their requests. Zero means no limit.
	maxWaiting, maxBytes int
	// timeout is how long a read may wait. Zero means until its caller leaves.
	timeout time.Duration
	// lifoAfter, unless zero, makes the queue an adaptive LIFO. A burst is served oldest first.
	// Under overload that would make every read late, so once the oldest has waited for
	// lifoAfter the newest go first, and a full queue refuses the oldest instead of the newcomer.
	lifoAfter time.Duration
	// delay, unless nil, has tasks refused at once while the queue is overloaded. It also adds slots, up to slotWindow's worth of the throughput.
	delay *DelayPolicy
	// refusal is the error of a read that found the queue full or waited too long.
	refusal error
}

// Queue limits how many reads of one class run at once, and holds the others until a slot is free.
type Queue struct {
	policy queuePolicy
	state  queueState
}

// Name returns the name of the queue's class of reads.
func (q *Queue) Name() string { return q.policy.name }

// Acquire waits for a slot, which the caller must Release. The request's size counts towards the
// queue's limit while it waits.
func (q *Queue) Acquire(ctx context.Context, requestBytes int) error {
	return q.state.acquire(ctx, &q.policy, requestBytes)
}

// TryAcquire takes a slot if one is free.
func (q *Queue) TryAcquire() bool {
	q.state.mu.Lock()
	defer q.state.mu.Unlock()
	return q.state.takeFreeSlot(&q.policy)
}

// Release gives a slot to the next read.
func (q *Queue) Release() { q.state.release(&q.policy) }

// Backlog returns how many reads are waiting, and the longest wait among them.
func (q *Queue) Backlog() (reads int, longest time.Duration) {
	q.state.mu.Lock()
	defer q.state.mu.Unlock()
	if oldest := q.state.waiting.Front(); oldest != nil {
		longest = time.Since(oldest.Value.(*waiter).since)
	}
	return q.state.waiting.Len(), longest
}

type queueState struct {
	delay DelayLimit // of the tasks that have a slot or wait for one

	mu      sync.Mutex // guards the fields below, and the waiters' elements
	running int
	waiting list.List // of *waiter, oldest first; empty unless every slot was taken at the last release
	bytes   int       // of the waiters' requests
}

type waiter struct {
	since   time.Time
	bytes   int
	element *list.Element // nil once the waiter has been answered
	answer  chan error    // nil means that it has a slot
	task    *task.Task    // to wake with the answer, or nil
}

func (s *queueState) acquire(ctx context.Context, p *queuePolicy, bytes int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w, err := s.join(p, bytes, nil)
	if w == nil {
		return err
	}
	var expired <-chan time.Time
	if p.timeout > 0 {
		timer := time.NewTimer(p.timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case err := <-w.answer:
		return err
	case <-expired:
		err = p.refusal
	case <-ctx.Done():
		err = ctx.Err()
	}
	s.leave(p, w)
	return err
}

// leave takes a waiter that has given up out of the queue.
func (s *queueState) leave(p *queuePolicy, w *waiter) {
	s.mu.Lock()
	if w.element != nil {
		s.answer(w.element, context.Canceled)
	}
	s.mu.Unlock()
	if <-w.answer == nil { // It was given a slot just as it gave up.
		s.release(p)
	}
}

// join returns a nil waiter if the read has a slot already, or is refused.
func (s *queueState) join(p *queuePolicy, bytes int, t *task.Task) (*waiter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.takeFreeSlot(p) {
		return nil, nil
	}
	if p.maxWaiting > 0 && s.waiting.Len() >= p.maxWaiting || p.maxBytes > 0 && s.bytes >= p.maxBytes {
		if p.lifoAfter == 0 {
			return nil, p.refusal
		}
		s.answer(s.waiting.Front(), p.refusal)
	}
	w := &waiter{since: time.Now(), bytes: bytes, answer: make(chan error, 1), task: t}
	w.element = s.waiting.PushBack(w)
	s.bytes += bytes
	return w, nil
}

// slotWindow is the mean latency up to which searches wait for no slot. A search visits several nodes, so one slow node holds
// up a good part of them. With too few slots, those would keep the rest waiting while the other nodes were idle.
const slotWindow = 250 * time.Millisecond

func (s *queueState) slots(p *queuePolicy) int {
	return max(p.slots, int(s.delay.throughput()*slotWindow.Seconds()))
}

func (s *queueState) takeFreeSlot(p *queuePolicy) bool {
	if s.running >= s.slots(p) {
		return false
	}
	s.running++
	return true
}

func (s *queueState) release(p *queuePolicy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
	for s.waiting.Len() > 0 && s.takeFreeSlot(p) {
		next := s.waiting.Front()
		if p.lifoAfter > 0 && time.Since(next.Value.(*waiter).since) >= p.lifoAfter {
			next = s.waiting.Back()
		}
		s.answer(next, nil)
	}
}

// answer ends a wait. The caller holds mu.
func (s *queueState) answer(e *list.Element, err error) {
	w := s.waiting.Remove(e).(*waiter)
	s.bytes -= w.bytes
	w.element = nil
	w.answer <- err
	w.task.Wake()
}

// ErrTooManySearches is how a SearchQueue refuses a search.
var ErrTooManySearches = failure.Overloaded.Errorf("this gateway has more searches waiting than the cluster can answer; retry later")

// searchPolicy has enough slots to fill a gateway's links, and few enough that the query nodes
// clear them all well inside the latency target. journal/cluster/overload.md has the trials.
var searchPolicy = sync.OnceValue(func() *queuePolicy {
	// A gateway's core starts up to 4,000 searches a second, and under pressure each has its slot for about 8 ms.
	const leastSlots, slotsPerCore = 192, 32
	return &queuePolicy{
		name: "searches", slots: max(leastSlots, slotsPerCore*cpu.Cores()), maxWaiting: 4096,
		timeout: time.Second, lifoAfter: 50 * time.Millisecond, delay: searchDelay, refusal: ErrTooManySearches,
	}
})

// MaxSearchSlotTime is how long a search may keep its slot in a SearchQueue while it waits for a
// query node. By then the node has moved it to a queue for slow reads, which has its own bound.
const MaxSearchSlotTime = 500 * time.Millisecond

// SearchQueue is a gateway's queue for ordinary searches. It keeps those under way to what the
// query nodes can answer promptly, so past saturation the excess waits where it has cost nothing
// yet. If that goes on, it is refused at once. The zero value is ready to use.
type SearchQueue struct{ state queueState }

// Running returns how many searches have a slot.
func (q *SearchQueue) Running() int {
	q.state.mu.Lock()
	defer q.state.mu.Unlock()
	return q.state.running
}
