package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// An errand's patience allows for a busy cluster, so it is longer than the shards' backlogs last.
// An errand that is holding up the seals is therefore hedged much sooner, but only on a node that has
// shown that it has time for it. When every node is busy, nothing is done twice.
const (
	// stragglerAfter is how long an attempt runs before it may be hedged in this way.
	stragglerAfter = 2 * time.Second
	// A node has time if its own calls of the same kind are all this many times younger than the straggler.
	stragglerRatio = 4
	// A node that is overtaken again within relapseWithin of its last shunning is shunned
	// twice as long, up to maxShunTime. Each trial of it delays a seal.
	relapseWithin, maxShunTime = 30 * time.Second, 40 * time.Second
)

// shunning is a period in which a node is asked only after the others.
type shunning struct {
	until time.Time
	term  time.Duration
}

func (p *Planner) shun(node transport.Addr, term time.Duration) {
	if until := p.now.Add(term); until.After(p.calls.shunned[node].until) {
		p.calls.shunned[node] = shunning{until, term}
	}
}

// shunOvertaken shuns a node whose attempt lost to one that began later.
func (p *Planner) shunOvertaken(call openCall) {
	last, term := p.calls.shunned[call.to], shunTime
	if call.kind != protocol.KindBacklog && call.began.Sub(last.until) < relapseWithin {
		term = max(term, last.term)
		if call.began.After(last.until) { // Calls that were under way together count once.
			term = min(max(shunTime, 2*last.term), maxShunTime)
		}
	}
	p.shun(call.to, term)
}

// disfavour ranks a node for a new errand. Lower is better.
func (p *Planner) disfavour(node transport.Addr) time.Duration {
	if s := p.calls.shunned[node]; p.now.Before(s.until) {
		return s.term
	}
	return 0
}

// hedgeStraggler starts a further attempt at an errand that holds up the seals, if some node has time for it.
func (p *Planner) hedgeStraggler(e *errand) {
	if e.standIns == nil {
		return
	}
	latest := p.calls.open[e.attempts[len(e.attempts)-1]].began
	if !p.due(latest.Add(stragglerAfter<<(len(e.attempts)-1))) || !p.due(e.refusedUntil) {
		return
	}
	nodes := e.standIns()
	if len(nodes) == 0 {
		return
	}
	busy := map[transport.Addr]bool{}
	recently := p.now.Add(-p.now.Sub(p.calls.open[e.attempts[0]].began) / stragglerRatio)
	for _, call := range p.calls.open {
		if call.kind == e.kind && call.began.Before(recently) {
			busy[call.to] = true
		}
	}
	for _, id := range e.attempts {
		busy[p.calls.open[id].to] = true
	}
	for _, node := range p.byFavour(nodes) {
		if !busy[node] && !slices.Contains(e.failed, node) {
			p.attemptOn(e, node, true)
			return
		}
	}
}

// sealsAreLate reports whether a slow seal would soon cost inserts. A bulk load keeps the logs full
// on purpose, and is limited by the store, so doing its seals twice would only slow it.
func (p *Planner) sealsAreLate() bool { return p.sealing.crowded && !p.loading() }

// readyIndexers returns the crew, less those that would first have to read the regions' centres.
func (p *Planner) readyIndexers() []transport.Addr {
	steady := p.steady()
	return slices.DeleteFunc(p.idlest(), func(addr transport.Addr) bool { return steady && !p.indexers.known[addr].seasoned })
}
