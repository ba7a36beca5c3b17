// Package query is the role that serves sealed rows. It follows the published views
// and those that the coordinator prepares, loads the regions that they give this
// node, and answers reads.
//
// Invariant: a read is answered from exactly the view whose stamp it names, or
// refused. A query node never follows a log, so a slow one is behind, not wrong.
package query

import (
	"context"
	"fmt"
	"maps"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// preparePatience is how long a Prepare waits for the last of its regions before
	// it reports the others, so that one long load does not hold up every seal.
	preparePatience = 500 * time.Millisecond
	// maxWaiters bounds the calls of each kind that wait for regions to load.
	maxWaiters = 256
)

// Server is a query node, or a text node.
type Server struct {
	node     cluster.Node
	host     *sealed.Host
	metrics  *metrics
	reads    *reads
	headroom headroom
	noticing sync.Mutex // serialises changes to followers
	// followers is replaced, never changed. It is nil until the first catalog.
	followers atomic.Pointer[map[catalog.ID]*follower]
	wake      wait.Signal
	imageKeep time.Duration // see the constant
	rejoined  atomic.Bool   // see rejoin
	partition *Partition    // nil unless it is a text node
}

// New returns a query node, whose calls wait or fail until it runs.
func New(node cluster.Node) *Server {
	s := newServer(node, nil)
	node.Net.Handle(protocol.KindKeepViews, s.keepViews)
	node.Net.ServeLong(protocol.KindPage, maxPages, s.page)
	protocol.KeysMethod.Serve(node.Net, maxKeyCalls, s.keys)
	protocol.PrepareMethod.Serve(node.Net, maxWaiters, s.prepare)
	protocol.PrepareDiffMethod.Serve(node.Net, maxWaiters, s.prepareDiff)
	protocol.PreloadMethod.Serve(node.Net, maxWaiters, s.preload)
	return s
}

func newServer(node cluster.Node, partition *Partition) *Server {
	s := &Server{node: node, host: sealed.NewHost(node.Store, node.Dir), metrics: newMetrics(node.Metrics), wake: wait.NewSignal(), imageKeep: imageKeep}
	s.partition, s.host.FieldsOnly = partition, partition != nil
	s.reads = newReads(s.follower, s.host, s.metrics)
	s.reads.panics, s.reads.net = node.Panics, node.Net
	s.reads.queues.Register(node.Metrics)
	s.reads.allows = func(v compat.Version) bool { return node.State.Catalog().Allows(v) }
	node.Net.Handle(protocol.KindReadSealed, s.reads.accept)
	node.State.Subscribe(s.notice)
	return s
}

// Run serves until ctx ends. Everything in the node's folder is a cache,
// so an old or damaged disk is as good as a new one.
//
// TIDEWATER_VECTOR_CACHE_MB in the environment sets sealed.Host.VectorCache.
func (s *Server) Run(ctx context.Context) error {
	// This limit saves disk: a row of 128 dimensions beyond it takes 164 bytes in place of 524. The effect on speed was
	// not measured. It is off because gets and exact searches that need those vectors fail while the object store is
	// down. Set it when disk matters more than that. See journal/bugs/bug-085-large-collection-without-the-store.md.
	if text := os.Getenv("TIDEWATER_VECTOR_CACHE_MB"); text != "" {
		megabytes, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return fmt.Errorf("TIDEWATER_VECTOR_CACHE_MB: %q is not a number of megabytes", text)
		}
		s.host.VectorCache = int64(megabytes) << 20
	}
	if err := s.host.FindImages(); err != nil {
		s.node.Log.Warn("cannot tidy the query node's folder", "error", err)
	}
	var group sync.WaitGroup
	defer panics.WaitOrExit(&group)
	group.Go(func() { s.reads.run(ctx) })
	group.Go(func() { s.rejoin(ctx) })
	group.Go(func() { s.expireImages(ctx) })
	group.Go(func() { s.reportDamage(ctx) })
	group.Go(func() { s.verifyUnread(ctx) })
	running := map[catalog.ID]context.CancelFunc{}
	for {
		failpoint.Panic("query/run", "")
		current := s.allFollowers()
		for id, f := range current {
			if running[id] == nil {
				following, stop := context.WithCancel(ctx)
				running[id] = stop
				group.Go(func() { s.follow(following, f, ctx.Done()) })
			}
		}
		for id, stop := range running {
			if current[id] == nil {
				stop()
				delete(running, id)
			}
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// follow runs a collection's follower until ctx ends, and a new one each time that it crashes.
func (s *Server) follow(ctx context.Context, f *follower, stopping <-chan struct{}) {
	var backoff panics.Backoff
	for f != nil {
		f.stopping = stopping
		f.run(ctx)
		// The growing pause is for a panic that may recur. After a revert, every copy would wait it out at once.
		if ctx.Err() != nil || !f.undone.Load() && wait.Sleep(ctx, backoff.Next(time.Now())) != nil {
			return
		}
		s.updateFollowers(f)
		f = s.follower(f.id)
	}
}

// Ready reports whether the node serves all that the newest published views give it, and has
// taken its part of the regions that lacked a copy when it started.
func (s *Server) Ready() bool { return s.servesAll() && s.checkRejoined() }

func (s *Server) servesAll() bool {
	for _, c := range s.node.State.Catalog().Collections {
		if f, v := s.follower(c.ID), s.node.State.View(c.ID); f == nil || v == nil || !f.serves(v) {
			return false
		}
	}
	return s.followers.Load() != nil
}

// notice keeps a follower for each collection, and tells them all to look again.
func (s *Server) notice(context.Context) { s.updateFollowers(nil) }

// updateFollowers does notice's work, and also replaces a follower that has closed, if one is given.
func (s *Server) updateFollowers(closed *follower) {
	s.noticing.Lock()
	defer s.noticing.Unlock()
	old, next := s.allFollowers(), map[catalog.ID]*follower{}
	for _, c := range s.node.State.Catalog().Collections {
		next[c.ID] = old[c.ID]
		if next[c.ID] == nil || next[c.ID] == closed {
			next[c.ID] = newFollower(s.node, c, s.host, s.metrics)
			next[c.ID].partition = s.partition
		}
		next[c.ID].noteSchema(&c.Schema)
		if next[c.ID].shelf.Declare(&c.Schema, c.IndexedFields()) {
			next[c.ID].wake.Raise()
		}
		next[c.ID].notice(c.Metric, s.node.State.View(c.ID))
	}
	if old == nil || !maps.Equal(old, next) {
		s.followers.Store(&next)
		s.wake.Raise()
	}
}

func (s *Server) allFollowers() map[catalog.ID]*follower {
	if all := s.followers.Load(); all != nil {
		return *all
	}
	return nil
}

func (s *Server) follower(id catalog.ID) *follower { return s.allFollowers()[id] }

// followerFor is for the coordinator's calls, which may outrun news of a collection.
func (s *Server) followerFor(ctx context.Context, id catalog.ID) (*follower, error) {
	if s.follower(id) == nil {
		if err := s.node.State.Refresh(ctx); err != nil {
			return nil, failure.Unavailable.Errorf("reading the catalog: %w", err)
		}
	}
	if f := s.follower(id); f != nil {
		return f, nil
	}
	return nil, failure.NotFound.Errorf("collection %d", id)
}

func (s *Server) prepareDiff(ctx context.Context, ask protocol.PrepareDiff) (protocol.PreparedDiff, error) {
	f, err := s.followerFor(ctx, ask.Collection)
	if err != nil {
		return protocol.PreparedDiff{}, err
	}
	return f.prepares.Serve(ctx, ask, s.prepare)
}

func (s *Server) prepare(ctx context.Context, ask protocol.Prepare) (protocol.Prepared, error) {
	v, bare := ask.View, ask.View
	bare.Regions = nil // the deltas do not reach back to their bases
	if err := bare.Validate(); err != nil {
		return protocol.Prepared{}, failure.Invalid.Errorf("%w", err)
	}
	f, err := s.followerFor(ctx, v.Collection)
	if err != nil {
		return protocol.Prepared{}, err
	}
	if err := f.prepare(&v, ask.Couriers, ask.Uploading); err != nil {
		return protocol.Prepared{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, preparePatience)
	defer cancel()
	why := ""
	if !f.await(ctx, func() bool { return f.serves(&v) }) {
		why = f.recentFailure()
	}
	spare := s.headroom.read(os.DirFS("/"))
	return protocol.Prepared{
		Failure: why, Images: f.imaged(),
		Regions: f.views.states(v.Stamp), Damaged: append(f.unmended(s.node.State.View(v.Collection)), f.unmended(&v)...), Steps: f.shelf.Steps(),
		LowMemory: spare < 0, SpareMemory: max(spare, 0), Busy: s.node.Busy(),
	}, nil
}

func (s *Server) preload(ctx context.Context, draft view.View) (struct{}, error) {
	f, err := s.followerFor(ctx, draft.Collection)
	if err != nil {
		return struct{}{}, err
	}
	f.preload(&draft)
	ctx, cancel := context.WithTimeout(ctx, preloadKeep)
	defer cancel()
	if !f.await(ctx, func() bool { return f.holds(&draft) }) {
		return struct{}{}, failure.Unavailable.Errorf("the regions are still loading")
	}
	return struct{}{}, nil
}
