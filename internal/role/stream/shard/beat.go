package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Every strong read waits for every leader, so a machine that stalls for 150 ms now and then sets the p99. A leader
// under steady load therefore promises its followers a message every beatEvery, and they replace it if those stop: see watch.go.
// Its appends nearly always keep the promise by themselves. journal/log/early-elections.md has the measurements.

const (
	// beatEvery is a little longer than a round, so that a beat is seldom needed.
	beatEvery = roundEvery * 3 / 2
	// A shard is under steady load once steadyWindows of demandWindow have each brought defaultSteadyCalls.
	// Below that, the beats would be most of its messages.
	demandWindow, steadyWindows, defaultSteadyCalls = 500 * time.Millisecond, 4, 30
	// eagerProbe is the longest gap after which a probe counts as a call. Those that no query has asked for are twice as far apart.
	eagerProbe = 50 * time.Millisecond
	// waivedEagerProbe is the same for a gateway that has given a waiver.
	waivedEagerProbe = 15 * time.Millisecond
	// An entry of bulkyEntry bytes, or a staged write, can hold up the beats by itself, and would do the same to any
	// other leader. So the leader promises none for the next spareFor.
	bulkyEntry, spareFor = 1 << 20, time.Second
)

// beats is a leader's side of the promise.
type beats struct {
	promise protocol.Beat
	sent    map[transport.Addr]time.Duration // when each peer was last sent a message

	calls       int // since windowBegan
	windowBegan time.Duration
	steady      int // rises with each window that had enough calls, and falls with the others
	sparedUntil time.Duration
	heir        transport.Addr
	waivers     []protocol.Waiver // to go with the beats of this step
}

func (r *Replica) allowsEarlyElections() bool { return r.Allows != nil && r.Allows(compat.Audited) }

// noteDemand counts the calls that a request stands for.
func (l *leader) noteDemand(g *gateway, req *protocol.Request) {
	l.beats.calls += len(req.Attempts)
	if req.Probe > g.lastProbe {
		if gap := req.Probe - g.lastProbe; gap < waivedEagerProbe || gap < eagerProbe && g.waived < l.newest {
			l.beats.calls++
		}
		g.lastProbe = req.Probe
	}
}

// weighDemand ends a window, if it is time to.
func (l *leader) weighDemand(now Now) {
	b := &l.beats
	if now.Elapsed < b.windowBegan+demandWindow {
		return
	}
	if b.calls >= l.SteadyCalls && l.allowsEarlyElections() {
		b.steady = min(b.steady+1, steadyWindows+2)
		b.heir, b.waivers = l.chooseHeir(now), l.listWaivers()
	} else {
		b.steady = max(b.steady-2, 0)
	}
	b.calls, b.windowBegan = 0, now.Elapsed
}

// beat sends the beats that are due. A change in the promise goes at once, ahead of the entry that may have caused it.
func (l *leader) beat(now Now) {
	b := &l.beats
	var promise protocol.Beat
	if b.steady >= steadyWindows && now.Elapsed >= b.sparedUntil {
		promise, l.watch.steadyAt = protocol.Beat{Promised: true, Heir: b.heir}, now.Elapsed
	}
	changed := promise != b.promise || len(b.waivers) > 0
	b.promise = promise
	for _, c := range l.slowness.comparisons {
		if changed || promise.Promised && now.Elapsed >= b.sent[c.peer]+beatEvery {
			l.Log.Beat(c.peer)
		}
	}
}

// nextBeat returns when a beat is next due, if that is before limit.
func (l *leader) nextBeat(limit time.Duration) time.Duration {
	if l.beats.promise.Promised {
		for _, c := range l.slowness.comparisons {
			limit = min(limit, l.beats.sent[c.peer]+beatEvery)
		}
	}
	return limit
}

// announce tells the gateways who now leads, so that they need not find that out by their timers. It reports whether it could tell them all.
func (l *leader) announce() bool {
	if !l.allowsEarlyElections() || len(l.holders) == 0 {
		return false
	}
	gateways := l.Links.Gateways()
	for _, addr := range gateways {
		l.post(addr, protocol.KindElected, &protocol.Elected{Shard: l.ID, Term: l.term, LogEpoch: l.Log.Status().Epoch})
	}
	return len(gateways) >= len(l.holders)
}
