package reader

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/hlc"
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

	lone      bool // only one search reads it, so each round may have another
	requested bool // pending has yet to be waited for
	pending   shardclient.Pending
}

// SnapshotAt returns a snapshot that is already known.
func SnapshotAt(t hlc.Timestamp, shards ...*growing.Segment) *Snapshot {
	return &Snapshot{Snapshot: shardclient.Snapshot{Time: t, Shards: shards}}
}

// BeginSnapshot does as much towards a snapshot as must precede some requests.
func BeginSnapshot(ctx context.Context, logs readreplica.Snapshots, want shardclient.Freshness, requests []read.Request) (*Snapshot, error) {
	s := &Snapshot{want: want, lone: isLoneSearch(requests)}
	switch {
	case s.lone && want.Level == shardclient.Strong:
		// Between machines a barrier and a search each take several round trips, so they overlap.
		s.requested, s.pending = true, logs.Request(want)
	case s.lone && logs.Ready():
		// The replica will obtain it. If the logs were in trouble, the query nodes' work might be wasted.
	default:
		s.Snapshot, s.err = logs.Acquire(ctx, want)
	}
	return s, s.err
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
