package readreplica

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// Finisher is the growing side of one collection's reads: a Replica in this process, or a client of those on other nodes.
type Finisher interface {
	// Finish is Replica.Finish.
	Finish(ctx context.Context, request *Request, buf []Outcome) (Reply, error)
	// TryFinish is Finish, if that needs no message and no wait. Otherwise it does nothing, and returns false.
	TryFinish(request *Request, buf []Outcome) (Reply, bool)
	// Local returns the replica if it is in this process, and otherwise nil.
	Local() *Replica
}

// Snapshots gives the snapshots at which a Finisher reads. shardclient.Follower documents the methods.
type Snapshots interface {
	Ready() bool
	Acquire(context.Context, shardclient.Freshness) (shardclient.Snapshot, error)
	Request(shardclient.Freshness) shardclient.Pending
	RequestThen(shardclient.Freshness, func(shardclient.Snapshot, error))
	Check(shardclient.Snapshot) error
}

// ErrNeedsMirrors ends a read that needs the whole mask, in a process that has no replica. It must be forwarded to one.
var ErrNeedsMirrors = errors.New("the read needs a replica in its own process")

// Local implements Finisher.
func (r *Replica) Local() *Replica { return r }

// TryFinish implements Finisher. It declines a read that is slow or has a filter, since that may have to wait its turn.
func (r *Replica) TryFinish(request *Request, buf []Outcome) (Reply, bool) {
	for i := range request.Reads {
		if q := &request.Reads[i]; q.Slow || q.Request.Filter != nil {
			return Reply{}, false
		}
	}
	at, ok := request.At, true
	if !at.Taken() {
		at, ok = r.logs.Peek(request.Freshness)
	}
	if !ok {
		return Reply{}, false
	}
	return r.finishAt(context.Background(), at, request, buf), true
}
