package admin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// rollCallLife is how long the answers to a roll call are used. It leaves time to force a shard.
const rollCallLife = 3 * forceAfter

// liveness tells one force-recover which nodes are running. The machines that took a shard's majority with
// them usually took etcd's too. This node's list of members is then frozen, or empty if it has restarted.
type liveness struct {
	cluster.Node
	present atomic.Pointer[[]meta.Member] // at the last roll call

	mu     sync.Mutex   // held during callRoll's roll call, which all the shards share
	called time.Time    // when the latest one ended
	next   func() error // holds the last roll call that shards may still join, or is nil
}

// callRoll holds a roll call, unless there has just been one.
func (l *liveness) callRoll(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.called) < rollCallLife {
		return nil
	}
	return l.note(cluster.CallRoll(ctx, l.Store))
}

// callLastRoll holds a cluster.CallLastRoll that begins after this call does. Shards that ask at about the same time share one.
func (l *liveness) callLastRoll(ctx context.Context) error {
	l.mu.Lock()
	if l.next == nil {
		l.next = sync.OnceValue(func() error {
			_ = wait.Sleep(ctx, 2*inspectEvery) // If ctx has ended, the roll call fails.
			l.mu.Lock()
			l.next = nil
			l.mu.Unlock()
			present, err := cluster.CallLastRoll(ctx, l.Store)
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.note(present, err)
		})
	}
	call := l.next
	l.mu.Unlock()
	return call()
}

// note keeps the result of a roll call. The caller holds mu.
func (l *liveness) note(present []meta.Member, err error) error {
	if err == nil {
		l.present.Store(&present)
		l.called = time.Now()
	}
	return err
}

// members returns every node that etcd or the last roll call has named.
func (l *liveness) members(ctx context.Context) []meta.Member {
	var present []meta.Member
	if p := l.present.Load(); p != nil {
		present = *p
	}
	return mergeMembers(l.Members(ctx), l.Meta.Connected(), present)
}

// mergeMembers counts a node as alive if it was present at the roll call, or if etcd lists it so and that list is current.
func mergeMembers(listed []meta.Member, current bool, present []meta.Member) []meta.Member {
	members := slices.Clone(present)
	for _, m := range listed {
		if !isAlive(present, m.Addr) {
			m.Alive = m.Alive && current
			members = append(members, m)
		}
	}
	return members
}
