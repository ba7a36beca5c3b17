package replicaclient

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

const (
	// maxSnapshotCalls is how many requests for the same freshness may begin together. Further queries share the
	// next, so the calls to a replica do not grow with the queries that are waiting for its barriers.
	maxSnapshotCalls = 4
	// One more may begin each snapshotCallGap, up to maxSpacedCalls. Otherwise a query that follows a burst would wait for two barriers.
	snapshotCallGap, maxSpacedCalls = 3 * time.Millisecond, 16
)

type snapshotCallback = func(shardclient.Snapshot, error)

// snapshotQueue has the queries that are waiting for a ticket. The zero value is empty.
//
// Invariant: a query joins only a request that has yet to be sent. An earlier one may miss a write that it is owed.
type snapshotQueue struct {
	mu     sync.Mutex
	groups map[shardclient.Freshness]*snapshotGroup
}

type snapshotGroup struct {
	calls   int
	waiting []snapshotCallback
	since   time.Time // when the first of those arrived
	timed   bool      // a timer will make their call, unless another call ends first
}

// request passes done a snapshot that fetch, called on another goroutine, has returned.
func (q *snapshotQueue) request(want shardclient.Freshness, done snapshotCallback, fetch func() (shardclient.Snapshot, error)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.groups == nil {
		q.groups = map[shardclient.Freshness]*snapshotGroup{}
	}
	g := q.groups[want]
	if g == nil {
		g = &snapshotGroup{}
		q.groups[want] = g
	}
	if g.calls < maxSnapshotCalls {
		g.calls++
		go q.call(want, []snapshotCallback{done}, fetch)
		return
	}
	if g.waiting == nil {
		g.since = time.Now()
	}
	g.waiting = append(g.waiting, done)
	if !g.timed && g.calls < maxSpacedCalls {
		g.timed = true
		time.AfterFunc(snapshotCallGap, func() { q.call(want, q.takeWaiting(g), fetch) })
	}
}

// takeWaiting returns the queries that have waited for a timer, and counts their call. It is nil if they have had one meanwhile.
func (q *snapshotQueue) takeWaiting(g *snapshotGroup) (batch []snapshotCallback) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, g.waiting, g.timed = g.waiting, nil, false
	if batch != nil {
		g.calls++
	}
	return batch
}

// call fetches a snapshot for a batch of queries, and then for any that have been waiting meanwhile.
func (q *snapshotQueue) call(want shardclient.Freshness, batch []snapshotCallback, fetch func() (shardclient.Snapshot, error)) {
	for batch != nil {
		at, err := fetch()
		served, next := q.ended(want, batch, err)
		for _, done := range served {
			done(at, err)
		}
		batch = next
	}
}

// ended takes the end of a batch's call. It returns who gets its result, and the next batch if there is one.
func (q *snapshotQueue) ended(want shardclient.Freshness, batch []snapshotCallback, err error) (served, next []snapshotCallback) {
	q.mu.Lock()
	defer q.mu.Unlock()
	g := q.groups[want]
	next, g.waiting = g.waiting, nil
	if err != nil && time.Since(g.since) > replicaWait/2 { // They would otherwise wait twice as long to fail.
		batch, next = append(batch, next...), nil
	}
	if next == nil {
		g.calls--
	}
	if g.calls == 0 {
		delete(q.groups, want)
	}
	return batch, next
}

// Request implements readreplica.Snapshots.
func (c *Collection) Request(want shardclient.Freshness, waiting *task.Task) shardclient.Pending {
	pending, done := shardclient.NewPending(waiting)
	c.snapshots.request(want, done, func() (shardclient.Snapshot, error) {
		reply, err := c.Finish(context.Background(), &readreplica.Request{Freshness: want}, nil)
		return reply.At, err
	})
	return pending
}

// Acquire implements readreplica.Snapshots.
func (c *Collection) Acquire(ctx context.Context, want shardclient.Freshness) (shardclient.Snapshot, error) {
	return c.Request(want, nil).Wait(ctx)
}
