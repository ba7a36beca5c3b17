package raftlog

import (
	"fmt"
	"log/slog"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// maxAppendBytes keeps an append short enough not to delay heartbeats.
	maxAppendBytes = 1 << 20
	// maxInflightBytes and maxInflightAppends bound what a follower has yet to
	// acknowledge: enough for 100 MB/s, or 5,000 appends/s, across a 200 ms sync.
	maxInflightBytes   = 24 << 20
	maxInflightAppends = 1024
	// maxApplyBytes bounds one Ready, so that a long replay lets ticks through.
	maxApplyBytes = 8 << 20
)

// Replica is one replica of a shard's log.
type Replica struct {
	superseded func() // see OnSuperseded; it may be nil

	cfg    Config
	logger *slog.Logger

	identity
	spare      uint64 // the ID to take if this one is given up
	record     roster // the latest that the object store is known to hold
	log        *memLog
	disk       disk
	unreadable error // that its files gave when it was opened, or nil
	applied    position
	applying   int // bytes of entries in out

	node      *raft.RawNode // nil while recovering
	leader    uint64        // whom node follows, or its own ID
	office    *office       // nil unless node leads
	recovery  recovery
	election  election
	suspicion suspicion
	committed position // an entry said to be committed, which may be yet to arrive
	wanted    []transport.Addr
	seen      map[transport.Addr]uint64 // who last spoke from each address

	pauses    int           // calls of NotePause
	barredFor time.Duration // how much longer it may not lead, since the last of them
	barred    bool          // see SetBarred

	out, handed Ready // the one being filled, and the one that the owner holds
	status      Status
}

// adopt takes up a log, and starts the owner again from its snapshot.
func (r *Replica) adopt(log *memLog) {
	if log.base.through != origin || r.applied.index > origin.index {
		r.out.Snapshot = &Snapshot{Index: log.base.through.index, Data: log.base.data}
	}
	r.out.Committed = r.out.Committed[:0]
	r.applied, r.disk.commit = log.base.through, log.hard.commit
	if r.log == nil {
		r.log = log
	}
	*r.log = *log // Raft keeps the pointer.
}

// reset replaces the log with a snapshot.
func (r *Replica) reset(base snapshot) {
	r.adopt(newMemLog(base))
	r.disk.replaced()
}

// startRaft begins, as a follower, from the log and what has been applied.
func (r *Replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		Storage:                   raftStorage{r.log, r.log.rosterAt(r.applied.index).confState(r.id)},
		Applied:                   r.applied.index,
		HeartbeatTick:             int(heartbeatEvery / TickEvery),
		ElectionTick:              int(electionTimeout / TickEvery),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: math.MaxUint64, // Propose has the limit.
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quietRaft,
	})
	if err != nil {
		panic(fmt.Sprintf("raftlog: starting Raft: %v", err))
	}
	r.node, r.leader, r.office = node, raft.None, nil
	r.election = election{timeout: TickEvery + r.stagger()}
}

// Tick tells the replica how much time has passed since the last Tick.
func (r *Replica) Tick(elapsed time.Duration) {
	// Time in which this process did not run says nothing about its peers.
	elapsed = min(elapsed, 2*TickEvery)
	r.barredFor = max(r.barredFor-elapsed, 0)
	r.suspicion.left = max(r.suspicion.left-elapsed, 0)
	r.disk.tick(elapsed, r.log)
	r.tickRecovery(elapsed)
	switch {
	case r.office != nil:
		r.tickOffice(elapsed)
	case r.node != nil && r.known.has(r.id):
		r.tickElection(elapsed)
	}
}

// IsFromLaterEpoch reports whether a peer's message comes from a log that was forced to go on without this one.
func (r *Replica) IsFromLaterEpoch(data []byte) bool {
	var e envelope
	e.Decode(codec.NewReader(data))
	return e.epoch > r.known.epoch
}

// Receive takes a peer's message, and keeps references into data.
func (r *Replica) Receive(from transport.Addr, data []byte) error {
	var e envelope
	in := codec.NewReader(data)
	e.Decode(in)
	in.TrailingExtensions(nil)
	if err := in.Finish(); err != nil {
		return fmt.Errorf("message for shard %s from %s: %w", r.cfg.Shard, from, err)
	}
	switch {
	case e.epoch < r.known.epoch:
		r.greet(from, 0, 0) // Tell it that it has been fenced.
	case e.hello != nil:
		r.receiveHello(from, e.hello)
	case e.epoch > r.known.epoch || r.node == nil || r.fenced():
	case e.raft == nil:
		if r.committed.index < e.committed.index {
			r.committed = e.committed
		}
	case e.raft.GetTo() == r.id && r.admits(e.raft):
		r.seen[from] = e.raft.GetFrom()
		r.heard(from, e.raft)
		r.heedCandidate(e.raft)
		_ = r.node.Step(e.raft) // It fails only for a reply from a former member.
	}
	return nil
}

// route delivers one of Raft's messages.
func (r *Replica) route(m *pb.Message) {
	if m.GetTo() == r.id {
		_ = r.node.Step(m) // As in Receive.
	} else if to, ok := r.address(m.GetTo()); ok {
		r.send(to, envelope{raft: m})
	}
}

// address finds a member, or a replica whose admission this one has yet to learn of.
func (r *Replica) address(id uint64) (to transport.Addr, ok bool) {
	if m, ok := r.known.byID(id); ok {
		return m.Addr, true
	}
	for addr, seen := range r.seen {
		if seen == id && (!ok || addr < to) {
			to, ok = addr, true
		}
	}
	return to, ok
}

func (r *Replica) send(to transport.Addr, e envelope) {
	e.epoch = r.known.epoch
	size := 64 // enough for a message without entries
	for _, entry := range e.raft.GetEntries() {
		size += len(entry.Data) + 16
	}
	w := messageBuffers.Get().(*codec.Writer)
	w.Buf = codec.Grow(w.Buf[:0], size)
	e.Encode(w)
	m := Message{To: to, Data: w.Buf, Late: r.late(to, e.raft), buffer: w}
	if r.office != nil && (m.Late || e.raft.GetType() == pb.MsgApp) {
		f := r.office.follower(to)
		f.held = append(f.held, m)
		r.releaseHeld(f)
		return
	}
	r.out.Messages = append(r.out.Messages, m)
}

func (r *Replica) late(to transport.Addr, m *pb.Message) bool {
	kind := m.GetType()
	return kind == pb.MsgSnap || kind == pb.MsgApp && r.office != nil && r.office.follower(to).behind >= lateTicks
}
