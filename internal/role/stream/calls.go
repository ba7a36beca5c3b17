package stream

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// maxCalls bounds the calls of each kind that are served at once.
	maxCalls = 256
	// catchUpWait is how long a call waits for a replica to reach its interval.
	// A follower hears of an idle tick well within it.
	catchUpWait = 400 * time.Millisecond
	// sealShelfBytes holds all the seal files that one collection may be uploading, were every shard sealed here.
	sealShelfBytes = 320 << 20
	// sealSpeedup is how many times as fast as its rows arrived a seal's file may leave for the index node, which waits for it.
	// The store's copy is needed only once the delta has been built, and has uploadSpeedup. Together they send as much as a lead
	// with seven read replicas, so a link with room for two leads has room for them. See journal/log/strong-reads.md.
	sealSpeedup, uploadSpeedup = 6, 3
	// maxSealSpread bounds what that adds to the frontier's age, after a long or idle interval.
	maxSealSpread = 500 * time.Millisecond
)

func (s *Server) runner(id catalog.ShardID) (*runner, error) {
	if r := s.all()[id]; r != nil {
		return r, nil
	}
	return nil, failure.NotServed.Errorf("%s has no replica of shard %d of collection %d", s.Name, id.Index, id.Collection)
}

// holding returns the replica's segment, if it serves and has reached t.
func (r *runner) holding(t hlc.Timestamp) (*growing.Segment, error) {
	last := r.report()
	if !last.serving {
		return nil, failure.NotServed.Errorf("shard %s on %s has not caught up", r.name, r.server.Name)
	}
	if _, newest := last.segment.Bounds(); newest < t {
		return nil, failure.NotServed.Errorf("shard %s on %s has reached %v, not %v", r.name, r.server.Name, newest, t)
	}
	return last.segment, nil
}

// await is holding, after a short wait if need be.
func (r *runner) await(ctx context.Context, t hlc.Timestamp) (*growing.Segment, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	for {
		stepped := r.nextStep()
		held, err := r.holding(t)
		if err == nil || !r.report().serving {
			return held, err
		}
		select {
		case <-stepped:
		case <-ctx.Done():
			return nil, err
		}
	}
}

func (s *Server) backlog(ctx context.Context, ask protocol.AskBacklog) (protocol.Backlog, error) {
	r, err := s.runner(ask.Shard)
	if err != nil {
		return protocol.Backlog{}, err
	}
	if ask.Wait > 0 {
		r.awaitWaking(ctx, ask.Wait)
	}
	if ask.Budget > 0 { // The console asks too, and knows nothing of the limit.
		r.offer(1, func(replica *shard.Replica, now shard.Now) { replica.LimitInserts(now, ask.InsertLimit) })
	}
	held, err := r.holding(ask.After)
	if err != nil {
		return protocol.Backlog{}, err
	}
	backlog, err := shard.Backlog(held, ask)
	last := r.report()
	backlog.Leader, backlog.Sealer, backlog.Quiet = last.leader, last.sealer, last.quiet && last.leading
	backlog.Crowded = shard.Crowded(held, r.maxBacklog()) || last.refusal != shard.NotRefusing
	return backlog, err
}

func (s *Server) seal(ctx context.Context, seal protocol.Seal) (none protocol.SealStored, err error) {
	r, err := s.runner(seal.Shard)
	if err != nil {
		return none, err
	}
	defer s.Panics.Recover(r.collection, "a seal", &err)
	ctx, ended := s.Attempts.Track(ctx, seal)
	defer ended()
	var lending, spread time.Duration
	if s.Net.HasUrgentWork() {
		lending, spread = sealSpreads(seal)
		ctx = blob.WithGentleParts(ctx) // At full speed a large seal fills the link that this node's replication streams need.
	}
	r.offer(1, func(replica *shard.Replica, _ shard.Now) { replica.TickTo(seal.Through) })
	held, err := r.await(ctx, seal.Through)
	if err != nil {
		return none, err
	}
	changes, err := held.Changes(seal.After, seal.Through)
	if err != nil {
		return none, err
	}
	if err := failpoint.Hit("seal/before"); err != nil {
		return none, err
	}
	ctx = blob.SharingCheck(ctx)
	var writes panics.Group
	sealed := takedown.Interval{After: seal.After, Through: seal.Through}
	repeated, add := hlc.Timestamp(r.lastSealThrough.Swap(uint64(seal.Through))) > seal.After, takedown.Record.AddSealed
	if repeated {
		add = takedown.Record.AddRemainder
	}
	def := s.State.Catalog().Get(r.id.Collection)
	if def != nil && def.Origin != nil {
		writes.Go(func() error {
			return add(takedown.NewWriteRecord(s.Store, uint64(def.ID)), ctx, r.id.Index, sealed, writtenKeys(changes))
		})
	}
	writes.Go(func() error {
		return add(takedown.NewRecord(s.Store, uint64(r.id.Collection)), blob.UsingReserve(ctx), r.id.Index, sealed, takedowns(changes))
	})
	writes.Go(func() error { return r.auditDeletes(ctx, changes, repeated) })
	writes.Go(func() error { return r.recordBans(ctx, changes) })
	writes.Go(func() error { return r.recordLastWrites(ctx, seal, changes, repeated) })
	writes.Go(func() error {
		return s.writeSeal(peercache.LendOver(blob.SpreadOver(ctx, spread), lending), seal, changes)
	})
	var stored protocol.SealStored
	if seal.Segment != "" {
		writes.Go(func() (err error) {
			stored, err = s.writeSegment(blob.SpreadOver(ctx, spread), seal.Segment, changes)
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return none, err
	}
	return stored, failpoint.Hit("seal/after")
}

// sealSpreads returns how long a seal's file should take to reach the index node, and the store.
func sealSpreads(seal protocol.Seal) (lending, upload time.Duration) {
	interval := seal.Through.Time().Sub(seal.After.Time())
	lending = min(interval/sealSpeedup, maxSealSpread)
	if seal.Ticket == "" { // The index node waits for the upload.
		return lending, lending
	}
	return lending, min(interval/uploadSpeedup, maxSealSpread)
}

// writeSegment stores the changes for the change feed. Nothing looks for the file before its view is published, so the put is not provisional.
func (s *Server) writeSegment(ctx context.Context, name string, changes []*growing.Change) (protocol.SealStored, error) {
	err := cpu.Run(cpu.Handoff, func() error { return segment.WriteLog(blob.Gently(ctx), s.Store, name, changes) })
	if blob.IsFull(err) {
		return protocol.SealStored{NoRoomForSegment: true}, nil
	}
	return protocol.SealStored{}, err
}

// writeSeal stores the seal file. Unlike the records, it matters only if an index node finds it.
func (s *Server) writeSeal(ctx context.Context, seal protocol.Seal, changes []*growing.Change) error {
	ctx = blob.Provisional(blob.Gently(ctx))
	if seal.Ticket != "" {
		ctx = peercache.Early(ctx, func() { s.sealOffers.Make(seal.Ticket, struct{}{}) })
	}
	return cpu.Run(cpu.Handoff, func() error { return segment.WriteSeal(ctx, s.sealShelf, seal.File, changes) })
}

// recordLastWrites adds a seal's changes to the record of last writes.
func (r *runner) recordLastWrites(ctx context.Context, seal protocol.Seal, changes []*growing.Change, repeated bool) error {
	err := r.lastWrites.AddSealed(ctx, seal.After, seal.Through, changes)
	if repeated {
		_ = r.lastWrites.RemoveEarlierAttempts(ctx, seal.After) // If this fails, the next attempt or merge removes them.
	}
	return err
}

func writtenKeys(changes []*growing.Change) (entries []takedown.Entry) {
	for _, c := range changes {
		for _, key := range c.Rows.Keys {
			entries = append(entries, takedown.Entry{Key: takedown.DigestOf(key), Time: c.Time})
		}
	}
	return entries
}

// takedowns lists every delete, even one that a later insert hides from the seal file.
func takedowns(changes []*growing.Change) (entries []takedown.Entry) {
	deletes := 0
	for _, c := range changes {
		deletes += len(c.Deletes)
	}
	entries = slices.Grow(entries, deletes)
	for _, c := range changes {
		for _, key := range c.Deletes {
			entries = append(entries, takedown.Entry{Key: takedown.DigestOf(key), Time: c.Time, Cause: c.Cause})
		}
	}
	return entries
}
