package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// leaseWait is a lease as the leader counts it, allowing 3% for clocks that
	// run at different rates.
	leaseWait = protocol.Lease + 50*time.Millisecond
	// allowedLag is how long a gateway that has given a waiver may owe part of the replication stream, and still have its lease renewed. Only a renewal
	// proves that the lease stands, and on a busy host the acknowledgement of the replication stream takes as long as that proof counts.
	allowedLag = 100 * time.Millisecond
	// forgetAfter is how long a gateway may be silent before it is struck from the
	// log. Until then every new leader must wait for it.
	forgetAfter = 2 * time.Second
)

// standing is a gateway's place in the log.
type standing uint8

const (
	stranger   standing = iota // to be registered by the next entry
	joining                    // its registration is proposed
	registered                 // known to every later leader, so it may hold a lease
	gone                       // without a lease, and to be struck out by the next entry
)

// gateway is what a leader knows of one read replica, whether that runs in a gateway or on a stream node.
type gateway struct {
	id       protocol.Holder
	addr     transport.Addr // empty until this leader hears from it
	standing standing
	heard    time.Duration
	leased   time.Duration // when its lease has certainly ended
	// revocable says that it has been offered a lease since one was last revoked.
	revocable bool
	// waived is the Through of its latest waiver. shortNoticeEnds is zero unless its lease has been revoked, and no other offered.
	waived          hlc.Timestamp
	shortNoticeEnds time.Duration
	// owed is how far it must have applied the replication stream for its lease to be renewed.
	// One that asks but does not listen would otherwise delay every delete.
	owed   hlc.Timestamp
	owedAt time.Duration // when a lease last raised it
	// missed is the time up to which this leader may have acknowledged deletes that had not reached it.
	missed hlc.Timestamp
	replication

	heldDeleteAt  time.Duration // when it last held up a delete for slowDelete; 0 if it never has
	withheldUntil time.Duration // when it may have a lease again
	slow          bool          // its lease was being withheld at the last tick

	lastStaged hlc.Timestamp // about when the staging of one of its writes last began

	lastProbe time.Duration // the latest that has arrived

	probe    protocol.Grant // to be confirmed by the next round
	grant    protocol.Grant // to be sent, as are outcomes
	outcomes []protocol.Outcome
	replying bool
}

// probe is the answer to a barrier, which a majority has yet to confirm.
type probe struct {
	gateway *gateway
	grant   protocol.Grant
}

// takedown is a committed entry whose deletes have yet to be acknowledged.
type takedown struct {
	time    hlc.Timestamp
	applied time.Duration
	overdue hlc.Timestamp // the newest entry when it had waited overdueAfter, or 0
	waiters []waiter
	fences  []fence
}

func (l *leader) request(now Now, from transport.Addr, req *protocol.Request) {
	i := slices.IndexFunc(l.gateways, func(g *gateway) bool { return g.id == req.Holder })
	if req.Leaving {
		if i >= 0 {
			l.gateways[i].standing, l.gateways[i].leased = gone, 0
		}
		return
	}
	if i < 0 {
		i, l.gateways = len(l.gateways), append(l.gateways, &gateway{id: req.Holder, owed: l.newest, missed: l.acknowledged})
	}
	g := l.gateways[i]
	if g.addr == "" {
		g.started = now.Elapsed
		if l.prompt && g.standing == registered {
			g.started -= steadyAfter - promptAfter
		}
	} else if now.Elapsed >= max(g.leased, g.heard+stalledAfter) {
		// Like a new gateway, it must catch up before it has a lease. Otherwise one stall would
		// hold up deletes twice, and the gateway would then be denied leases as a slow one.
		g.owed = l.newest
	}
	g.addr, g.heard = from, now.Elapsed
	g.waived = max(g.waived, req.Waived)
	l.noteDemand(g, req)
	l.noteReach(now, g, req.Have)
	g.acknowledge(now, req.Have)
	if req.Gap {
		g.closeGap(now, req.Have)
	}
	l.tickTo = max(l.tickTo, req.TickTo, req.Have)
	if req.Probe > g.probe.Probe {
		l.offer(now, g, req.Probe)
	}
	for i := range req.Attempts {
		l.submit(g, &req.Attempts[i])
	}
}

// offer prepares the answer to a probe. The lease binds this leader from now, not
// from when the grant leaves: every delete is then either at or below the grant's
// Newest, or waits for the gateway. A probe that takes another's place in a round keeps its lease.
func (l *leader) offer(now Now, g *gateway, asked time.Duration) {
	caughtUp := g.have >= g.owed
	listens := caughtUp || g.probe.Leased || g.revocable && l.asksWaivers() && now.Elapsed < g.owedAt+allowedLag
	g.probe = protocol.Grant{Probe: asked, Newest: l.newest, Leased: g.standing == registered && listens}
	if g.withheld(now) {
		g.probe.Leased = false
	}
	if g.probe.Leased {
		g.leased, g.revocable = now.Elapsed+leaseWait, true
		g.shortNoticeEnds = 0
	}
	if g.probe.Leased && caughtUp {
		g.owed, g.owedAt = l.newest, now.Elapsed
	}
}

func (l *leader) takeProbes() (probes []probe) {
	for _, g := range l.gateways {
		if g.probe.Probe != 0 {
			probes, g.probe = append(probes, probe{g, g.probe}), protocol.Grant{}
		}
	}
	return probes
}

// grant sends each gateway its latest confirmed grant.
func (l *leader) grant(probes []probe) {
	for _, p := range probes {
		if g := p.gateway; p.grant.Probe > g.grant.Probe {
			g.grant = p.grant
			l.owe(g)
		}
	}
}

// release acknowledges the deletes that no gateway can now miss. A lease offered
// after a delete was applied covers it, so none waits longer than one lease.
func (l *leader) release(now Now) {
	safe := hlc.Max
	for _, g := range l.gateways {
		if now.Elapsed < g.leased {
			safe = min(safe, g.cannotMiss(now))
		}
	}
	for len(l.takedowns) > 0 {
		t := l.takedowns[0]
		if t.time > safe && now.Elapsed < t.applied+leaseWait {
			l.noteHeldDelete(now, t)
			return
		}
		l.acknowledged = t.time
		for _, g := range l.gateways {
			if g.have < t.time {
				g.missed = t.time
			}
		}
		for _, w := range t.waiters {
			l.tell(w.gateway, w.outcome)
			l.Observer.TakedownHeld(now.Elapsed - t.applied)
		}
		endFences(t.fences, true)
		l.takedowns[0], l.takedowns = takedown{}, l.takedowns[1:]
	}
}

func (l *leader) tell(g *gateway, outcome protocol.Outcome) {
	g.outcomes = append(g.outcomes, outcome)
	l.owe(g)
}

// owe notes that g is to get a reply at the end of this step.
func (l *leader) owe(g *gateway) {
	if !g.replying {
		g.replying, l.replying = true, append(l.replying, g)
	}
}

// reply sends the replies that are owed, naming leader.
func (l *leader) reply(now Now, leader transport.Addr) {
	if len(l.replying) == 0 {
		return
	}
	clock := l.stamped.Next(l.logClock(now))
	brakeSmall, brakeLarge := l.brake.holds(now.Elapsed, l.segment.Size(), l.MaxBacklog)
	for _, g := range l.replying {
		l.post(g.addr, protocol.KindReply, &protocol.Reply{
			Shard: l.ID, Holder: g.id, Leader: leader, Term: l.term, LogEpoch: l.Log.Status().Epoch, Clock: clock, Full: l.full(),
			DiskFull: l.budget.reported == 0, MayHaveBans: l.mayHaveBans(), AsksWaiver: l.asksWaivers(),
			Throttled: brakeSmall || l.throttle.small.exceeded(now.Elapsed), LargeThrottled: brakeLarge || l.throttle.all.exceeded(now.Elapsed),
			Grant: g.grant, Outcomes: g.outcomes, Epoch: l.epoch,
		})
		g.grant, g.outcomes, g.replying = protocol.Grant{}, g.outcomes[:0], false
	}
	l.replying = l.replying[:0]
}
