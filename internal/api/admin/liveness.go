package admin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

	mu     sync.Mutex // held during a roll call, which all the shards share
	called time.Time  // when the latest one ended
}

// callRoll holds a roll call, unless there has just been one.
func (l *liveness) callRoll(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.called) < rollCallLife {
		return nil
	}
	present, err := cluster.CallRoll(ctx, l.Store)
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
