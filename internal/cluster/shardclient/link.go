package shardclient

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

const (
	// barrierEvery is the pause between barriers that no query has asked for. A
	// lease has all but this much left when a leader fails.
	barrierEvery = 100 * time.Millisecond
	// patience is how long a leader may leave probes unanswered before its peers
	// are asked too. The winner of an early election announces itself, and no other is over sooner.
	patience = 200 * time.Millisecond
	// searchEvery is the pause between probes while no leader is known.
	searchEvery = 25 * time.Millisecond
	// strandedAfter is how many searches followers must answer, and their leader not,
	// before they are told. Counting those, and not time, keeps a gateway that is
	// itself starved of CPU from blaming the leader.
	strandedAfter = 12
	// acknowledgeBytes is how much of a replication stream may go unacknowledged until the next
	// probe. It is a fraction of what the leader sends ahead.
	acknowledgeBytes = 1 << 20
	// maxMirrorBytes is several times what a shard may leave unsealed. A mirror
	// passes it only if the gateway has stopped hearing of views, and then loses
	// what its old view needs rather than grow without bound.
	maxMirrorBytes = 1 << 30
	// maxUrgentBytes is the most writes that may share a message with a probe.
	// More take the slower lane, where they hold up no barrier or search.
	maxUrgentBytes = 256 << 10
	// keptTakedowns covers over a second of a replication stream in which every entry has a delete.
	keptTakedowns = 128
	// minLeap is the least step forward of a leader's clock that is remembered. Smaller ones
	// cannot be told from variation in the latency of replies.
	minLeap = 100 * time.Millisecond
	// keptLeaps is far more than occur while one call is delayed.
	keptLeaps = 64
)

// link is what the gateway knows of one shard.
type link struct {
	id      catalog.ShardID
	name    string
	keyType schema.Type
	members []transport.Addr
	former  []transport.Addr // before the last change; they vote until their successors can

	leader   transport.Addr   // who sent grant or has been elected since, unless it has since denied leading
	hint     transport.Addr   // who else is said to lead
	hinters  []transport.Addr // who have named a leader since the last search for one
	unheard  int              // searches that had hinters, since a leader last replied
	term     uint64
	full     bool
	diskFull bool
	clock    hlc.Timestamp // the leader's, at clockAt
	clockAt  time.Duration
	leaps    []leap        // of clock, oldest first
	watched  hlc.Timestamp // the reading of clock from which leaps is complete

	throttled, largeThrottled bool // as in the leader's last reply
	smallStart, largeStart    slowStart

	probed   time.Duration    // when the last probe left
	awaiting time.Duration    // since when a grant has been due; 0 if none is
	grant    protocol.Grant   // that answered the latest probe
	grants   []protocol.Grant // since the last barrier began, ending with grant
	offer    protocol.Grant   // a lease that counts once the replication stream reaches it
	leased   time.Duration    // when the lease ends
	tickedTo hlc.Timestamp    // the last TickTo sent

	since     hlc.Timestamp // no revocation at or before it touches the lease
	unrevoked time.Duration // the latest moment at which the lease is known to have stood
	canvassed time.Duration // when the replicas were last asked to vouch for it
	vouchers  []voucher     // for moments after unrevoked

	waived     hlc.Timestamp // the Through of the last waiver
	slowGrants float64       // a moving share of the grants

	logEpoch       uint64 // of the log that mirror copies
	mirror         *growing.Segment
	floor          hlc.Timestamp // how far the shard has trimmed, as its replication stream last said
	unacknowledged int           // bytes of the replication stream
	gap            bool          // a piece has been dropped for want of an earlier one, and the leader not yet told
	takedowns      []streamMark  // the last pieces of the replication stream that were urgent, as all with deletes are, oldest first

	streamedBans bool        // the replication stream has brought a ban
	withoutBans  atomic.Bool // it has not, and the leader last said that the shard has none

	parts  map[uint64]*part // started and not ended, by number
	queued []*part          // to be attempted in the next request

	smallInserts, largeInserts, largeDeletes window
	insertAnswered, deleteAnswered           answer
}

// streamMark says that the replication stream had reached a timestamp by an elapsed time.
type streamMark struct {
	have hlc.Timestamp
	at   time.Duration
}

func (l *link) noteTakedown(now time.Duration) {
	if len(l.takedowns) == 2*keptTakedowns {
		l.takedowns = slices.Delete(l.takedowns, 0, keptTakedowns)
	}
	l.takedowns = append(l.takedowns, streamMark{l.have(), now})
}

// leap records that a leader's clock stepped forward, as it does when the replicas' wall clocks
// are put right. It read from at the elapsed time before, and had stepped by after.
type leap struct {
	from          hlc.Timestamp
	before, after time.Duration
}

func (l *link) setClock(now time.Duration, clock hlc.Timestamp) {
	if l.clock != 0 && clock > l.clock.Add(now-l.clockAt+minLeap) {
		if len(l.leaps) == keptLeaps {
			l.leaps = slices.Delete(l.leaps, 0, 1)
			l.watched = l.leaps[0].from
		}
		l.leaps = append(l.leaps, leap{l.clock, l.clockAt, now})
	}
	if l.watched == 0 {
		l.watched = clock
	}
	l.clock, l.clockAt = clock, now
}

// logTimeAt returns a time that the shard's log had reached at an elapsed time. The leader's
// clock gives one that is early by the latency of its reply. The replication stream corrects that where it
// matters: a delete that was acknowledged just before that moment is never after the result.
func (l *link) logTimeAt(at time.Duration) hlc.Timestamp {
	t := l.clock.Add(at - l.clockAt)
	// Counting back across a leap would give too late a time, so count from the reading before it.
	for _, leap := range slices.Backward(l.leaps) {
		if leap.after <= at {
			break
		}
		t = min(t, leap.from.Add(min(at-leap.before, 0)))
	}
	for _, mark := range slices.Backward(l.takedowns) {
		if mark.at <= at {
			return max(t, mark.have)
		}
	}
	return t
}

func (l *link) have() hlc.Timestamp {
	_, newest := l.mirror.Bounds()
	return newest
}

// apply adds a piece of the replication stream to the mirror, unless that would leave a gap.
// The leader sends again what is reported as missing, or stays unacknowledged.
func (l *link) apply(piece *protocol.Feed) {
	have := l.have()
	l.floor = max(l.floor, piece.Floor)
	if piece.After > have {
		if piece.After != piece.Floor {
			l.gap = true
			return
		}
		l.mirror = growing.New(piece.After)
	}
	for _, c := range piece.Changes {
		if c.Time > have {
			l.mirror.Append(c)
			l.unacknowledged += c.Size()
		}
		if len(c.Bans) > 0 {
			l.streamedBans = true
			l.noteBans(true)
		}
	}
	if l.mirror.Advance(piece.Through); l.mirror.Size() > maxMirrorBytes {
		l.mirror.Trim(piece.Floor)
	}
	if piece.Urgent {
		l.unacknowledged = acknowledgeBytes
	}
	l.takeLease()
}

// hear learns from a reply who leads. Only a grant is proof.
func (l *link) hear(now time.Duration, from transport.Addr, reply *protocol.Reply) {
	if reply.Leader != from {
		if l.hint = reply.Leader; from == l.leader {
			l.leader = ""
		}
		if l.hint != "" && !slices.Contains(l.hinters, from) {
			l.hinters = append(l.hinters, from)
		}
	} else {
		l.unheard = 0
	}
	if reply.Grant.Probe > l.grant.Probe {
		overtaken := reply.Term < l.term && !l.lost(now) // by a later leader's announcement
		if !overtaken && (from != l.leader || reply.Term != l.term) {
			l.follow(from, reply.Term)
		}
		if l.grant, l.awaiting = reply.Grant, 0; l.probed > l.grant.Probe {
			l.awaiting = now
		}
		l.grants = append(l.grants[:min(len(l.grants), maxBarriers-1)], l.grant)
		l.considerWaiver(now, reply)
		if l.grant.Leased {
			l.offer = l.grant
			l.takeLease()
		}
	}
	if from == l.leader {
		l.full, l.diskFull = reply.Full, reply.DiskFull
		l.throttled, l.largeThrottled = reply.Throttled, reply.LargeThrottled
		if l.throttled {
			l.smallStart.restart(now)
		}
		if l.largeThrottled {
			l.largeStart.restart(now)
		}
		l.setClock(now, reply.Clock)
		l.noteBans(reply.MayHaveBans)
	}
}

// turnTo probes a replica that says it has been elected. Writes go along with the probe, unless the shard's clock must be read first.
func (l *link) turnTo(now time.Duration, leader transport.Addr, term uint64) {
	l.hint, l.probed, l.awaiting = leader, 0, 0
	if l.clockAt != 0 && now < l.clockAt+patience {
		l.follow(leader, term)
	} else {
		l.leader = ""
	}
}

// follow turns to a new leader, which knows nothing of what the last was told.
func (l *link) follow(leader transport.Addr, term uint64) {
	l.leader, l.term, l.tickedTo, l.unacknowledged = leader, term, 0, acknowledgeBytes
	for _, number := range slices.Sorted(maps.Keys(l.parts)) {
		l.parts[number].enqueue()
	}
}

func (l *link) takeLease() {
	if l.offer.Leased && l.have() >= l.offer.Newest {
		l.since, l.unrevoked = max(l.since, l.offer.Newest), max(l.unrevoked, l.offer.Probe)
		l.leased, l.offer = l.offer.Probe+protocol.Lease, protocol.Grant{}
	}
}

// lost reports that no replica has lately proved that it leads.
func (l *link) lost(now time.Duration) bool {
	return l.leader == "" || l.awaiting != 0 && now >= l.awaiting+patience
}

// candidates lists the replicas that might lead.
func (l *link) candidates() []transport.Addr {
	all := slices.Clip(l.members)
	for _, addr := range [...]transport.Addr{l.leader, l.hint} {
		if addr != "" && !slices.Contains(all, addr) {
			all = append(all, addr)
		}
	}
	return all
}

func (l *link) probe(now time.Duration) {
	if l.probed = now; l.awaiting == 0 {
		l.awaiting = now
	}
}

// probeDue returns when the next probe should leave, given the arrival of the
// last query that needs a barrier, and the pause between other barriers.
func (l *link) probeDue(wanted, pause time.Duration) time.Duration {
	switch {
	case l.probed == 0:
		return 0
	case l.lost(l.probed):
		return l.probed + searchEvery
	case wanted >= l.probed:
		return wanted + 1
	}
	return l.probed + pause
}

// owed reports whether the leader needs a request without waiting for a probe.
func (l *link) owed(target hlc.Timestamp) bool {
	return !l.lost(l.probed) &&
		(len(l.queued) > 0 || l.gap || l.unacknowledged >= acknowledgeBytes || target > l.tickedTo && target > l.have())
}
