package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A hedged call's delay allows for a busy cluster, so it is longer than the shards' backlogs last.
// A hedged call that is holding up the seals is therefore hedged much sooner, but only on a node that has
// shown that it has time for it. When every node is busy, nothing is done twice.
const (
	// stragglerAfter is how long an attempt runs before it may be hedged in this way.
	stragglerAfter = 2 * time.Second
	// A node has time if its own calls of the same kind are all this many times younger than the straggler.
	stragglerRatio = 4
	// A node that is overtaken again within relapseWithin of its last ejection is ejected
	// twice as long, up to maxEjectionTime. Each trial of it delays a seal.
	relapseWithin, maxEjectionTime = 30 * time.Second, 40 * time.Second
)

// ejection is a period in which a node is asked only after the others.
type ejection struct {
	until time.Time
	term  time.Duration
}

func (d *dispatcher) eject(node transport.Addr, term time.Duration) {
	if until := d.now.Add(term); until.After(d.ejected[node].until) {
		d.ejected[node] = ejection{until, term}
	}
}

// ejectOvertaken ejects a node whose attempt lost to one that began later.
func (d *dispatcher) ejectOvertaken(call openCall) {
	last, term := d.ejected[call.to], ejectionTime
	if call.kind != protocol.KindBacklog && call.began.Sub(last.until) < relapseWithin {
		term = max(term, last.term)
		if call.began.After(last.until) { // Calls that were under way together count once.
			term = min(max(ejectionTime, 2*last.term), maxEjectionTime)
		}
	}
	d.eject(call.to, term)
}

// penalty ranks a node for a new hedged call. Lower is better.
func (d *dispatcher) penalty(node transport.Addr) time.Duration {
	if s := d.ejected[node]; d.now.Before(s.until) {
		return s.term
	}
	return 0
}

// hedgeStraggler starts a further attempt at a hedged call that holds up the seals, if some node has time for it.
func (d *dispatcher) hedgeStraggler(e *hedgedCall) {
	if e.backups == nil {
		return
	}
	latest := d.open[e.attempts[len(e.attempts)-1]].began
	if !d.reachedOrWake(latest.Add(d.stretched(e, stragglerAfter)<<(len(e.attempts)-1))) || !d.reachedOrWake(e.refusedUntil) {
		return
	}
	// A second node shows whether a moving attempt is slow by its own link. A third could show nothing more.
	if (len(e.attempts) > 1 || d.storeIsStarved()) && !d.reachedOrWake(e.movingUntil) {
		return
	}
	nodes := e.backups()
	if len(nodes) == 0 {
		return
	}
	busy := map[transport.Addr]bool{}
	recently := d.now.Add(-d.now.Sub(d.open[e.attempts[0]].began) / stragglerRatio)
	for _, call := range d.open {
		if call.kind == e.kind && call.began.Before(recently) {
			busy[call.to] = true
		}
	}
	for _, id := range e.attempts {
		busy[d.open[id].to] = true
	}
	for _, node := range d.ejectedLast(nodes) {
		if !busy[node] && !slices.Contains(e.failed, node) {
			d.attemptOn(e, node, true)
			return
		}
	}
}
