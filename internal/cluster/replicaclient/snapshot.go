package replicaclient

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// maxSnapshotCalls is how many requests for the same freshness may be under way. Further queries share the
// next, so the calls to a replica do not grow with the queries that are waiting for its barriers.
const maxSnapshotCalls = 4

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
	if g.calls == maxSnapshotCalls {
		if g.waiting == nil {
			g.since = time.Now()
		}
		g.waiting = append(g.waiting, done)
		return
	}
	g.calls++
	go func() {
		for batch := []snapshotCallback{done}; batch != nil; {
			at, err := fetch()
			served, next := q.ended(want, batch, err)
			for _, done := range served {
				done(at, err)
			}
			batch = next
		}
	}()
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

// RequestThen implements readreplica.Snapshots.
func (c *Collection) RequestThen(want shardclient.Freshness, done func(shardclient.Snapshot, error)) {
	c.snapshots.request(want, done, func() (shardclient.Snapshot, error) {
		reply, err := c.Finish(context.Background(), &readreplica.Request{Freshness: want}, nil)
		return reply.At, err
	})
}

// Request implements readreplica.Snapshots.
func (c *Collection) Request(want shardclient.Freshness) shardclient.Pending {
	pending, done := shardclient.NewPending()
	c.RequestThen(want, done)
	return pending
}

// Acquire implements readreplica.Snapshots.
func (c *Collection) Acquire(ctx context.Context, want shardclient.Freshness) (shardclient.Snapshot, error) {
	return c.Request(want).Wait(ctx)
}
