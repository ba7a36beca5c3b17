package reader

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// errNoSnapshot ends an attempt at a read, without its trying other views. The cause is what Snapshot.Await returns.
var errNoSnapshot = errors.New("the read has no snapshot")

// Snapshot is where one attempt at a Query reads. What a view holds does not depend on it, so a lone
// search asks the query nodes first. Any other Query has its snapshot before it begins, and
// its searches, which may run at once, only read this.
type Snapshot struct {
	want                 shardclient.Freshness
	shardclient.Snapshot       // the zero value until it is known
	err                  error // why it never will be

	lone      bool  // only one search reads it, so each round may have another
	began     int64 // the wait.Elapsed at which a search left it to the replica, or zero
	requested bool  // pending has yet to be waited for
	pending   shardclient.Pending
}

// SnapshotAt returns a snapshot that is already known.
func SnapshotAt(t hlc.Timestamp, shards ...*growing.Segment) *Snapshot {
	return &Snapshot{Snapshot: shardclient.Snapshot{Time: t, Shards: shards}}
}

// BeginSnapshot does as much towards a snapshot as must precede some requests.
func BeginSnapshot(ctx context.Context, logs readreplica.Snapshots, want shardclient.Freshness, requests []read.Request) (*Snapshot, error) {
	if s := BeginSnapshotFor(nil, logs, want, requests); s != nil {
		return s, nil
	}
	s := &Snapshot{want: want, lone: isLoneSearch(requests)}
	s.Snapshot, s.err = logs.Acquire(ctx, want)
	return s, s.err
}

// BeginSnapshotFor is BeginSnapshot for a task that must not block. It returns nil if the requests cannot begin without their snapshot.
func BeginSnapshotFor(t *task.Task, logs readreplica.Snapshots, want shardclient.Freshness, requests []read.Request) *Snapshot {
	switch {
	case !isLoneSearch(requests):
	case want.Level == shardclient.Strong:
		// Between machines a barrier and a search each take several round trips, so they overlap.
		return &Snapshot{want: want, lone: true, requested: true, pending: logs.Request(want, t)}
	case logs.Ready() || hasRecentBarrier(logs):
		// The replica will obtain it. If the logs were in trouble, the query nodes' work might be wasted.
		return &Snapshot{want: want, lone: true, began: wait.Elapsed()}
	}
	return nil
}

// recentBarrier is twice the longest pause between a replica's barriers.
const recentBarrier = 200 * time.Millisecond

// hasRecentBarrier reports whether the logs are working, even if the replica has been denied its leases for being slow.
func hasRecentBarrier(logs readreplica.Snapshots) bool {
	local, ok := logs.(readreplica.Logs)
	if !ok {
		return false
	}
	s, ok := local.Peek(shardclient.Freshness{Level: shardclient.Eventually})
	return ok && s.Age < recentBarrier
}

// freshness returns what to ask of the replica now.
func (s *Snapshot) freshness() shardclient.Freshness {
	want := s.want
	if s.began != 0 {
		want.Waited = time.Duration(wait.Elapsed() - s.began)
	}
	return want
}

// isLoneSearch reports whether a call is one approximate search, which begins with an ask that needs no mask.
func isLoneSearch(requests []read.Request) bool {
	if len(requests) != 1 {
		return false
	}
	r := &requests[0]
	return r.Approximate() && !byKey(r.Filter) && !r.Floor.Set && r.Page == nil
}

// Await waits for a barrier that has been requested, if there is one. It returns the reason why there is no
// snapshot, if one has been sought in vain. The caller of Reader.Answer must call it afterwards.
func (s *Snapshot) Await(ctx context.Context) error {
	if s.requested {
		s.requested = false
		s.Snapshot, s.err = s.pending.Wait(ctx)
	}
	return s.err
}

// brokenCheckEvery is how often a task that waits for a barrier looks whether the logs' machine has panicked.
const brokenCheckEvery = 100 * time.Millisecond

// ready reports whether a task may call Await now. If not, it will be woken.
func (s *Snapshot) ready(ctx context.Context, t *task.Task) bool {
	if !s.requested || t.MayBlock() || s.pending.Ready() || ctx.Err() != nil {
		return true
	}
	t.WakeAt(wait.Elapsed() + int64(brokenCheckEvery))
	return false
}

// timeIn returns when an answer from a view is as of. A view that has overtaken the snapshot is a fresher one by itself.
func (s *Snapshot) timeIn(v *Routes) hlc.Timestamp { return max(s.Time, v.Frontier) }
