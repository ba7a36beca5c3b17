package shard

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

const (
	// roundEvery is the pause between commits under load. Each costs three syncs
	// and a dozen messages, and a strong query waits for one or two of them.
	// journal/log/snapshots-and-ticks.md has the measurements.
	roundEvery = 10 * time.Millisecond
	// plentyOfWrites cost more than the round that carries them, so rounds that gather more come sooner. Every strong query
	// waits for the last of the shards' next rounds, which is nearly a whole pause away. See journal/log/strong-reads.md.
	plentyOfWrites = 16
	// idleTickEvery keeps an idle shard's snapshots near the wall clock. Idle
	// ticks bear whole multiples of it, so that shards agree on T by themselves
	// and barriers need ask for no more.
	idleTickEvery = 200 * time.Millisecond
	// aheadPatience is how long a leader's clock may be far ahead before it hands over.
	aheadPatience = time.Second
	// Probes ride on an entry only if it is this small, with this few before it.
	// Otherwise a bulk load would hold up the leases.
	maxRideBytes, maxRideDepth = 256 << 10, 2
)

// leader is what a replica adds to its state for as long as it leads one term.
type leader struct {
	*Replica
	term    uint64
	pacer   protocol.Pacer
	stamped hlc.Timestamp // of the last entry proposed
	elected hlc.Timestamp // when it took over
	tickTo  hlc.Timestamp
	ahead   time.Duration // since when the clock has been far ahead; 0 if it is not
	reached time.Duration // when some gateway last showed that it hears this leader
	late    hlc.Timestamp // a gateway that lacks the delete at this time is to lose its lease

	beats beats
	// prompt says that it took over under steady load and told every gateway, so that one which stays away is at fault.
	prompt bool
	// predecessor, unless empty, lost the lead to this replica in an early election, which ended at tookOver.
	predecessor transport.Addr
	tookOver    time.Duration
	handedBack  time.Duration // when it began to return the lead, if that should be quick

	transfer transfer
	// noRefugeAt is the last tick at which stolen time was no reason to hand over.
	noRefugeAt time.Duration
	// lighterSince says since when handing over to a follower would have evened out the load.
	lighterSince map[transport.Addr]time.Duration

	// proposedIDs is to the entries in proposals what state.ids is to the committed ones.
	proposedIDs map[[16]byte]hlc.Timestamp
	// deletesPacedTo is the log's time from which paceDelete has a token.
	deletesPacedTo time.Time
	// anchor is a timestamp of the log, and when this leader had it. See logClock.
	anchor reading
	// upserts is what inserts with auto IDs are checked against.
	upserts upsertLog
	// banScratch is the memory of the last result of bansBefore.
	banScratch ban.Union

	queue         writeQueue // for the next rounds
	queued        queued
	lookups       []*lookup // submissions that have left the queue for the moment
	lookingUp     queued    // their bytes
	budget        insertBudget
	window        insertWindow
	staging       staging
	proposedBytes int            // of the entries in proposals
	proposals     []proposal     // by rising index
	reads         []confirmation // by rising token
	takedowns     []takedown     // by rising time
	acknowledged  hlc.Timestamp  // the time of the last to leave takedowns

	// proposedDeletes is to the entries in proposals, and the one being built, what Segment.DeleteMemory is to the committed ones.
	proposedDeletes int

	proposedEpoch catalog.Epoch // of the last entry proposed
	fences        []fence       // for the next round

	gateways []*gateway
	replying []*gateway // those with something to be told
}

// proposal is an entry on its way to a majority, and who waits for it.
type proposal struct {
	index   uint64
	writes  []write
	size    int
	deletes int      // its part of proposedDeletes
	bans    *ban.Set // those of its writes, or nil
	waiters []waiter
	joined  []*gateway
	revoked []*gateway
	fences  []fence
	probes  []probe

	hasKeyChunk bool // it holds part of a staged delete
}

// waiter is an attempt whose outcome will be true when its entry commits.
type waiter struct {
	gateway  *gateway
	outcome  protocol.Outcome
	takedown bool
}

// confirmation is a ReadIndex on its way to a majority.
type confirmation struct {
	token  uint64
	probes []probe
}

// newLeader takes over. Any registered gateway may hold a lease from an earlier
// leader, which cannot have been asked for later than this election.
func newLeader(r *Replica, term uint64, now Now) *leader {
	l := &leader{
		Replica: r, term: term, stamped: r.newest, reached: now.Elapsed, pacer: protocol.Pacer{Longest: roundEvery, Plenty: plentyOfWrites},
		proposedIDs: map[[16]byte]hlc.Timestamp{}, anchor: reading{r.newest.Time(), now.Elapsed},
		lighterSince: map[transport.Addr]time.Duration{}, window: insertWindow{least: r.WindowBytes, rate: &r.commitRate},
	}
	l.proposedEpoch, l.elected = r.epoch, hlc.At(l.logClock(now))
	if r.newest == 0 {
		// The first entry of a new log may be proposed before the first call of tick.
		// It must bear the wall clock's time, because queries will read at it.
		l.tickTo = hlc.At(l.logClock(now).Truncate(idleTickEvery))
	}
	for _, id := range r.holders {
		l.gateways = append(l.gateways, &gateway{
			id: id, standing: registered, revocable: true, heard: now.Elapsed, leased: now.Elapsed + leaseWait,
		})
	}
	for _, waiver := range r.waivers {
		if i := slices.Index(r.holders, waiver.Holder); i >= 0 {
			l.gateways[i].waived = waiver.Through
		}
	}
	l.updateBudget(now)
	l.beats = beats{sent: map[transport.Addr]time.Duration{}, windowBegan: now.Elapsed}
	toldAll := l.announce()
	l.tookOver = now.Elapsed
	if now.Elapsed < r.watch.deposedAt+time.Second {
		l.predecessor = r.watch.deposed
	}
	if r.watch.steadyLately(now) {
		l.beats.steady, l.prompt = steadyWindows-1, toldAll
	}
	return l
}

// logClock returns the time by which the leader stamps. That is the wall clock, unless the
// log is ahead of it. Timestamps cannot go back, and if they stood still nothing would ever
// expire, so they then advance at half speed until the wall clock catches up.
func (l *leader) logClock(now Now) time.Time {
	slewed := l.anchor.atHalfSpeed(now)
	if slewed.After(l.clock.wall) {
		return slewed
	}
	return l.clock.wall
}

// tick does what depends only on the passing of time.
func (l *leader) tick(now Now) {
	l.yieldIfSlow(now)
	l.fleeTheft(now)
	l.spreadLoad(now)
	l.weighDemand(now)
	l.withholdLeases(now)
	l.expireLookups(now)
	l.updateBudget(now)
	if !l.Quiet() {
		l.tickTo = max(l.tickTo, hlc.At(l.logClock(now).Truncate(idleTickEvery)))
	}
	switch {
	case !l.clock.median.Before(now.Wall):
		l.ahead = 0
	case l.ahead == 0:
		l.ahead = now.Elapsed
	case now.Elapsed > l.ahead+aheadPatience:
		l.ahead = 0
		l.Log.StepDown()
	}
	for _, g := range l.gateways {
		if now.Elapsed >= g.leased && now.Elapsed >= g.heard+forgetAfter {
			g.standing = gone
		}
	}
}

func (l *leader) needsEntry() bool {
	return l.hasWrites() || l.tickTo > l.stamped || l.needsFence() ||
		slices.ContainsFunc(l.gateways, func(g *gateway) bool { return g.standing == stranger || g.standing == gone || l.blames(g) })
}

func (l *leader) hasWork() bool {
	return l.needsEntry() || slices.ContainsFunc(l.gateways, func(g *gateway) bool { return g.probe.Probe != 0 })
}

// round asks a majority for all that has gathered since the last round. An entry
// proposed after a probe arrived proves the lead just as a ReadIndex does, so
// under load barriers cost the replicas no messages.
func (l *leader) round(now Now) {
	l.findLate(now)
	l.advanceWindow(now)
	if l.Slack != nil {
		l.pacer.SetSlack(l.Slack())
	}
	if !l.hasWork() || !l.pacer.Take(now.Elapsed, l.batchable()) {
		return
	}
	probes := l.takeProbes()
	if l.needsEntry() {
		if size, ok := l.propose(now); ok && size <= maxRideBytes && len(l.proposals) <= 1+maxRideDepth {
			l.proposals[len(l.proposals)-1].probes = probes
			return
		}
	}
	if l.lastRead++; len(probes) > 0 && l.Log.ReadIndex(l.lastRead) == nil {
		l.reads = append(l.reads, confirmation{l.lastRead, probes})
	}
}

// propose puts the next entry in the log. It returns the entry's size, and
// whether the log took it.
func (l *leader) propose(now Now) (size int, ok bool) {
	e, p := entry{time: l.stamped, wall: hlc.At(l.clock.wall)}, proposal{}
	l.admit(now, &e, &p)
	if l.staging.attempt != nil {
		l.slowness.stagedUntil = now.Elapsed + stagingEffect
	}
	p.writes, p.hasKeyChunk = e.writes, len(e.chunk.keys) > 0
	e.epoch, p.fences, l.fences = max(l.proposedEpoch, l.publishedEpoch), l.fences, nil
	for _, g := range l.gateways {
		switch {
		case g.standing == stranger:
			e.joined, p.joined = append(e.joined, g.id), append(p.joined, g)
		case g.standing == gone:
			e.left = append(e.left, g.id)
		case l.blames(g):
			e.revoked, p.revoked = append(e.revoked, g.id), append(p.revoked, g)
		}
	}
	// A mere tick goes no further than was asked. If it followed the wall clock,
	// each barrier's ticks would raise the next one's T, and need ticks again.
	e.time = max(e.time, l.tickTo, l.stamped+1)

	data := slices.Clone(l.scratch.Marshal(&e))
	var err error
	if p.index, err = l.Log.Propose(data); err != nil {
		l.withdraw(&e, &p, err)
		return 0, false
	}
	if len(e.chunk.data) > 0 && l.stagingBacklog() {
		l.pacer.Reset()
	}
	if len(data) >= bulkyEntry || l.staging.attempt != nil {
		l.beats.sparedUntil = now.Elapsed + spareFor
	}
	p.size = len(data)
	l.proposedBytes += p.size
	l.window.add(now.Elapsed, &e)
	l.stamped, l.proposals = e.time, append(l.proposals, p)
	l.proposedEpoch = e.epoch
	if e.time.Time().After(l.anchor.atHalfSpeed(now)) {
		l.anchor = reading{e.time.Time(), now.Elapsed}
	}
	for _, g := range p.joined {
		g.standing = joining
	}
	for _, g := range p.revoked {
		g.revocable = false
	}
	l.gateways = slices.DeleteFunc(l.gateways, func(g *gateway) bool { return g.standing == gone })
	return len(data), true
}

// withdraw refuses the attempts of an entry that the log did not take.
func (l *leader) withdraw(e *entry, p *proposal, why error) {
	endFences(p.fences, false)
	verdict := protocol.NotLeader
	if errors.Is(why, raftlog.ErrBusy) {
		verdict = protocol.Busy
	}
	l.proposedDeletes -= p.deletes
	l.staging.proposed -= len(e.chunk.data) + len(e.chunk.keys)
	for i := range e.writes {
		delete(l.proposedIDs, e.writes[i].id)
	}
	for _, w := range p.waiters {
		l.tell(w.gateway, protocol.Outcome{Number: w.outcome.Number, Verdict: verdict})
	}
}

// committed acts on an entry that has just been applied.
func (l *leader) committed(now Now, index uint64) {
	if len(l.proposals) == 0 || l.proposals[0].index != index {
		return // One of the log's own.
	}
	p := l.proposals[0]
	l.proposals = slices.Delete(l.proposals, 0, 1)
	l.proposedBytes -= p.size
	l.proposedDeletes -= p.deletes
	for i := range p.writes {
		delete(l.proposedIDs, p.writes[i].id)
	}
	var held []waiter
	for _, w := range p.waiters {
		if w.takedown {
			held = append(held, w)
		} else {
			l.tell(w.gateway, w.outcome)
		}
	}
	if len(held) > 0 || len(p.fences) > 0 {
		l.takedowns = append(l.takedowns, takedown{time: l.newest, applied: now.Elapsed, waiters: held, fences: p.fences})
	}
	for _, g := range p.joined {
		if g.standing == joining {
			g.standing = registered
		}
	}
	for _, g := range p.revoked {
		l.giveNotice(now, g)
	}
	l.grant(p.probes)
}

// confirmed answers the probes that arrived before a majority was asked.
func (l *leader) confirmed(reads []raftlog.Read) {
	for _, read := range reads {
		for len(l.reads) > 0 && l.reads[0].token <= read.Token {
			l.grant(l.reads[0].probes)
			l.reads = slices.Delete(l.reads, 0, 1)
		}
	}
}

// resign tells the gateways what became of their attempts, and to look elsewhere.
func (l *leader) resign(now Now) {
	if l.handedBack != 0 {
		l.NodeLoad.noteHandBack(now, now.Elapsed-l.handedBack)
	}
	l.abandonFences()
	l.abandonLookups()
	for s := range l.queue.first(math.MaxInt) {
		l.tell(s.gateway, protocol.Outcome{Number: s.Number, Verdict: protocol.NotLeader})
	}
	var doubtful []waiter
	for _, t := range l.takedowns {
		doubtful = append(doubtful, t.waiters...)
	}
	for _, p := range l.proposals {
		doubtful = append(doubtful, p.waiters...)
	}
	for _, w := range doubtful {
		outcome := protocol.Outcome{Number: w.outcome.Number, Verdict: protocol.NotLeader}
		if w.outcome.Verdict == protocol.Applied {
			outcome.Verdict = protocol.InDoubt
		}
		l.tell(w.gateway, outcome)
	}
	for _, g := range l.gateways {
		if g.addr != "" {
			l.owe(g)
		}
	}
	l.reply(now, "")
}

// flush sends the gateways what this step has produced. Replication streams go first, so that
// a grant usually finds its replication stream already applied.
func (l *leader) flush(now Now) {
	l.replicate(now)
	l.advanceWindow(now)
	l.release(now)
	l.reply(now, l.Self)
}
