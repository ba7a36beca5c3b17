package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
)

// A reshard replaces a collection's logs with new ones, and the leaders make the switch among
// themselves, so that it waits for no coordinator, command or object store.
//
//  1. The new logs tick and grant leases like any other, but take no writes. Each new leader keeps
//     asking every old log for its final state.
//  2. An old leader that has been asked by all of them commits an entry that closes its log. The log
//     goes on ticking and feeding, and refuses writes. It sends its retry IDs and tombstones to those who ask.
//  3. A new leader that has heard from every old log commits an entry that opens its log. The entry
//     holds what it inherits, and is later than anything in the old logs.
//  4. It acknowledges deletes only after a further entry, which says that no gateway can still be
//     answering from the old logs alone.
//
// Invariant: every write in the old logs is earlier, in real time and by its timestamp, than every
// write in the new ones. journal/resharding.md has the whole argument.

const (
	// askEvery is the pause between a new leader's requests. They are answered as soon as there is
	// news, so it only adds to the time that an election takes.
	askEvery = 50 * time.Millisecond
	// successorLife is how long a request shows that a new log has a leader.
	successorLife = 4 * askEvery
	// followTimeout is how long an old log stays open for a gateway that lacks some new log's lease.
	// It outlasts a gateway's poll of the catalog, and the handover of a leader that no gateway can reach.
	followTimeout = 2 * time.Second
)

// Lifecycle has the times of the entries that a reshard put in a log. Each is zero until that entry is applied.
type Lifecycle struct {
	// Opened is before every write in a log that has predecessors.
	Opened hlc.Timestamp
	// Activated is when such a log began to acknowledge deletes.
	Activated hlc.Timestamp
	// Closed is at or after every write in a log that has successors.
	Closed hlc.Timestamp
}

// Lifecycle returns the log's, as of the entries applied so far.
func (r *Replica) Lifecycle() Lifecycle { return r.lifecycle }

// CheckSeal refuses a seal whose planner did not know that the log closes within it. The
// interval might then hold writes in the new logs, which that planner is not sealing.
func (c Lifecycle) CheckSeal(seal protocol.Seal) error {
	if c.Closed != 0 && c.Closed < seal.Through && c.Closed != seal.Closed {
		return failure.NotServed.Errorf("a reshard closed the log at %v, before %v", c.Closed, seal.Through)
	}
	return nil
}

// NoWritesSince returns the earliest time from which the log is known to have had no write up to t.
func (c Lifecycle) NoWritesSince(id catalog.ShardID, t hlc.Timestamp) hlc.Timestamp {
	if id.Generation() > 0 && (c.Opened == 0 || t <= c.Opened) {
		return 0
	}
	if c.Closed != 0 {
		return min(t, c.Closed)
	}
	return t
}

func (c *Lifecycle) merge(other Lifecycle) {
	c.Opened, c.Activated = max(c.Opened, other.Opened), max(c.Activated, other.Activated)
	if c.Closed == 0 {
		c.Closed = other.Closed
	}
}

func (c Lifecycle) asOf(t hlc.Timestamp) Lifecycle {
	for _, time := range []*hlc.Timestamp{&c.Opened, &c.Activated, &c.Closed} {
		if *time > t {
			*time = 0
		}
	}
	return c
}

// Encode implements codec.Encoder.
func (c *Lifecycle) Encode(w *codec.Writer) {
	w.Uint(uint64(c.Opened))
	w.Uint(uint64(c.Activated))
	w.Uint(uint64(c.Closed))
}

// Decode implements codec.Decoder.
func (c *Lifecycle) Decode(r *codec.Reader) {
	*c = Lifecycle{hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint())}
}

// SetCollection gives the replica a definition that lists its log.
func (r *Replica) SetCollection(def *catalog.Collection) { r.collection = def }

// closing is an old leader's part in a reshard.
type closing struct {
	successors []successor   // by position; nil until one has asked
	readySince time.Duration // since when they have all had leaders; 0 if they do not
	decided    bool          // it refuses writes
	proposed   bool          // the closing entry is in the log
	fencing    bool          // the fence is under way, or done
	fenced     bool
}

// successor is what an old leader knows of a new log.
type successor struct {
	protocol.AskFinalState
	asked time.Duration
	// owed says that it is to get a message, and resendAt is when one may hold the memory again.
	owed     bool
	resendAt time.Duration
}

// closed reports whether this leader must refuse writes because of a reshard.
func (l *leader) closed() bool { return l.closing.decided || l.lifecycle.Closed != 0 }

// AskFinalState takes a message from the leader of a new log.
func (r *Replica) AskFinalState(now Now, ask *protocol.AskFinalState) {
	l, leader := r.leader, r.Log.Status().Leader
	if !ask.Forwarded && leader != "" && leader != r.Self {
		// A leader that is being replaced is no longer among the members that the catalog lists.
		ask.Forwarded = true
		r.post(leader, protocol.KindAskFinalState, ask)
	}
	if l == nil || ask.Successor.Generation() != r.ID.Generation()+1 || l.unopened() {
		return
	}
	c := &l.closing
	if len(c.successors) != ask.Successors {
		c.successors = make([]successor, ask.Successors)
	}
	s := &c.successors[ask.Successor.Position()]
	if s.Leader != ask.Leader {
		s.resendAt = 0
	}
	s.AskFinalState, s.asked, s.owed = *ask, now.Elapsed, true
	c.decided = l.closed() || ask.Begun || l.successorsReady(now)
	if c.decided && !c.fencing {
		c.fencing = true
		l.fences = append(l.fences, c.endFence)
	}
}

func (c *closing) endFence(ok bool) {
	c.fencing, c.fenced = ok, ok
	for i := range c.successors {
		c.successors[i].owed = true
	}
}

// successorsReady reports whether the switch would be quick if it began now. Safety does not depend on it.
func (l *leader) successorsReady(now Now) bool {
	c := &l.closing
	for _, s := range c.successors {
		if s.Leader == "" || now.Elapsed > s.asked+successorLife {
			c.readySince = 0
			return false
		}
	}
	if c.readySince == 0 {
		c.readySince = now.Elapsed
	}
	unready := slices.ContainsFunc(l.gateways, func(g *gateway) bool { return now.Elapsed < g.leased && !g.readyToSwitch })
	return !unready || now.Elapsed > c.readySince+followTimeout
}

// sendFinalState answers the successors, once the closing entry has been applied.
func (l *leader) sendFinalState(now Now) {
	if l.lifecycle.Closed == 0 {
		return
	}
	for i := range l.closing.successors {
		s := &l.closing.successors[i]
		if !s.owed || s.Leader == "" {
			continue
		}
		s.owed = false
		m := &protocol.FinalState{Shard: s.Successor, Predecessor: l.ID, Newest: l.newest, Fenced: l.closing.fenced}
		if !s.HasMemory && now.Elapsed >= s.resendAt {
			m.Memory = codec.Marshal(l.inheritanceFor(schema.KeyRange{Shard: l.ID.Position(), Of: s.Shards}, schema.KeyRange{Shard: i, Of: s.Successors}))
			s.resendAt = now.Elapsed + 2*askEvery + protocol.TransferTime(len(m.Memory))
		}
		if len(m.Memory) >= protocol.LargeMessage {
			l.SendLarge(s.Leader, protocol.KindFinalState, func() []byte { return protocol.MarshalLarge(m, len(m.Memory)) })
		} else {
			l.post(s.Leader, protocol.KindFinalState, m)
		}
	}
}

// opening is a new leader's part in a reshard.
type opening struct {
	predecessors []predecessor // by position
	askAt        time.Duration
	// openSince is when this leader first saw its log open. Every old log had closed by then.
	openSince time.Duration
	// leasesEnded says that no lease granted before that can still be running.
	leasesEnded bool
	proposed    Lifecycle
}

// predecessor is what a new leader has heard from an old log.
type predecessor struct {
	newest hlc.Timestamp // zero until it is known to have closed
	memory *inheritance
	fenced bool
}

// unopened reports whether writes must wait for the log's predecessors to close.
func (l *leader) unopened() bool { return l.ID.Generation() > 0 && l.lifecycle.Opened == 0 }

// holdsDeletes reports whether some gateway might be unaware that this log takes writes.
func (l *leader) holdsDeletes() bool { return l.lifecycle.Opened != 0 && l.lifecycle.Activated == 0 }

// askPredecessors does a new leader's work at a tick, until its log is activated.
func (l *leader) askPredecessors(now Now) {
	o, generation := &l.opening, l.ID.Generation()
	if generation == 0 || l.lifecycle.Activated != 0 || l.collection == nil || now.Elapsed < o.askAt {
		return
	}
	o.askAt = now.Elapsed + askEvery
	if l.lifecycle.Opened != 0 && o.openSince == 0 {
		o.openSince = now.Elapsed
	}
	o.leasesEnded = o.openSince != 0 && now.Elapsed >= o.openSince+leaseWait

	old := l.collection.ShardsOf(generation - 1)
	if old == nil {
		// The old logs were retired after this one was activated, so a forced recovery has lost those entries.
		since := l.collection.ShardsSince()
		o.predecessors = []predecessor{{since, &inheritance{tombstones: tombstones{tailFloor: max(since, l.stamped)}}, true}}
		return
	}
	if o.predecessors == nil {
		o.predecessors = make([]predecessor, len(old))
	}
	ask := protocol.AskFinalState{Shards: len(old), Leader: l.Self, Successor: l.ID, Successors: len(l.collection.ShardsOf(generation))}
	ask.Begun = !l.unopened() || slices.ContainsFunc(o.predecessors, func(p predecessor) bool { return p.newest != 0 })
	for i, p := range o.predecessors {
		ask.Shard, ask.HasMemory = l.ID.Collection.Shard(generation-1, i), p.memory != nil || !l.unopened()
		if ask.HasMemory && p.fenced {
			continue
		}
		for _, member := range old[i].Members {
			l.post(member, protocol.KindAskFinalState, &ask)
		}
	}
}

// FinalState takes a message from the leader of an old log.
func (r *Replica) FinalState(m *protocol.FinalState) error {
	l, position := r.leader, m.Predecessor.Position()
	if l == nil || m.Predecessor.Generation() != r.ID.Generation()-1 || position < 0 || position >= len(l.opening.predecessors) {
		return nil
	}
	p := &l.opening.predecessors[position]
	if len(m.Memory) > 0 && p.memory == nil && l.unopened() {
		memory := new(inheritance)
		if err := codec.Unmarshal(m.Memory, memory); err != nil {
			return err
		}
		p.memory = memory
	}
	p.newest, p.fenced = max(p.newest, m.Newest), p.fenced || m.Fenced
	return nil
}

// lifecycleSteps says which steps of a reshard the next entry should take.
func (l *leader) lifecycleSteps() (opens, activates, closes bool) {
	closes = l.closing.decided && !l.closing.proposed && l.lifecycle.Closed == 0
	o := &l.opening
	if len(o.predecessors) == 0 || l.lifecycle.Activated != 0 || o.proposed.Activated != 0 {
		return false, false, closes
	}
	waiting := l.unopened() && o.proposed.Opened == 0
	opens = waiting && !slices.ContainsFunc(o.predecessors, func(p predecessor) bool { return p.memory == nil })
	fenced := o.leasesEnded || !slices.ContainsFunc(o.predecessors, func(p predecessor) bool { return !p.fenced })
	return opens, fenced && (opens || !waiting), closes
}

func (l *leader) needsLifecycleEntry() bool {
	opens, activates, closes := l.lifecycleSteps()
	return opens || activates || closes
}

// addLifecycle adds to an entry, whose time it may raise, the steps that are due.
func (l *leader) addLifecycle(e *entry) {
	opens, activates, closes := l.lifecycleSteps()
	if opens {
		var memories []*inheritance
		for _, p := range l.opening.predecessors {
			e.time, memories = max(e.time, p.newest+1), append(memories, p.memory)
		}
		e.lifecycle.Opened, e.inheritance = e.time, mergeInheritances(memories)
	}
	if activates {
		e.lifecycle.Activated = e.time
	}
	if closes {
		e.lifecycle.Closed = e.time
	}
}

// proposedLifecycle notes the steps in an entry that the log has taken.
func (l *leader) proposedLifecycle(steps Lifecycle) {
	l.opening.proposed.merge(steps)
	l.closing.proposed = l.closing.proposed || steps.Closed != 0
	if steps.Opened == 0 {
		return
	}
	// Writes have been waiting for this moment, as they do for an election.
	l.elected = steps.Opened
	for i := range l.opening.predecessors {
		l.opening.predecessors[i].memory = &inheritance{}
	}
}
