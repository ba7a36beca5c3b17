package stream

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// This file acts only during an upgrade, and can go once compat.Oldest has reached compat.Stamped.
//
// Until then a node of the previous release may run force-recover, which takes silence for proof. It counts on a replica
// that has lost the store to stop leading if it also misses a voter, two other stream nodes, or one and etcd.

const (
	peerCheckEvery = 250 * time.Millisecond
	// peerSilence is how long a peer may fail to answer. It is shorter than a roll call.
	peerSilence = 3 * time.Second
	// deadPeerLife is how long a dead stream node is still missed, since etcd may notice a partition before this node does.
	deadPeerLife = 10 * time.Second
)

// reach is what a node could reach when it last lacked the store.
type reach struct {
	heard  []transport.Addr // itself included
	missed int              // etcd, and stream nodes that are not drained
}

// mayBeForcedPast reports whether a replica that has lost the store must not lead.
func (r *runner) mayBeForcedPast() bool {
	reached := r.server.reached.Load()
	if reached == nil || r.server.State.Catalog().Allows(compat.Stamped) {
		return false
	}
	return reached.missed >= 2 || slices.ContainsFunc(r.report().members, func(m raftlog.Member) bool {
		return m.Voter && !slices.Contains(reached.heard, m.Addr)
	})
}

// watchReach keeps s.reached up to date until the upgrade is finished or ctx ends.
func (s *Server) watchReach(ctx context.Context) {
	lastAlive := map[transport.Addr]time.Time{}
	for wait.Sleep(ctx, peerCheckEvery) == nil && !s.State.Catalog().Allows(compat.Stamped) {
		maps.DeleteFunc(lastAlive, func(_ transport.Addr, at time.Time) bool { return time.Since(at) > deadPeerLife })
		for _, m := range s.Meta.Members() {
			if m.Serves(meta.StreamRole) {
				lastAlive[m.Addr] = time.Now()
			}
		}
		if s.losingStore() {
			s.pingPeers(ctx, slices.Collect(maps.Keys(lastAlive)))
		}
	}
}

// losingStore turns true early enough to tell which peers are silent by the time that the node is cut off.
func (s *Server) losingStore() bool { return s.CutOffWithin(peerSilence + time.Second) }

// pingPeers pings the live stream nodes, and those that have replicas, for as long as the store is away.
func (s *Server) pingPeers(ctx context.Context, live []transport.Addr) {
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	peers := slices.Clone(live)
	for _, collection := range s.State.Catalog().Collections {
		for _, placed := range collection.Shards {
			peers = append(peers, placed.Members...)
		}
	}
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(peer transport.Addr) bool { return peer == s.Net.Self() })
	began := time.Now()
	heard := make([]atomic.Int64, len(peers)) // as durations since began, or zero
	for i, peer := range peers {
		pings.Go(func() {
			s.Net.MeasureLink(ctx, peer, 2*peerCheckEvery, func(link transport.Link) {
				if link.Up {
					heard[i].Store(int64(time.Since(began)))
				}
			})
		})
	}
	for wait.Sleep(ctx, peerCheckEvery) == nil && s.losingStore() {
		reached := reach{heard: []transport.Addr{s.Net.Self()}}
		if !s.Meta.Connected() {
			reached.missed++
		}
		for i, peer := range peers {
			at := time.Duration(heard[i].Load())
			if at != 0 && time.Since(began)-at < peerSilence {
				reached.heard = append(reached.heard, peer)
			} else if slices.Contains(live, peer) && !s.State.Catalog().Drains(peer) {
				reached.missed++
			}
		}
		s.reached.Store(&reached)
	}
}
