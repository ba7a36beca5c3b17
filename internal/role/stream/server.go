// Package stream is the role that holds shards. It gives each replica its
// goroutines, disk and sockets, and seals their growing segments.
//
// Invariant: a replica answers only once it has caught up, and only about an
// interval that it holds whole.
package stream

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// Server is the stream role of one node.
type Server struct {
	cluster.Node
	Retiring bool       // see meta.Member.Retiring; set before Run
	Stolen   func() int // see shard.Config.Stolen; likewise

	metrics *metrics
	disk    diskHealth
	origin  time.Time // of elapsed time
	wake    wait.Signal
	summons chan catalog.ShardID // shards that a peer expects to find here

	deliveryDue wait.Signal // see deliverSaved

	gateways     atomic.Pointer[[]transport.Addr] // whose links are watched
	leftOut      atomic.Bool                      // see watchForLeftOut
	reached      atomic.Pointer[reach]            // see watchReach
	room         atomic.Int64                     // see roomForInserts
	backlogLimit atomic.Int64                     // see collectionBacklog
	ballasts     ballasts
	load         shard.NodeLoad
	migration    lastwrite.Migration
	expiry       lastwrite.Expiry
	sealShelf    *peercache.Shelf
	sealOffers   *peercache.Offers[struct{}]

	// runners is replaced, never changed, and only by Run.
	runners atomic.Pointer[map[catalog.ShardID]*runner]
}

// New returns a Server, and registers its handlers.
func New(node cluster.Node) *Server {
	s := &Server{Node: node, origin: time.Now(), wake: wait.NewSignal(), summons: make(chan catalog.ShardID, 16)}
	s.deliveryDue = wait.NewSignal()
	s.runners.Store(&map[catalog.ShardID]*runner{})
	s.expiry.Store, s.expiry.Horizon = node.Store, func() time.Duration { return node.State.Catalog().Horizon() }
	s.expiry.RefreshHorizon = node.State.Refresh
	s.gateways.Store(new([]transport.Addr))
	s.backlogLimit.Store(firstBacklog)
	s.room.Store(s.roomForInserts())
	s.metrics = newMetrics(node.Metrics, s.all, s.diskFailed)
	node.Net.Handle(protocol.KindRaft, s.handleRaft)
	node.Net.Handle(protocol.KindRequest, s.handleRequest)
	node.Net.Handle(protocol.KindAskVouch, s.handleAskVouch)
	protocol.BacklogMethod.Serve(node.Net, maxWatches, s.backlog)
	s.sealShelf = peercache.NewSealShelf(node.Store, node.Net, sealShelfBytes)
	s.sealOffers = peercache.ServeOffers(node.Net, protocol.SealOfferMethod)
	protocol.SealMethod.Serve(node.Net, maxCalls, func(ctx context.Context, seal protocol.Seal) (struct{}, error) {
		_, err := s.seal(ctx, seal)
		return struct{}{}, err
	})
	protocol.ArchivingSealMethod.Serve(node.Net, maxCalls, s.seal)
	protocol.FenceMethod.Serve(node.Net, maxCalls, s.fence)
	protocol.RecordDropMethod.Serve(node.Net, maxCalls, s.recordDropForLeader)
	protocol.BrokenMethod.Serve(node.Net, maxCalls, s.broken)
	protocol.CloseLogMethod.Serve(node.Net, maxCalls, s.closeLog)
	protocol.RecordClosedMethod.Serve(node.Net, maxCalls, s.recordClosed)
	protocol.InspectMethod.Serve(node.Net, maxCalls, s.inspect)
	protocol.ResumeMethod.Serve(node.Net, maxCalls, s.resume)
	protocol.ForceMethod.Serve(node.Net, maxCalls, s.force)
	protocol.StandingsMethod.Serve(node.Net, maxCalls, s.standings)
	protocol.LodgeFilterMethod.Serve(node.Net, maxWatches, s.lodgeFilter)
	protocol.StoreFiltersMethod.Serve(node.Net, maxCalls, s.storeFilters)
	protocol.HandOverMethod.Serve(node.Net, maxCalls, s.handOver)
	node.State.Subscribe(func(context.Context) { s.wake.Raise() })
	return s
}

func (s *Server) all() map[catalog.ShardID]*runner { return *s.runners.Load() }

// send steers what is for a gateway. Raft needs no detour, having a follower to spare.
func (s *Server) send(to transport.Addr, lane transport.Lane, kind transport.Kind, body []byte) {
	if kind == protocol.KindRaft {
		s.Net.Send(to, lane, kind, body)
	} else {
		s.Net.Steer(to, lane, kind, body)
	}
}

func (s *Server) handleRaft(req transport.Request) {
	var m protocol.Raft
	if codec.Unmarshal(req.Body, &m) != nil {
		return
	}
	if r := s.all()[m.Shard]; r != nil {
		r.offer(len(req.Body), func(replica *shard.Replica, now shard.Now) {
			if err := replica.Raft(now, req.From, &m); err != nil {
				r.log.Warn("dropped a log message", "from", req.From, "error", err)
			}
		})
		return
	}
	select {
	case s.summons <- m.Shard:
	default: // The peer will call again.
	}
}

// bulkRequest is the size from which a delete waits among the inserts. It is about that of 16,000 integer keys.
const bulkRequest = 128 << 10

func (s *Server) handleRequest(req transport.Request) {
	var m protocol.Request
	if codec.UnmarshalInPlace(req.Body, &m) != nil {
		return
	}
	if r := s.all()[m.Shard]; r != nil {
		if slices.ContainsFunc(m.Attempts, func(a protocol.Attempt) bool { return a.Takedown }) {
			s.Net.NoteUrgent()
		}
		offer := r.offer
		if m.Probe == 0 && len(m.Attempts) == 1 && (m.Attempts[0].Write.Rows.Len() > 0 || len(req.Body) > bulkRequest) {
			offer = r.offerBulk // A gateway sends each sizeable write in a request of its own.
		}
		offer(len(req.Body), func(replica *shard.Replica, now shard.Now) { replica.Request(now, req.From, &m) })
	}
}

func (s *Server) handleAskVouch(req transport.Request) {
	var m protocol.AskVouch
	if codec.Unmarshal(req.Body, &m) != nil {
		return
	}
	if r := s.all()[m.Shard]; r != nil {
		r.offer(len(req.Body), func(replica *shard.Replica, _ shard.Now) { replica.AskVouch(req.From, &m) })
	}
}

// Run keeps the replicas that the catalog gives this node, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer panics.WaitOrExit(&workers)
	workers.Go(func() { s.watchSpace(ctx) })
	workers.Go(func() { s.watchDisk(ctx) })
	workers.Go(func() { s.Net.WatchLinks(ctx, s.peersToWatch) })
	workers.Go(func() { s.warmReplicationLinks(ctx) })
	workers.Go(func() { s.watchMachines(ctx) })
	workers.Go(func() { s.watchForRollback(ctx) })
	workers.Go(func() { s.watchForLeftOut(ctx) })
	workers.Go(func() { s.watchReach(ctx) })
	workers.Go(func() { s.deliverSaved(ctx) })
	go s.migrateLastWrites(ctx) // Nothing waits for it, since a store in a folder that hangs ignores the context.
	go s.mendLastWrites(ctx)    // Nor for these.
	go s.followHorizon(ctx)
	for followed := uint64(0); ; {
		failpoint.Panic("stream/run", "")
		c := s.State.Catalog()
		if c.Version != followed {
			s.follow(ctx, c, &workers)
			followed = c.Version
		}
		s.update(c)
		select {
		case <-s.wake:
		case id := <-s.summons:
			s.start(ctx, c, id, &workers)
		case <-ctx.Done():
			return nil
		}
	}
}

// follow runs a replica of each shard that the catalog gives this node, and of
// each that has a folder here. It discards those of dropped collections.
func (s *Server) follow(ctx context.Context, c *catalog.Catalog, workers *sync.WaitGroup) {
	for _, id := range slices.AppendSeq(s.folders(), maps.Keys(s.all())) {
		if c.Dropped(id.Collection) {
			s.discard(id)
		} else {
			s.start(ctx, c, id, workers)
		}
	}
	for _, collection := range c.Collections {
		for i, placed := range collection.Shards {
			if slices.Contains(placed.Members, s.Net.Self()) {
				s.start(ctx, c, catalog.ShardID{Collection: collection.ID, Index: i}, workers)
			}
		}
	}
}

// start runs a replica of a shard, if the shard exists and has none here.
func (s *Server) start(ctx context.Context, c *catalog.Catalog, id catalog.ShardID, workers *sync.WaitGroup) {
	collection := c.Get(id.Collection)
	if collection == nil || id.Index < 0 || id.Index >= len(collection.Shards) || s.all()[id] != nil {
		return
	}
	if collection.IsUnplaced() {
		return // A peer has a newer catalog. A replica keeps the founders that it starts with, so it must wait for those.
	}
	runners := maps.Clone(s.all())
	runners[id] = startRunner(ctx, s, collection, id.Index, workers)
	s.runners.Store(&runners)
}

func (s *Server) stop(id catalog.ShardID) {
	if r := s.all()[id]; r != nil {
		r.stop()
		runners := maps.Clone(s.all())
		delete(runners, id)
		s.runners.Store(&runners)
	}
}

// discard stops a replica and removes its folder.
func (s *Server) discard(id catalog.ShardID) {
	s.stop(id)
	if err := os.RemoveAll(s.folder(id)); err != nil {
		s.Log.Warn("cannot remove a shard's log", "error", err)
	}
}

// update tells the replicas their members and floors, and discards those that
// neither the catalog nor the log wants.
func (s *Server) update(c *catalog.Catalog) {
	for id, r := range s.all() {
		members := c.Get(id.Collection).Shards[id.Index].Members
		if !slices.Contains(members, s.Net.Self()) && r.report().dismissed {
			s.discard(id)
			continue
		}
		next := placement{members: members, epoch: c.Get(id.Collection).Epoch}
		if v := s.State.View(id.Collection); v != nil {
			next.floor = v.Floor
		}
		r.place(next)
	}
}

const folderFormat = "shard-%d-%d"

func (s *Server) folder(id catalog.ShardID) string { return folderIn(s.Dir, id) }

func (s *Server) folders() []catalog.ShardID { return foldersIn(s.Dir) }

func folderIn(dir string, id catalog.ShardID) string {
	return filepath.Join(dir, fmt.Sprintf(folderFormat, id.Collection, id.Index))
}

func foldersIn(dir string) (ids []catalog.ShardID) {
	entries, _ := os.ReadDir(dir) // A new node has no folder yet.
	for _, entry := range entries {
		var id catalog.ShardID
		if _, err := fmt.Sscanf(entry.Name(), folderFormat, &id.Collection, &id.Index); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Ready reports whether every shard that the catalog gives this node has caught
// up, knows its bans, votes and is not cut off from its peers, and the disk works.
func (s *Server) Ready() bool {
	if s.diskFailed() {
		return false
	}
	for _, collection := range s.State.Catalog().Collections {
		for i, placed := range collection.Shards {
			if !slices.Contains(placed.Members, s.Net.Self()) {
				continue
			}
			r := s.all()[catalog.ShardID{Collection: collection.ID, Index: i}]
			if r == nil || !r.report().serving || !r.report().voter || awaitsRemoval(r.report().members, s.Net.Self(), len(placed.Members)) {
				return false
			}
			if r.report().loadingBans || r.report().leader == "" && (s.leftOut.Load() || s.cutOffFrom(r.report().members)) {
				return false
			}
		}
	}
	return true
}

// cutOffFrom reports whether a log has other voters, and this node has for several seconds been unable to connect to any of them,
// although etcd lists them all as alive. So neither a slow election nor the death of its peers makes a node unready.
func (s *Server) cutOffFrom(members []raftlog.Member) bool {
	unreachable, others := s.Net.Unreachable(), 0
	for _, m := range members {
		if !m.Voter || m.Addr == s.Net.Self() {
			continue
		}
		alive := func(node meta.Member) bool { return node.Addr == m.Addr && node.Alive }
		if !slices.Contains(unreachable, m.Addr) || !slices.ContainsFunc(s.Meta.Members(), alive) {
			return false
		}
		others++
	}
	return others > 0
}

// awaitsRemoval reports whether self is a log's newest member, and the voter that it replaces is still there.
// Until that one is removed a majority is larger, so it is not yet safe to stop another node.
func awaitsRemoval(members []raftlog.Member, self transport.Addr, wanted int) bool {
	voters := 0
	for _, m := range members {
		if m.Voter {
			voters++
		}
	}
	return voters > wanted && members[len(members)-1].Addr == self
}

// Problems lists what is wrong with this node's replicas.
func (s *Server) Problems() []protocol.Problem {
	return slices.Concat(s.diskProblems(), s.rollbackProblems(), s.refusalProblems(), s.clockProblems(), s.slowProblems(), s.banProblems(), s.retiringProblems())
}

// maxClockOffset is several times the skew that a shard's replicas tolerate among themselves.
const maxClockOffset = 2 * time.Second

// clockProblems lists the shards that this node leads and whose timestamps are far from the wall clock.
func (s *Server) clockProblems() (problems []protocol.Problem) {
	for _, r := range s.all() {
		offset := r.report().clockOffset.Round(time.Second)
		if offset.Abs() > maxClockOffset {
			detail := fmt.Sprintf("the timestamps of shard %s differ from its replicas' wall clocks by %v, because those clocks have jumped", r.name, offset)
			problems = append(problems, protocol.Problem{Kind: "clock_jumped", Detail: detail})
		}
	}
	return problems
}

// LeaderOf names the shards that this node leads.
func (s *Server) LeaderOf() []string {
	names := []string{}
	for _, r := range s.all() {
		if r.report().leading {
			names = append(names, r.name)
		}
	}
	slices.Sort(names)
	return names
}

// Replicas returns how many shards have a replica on this node, wanted or not.
func (s *Server) Replicas() int { return len(s.all()) }
