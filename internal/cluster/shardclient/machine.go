package shardclient

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// never is later than any elapsed time.
const never time.Duration = math.MaxInt64

// requestEvery is the pause between requests to a shard under load. It is shorter
// than the shard's own, since a request is cheaper than a commit.
const requestEvery = 5 * time.Millisecond

// ErrClosed ends the calls of a Machine that has been closed.
var ErrClosed = failure.Unavailable.Errorf("this gateway no longer follows the collection")

// ErrDropped says that a shard's log has committed the collection's drop. It is not
// failure.NotFound, because the name may belong to a new collection by now.
var ErrDropped = failure.Unavailable.Errorf("the collection has been dropped, and this gateway has yet to read the new catalog")

// Machine makes a gateway's decisions about one collection. It has no clock,
// goroutines or sockets: its owner passes in the elapsed time, which must be
// positive, and calls Step after any other method and when Step last asked.
//
// Only Peek, Ready, Check, Epoch and Suspended are safe for concurrent use. Callbacks run inside the methods, and
// must not call back.
type Machine struct {
	// IdleAfter is how long it goes unused before it stops following the logs. If zero, it never does.
	IdleAfter time.Duration
	idle      idleness

	holder    protocol.Holder
	send      protocol.Send
	sendLarge protocol.SendLarge
	links     []*link // one for each shard
	pacer     protocol.Pacer
	scratch   codec.Scratch
	closed    error  // why it no longer follows the logs, or nil
	forced    uint64 // counts the log epochs that it has entered

	// epoch is the highest that any shard has reported. Like horizon, it is stored before
	// any acknowledgement of the replication stream leaves.
	epoch atomic.Uint64

	Suspensions

	// horizon is stored before any acknowledgement of the replication stream leaves, so a query
	// sent after a delete was acknowledged finds that delete in the mirrors.
	horizon    atomic.Pointer[horizon]
	unleased   atomic.Int64  // the latest elapsed time at which it replaced a horizon that may have lacked a lease
	began      time.Duration // of the newest complete barrier
	beganClock hlc.Timestamp // that barrier's clock
	barriers   []barrier     // whose T the replication streams have yet to reach, oldest first
	wanted     time.Duration // when the last query that needs a new barrier arrived
	doubted    time.Duration // when the last of those arrived that a lease might serve instead
	queries    []query       // waiting, oldest first

	calls    []*Call       // oldest first; the first has not ended
	held     []*Call       // not yet started, because some shard has no leader
	numbered uint64        // counts parts
	resent   time.Duration // when calls were last searched for parts to resend
}

// NewMachine returns a Machine whose mirrors hold the writes above floor. The
// holder must never have been used before.
func NewMachine(c *catalog.Collection, floor hlc.Timestamp, holder protocol.Holder, send protocol.Send) *Machine {
	m := &Machine{holder: holder, send: send, sendLarge: send.Inline(), pacer: protocol.Pacer{Longest: requestEvery}}
	for i, shard := range c.Shards {
		m.links = append(m.links, &link{
			id: catalog.ShardID{Collection: c.ID, Index: i}, name: c.ShardName(i), keyType: c.Schema.Key.Type, members: shard.Members,
			mirror: growing.New(floor), parts: map[uint64]*part{},
		})
	}
	return m
}

// SetMembers says where the catalog now puts the shards.
func (m *Machine) SetMembers(shards []catalog.Shard) {
	for i, l := range m.links {
		if !slices.Equal(l.members, shards[i].Members) {
			l.former, l.members = l.members, shards[i].Members
		}
	}
}

// Mirrors returns each shard's mirror. The owner may trim them, from any
// goroutine, as far as the frontier of a published view.
func (m *Machine) Mirrors() []*growing.Segment {
	mirrors := make([]*growing.Segment, len(m.links))
	for i, l := range m.links {
		mirrors[i] = l.mirror
	}
	return mirrors
}

// Floors returns how far each shard has trimmed its own copy of the writes.
func (m *Machine) Floors() []hlc.Timestamp {
	floors := make([]hlc.Timestamp, len(m.links))
	for i, l := range m.links {
		floors[i] = l.floor
	}
	return floors
}

// Replicate applies a piece of a shard's replication stream.
func (m *Machine) Replicate(now time.Duration, piece *protocol.Feed) {
	if l := m.link(piece.Shard); l != nil && piece.LogEpoch == l.logEpoch && m.learnEpoch(piece.Epoch) {
		if len(piece.Changes) > 0 {
			m.noteUse(now)
		}
		l.apply(piece)
		if piece.Urgent {
			l.noteTakedown(now)
		}
		m.advance(now, l)
	}
}

// Reply takes a replica's reply.
func (m *Machine) Reply(now time.Duration, from transport.Addr, reply *protocol.Reply) {
	l := m.link(reply.Shard)
	if l == nil || reply.Holder != m.holder || reply.LogEpoch < l.logEpoch {
		return
	}
	if reply.LogEpoch > l.logEpoch {
		m.enterLogEpoch(l, reply.LogEpoch)
	}
	l.hear(now, from, reply)
	if reply.Epoch != catalog.DropEpoch {
		m.learnEpoch(reply.Epoch) // A writer that has its outcome can then tell whether its definition was current.
	}
	for _, outcome := range reply.Outcomes {
		if p := l.parts[outcome.Number]; p != nil {
			p.settle(now, outcome)
		}
	}
	if m.learnEpoch(reply.Epoch) && reply.Grant.Probe != 0 {
		m.formBarrier(now, l)
		m.advance(now, l)
		m.startHeld(now)
	} else if l.pacing(now) {
		m.startHeld(now) // or a new call would take the room of those that have waited
	}
}

// Elected takes a replica's word that it has begun to lead.
func (m *Machine) Elected(now time.Duration, from transport.Addr, e *protocol.Elected) {
	if l := m.link(e.Shard); l != nil && e.LogEpoch == l.logEpoch && e.Term > l.term {
		l.turnTo(now, from, e.Term)
	}
}

// Epoch returns the highest epoch that the logs have reported. Read after a snapshot was
// acquired, it covers every change of definition that the snapshot's level owes the query.
func (m *Machine) Epoch() catalog.Epoch { return catalog.Epoch(m.epoch.Load()) }

// learnEpoch takes an epoch that some log has committed, and reports whether the collection
// still exists. If it does not, the machine closes, which also gives up its leases.
func (m *Machine) learnEpoch(epoch catalog.Epoch) bool {
	if epoch > m.Epoch() {
		m.epoch.Store(uint64(epoch))
	}
	if epoch == catalog.DropEpoch {
		m.close(ErrDropped)
	}
	return m.closed == nil
}

func (m *Machine) link(id catalog.ShardID) *link {
	if m.closed != nil || id.Index < 0 || id.Index >= len(m.links) {
		return nil
	}
	return m.links[id.Index]
}

// Step sends what is due, and returns when to call it next.
func (m *Machine) Step(now time.Duration) (wake time.Duration) {
	if m.closed != nil || m.stopIfIdle(now) {
		return never
	}
	deadline := min(m.expireQueries(now), m.expireCalls(now), m.seekVouchers(now))
	if m.due() <= now && m.pacer.Take(now, m.waiting()) {
		// Shards are probed together, which makes barriers complete sooner and
		// lets messages to one node share a packet.
		background, pause := false, m.barrierPause()
		for _, l := range m.links {
			background = background || now >= l.probed+pause
		}
		for _, l := range m.links {
			m.request(now, l, background || l.probeDue(m.wanted, pause) <= now)
		}
	}
	return min(deadline, max(m.due(), m.pacer.Next()))
}

// waiting returns how many queries and writes a round of requests would serve.
func (m *Machine) waiting() int {
	writes := 0
	for _, l := range m.links {
		writes = max(writes, len(l.queued))
	}
	return len(m.queries) + writes
}

// due returns when some shard next needs a request.
func (m *Machine) due() time.Duration {
	due, pause := never, m.barrierPause()
	for _, l := range m.links {
		if l.owed(m.target()) {
			return 0
		}
		due = min(due, l.probeDue(m.wanted, pause))
	}
	return due
}

// request sends one shard all that there is to say to it, if anything.
func (m *Machine) request(now time.Duration, l *link, probe bool) {
	if !probe && !l.owed(m.target()) {
		return
	}
	req := protocol.Request{Shard: l.id, Holder: m.holder, LogEpoch: l.logEpoch, Have: l.have(), Gap: l.gap, TickTo: m.target()}
	if len(l.queued) > 0 { // so the shard makes an entry anyway
		req.TickTo = max(req.TickTo, m.fastestClock())
	}
	l.unacknowledged, l.gap, l.tickedTo = 0, false, req.TickTo
	if probe {
		req.Probe = now
		l.probe(now)
		m.noteProbed(now)
		if l.waives() {
			req.Waived = l.waived
		}
	}
	if l.lost(now) {
		m.broadcast(l, &req)
		return
	}
	attempts, size := l.takeAttempts(now)
	m.sendAttempts(l, &req, attempts, size)
}

// fastestClock returns the latest time that any leader has told. A shard whose clock
// is behind would otherwise need a second round to reach each barrier's T.
func (m *Machine) fastestClock() (t hlc.Timestamp) {
	for _, l := range m.links {
		t = max(t, l.clock)
	}
	return t
}

func (m *Machine) broadcast(l *link, req *protocol.Request) {
	if len(l.hinters) > 0 {
		l.unheard++
	}
	for _, to := range l.candidates() {
		req.Stranded = l.unheard >= strandedAfter && slices.Contains(l.hinters, to)
		m.post(to, transport.Fast, req)
	}
	l.hinters = l.hinters[:0]
}

func (m *Machine) post(to transport.Addr, lane transport.Lane, req *protocol.Request) {
	m.send(to, lane, protocol.KindRequest, m.scratch.Marshal(req))
}

// Close fails whatever is waiting and gives up the leases, so that no delete
// waits for them to run out.
func (m *Machine) Close() { m.close(ErrClosed) }

func (m *Machine) close(why error) {
	if m.closed != nil {
		return
	}
	m.closed = why
	m.horizon.Store(nil)
	for _, q := range m.queries {
		q.done(Snapshot{}, why)
	}
	for _, c := range m.calls {
		c.Abandon(why)
	}
	m.queries, m.calls, m.held = nil, nil, nil
	for _, l := range m.links {
		m.broadcast(l, &protocol.Request{Shard: l.id, Holder: m.holder, LogEpoch: l.logEpoch, Leaving: true})
	}
}
