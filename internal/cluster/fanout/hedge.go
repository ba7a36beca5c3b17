package fanout

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// fewNodes may stop at the same time. More than that are not to blame.
const fewNodes = 4

// stalledChecks is how many looks at a fan-out must find no new reply for the gateway to stop blaming itself.
const stalledChecks = 3

// storeNoticeLasts is how long a node counts as waiting for the object store. It allows for two late notices.
const storeNoticeLasts = 3 * protocol.StoreNoticeEvery

// checkLate hedges the sub-requests that are late, of those left. A node that has answered nobody
// since this fan-out began may be paused or cut off, and is hedged whatever the budget.
// But if the others are silent too, it is more likely this gateway that is behind,
// and hedging every sub-request would set it back further. A gateway that is merely behind soon reads
// some reply, so if none comes the sub-requests are hedged after all: a whole zone may have stopped.
func (f *fanOut) checkLate(now int64) error {
	left, delay := f.left, f.Client.QueryNodes.hedgeDelay(f.Class.HedgeAfter)
	age, hearing := f.age(now), f.hearing(now)
	deaf := !hearing && left > max(fewNodes, len(f.subs)/2)
	if left != f.lastLeft {
		f.lastLeft, f.stalls = left, 0
	} else {
		f.stalls++
	}
	// A slow read that no node has finished may just have much to do.
	stalled := f.stalls >= stalledChecks && (f.Class.Lane == Interactive.Lane || left < len(f.subs))
	for i := range f.subs {
		sub := &f.subs[i]
		if sub.done {
			continue
		}
		silence := f.silence(sub, now)
		if age >= delay && (!deaf || stalled) {
			silent := hearing && silence >= delay || silence >= delay+2*f.Class.HedgeAfter
			if f.admitHedge(sub, silent, now) {
				f.hedge(i, now)
			}
			// A quick read that is late shows a long queue. A slow one may just have much to do.
			if !deaf && (silent || age >= 2*delay && f.Class.Lane == Interactive.Lane && !f.MayUseStore) {
				sub.Peer.suspect(now)
			}
		}
		if f.stranded(sub, now) {
			return sub.refusal
		}
		// A node sends no notice for a shorter wait, so an earlier one is about some other read.
		if age >= protocol.StoreNoticeEvery && sub.Peer.awaitsStore(now, age-protocol.StoreNoticeEvery) {
			f.effects.awaitStore()
		}
		if sub.waiting == 1 && silence > f.Class.Timeout && !sub.Peer.awaitsStore(now, f.Class.Timeout) {
			return failure.Unavailable.Errorf("%s has not answered for %v", sub.Peer.Addr, silence.Round(time.Millisecond))
		}
		f.retryFailedAttempt(i, now)
	}
	return nil
}

// admitHedge decides whether a late sub-request is also sent to its backups. It may spend from
// the hedge budget, even if no backup then proves healthy.
func (f *fanOut) admitHedge(sub *subRequest, silent bool, now int64) bool {
	if sub.hedged {
		return false
	}
	// A node that may have stopped is hedged for free.
	if silent && !f.sharesSlowStore(sub, now) {
		return true
	}
	return f.Client.hedges.spend() && (f.seemsStopped(sub, now) || f.hasHealthyBackups(sub, now))
}

// silence returns for how long a sub-request's node has answered nobody, since this fan-out began.
func (f *fanOut) silence(sub *subRequest, now int64) time.Duration {
	return time.Duration(now - max(f.start, sub.Peer.lastReply.Load()))
}

// seemsStopped reports whether the node of a quick read has answered nobody for a hedge delay, and not for want of the store.
// By itself that may be the gateway's fault. One that makes few calls seldom has another reply at hand to show that it is not.
func (f *fanOut) seemsStopped(sub *subRequest, now int64) bool {
	if f.Class != Interactive || f.MayUseStore || sub.Peer.awaitsStore(now, storeNoticeLasts) {
		return false
	}
	return f.silence(sub, now) >= f.Client.QueryNodes.hedgeDelay(f.Class.HedgeAfter)
}

// admitFailover decides whether a sub-request that has failed is sent to its backups. It may spend from the hedge budget.
func (f *fanOut) admitFailover(err error) bool {
	return !f.OwnersShareLoad || !errors.Is(err, failure.Overloaded) || f.Client.hedges.spend()
}

// retryFailedAttempt repeats the attempt at a sub-request that has failed, if the other attempt seems to be waiting for a
// node that has stopped. The owner that failed may be back long before that node's link breaks.
// A quick read needs no such rule, because it soon runs out of timeout and starts again.
func (f *fanOut) retryFailedAttempt(i int, now int64) {
	sub := &f.subs[i]
	if !sub.retriable || f.Class.Lane == Interactive.Lane || !f.otherAttemptIsStuck(sub, sub.failedDirect, now) {
		return
	}
	sub.retriable = false
	if sub.failedDirect {
		f.Client.metrics.hedges.Inc()
		f.callNode(i)
	} else {
		f.hedge(i, now)
	}
}

// otherAttemptIsStuck reports whether a sub-request's remaining attempt depends on a suspected node. That attempt
// is the hedge if the direct call has failed, and otherwise the direct call.
func (f *fanOut) otherAttemptIsStuck(sub *subRequest, failedDirect bool, now int64) bool {
	if failedDirect {
		return !f.hasHealthyBackups(sub, now)
	}
	return sub.Peer.suspected(now)
}

// sharesSlowStore reports whether a sub-request's node and one of its backups are both waiting for the object
// store. The node is then silent because of the store, and a hedge would only add to the store's load.
// It applies to quick reads alone, which are hedged so early that any queue at the store would double them all.
func (f *fanOut) sharesSlowStore(sub *subRequest, now int64) bool {
	if f.Class.Lane != Interactive.Lane || !sub.Peer.awaitsStore(now, storeNoticeLasts) {
		return false
	}
	assignments, _ := assign(sub.Parts, append(slices.Clip(f.avoid), sub.Peer), f.Prune, now)
	return slices.ContainsFunc(assignments, func(s Assignment) bool { return s.Peer.awaitsStore(now, storeNoticeLasts) })
}

// A node may answer pings at once and still be slow to read, as when its disk is failing. Only a comparison
// on the same work tells that from a costly read, and a hedge is one. So a node whose backups have answered
// in less than half its time is put on probation: its slow reads are hedged as early as quick ones, until it
// answers one in time or ahead of its backups. It is still asked, which is how it shows that it has recovered.

// probationTime bounds the duplicate work, should a healthy node keep losing to backups that split its assignment.
const probationTime = 30 * time.Second

// noteOvertaken is told that some backups have answered a sub-request before the node first asked. They
// shared its work, so their time counts once for each of them.
func (f *fanOut) noteOvertaken(sub *subRequest, backups int, now int64) {
	f.Client.checkLink(sub.Peer)
	if backups > 0 && f.seemsStopped(sub, now) { // Their replies show that the gateway is not to blame.
		sub.Peer.suspect(now)
	}
	if !f.MayUseStore && int64(backups)*(now-sub.hedgedAt) < sub.hedgedAt-f.start {
		sub.Peer.probationEnd.Store(now + int64(probationTime))
	}
}

// noteAnswered is told that the node first asked has answered a sub-request.
func (f *fanOut) noteAnswered(sub *subRequest, now int64) {
	if f.Class.Lane == Interactive.Lane || sub.Peer.probationEnd.Load() == 0 {
		return
	}
	if sub.waiting > 0 || f.age(now) < f.Client.QueryNodes.hedgeDelay(Interactive.HedgeAfter) {
		sub.Peer.probationEnd.Store(0)
	}
}

// earlyHedgeTime says when to call hedgeEarly.
func (f *fanOut) earlyHedgeTime() int64 {
	if f.MayUseStore {
		return never
	}
	if f.Class.Lane == Interactive.Lane {
		return f.start + int64(f.Class.HedgeAfter)
	}
	for i := range f.subs {
		if f.subs[i].Peer.onProbation(f.start) {
			return f.start + int64(f.Client.QueryNodes.hedgeDelay(Interactive.HedgeAfter))
		}
	}
	return never
}

// hedgeEarly hedges the unanswered sub-requests of the nodes that are on probation, whatever the budget.
// In a quick read it hedges those of the nodes that have stopped. It returns when it is next due.
func (f *fanOut) hedgeEarly(now int64) int64 {
	if f.Class.Lane == Interactive.Lane {
		return f.hedgeStopped(now)
	}
	for i := range f.subs {
		sub := &f.subs[i]
		if !sub.done && !sub.hedged && sub.Peer.onProbation(f.start) {
			f.hedge(i, now)
		}
	}
	return never
}

// restartWithin is how long a slow read may have run and still be given up for an older view.
const restartWithin = 2 * time.Second

// stranded reports whether one owner has refused a sub-request of a slow read, and the other seems to have stopped. The
// newest view may have had its only loaded copy there. An older view is then a quicker way to an answer than
// waiting for the link to break. A quick read needs no such rule, because its own timeout is short.
func (f *fanOut) stranded(sub *subRequest, now int64) bool {
	if sub.refusal == nil || !f.CanRestart || f.Class.Lane == Interactive.Lane || f.age(now) > restartWithin {
		return false
	}
	return f.otherAttemptIsStuck(sub, sub.refusedDirect, now)
}

// hasHealthyBackups reports whether a sub-request's backups are likely to be quicker than it is. When
// both owners of a popular region are behind, hedges would only give each the other's work.
func (f *fanOut) hasHealthyBackups(sub *subRequest, now int64) bool {
	assignments, ok := assign(sub.Parts, append(slices.Clip(f.avoid), sub.Peer), f.Prune, now)
	return ok && !slices.ContainsFunc(assignments, func(s Assignment) bool { return s.Peer.suspected(now) })
}

// hedge asks the other owners of a sub-request's parts, and reports whether there are any.
func (f *fanOut) hedge(i int, now int64) bool {
	sub := &f.subs[i]
	sub.hedged, sub.hedgedAt = true, now
	avoid := append(slices.Clip(f.avoid), sub.Peer)
	assignments, ok := assign(sub.Parts, avoid, f.Prune && !sub.Peer.oneOfMany.Load(), now)
	if !ok {
		return false
	}
	f.Client.metrics.hedges.Inc()
	sub.waiting++
	sub.backups = &fanOut{machine: f.machine, parent: f, parentSub: i, avoid: avoid}
	f.hedges = append(f.hedges, sub.backups)
	sub.backups.ask(now, assignments)
	return true
}

// hedgeBudget lets one call in callsPerHedge be sent twice merely for being
// slow. Without it, hedges would double the load just when all nodes are busy.
type hedgeBudget struct{ calls atomic.Int64 }

const (
	callsPerHedge = 20
	// hedgeBurst may be saved up: about one for each search that can be under way.
	hedgeBurst = 200
)

func (b *hedgeBudget) earn(calls int) {
	if b.calls.Load() < callsPerHedge*hedgeBurst {
		b.calls.Add(int64(calls))
	}
}

func (b *hedgeBudget) spend() bool {
	if b.calls.Load() < callsPerHedge {
		return false
	}
	b.calls.Add(-callsPerHedge)
	return true
}
