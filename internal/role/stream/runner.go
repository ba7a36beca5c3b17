package stream

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

const (
	// How much of a shard may be unsealed before inserts are refused lies between these.
	leastBacklog, mostBacklog = 128 << 20, 1 << 30
	// A collection's shards share firstBacklog on one machine: half a million rows of
	// 128 dimensions, or three of the largest seals. Each further machine adds backlogPerMachine.
	firstBacklog, backlogPerMachine = 256 << 20, 512 << 20
	// maxInbox bounds the messages that wait for a replica, and separately those among them
	// that bring inserts or large deletes. More are dropped.
	maxInbox = 128 << 20
	// reopenEvery is the pause between attempts to open a log.
	reopenEvery = 250 * time.Millisecond
	// rereadAfter is how long a replica whose files gave an error waits for a leader before it reads them again.
	rereadAfter = 5 * time.Second
)

// collectionBacklog returns the unsealed bytes that a collection's shards may hold between them.
// Every replica and every gateway keeps them in memory. A long backlog speeds up a bulk load only
// by keeping many machines busy at once, so it grows with them, up to a gigabyte for each of four cores.
func collectionBacklog(machines, cores int) int {
	return min(firstBacklog+(machines-1)*backlogPerMachine, min(cores, 4)<<30)
}

// maxBacklog returns this shard's part of the collection's backlog.
func (r *runner) maxBacklog() int {
	if r.rollback.Load() != nil {
		return -1 // Nothing can be sealed or read, so even an empty log is too full for an insert.
	}
	return min(max(leastBacklog, int(r.server.backlogLimit.Load())/r.shards), mostBacklog)
}

// event is something for a replica to do, on its own goroutine.
type event func(*shard.Replica, shard.Now)

// runner runs one replica: a goroutine for its decisions and one for its disk.
type runner struct {
	server       *Server
	id           catalog.ShardID
	shards       int    // in the collection
	collection   string // its name
	name         string
	founders     []transport.Addr
	lastWrites   lastwrite.Shard
	promotion    catalog.Promotion
	bans         shardBans
	log          *slog.Logger
	wake         wait.Signal
	cancel       context.CancelFunc
	done         chan struct{}
	rollback     atomic.Pointer[string]         // describes the writes that the store has lost, or is nil
	record       atomic.Pointer[raftlog.Record] // as last read from the object store, or nil
	recordLapses atomic.Uint64                  // the node's Lapses before that read
	recordDue    wait.Signal                    // raised when the log has new members to record
	doubts       atomic.Int64                   // calls of doubtEpoch since the record was last read
	sureFloor    atomic.Uint64                  // the hlc.Timestamp of a floor that was published before the record was last read
	doubtDue     wait.Signal

	lastSealThrough atomic.Uint64 // the hlc.Timestamp at which the last attempt at a seal ended
	// auditedNames has the names under which the audit log is known to list the collection.
	auditedNames sync.Map

	lastPanic atomic.Pointer[lastPanic] // or nil
	closing   sync.Mutex                // guards the log's files once the replica has stopped for good

	mu         sync.Mutex // guards the fields below
	inbox      []event
	inboxBytes int
	bulkBytes  int        // in the inbox, and not counted in inboxBytes
	placement  *placement // not yet passed on, or nil
	last       report
	stepped    chan struct{} // closed after the next step; nil if nobody waits
	woken      chan struct{} // closed when the replica is no longer quiet; likewise
}

// placement is what the catalog and the views say about a shard.
type placement struct {
	members []transport.Addr
	floor   hlc.Timestamp
	epoch   catalog.Epoch
}

// report describes a replica after a step.
type report struct {
	segment                 *growing.Segment // nil until the log is open
	leader, sealer          transport.Addr
	term                    uint64
	serving, leading, voter bool
	dismissed, diskFailed   bool
	members                 []raftlog.Member
	unrecorded              raftlog.Record
	outOfTouch              bool
	openError               error // why the log's files are not open, if an attempt has failed
	refusal                 shard.Refusal
	clockOffset             time.Duration
	slow, refusingDeletes   bool
	slowGateways            []transport.Addr
	suspectGateways         []transport.Addr
	holders, logBytes       int
	bannedKeys, banRecords  int
	banChecksum             ban.Checksum
	loadingBans, quiet      bool
	watching                bool
}

func startRunner(ctx context.Context, s *Server, c *catalog.Collection, index int, workers *sync.WaitGroup) *runner {
	r := &runner{
		server: s, id: catalog.ShardID{Collection: c.ID, Index: index}, collection: c.Name, name: c.ShardName(index),
		log: s.Log.With("shard", c.ShardName(index)), wake: wait.NewSignal(), done: make(chan struct{}),
		shards: len(c.Shards), founders: c.Shards[index].Founders, promotion: c.Shards[index].Promotion, recordDue: wait.NewSignal(), doubtDue: wait.NewSignal(),
	}
	r.lastWrites = lastwrite.Shard{Store: s.Store, ID: r.id, Name: c.RecordName(), Shards: len(c.Shards), Restored: c.Origin != nil, Migration: &s.migration, Expiry: &s.expiry}
	r.lastWrites.Namesake, r.lastWrites.Promotions = c.Naming.Namesake, s.State.Catalog().LostBy(c.ID)
	r.bans.ledger, r.bans.keys = ban.NewLedger(s.Store, c.RecordName()), ban.ShardRange(index, len(c.Shards))
	ctx, r.cancel = context.WithCancel(ctx)
	workers.Go(func() {
		defer close(r.done)
		var backoff panics.Backoff
		for {
			err := r.openAndRun(ctx)
			if ctx.Err() != nil {
				return
			}
			r.reset()
			if err != nil {
				pause := backoff.Next(time.Now())
				r.notePanic(pause)
				if wait.Sleep(ctx, pause) != nil {
					return
				}
			}
			r.reset()
			s.wake.Raise() // The next replica needs its placement.
		}
	})
	return r
}

// openAndRun runs a replica until ctx ends or it must be opened again, and returns an error only if it panics. To its peers
// either is a crash: it keeps nothing but its files, and must catch up before it votes or answers.
func (r *runner) openAndRun(ctx context.Context) (err error) {
	defer r.server.Panics.Recover(r.collection, "a log replica", &err)
	log := r.open(ctx)
	if log == nil {
		return nil
	}
	defer func() {
		if err := log.Close(); err != nil {
			r.log.Warn("cannot close the log", "error", err)
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	var recorder sync.WaitGroup
	defer recorder.Wait()
	defer cancel()
	recorder.Go(func() { r.keepRecord(ctx) })
	recorder.Go(func() { r.settleDoubts(ctx) })
	go r.watchBans(ctx) // Nothing waits for it, since a store in a folder that hangs ignores the context.
	r.run(ctx, log)
	return nil
}

// reset forgets a replica that has panicked, and the messages that have come for it.
func (r *runner) reset() {
	r.collect(nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = report{}
}

func (r *runner) stop() {
	r.cancel()
	<-r.done
}

// open returns the log, or nil if ctx ends first.
func (r *runner) open(ctx context.Context) *raftlog.Replica {
	if r.isClosed() {
		<-ctx.Done()
		return nil
	}
	for warned := false; ; warned = true {
		log, err := r.tryOpen(ctx)
		if err == nil {
			return log
		}
		r.mu.Lock()
		r.last.openError = err
		r.mu.Unlock()
		if !warned {
			r.log.Warn("cannot open the log, and will keep trying", "error", err)
		}
		if wait.Sleep(ctx, reopenEvery) != nil {
			return nil
		}
	}
}

func (r *runner) tryOpen(ctx context.Context) (*raftlog.Replica, error) {
	if err := r.readRecord(ctx); err != nil {
		return nil, err
	}
	log, err := raftlog.Open(ctx, raftlog.Config{
		Shard: r.id.LogName(), Self: r.server.Net.Self(), Founders: r.founders,
		FS: raftlog.Dir(r.server.folder(r.id)), Store: r.server.Store, Record: *r.record.Load(),
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: r.log,
	})
	if err != nil {
		return nil, err
	}
	if err := shard.CheckVersion(log); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (r *runner) now() shard.Now {
	return shard.Now{Elapsed: time.Since(r.server.origin), Wall: failpoint.Wall()}
}

func (r *runner) run(ctx context.Context, log *raftlog.Replica) {
	lookUp, stopLookups := r.serveLookups(ctx)
	defer stopLookups()
	replica := shard.New(shard.Config{
		Slack: r.server.Net.OwnSlack, Allows: func(v compat.Version) bool { return r.server.State.Catalog().Allows(v) },
		ID: r.id, Self: r.server.Net.Self(), Log: log, Send: r.server.send, SendLarge: r.server.Net.SendLarge,
		MaxBacklog: r.maxBacklog(), Links: r.server, Observer: r, LookUp: lookUp,
		Promotion: r.promotion, InheritsBans: r.inheritsBans(ctx), LoadBans: r.banLoader(ctx), IdleAfter: protocol.IdleAfter() / 3,
		NodeLoad: &r.server.load, HasStore: r.server.hasStore, Stolen: r.server.Stolen,
	}, r.now())
	log.OnSuperseded(func() { r.saveSuperseded(replica) })

	writes := make(chan *raftlog.Write, 1) // The log has one out at a time.
	var disk sync.WaitGroup
	disk.Go(func() {
		for w := range writes {
			began := time.Now()
			r.server.writeLog(w)
			r.server.disk.record(w.Err())
			r.server.metrics.sync.Observe(time.Since(began).Seconds())
			r.offer(0, func(*shard.Replica, shard.Now) { log.Written(w) })
		}
	})
	defer disk.Wait()
	defer close(writes)

	timer := time.NewTimer(0)
	defer timer.Stop()
	var events []event
	before, cutOff := r.now(), false
	reread := before.Elapsed + rereadAfter
	for due := time.Duration(-1); ; {
		select {
		case <-r.wake:
		case <-timer.C:
			due = -1
		case <-ctx.Done():
			return
		}
		events = r.collect(events)
		now := r.now() // Only now: leases count from after their messages arrived.
		if pausedBetween(before, now) {
			r.doubtEpoch()
			r.checkAfterPause(ctx, log)
		}
		before = now
		if r.cutOff() != cutOff {
			cutOff = !cutOff
			log.NoteRecord(*r.record.Load())
			if cutOff {
				r.doubtEpoch()
				r.log.Warn("this node has lost the object store, and goes on without it")
			}
		}
		barred := cutOff && r.mayBeForcedPast()
		log.SetBarred(barred)
		if barred {
			replica.Wake()
		}
		for _, e := range events {
			e(replica, now)
		}
		failpoint.Panic("stream/replica", r.collection)
		replica.SetRoom(r.server.room.Load())
		replica.MaxBacklog = r.maxBacklog()
		write, wake := replica.Step(now)
		if write != nil {
			writes <- write
		}
		r.publish(replica, now)
		if now.Elapsed >= reread && log.ShouldReopen() {
			return
		}
		if wake != due {
			due = wake
			timer.Reset(wake - now.Elapsed)
		}
	}
}

// offer queues an event that holds size bytes, unless too much is waiting. One
// of no size is never dropped.
func (r *runner) offer(size int, e event) { r.offerWithin(&r.inboxBytes, size, e) }

// offerBulk is offer for a request that brings inserts or a large delete. Those have a limit of their own,
// so that they cannot cause small deletes and heartbeats to be dropped.
func (r *runner) offerBulk(size int, e event) { r.offerWithin(&r.bulkBytes, size, e) }

func (r *runner) offerWithin(waiting *int, size int, e event) {
	r.mu.Lock()
	if size == 0 || *waiting < maxInbox {
		r.inbox = append(r.inbox, e)
		*waiting += size
	}
	r.mu.Unlock()
	r.wake.Raise()
}

func (r *runner) place(p placement) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.placement = &p // The next tick is soon enough.
}

// collect returns the events that are waiting, and reuses the last batch's memory.
func (r *runner) collect(spent []event) (events []event) {
	clear(spent)
	r.mu.Lock()
	defer r.mu.Unlock()
	events, r.inbox, r.inboxBytes, r.bulkBytes = r.inbox, spent[:0], 0, 0
	if p := r.placement; p != nil {
		r.placement = nil
		events = append(events, func(replica *shard.Replica, _ shard.Now) {
			replica.Log.SetMembers(p.members)
			replica.SetFloor(r.ownFloor(replica, p.floor))
			replica.RaiseEpoch(p.epoch)
		})
	}
	return events
}

func (r *runner) publish(replica *shard.Replica, now shard.Now) {
	status := replica.Log.Status()
	bannedKeys, knowsBans := replica.Bans()
	banRecords, banChecksum := replica.BanRecords()
	next := report{
		segment: replica.Segment(), leader: status.Leader, holders: len(replica.Holders()), logBytes: status.RetainedBytes,
		serving: status.Phase == raftlog.Serving, leading: status.Leading, voter: status.Voter,
		term: status.Term, dismissed: replica.Dismissed(now), refusal: replica.Refusing(now), diskFailed: status.DiskFailed, members: status.Members,
		clockOffset: replica.ClockOffset(now), slow: replica.Slow(now), slowGateways: replica.SlowGateways(now),
		suspectGateways: replica.SuspectGateways(now), refusingDeletes: replica.RefusingLargeDeletes(),
		unrecorded: replica.Log.Unrecorded(), outOfTouch: replica.Log.OutOfTouch(), openError: replica.Log.Unreadable(),
		bannedKeys: bannedKeys, banRecords: banRecords, banChecksum: banChecksum, loadingBans: !knowsBans, quiet: replica.Quiet(),
		watching: replica.Watching(), sealer: replica.Sealer(),
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if next.dismissed && !r.last.dismissed {
		r.server.wake.Raise()
	}
	if r.woken != nil && !next.quiet {
		close(r.woken)
		r.woken = nil
	}
	if next.unrecorded.Supersedes(r.last.unrecorded) {
		r.recordDue.Raise()
	}
	if r.last = next; r.stepped != nil {
		close(r.stepped)
		r.stepped = nil
	}
}

func (r *runner) report() report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last
}

// nextStep returns a channel that is closed when the replica has next stepped.
func (r *runner) nextStep() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stepped == nil {
		r.stepped = make(chan struct{})
	}
	return r.stepped
}

// Elected implements shard.Observer.
func (r *runner) Elected(term uint64) {
	r.server.metrics.elections.Inc()
	r.log.Info("leading", "term", term)
}

// Suspecting implements shard.Observer.
func (r *runner) Suspecting(leader transport.Addr, silence time.Duration) {
	r.server.metrics.suspicions.Inc()
	r.log.Info("the leader has stalled", "leader", leader, "silence", silence.String())
}

// Yielding implements shard.Observer.
func (r *runner) Yielding(to transport.Addr, ours, theirs time.Duration) {
	r.server.metrics.yields.Inc()
	r.log.Warn("handing the lead to a faster replica", "to", to, "delay", ours.String(), "its_delay", theirs.String())
}

// Spreading implements shard.Observer.
func (r *runner) Spreading(to transport.Addr, ours, theirs int) {
	r.log.Info("handing the lead to a node that has less to send", "to", to, "bytes_per_second", ours, "its_bytes_per_second", theirs)
}

// Fleeing implements shard.Observer.
func (r *runner) Fleeing(to transport.Addr, ours, theirs int) {
	r.server.metrics.yields.Inc()
	r.log.Info("handing the lead to a node whose host steals less time", "to", to, "stolen_percent", ours, "its_stolen_percent", theirs)
}

// TakedownHeld implements shard.Observer.
func (r *runner) TakedownHeld(d time.Duration) { r.server.metrics.deleteWait.Observe(d.Seconds()) }

// Revoked implements shard.Observer.
func (r *runner) Revoked(gateway transport.Addr) {
	r.server.metrics.revocations.WithLabelValues(string(gateway)).Inc()
}

// Trimming implements shard.Observer. A trim can be delayed or cut short, but not failed.
func (r *runner) Trimming(uint64) {
	r.server.metrics.trims.Inc()
	_ = failpoint.Hit("trim")
}
