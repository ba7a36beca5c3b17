package admission

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// NewGrowingScanQueue returns a gateway's queue for slow reads of growing rows. It refuses nothing,
// because the memory budget for scans already bounds their number.
func NewGrowingScanQueue() *Queue {
	return &Queue{policy: queuePolicy{name: "growing scans", slots: max(1, cpu.Cores()/4)}}
}

// NewLargeReplyQueue returns a gateway's queue for reads whose replies may be of any length.
// It runs one at a time, and refuses nothing.
func NewLargeReplyQueue() *Queue {
	return &Queue{policy: queuePolicy{name: "large replies", slots: 1}}
}

// NewConsoleQueue returns a gateway's queue for the searches of its console, which pass through no budget or Limiter.
func NewConsoleQueue() *Queue {
	return &Queue{policy: queuePolicy{
		name: "console", slots: 4, maxWaiting: 64, refusal: failure.Overloaded.Errorf("this console has too many searches waiting; retry later"),
	}}
}

// RetryInterval is how long a read that is tried again keeps its slot in a RetryQueue, unless it succeeds.
const RetryInterval = 100 * time.Millisecond

// ErrTooManyRetries is how a RetryQueue refuses a read.
var ErrTooManyRetries = failure.Overloaded.Errorf("too many reads are already waiting to be tried again")

// retryPolicy allows 320 failed attempts a second. Its queue holds a quarter of the reads that a
// gateway lets in, so that a collection which cannot be read leaves room for the others.
var retryPolicy = queuePolicy{
	name: "retries", slots: 32, maxWaiting: maxCalls / 4, lifoAfter: RetryInterval, refusal: ErrTooManyRetries,
}

// RetryQueue limits the rate at which a gateway repeats the failing reads of one collection. While
// the collection cannot be read, they wait here at no cost in processor time. An attempt that succeeds
// gives up its slot at once, so the queue drains quickly afterwards. The zero value is ready to use.
type RetryQueue struct{ state queueState }

// Acquire waits for a slot, which is freed after RetryInterval. The caller calls succeeded if its attempt does.
func (q *RetryQueue) Acquire(ctx context.Context) (succeeded func(), err error) {
	if err := q.state.acquire(ctx, &retryPolicy, 0); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { q.state.release(&retryPolicy) })
	time.AfterFunc(RetryInterval, release)
	return release, nil
}

const (
	inboxPerCore = 512
	// inboxTimeout is how long a read may wait in a query node's inbox. Its gateway has turned
	// to another node by then.
	inboxTimeout = 500 * time.Millisecond
)

// ErrInboxFull refuses a read that arrives at a query node whose inbox is full.
var ErrInboxFull = failure.Overloaded.Errorf("too many reads are already waiting on this query node")

// InboxSize returns how many reads may wait for a query node's workers.
func InboxSize() int { return inboxPerCore * cpu.Cores() }

// CheckInboxWait refuses a read that has waited too long for a query node's workers.
func CheckInboxWait(waited time.Duration) error {
	if waited > inboxTimeout {
		return failure.Overloaded.Errorf("the read waited %v on this query node", waited.Round(time.Millisecond))
	}
	return nil
}

const (
	// LongAfter is how much processor time a slow read may use before it must move to a queue for long reads.
	// Its waits for a core do not count, or on a busy node a small scan would queue behind the longest.
	LongAfter = 200 * time.Millisecond
	// MaxSlowWait is how much longer it may keep its slot, whatever it waits for. That may be a disk.
	MaxSlowWait = 2 * time.Second
	// Each of a query node's queues for slow reads has these bounds.
	slowQueueReads   = 512
	slowQueueBytes   = 128 << 20
	slowQueueTimeout = 20 * time.Second
	// storeSlots allows about 3,000 reads a second from a store that answers in 20 ms.
	storeSlots = 64
	// slowStoreSlots bounds the memory of the slow reads that wait for the store, each some megabytes.
	slowStoreSlots = 32
	// A queue is reported as a problem once its reads have waited for backedUpAfter.
	backedUpAfter = 5 * time.Second
)

// SlowQueues are a query node's queues for the reads that are too long for its workers.
// journal/api/costly-reads.md explains the classes.
type SlowQueues struct {
	// A read begins in Slow and moves to Long after LongAfter. So however many long reads there
	// are, a scan or an exact search of modest size has slots that they cannot take.
	Slow, Long *Queue
	// These take their places for approximate searches, such as the first on a field that has no
	// index yet, so that those never queue behind exact searches and scans.
	Search, LongSearch *Queue
	// Heavy is for batches, complex filters and large requests. It does not run them, but lets
	// a few at a time into Slow, so that hundreds cannot delay a plain read.
	Heavy *Queue
	// Store is for reads that are quick but for their wait for the object store, so it has many slots.
	Store *Queue
	// SlowStore is for the other reads while they wait for the object store. They give up their
	// own slots for that time, so that a slow store does not delay the reads that do not need it.
	SlowStore *Queue
}

// NewSlowQueues returns empty queues, which apart from those for the store have a slot for every two cores.
func NewSlowQueues() SlowQueues {
	queue := func(name string) *Queue {
		return &Queue{policy: queuePolicy{
			name: name, slots: max(1, cpu.Cores()/2),
			maxWaiting: slowQueueReads, maxBytes: slowQueueBytes, timeout: slowQueueTimeout,
			refusal: failure.Overloaded.Errorf("too many %s reads are already waiting on this query node", name),
		}}
	}
	store, slowStore := queue("store"), queue("slow_store")
	store.policy.slots, slowStore.policy.slots = storeSlots, slowStoreSlots
	return SlowQueues{
		Slow: queue("slow"), Long: queue("long"), Heavy: queue("heavy"),
		Search: queue("search"), LongSearch: queue("long_search"), Store: store, SlowStore: slowStore,
	}
}

// First returns the queue in which a slow read begins. A filter that is costly for each row goes
// straight to Long, but a long list of keys is soon looked up.
func (s *SlowQueues) First(q *read.Request) *Queue {
	_, _, onlyKeys := q.Filter.Keys()
	switch {
	case q.Filter.Costly() && !onlyKeys:
		return s.Long
	case q.Filter.Complex() || q.Batch:
		return s.Heavy
	case q.Approximate():
		return s.Search
	}
	return s.Slow
}

// LongFor returns the queue to which a read that began in q moves after LongAfter.
func (s *SlowQueues) LongFor(q *Queue) *Queue {
	if q == s.Store {
		return q
	}
	if q == s.Search || q == s.LongSearch {
		return s.LongSearch
	}
	return s.Long
}

func (s *SlowQueues) all() []*Queue {
	return []*Queue{s.Search, s.LongSearch, s.Slow, s.Heavy, s.Long, s.Store, s.SlowStore}
}

// Register exports the longest wait in each queue.
func (s *SlowQueues) Register(metrics prometheus.Registerer) {
	for _, q := range s.all() {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tidewater_query_longest_wait_seconds", Help: "How long the oldest read in a queue has waited.",
			ConstLabels: prometheus.Labels{"queue": q.Name()},
		}, func() float64 {
			_, longest := q.Backlog()
			return longest.Seconds()
		})
	}
}

// Problems reports the queues that have a standing backlog.
func (s *SlowQueues) Problems() []protocol.Problem {
	var problems []protocol.Problem
	for _, q := range s.all() {
		if reads, longest := q.Backlog(); longest > backedUpAfter {
			problems = append(problems, protocol.Problem{
				Kind:   "reads_backed_up",
				Detail: fmt.Sprintf("%d %s reads (scans, exact searches or costly filters) have waited up to %v", reads, q.Name(), longest.Round(time.Second)),
			})
		}
	}
	return problems
}
