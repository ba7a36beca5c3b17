package readreplica

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// Finisher is the growing side of one collection's reads: a Replica in this process, or a client of those on other nodes.
type Finisher interface {
	// Finish is Replica.Finish.
	Finish(ctx context.Context, request *Request, buf []Outcome) (Reply, error)
	// StepFinish is Finish for a task. It must be called again, with the same arguments, until it returns task.Done.
	StepFinish(context.Context, *task.Task, *Finishing) task.Status
	// Local returns the replica if it is in this process, and otherwise nil.
	Local() *Replica
}

// Snapshots gives the snapshots at which a Finisher reads. shardclient.Follower documents the methods.
type Snapshots interface {
	Ready() bool
	Acquire(context.Context, shardclient.Freshness) (shardclient.Snapshot, error)
	Request(shardclient.Freshness, *task.Task) shardclient.Pending
	Check(shardclient.Snapshot) error
}

// ErrNeedsMirrors ends a read that needs the whole mask, in a process that has no replica. It must be forwarded to one.
var ErrNeedsMirrors = errors.New("the read needs a replica in its own process")

// Local implements Finisher.
func (r *Replica) Local() *Replica { return r }

// Finishing is a Finish under way.
type Finishing struct {
	Request Request
	Buf     []Outcome
	// These are set once it is done.
	Reply Reply
	Err   error
	// Remote is the Finisher's own, while it has a call to another node out. Whoever gives up then must close it.
	Remote interface{ Close() }
}

// StepFinish implements Finisher. A read that is slow or has a filter may have to wait its turn, and so may block.
func (r *Replica) StepFinish(ctx context.Context, t *task.Task, f *Finishing) task.Status {
	if t.MayBlock() {
		f.Reply, f.Err = r.Finish(ctx, &f.Request, f.Buf)
		return task.Done
	}
	at, known := f.Request.At, true
	if !at.Taken() {
		at, known = r.logs.Peek(f.Request.Freshness)
	}
	if !known || !r.isQuick(&f.Request, at) {
		return task.Blocking
	}
	f.Reply = r.finishAt(ctx, at, &f.Request, f.Buf)
	return task.Done
}

const (
	// quickScanBytes of changes can be compared with a query in under a millisecond.
	quickScanBytes = 2 << 20
	// quickDeleteMemory is that of half a million keys. A mirror with more may be taking a bulk delete, whose keys take long to index.
	quickDeleteMemory = 16 << 20
)

// isQuick reports whether a request is sure to hold up no worker, which the searches of other collections need too.
func (r *Replica) isQuick(request *Request, at shardclient.Snapshot) bool {
	bytes, deletes := 0, 0
	for _, mirror := range at.Shards {
		bytes, deletes = bytes+mirror.Size(), deletes+mirror.DeleteMemory()
	}
	for i := range request.Reads {
		q := &request.Reads[i]
		if q.Slow || q.Request.Filter != nil || bytes > quickScanBytes && !(q.ByCell && r.view(request.View).nearlyFiled(at.Shards, at.Time)) {
			return false
		}
	}
	return deletes <= quickDeleteMemory
}
