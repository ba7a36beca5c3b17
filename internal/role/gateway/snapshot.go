package gateway

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// errNoSnapshot ends an attempt at a read, without its trying other views. The cause is in snapshot.err.
var errNoSnapshot = errors.New("the read has no snapshot")

// snapshot is where one attempt at a Query reads. What a view holds does not depend on it, so a lone
// search asks the query nodes first. Any other Query has its snapshot before it begins, and
// its searches, which may run at once, only read this.
type snapshot struct {
	want                 shardclient.Freshness
	shardclient.Snapshot       // the zero value until it is known
	err                  error // why it never will be

	requested bool // pending has yet to be waited for
	pending   shardclient.Pending
}

// snapshotAt returns a snapshot that is already known.
func snapshotAt(t hlc.Timestamp, shards ...*growing.Segment) *snapshot {
	return &snapshot{Snapshot: shardclient.Snapshot{Time: t, Shards: shards}}
}

// beginSnapshot does as much towards q's snapshot as must precede its searches.
func (c *collection) beginSnapshot(ctx context.Context, q Query) *snapshot {
	s := &snapshot{want: q.Freshness}
	switch lone := q.isLoneSearch(); {
	case lone && q.Freshness.Level == shardclient.Strong:
		// Between machines a barrier and a search each take several round trips, so they overlap.
		s.requested, s.pending = true, c.logs.Request(q.Freshness)
	case lone && c.logs.Ready():
		// The replica will obtain it. If the logs were in trouble, the query nodes' work might be wasted.
	default:
		s.Snapshot, s.err = c.logs.Acquire(ctx, q.Freshness)
	}
	return s
}

// isLoneSearch reports whether q is one approximate search, which begins with an ask that needs no mask.
func (q Query) isLoneSearch() bool {
	if len(q.Requests) != 1 || q.Page != nil {
		return false
	}
	r := &q.Requests[0]
	return r.Approximate() && !byKey(r.Filter) && !r.Floor.Set
}

// await waits for a barrier that has been requested, if there is one. It returns s.err.
func (s *snapshot) await(ctx context.Context) error {
	if s.requested {
		s.requested = false
		s.Snapshot, s.err = s.pending.Wait(ctx)
	}
	return s.err
}
