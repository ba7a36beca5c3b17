package raftlog

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A replica cannot tell whether its disk is old, so after every start it assumes
// that it has forgotten votes and acknowledgements. It keeps out of Raft until
// every other voter has answered a fresh nonce. Any vote that it gave is then at
// or below the highest term reported, which it takes as spent. Any entry that it
// acknowledged is in the best log reported, the floor, and it supports no
// candidate below that. journal/log/old-disks.md has the argument.
//
// A replica never gives up its identity on its own say. It offers a new one, and
// drops its log when it hears of a committed roster that does without it.

const (
	askEvery = 100 * time.Millisecond
	// patience is how long a replica waits for every voter before it asks a
	// leader that has a majority without it for a new identity.
	patience = 3 * time.Second
	// nobody is the vote recorded in a term that may have been voted in.
	nobody = math.MaxInt64
)

type recovery struct {
	inquiry   *inquiry
	floor     position
	disowned  uint64 // a term whose leader credits this replica with entries that it lacks
	resigned  uint64 // a term whose leader has resigned; its late messages would delay the election
	target    uint64 // the first commit index heard from a leader
	caughtUp  bool
	muteUntil uint64 // no hellos until this write is synced
}

// inquiry is one round of asking the other voters where they stand.
type inquiry struct {
	nonce      uint64
	answers    []answer
	age, asked time.Duration
}

type answer struct {
	from transport.Addr
	*hello
}

func (q *inquiry) answered(addr transport.Addr) bool {
	return slices.ContainsFunc(q.answers, func(a answer) bool { return a.from == addr })
}

func (q *inquiry) record(a answer) {
	q.answers = append(slices.DeleteFunc(q.answers, func(b answer) bool { return b.from == a.from }), a)
}

func (r *Replica) phase() Phase {
	switch {
	case r.node == nil:
		return Recovering
	case !r.known.has(r.id):
		return Joining
	case !r.recovery.caughtUp:
		return CatchingUp
	}
	return Serving
}

func (r *Replica) checkCaughtUp() {
	rec := &r.recovery
	rec.caughtUp = rec.caughtUp || r.leader != 0 && r.applied.term == r.log.hard.term &&
		!r.applied.behind(rec.floor) && r.applied.index >= rec.target && r.log.rosterAt(r.applied.index).has(r.id)
}

// restart begins recovery with a log read from disk.
func (r *Replica) restart() {
	if own := r.log.rosterAt(r.log.hard.commit); own.supersedes(r.known) {
		r.known = own
	}
	if !r.fenced() {
		r.learn(r.record) // The disk may be too old to name the voters that must be asked.
	}
	if r.known.has(r.id) {
		r.inquire()
	} else {
		r.join(r.known)
	}
}

// join starts afresh, under an identity that has never promised anything. It
// writes nothing yet: damaged files stay until the shard proves not to need them.
func (r *Replica) join(known roster) {
	r.identity, r.spare = identity{id: r.spare, known: known}, r.newID()
	r.recovery, r.committed, r.disk.held = recovery{}, position{}, nil
	r.reset(snapshot{through: origin, roster: foundingRoster(r.cfg.Founders)})
	r.startRaft()
}

// learn takes note of a committed roster.
func (r *Replica) learn(ro roster) {
	switch {
	case !ro.supersedes(r.known):
	case ro.epoch > r.known.epoch || r.known.has(r.id) && !ro.has(r.id):
		r.logger.Warn("no longer a member under this identity; dropping the log", "members", ro.members)
		if ro.epoch > r.known.epoch && r.superseded != nil {
			r.superseded()
		}
		r.join(ro)
		// Files that could not be read may be of this very epoch, and a write would replace them.
		if !r.ShouldReopen() {
			r.disk.due = true // Its answers must go on pointing to the new members.
		}
	default:
		r.known = ro
	}
}

// greet sends a hello.
func (r *Replica) greet(to transport.Addr, ask, answer uint64) {
	if to == r.cfg.Self || r.disk.synced < r.recovery.muteUntil {
		return
	}
	h := &hello{
		ask: ask, answer: answer, id: r.id, term: r.log.hard.term, leads: r.office != nil,
		last: r.log.last(), known: r.known, pending: r.log.lastRoster(),
	}
	switch {
	case !r.known.has(r.id):
		h.offer = r.id
	case r.recovery.disowned >= h.term:
		h.offer = r.spare
	case r.node == nil && r.recovery.inquiry.age >= patience && r.known.voters() > 3:
		h.offer = r.spare // In a smaller shard its log is too precious to drop.
	}
	r.send(to, envelope{hello: h})
}

func (r *Replica) receiveHello(from transport.Addr, h *hello) {
	r.learn(h.known)
	r.noteResignation(h)
	if r.office != nil {
		r.office.noteOffer(from, h)
	}
	var ask uint64
	if q := r.recovery.inquiry; q != nil {
		if h.answer == q.nonce {
			q.record(answer{from, h})
		} else if r.node == nil && !q.answered(from) {
			ask = q.nonce // It is up now, so do not wait for the next round.
		}
	}
	if h.ask != 0 {
		r.greet(from, ask, h.ask)
	}
	r.conclude()
}

// inquire begins an inquiry, unless one is under way.
func (r *Replica) inquire() {
	if r.recovery.inquiry == nil {
		r.recovery.inquiry = &inquiry{nonce: r.newID()}
		r.ask()
		r.conclude()
	}
}

func (r *Replica) tickRecovery(elapsed time.Duration) {
	if q := r.recovery.inquiry; q != nil {
		if q.age += elapsed; q.age-q.asked >= askEvery {
			q.asked = q.age
			r.ask()
		}
	}
}

func (r *Replica) ask() {
	for _, addr := range r.witnesses() {
		r.greet(addr, r.recovery.inquiry.nonce, 0)
	}
}

// witnesses returns the other voters, and any that may since have become voters.
func (r *Replica) witnesses() (addrs []transport.Addr) {
	add := func(ro roster) {
		for _, m := range ro.members {
			if m.Voter && m.Addr != r.cfg.Self && !slices.Contains(addrs, m.Addr) && !r.known.supersedes(ro) {
				addrs = append(addrs, m.Addr)
			}
		}
	}
	add(r.known)
	add(r.record)
	add(r.log.lastRoster())
	for _, a := range r.recovery.inquiry.answers {
		add(a.pending)
	}
	return addrs
}

// conclude ends the inquiry if every witness has answered.
func (r *Replica) conclude() { r.concludeWithout(nil) }

// concludeWithout ends the inquiry if every witness has answered, except perhaps the missing ones.
func (r *Replica) concludeWithout(missing []transport.Addr) {
	q := r.recovery.inquiry
	awaited := func(addr transport.Addr) bool { return !q.answered(addr) && !slices.Contains(missing, addr) }
	if q == nil || r.fenced() || slices.ContainsFunc(r.witnesses(), awaited) {
		return
	}
	best := r.log.last() // It may be the only holder left of entries that have committed.
	term, intact := r.log.hard.term, []uint64{r.id}
	for _, a := range q.answers {
		term, intact = max(term, a.term), append(intact, a.id)
		if r.known.votes(a.id) && best.behind(a.last) {
			best = a.last
		}
	}
	if !r.known.majority(func(m Member) bool { return slices.Contains(intact, m.ID) }) {
		return // The shard is lost, or has moved on to members that it does not know.
	}
	r.recovery.inquiry = nil
	if r.node == nil {
		r.recovery.floor = best
		r.resume(term, q.answers)
	} else if best.behind(r.recovery.floor) {
		// The floor was a tail that its holder never synced and has since lost.
		r.recovery.floor = best
	}
}

// resume enters Raft in a term that may already have had this replica's vote.
func (r *Replica) resume(term uint64, answers []answer) {
	r.log.hard.term, r.log.hard.vote = term, nobody
	r.startRaft()
	if r.recovery.floor.term < term {
		r.awaitLeader(raft.None) // No log has an entry of that term, so its election may still be under way.
	}
	for _, a := range answers {
		if a.leads && a.term == term { // Do not help to unseat it before its first heartbeat.
			r.awaitLeader(a.id)
			r.speakFor(a.id, 0)
		}
	}
}

// admits reports whether Raft may see a message.
func (r *Replica) admits(m *pb.Message) bool {
	at := position{term: m.GetLogTerm(), index: m.GetIndex()}
	switch kind := m.GetType(); {
	case kind == pb.MsgPreVote && r.awaitsDisks() && m.GetFrom() != r.log.hard.vote:
		return false // If the candidate that has this replica's vote asks again, it has given that election up.
	case kind == pb.MsgPreVote && r.Canvassing() && r.outranks(m.GetFrom(), at):
		return false
	case kind == pb.MsgPreVote || kind == pb.MsgVote:
		return !at.behind(r.recovery.floor)
	case kind == pb.MsgTimeoutNow:
		return r.fitToLead()
	case kind == pb.MsgHeartbeat && m.GetTerm() >= r.log.hard.term && !r.log.holds(at):
		// A leader never lowers its count of what a follower holds. Shun it
		// until it swaps this identity for another, or its term ends.
		if m.GetTerm() > r.recovery.disowned {
			r.logger.Warn("this disk is older than the leader believes", "holds", r.log.last().index, "acknowledged", at.index)
			r.recovery.disowned = m.GetTerm()
		}
		return false
	}
	return !fromLeader(m) || m.GetTerm() != r.recovery.disowned && m.GetTerm() != r.recovery.resigned
}
