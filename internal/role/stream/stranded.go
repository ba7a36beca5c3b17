package stream

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A node that has lost the store is stranded if it has also lost two other stream nodes, or one and etcd. That looks less
// like an outage of the store than like a partition, beyond which force-recover may start its logs afresh. So it does not lead.
// One further loss is not enough, since a single failure during an outage must not stop every shard's takedowns.
// A drained node is no loss, since force-recover starts no log there.
const (
	strandingLosses    = 2
	strandedCheckEvery = 250 * time.Millisecond
	// lateMemberLife is how long a dead stream node still counts, since etcd may notice a partition before this node does.
	lateMemberLife = 10 * time.Second
)

// watchForStranding keeps s.stranded up to date until ctx ends.
func (s *Server) watchForStranding(ctx context.Context) {
	lastAlive := map[transport.Addr]time.Time{}
	for wait.Sleep(ctx, strandedCheckEvery) == nil {
		maps.DeleteFunc(lastAlive, func(_ transport.Addr, at time.Time) bool { return time.Since(at) > lateMemberLife })
		for _, m := range s.Meta.Members() {
			if m.Serves(meta.StreamRole) && m.Addr != s.Net.Self() {
				lastAlive[m.Addr] = time.Now()
			}
		}
		if s.CutOffWithin(shard.WakeBeforeCutOff) {
			s.countLosses(ctx, slices.Collect(maps.Keys(lastAlive)))
		}
	}
}

// countLosses pings the other stream nodes for as long as the store is away.
func (s *Server) countLosses(ctx context.Context, peers []transport.Addr) {
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer s.stranded.Store(false)
	began, heard := time.Now(), make([]atomic.Int64, len(peers)) // as durations since began
	for i, peer := range peers {
		pings.Go(func() {
			s.Net.MeasureLink(ctx, peer, 2*strandedCheckEvery, func(link transport.Link) {
				if link.Up {
					heard[i].Store(int64(time.Since(began)))
				}
			})
		})
	}
	for wait.Sleep(ctx, strandedCheckEvery) == nil && s.CutOffWithin(shard.WakeBeforeCutOff) {
		var lost []transport.Addr
		if !s.Meta.Connected() {
			lost = append(lost, "etcd")
		}
		for i, peer := range peers {
			if time.Since(began)-time.Duration(heard[i].Load()) >= raftlog.CutOffSilence && !s.State.Catalog().Drains(peer) {
				lost = append(lost, peer)
			}
		}
		stranded := len(lost) >= strandingLosses
		if was := s.stranded.Swap(stranded); stranded && !was {
			s.Log.Warn("this node has lost the object store and much of the cluster, so it will not lead until either is back", "lost", lost)
		}
	}
}
