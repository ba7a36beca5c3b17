// Package shard is one replica of one shard: it turns a replicated log into a
// growing segment and, while it leads, stamps writes, answers barriers, replicates to
// the read replicas (here called gateways) and holds back deletes until none of them can miss one.
//
// Invariant: timestamps rise with the log, across leaders too. So an entry at T
// says that nothing more will come at or before T, and every replica's segment
// is the same over any interval that both hold.
//
// The leader decides everything before it proposes, and an entry holds only
// facts. Applying one cannot fail and depends on no earlier state but the chunks of
// a staged write, which lets a replica forget old retry IDs and deletes whenever it likes.
package shard

import (
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// dismissAfter is many times the pause between the calls of a peer that needs this replica.
const dismissAfter = 2 * time.Second

// Now is a moment on this node's two clocks. It must be read after the events
// that it accompanies arrived. Safety rests on the rate of Elapsed alone.
type Now struct {
	Elapsed time.Duration
	Wall    time.Time
}

// Config describes one replica.
type Config struct {
	ID   catalog.ShardID
	Self transport.Addr
	Log  *raftlog.Replica
	Send protocol.Send
	// SendLarge is optional. Without it, large messages go through Send.
	SendLarge protocol.SendLarge
	// MaxBacklog is how many bytes the growing segment may hold before inserts
	// are refused.
	MaxBacklog int
	Links      Links
	// ChunkBytes is how much of a staged insert one entry holds. Only the simulator sets it,
	// so that its small inserts are staged too.
	ChunkBytes int
	// WindowBytes takes the place of defaultWindowBytes. Only the simulator sets it, so that its small inserts fill the window.
	WindowBytes int
	Observer    Observer
	// LookUp starts to read the shard's durable record, and returns at once. A later event must call done.
	// It is optional. Without it, whatever the replica has forgotten counts against a write.
	LookUp func(q lastwrite.Query, done func(lastwrite.Answer))
	// Allows reports whether the cluster has reached a version. It is optional.
	Allows func(compat.Version) bool
	// Promotion is that of the shard in the catalog.
	Promotion catalog.Promotion
	// InheritsBans says that the ledger may have bans from an earlier collection of the same name.
	InheritsBans bool
	// Slack is for protocol.Pacer.SetSlack. It is optional. Without it, processor time is taken to be scarce.
	Slack func() float64
	// LoadBans is optional. Without it, the ledger is taken to be empty.
	LoadBans LoadBans
	// IdleAfter is how long the shard goes unused before it quiesces. If zero, it never does.
	IdleAfter time.Duration
	// NodeLoad is shared by the replicas on one node. It is optional.
	NodeLoad *NodeLoad
	// BusyBytes takes the place of defaultBusyBytes. Only the simulator sets it.
	BusyBytes int
	// SteadyCalls takes the place of defaultSteadyCalls. Only the simulator sets it.
	SteadyCalls int
	// HasStore reports whether the node can reach the object store. It is optional.
	HasStore func() bool
	// Stolen returns the percentage of its processor time that the node's host is withholding. It is optional.
	Stolen func() int
}

// Observer hears of a replica's notable moments.
type Observer interface {
	// Elected says that the replica has begun to lead.
	Elected(term uint64)
	// Suspecting says that a follower has begun an early election, and how long its leader has been silent.
	Suspecting(leader transport.Addr, silence time.Duration)
	// Yielding says that the leader has begun to hand over to a faster follower, and gives their delays.
	Yielding(to transport.Addr, ours, theirs time.Duration)
	// Spreading says that it has begun to hand over to a follower whose node sends less, and gives their bytes a second.
	Spreading(to transport.Addr, ours, theirs int)
	// Fleeing says that it has begun to hand over to a follower whose host steals less time, and gives their percentages.
	Fleeing(to transport.Addr, ours, theirs int)
	// TakedownHeld says how long a committed delete waited for the gateways.
	TakedownHeld(time.Duration)
	// Revoked says that a gateway has lost its lease for holding up a delete. Its
	// address is empty if this leader has never heard from it.
	Revoked(gateway transport.Addr)
	// Trimming says that the log is about to drop its entries up to index.
	Trimming(index uint64)
}

// Replica is a state machine with no goroutines, clock or sockets, and is not
// safe for concurrent use. Its owner gives it any number of events, and then
// calls Step. The owner may also call the log's Written, SetMembers and ResumeWithout.
type Replica struct {
	Config
	state
	clock      clock
	leader     *leader // nil unless this replica leads
	scratch    codec.Scratch
	room       int // see SetRoom
	peerRooms  map[transport.Addr]peerRoom
	throttle   insertThrottle
	brake      brake
	commitRate commitRate
	slowness   slowness
	theft      theft
	watch      watch
	load       protocol.Load // as of the last tick
	quiescence quiescence
	// waivers are the last that a leader has passed on.
	waivers []protocol.Waiver
	// lastRead is the token of the last ReadIndex, in this term or an earlier one.
	lastRead uint64
	// publishedEpoch is the highest epoch that the catalog is known to have. It may be ahead of the log's.
	publishedEpoch catalog.Epoch
	// runningLookups counts the calls of LookUp that are not done, in this term or an earlier one.
	runningLookups int
	// firstOfName says that the record is known to have nothing from an earlier collection.
	firstOfName bool

	called  time.Duration // when a peer last sent a message
	sought  time.Duration // until when to tell the leader of a stranded gateway
	ticked  time.Duration // when the log was last told the time
	tidied  time.Duration // when old state was last looked for
	floor   hlc.Timestamp // the highest that a view has named
	trimmed trimmed
}

// New returns a replica that has applied nothing yet.
func New(cfg Config, now Now) *Replica {
	if cfg.SendLarge == nil {
		cfg.SendLarge = cfg.Send.Inline()
	}
	if cfg.ChunkBytes == 0 {
		cfg.ChunkBytes = defaultChunkBytes
	}
	if cfg.WindowBytes == 0 {
		cfg.WindowBytes = defaultWindowBytes
	}
	if cfg.LoadBans == nil {
		cfg.LoadBans = func(_ []ban.Record, done func(*ban.Set)) { done(new(ban.Set)) }
	}
	if cfg.NodeLoad == nil {
		cfg.NodeLoad = new(NodeLoad)
	}
	if cfg.BusyBytes == 0 {
		cfg.BusyBytes = defaultBusyBytes
	}
	if cfg.SteadyCalls == 0 {
		cfg.SteadyCalls = defaultSteadyCalls
	}
	if cfg.HasStore == nil {
		cfg.HasStore = func() bool { return true }
	}
	r := &Replica{
		Config: cfg, state: state{segment: growing.New(0)}, room: maxRoom, peerRooms: map[transport.Addr]peerRoom{},
		called: now.Elapsed, ticked: now.Elapsed, tidied: now.Elapsed, trimmed: trimmed{at: now.Elapsed},
	}
	r.beginAfter(cfg.Promotion)
	if cfg.InheritsBans {
		r.reloadBans(nil)
	}
	return r
}

// Segment returns the writes applied so far. Anybody may read it, at any time,
// but a Step may leave it behind and start another.
func (r *Replica) Segment() *growing.Segment { return r.segment }

// Holders returns the gateways that the log has registered, until the next Step.
func (r *Replica) Holders() []protocol.Holder { return r.holders }

// Dismissed reports that the log has no more use for this replica: it holds no
// member's promises, and its peers have stopped calling. Until then it must run,
// whatever the catalog says. So must a new one, on any node that a peer calls:
// a restarted voter waits to hear from every other, even one with an empty disk.
func (r *Replica) Dismissed(now Now) bool {
	return r.Log.Status().Phase == raftlog.Joining && now.Elapsed > r.called+dismissAfter
}

// Raft takes a message from another replica.
func (r *Replica) Raft(now Now, from transport.Addr, m *protocol.Raft) error {
	r.called = now.Elapsed
	r.hearQuiet(now, from, m.Quiet)
	r.hearBeat(now, from, m.Beat)
	r.clock.sample(now, from, m.Wall)
	r.notePeerRoom(now, from, m.Room)
	r.slowness.noteReport(now, from, m.Reach)
	if c := r.slowness.with(from); c != nil {
		c.load = m.Load
		c.transit.note(now, m.Wall.Time())
	}
	if m.Sought && r.leader != nil {
		r.leader.yieldIfHidden(now, from)
	}
	// A later epoch's floor does not say that this log's writes are sealed, and would trim takedowns that Unsealed must keep.
	raisesFloor := m.Floor > r.floor && !r.Log.IsFromLaterEpoch(m.Data)
	if err := r.Log.Receive(from, m.Data); err != nil {
		return err
	}
	if len(m.Waivers) > 0 {
		r.waivers = m.Waivers
	}
	if raisesFloor {
		r.SetFloor(m.Floor)
	}
	return nil
}

// Request takes a message from a gateway, and keeps references into it.
func (r *Replica) Request(now Now, from transport.Addr, req *protocol.Request) {
	r.Wake()
	if r.leader != nil && req.LogEpoch == r.Log.Status().Epoch {
		r.leader.request(now, from, req)
		return
	}
	// A gateway from before a forced recovery may have seen later timestamps than this log has.
	r.TickTo(req.Have)
	if req.Probe == 0 && len(req.Attempts) == 0 {
		return
	}
	if req.Stranded {
		r.sought = now.Elapsed + soughtFor
	}
	status := r.Log.Status()
	reply := protocol.Reply{Shard: r.ID, Holder: req.Holder, Term: status.Term, LogEpoch: status.Epoch}
	if status.Leader != r.Self {
		reply.Leader = status.Leader
	}
	for i := range req.Attempts {
		reply.Outcomes = append(reply.Outcomes, protocol.Outcome{Number: req.Attempts[i].Number, Verdict: protocol.NotLeader})
	}
	r.post(from, protocol.KindReply, &reply)
}

// TickTo has a leader bring the log up to t, which some shard has committed.
func (r *Replica) TickTo(t hlc.Timestamp) {
	r.Wake()
	if r.leader != nil {
		r.leader.tickTo = max(r.leader.tickTo, t)
	}
}

// ClockOffset returns how far a leader's timestamps are ahead of its members' wall clocks. It is
// negative while a step forward of those clocks is in doubt, and zero unless the replica leads.
func (r *Replica) ClockOffset(now Now) time.Duration {
	if r.leader == nil {
		return 0
	}
	return r.leader.logClock(now).Sub(r.clock.median)
}

// Cede has the leader of term begin to hand over, and reports whether it has. It does
// not if the heir is behind or slow, or has a clock for which it might have to step down.
// A leader that lacks the object store cannot replace a dead replica, so it takes a slow heir too.
func (r *Replica) Cede(now Now, term uint64, heir transport.Addr) bool {
	wall, _ := r.clock.read(now, r.Log.Status().Members)
	if r.leader == nil || r.leader.term != term || !r.Log.Level(heir) || !r.clock.agrees(now, heir, wall) {
		return false
	}
	if r.HasStore() && r.leadsBetterThan(now, heir) {
		return false
	}
	r.Log.HandOver(heir)
	return true
}

// Step acts on the events so far. It returns disk work for the log's Written, or
// nil, and the elapsed time at which to call it again.
func (r *Replica) Step(now Now) (write *raftlog.Write, wake time.Duration) {
	r.clock.update(now, r.Log.Status().Members, r.newest)
	quiesced := r.quiesce(now)
	if elapsed := now.Elapsed - r.ticked; elapsed >= raftlog.TickEvery && !quiesced {
		r.ticked = now.Elapsed
		r.Log.Tick(elapsed)
		r.wakePeers(now)
		r.updateLoad(now)
		r.compare(now)
		if r.leader != nil {
			r.leader.tick(now)
		}
	}
	if r.leader != nil {
		r.leader.round(now)
		r.leader.handBack(now)
		r.leader.beat(now)
	}
	r.watchLeader(now)
	for more := true; more; {
		out := r.Log.Ready()
		if out.Write != nil {
			write = out.Write
		}
		r.handle(now, &out)
		more = out.More
	}
	r.watch.endWatch(r.Log.Status().Term)
	r.watch.syncs.note(now.Elapsed, r.Log.Writing())
	r.watch.stepDue = 0
	r.requestBans()
	r.tidy(now)                                     // Not sooner: the log may have been about to replace all that was applied.
	if quiesced && r.Quiet() && r.trimming == nil { // A node's replicas step in a few groups, each of which wakes the process once.
		return write, now.Elapsed.Truncate(quietStepEvery/8) + quietStepEvery
	}
	wake = r.ticked + raftlog.TickEvery
	if r.trimming != nil {
		wake = now.Elapsed + draftPause
	}
	wake = r.nextLook(now, wake)
	if r.leader != nil {
		r.leader.flush(now)
		wake = r.leader.nextBeat(wake)
		if r.leader.hasWork() {
			wake = min(wake, r.leader.pacer.Next())
		}
	}
	r.watch.stepDue = max(wake, now.Elapsed)
	return write, wake
}

func (r *Replica) handle(now Now, out *raftlog.Ready) {
	status := r.Log.Status()
	if r.Quiet() && status.Leader != r.quiescence.leader {
		r.Wake()
	}
	var beat protocol.Beat
	var waivers []protocol.Waiver
	if r.leader != nil && status.Leading {
		beat, waivers, r.leader.beats.waivers = r.leader.beats.promise, r.leader.beats.waivers, nil
	}
	for _, m := range out.Messages {
		lane := transport.Log
		if m.Late {
			lane = transport.Late
		} else if r.leader != nil {
			r.leader.beats.sent[m.To] = now.Elapsed
		}
		r.Send(m.To, lane, protocol.KindRaft, r.scratch.Marshal(&protocol.Raft{
			Shard: r.ID, Wall: hlc.At(now.Wall), Sought: now.Elapsed < r.sought, Room: r.room, Data: m.Data,
			Reach: r.slowness.reachFor(m.To), Load: r.load, Beat: beat, Waivers: waivers, Floor: r.floor, Quiet: r.Quiet(),
		}))
		m.Release()
	}
	leading := status.Leading && status.Phase == raftlog.Serving
	if r.leader != nil && (!leading || status.Term != r.leader.term || out.Snapshot != nil) {
		r.leader.resign(now)
		r.leader = nil
		r.updateLoad(now)
	}
	if out.Snapshot != nil {
		r.must(out.Snapshot.Index, r.restore(out.Snapshot.Data))
		r.beginAfter(r.Promotion)
		r.lastWrite = out.Snapshot.Index
	}
	for _, e := range out.Committed {
		r.must(e.Index, r.apply(e))
		r.slowness.noteLogged(now, len(e.Data), len(r.holders))
		r.commitRate.add(now.Elapsed, len(e.Data))
		if r.leader != nil {
			r.leader.committed(now, e.Index)
		}
	}
	if r.leader != nil {
		r.leader.confirmed(out.Reads)
	} else if leading {
		r.leader = newLeader(r, status.Term, now)
		r.Wake()
		r.Observer.Elected(status.Term)
	}
}

// must panics if the log, which checks its own sums, held what no leader wrote.
func (r *Replica) must(index uint64, err error) {
	if err != nil {
		panic(fmt.Sprintf("shard %v: index %d: %v", r.ID, index, err))
	}
}

func (r *Replica) post(to transport.Addr, kind transport.Kind, m codec.Encoder) {
	r.Send(to, transport.Log, kind, r.scratch.Marshal(m))
}
