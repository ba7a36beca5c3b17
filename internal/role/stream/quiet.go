package stream

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// maxWatches is more than the collections that a node can hold. The coordinator watches each idle one.
const maxWatches = 1 << 16

// awaitWaking returns when the replica is not quiet, or after a timeout.
func (r *runner) awaitWaking(ctx context.Context, timeout time.Duration) {
	r.mu.Lock()
	if r.last.quiet && r.woken == nil {
		r.woken = make(chan struct{})
	}
	woken := r.woken
	r.mu.Unlock()
	if woken == nil {
		return
	}
	select {
	case <-woken:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// wakePeersOfDead wakes the quiet replicas that have a peer on a node which is not alive, since they would not notice.
func (s *Server) wakePeersOfDead(nodes []meta.Member) {
	alive := map[transport.Addr]bool{}
	for _, node := range nodes {
		alive[node.Addr] = alive[node.Addr] || node.Alive
	}
	for _, r := range s.all() {
		last := r.report()
		if last.quiet && slices.ContainsFunc(last.members, func(m raftlog.Member) bool { return !alive[m.Addr] }) {
			r.offer(0, func(replica *shard.Replica, _ shard.Now) { replica.Wake() })
		}
	}
}
