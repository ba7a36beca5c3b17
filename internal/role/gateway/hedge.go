package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// fewNodes may stop at the same time. More than that are not to blame.
const fewNodes = 4

// stalledChecks is how many looks at a flight must find no new reply for the gateway to stop blaming itself.
const stalledChecks = 3

// chase hedges the legs that are late, of those left. A node that has answered nobody
// since this flight began may be paused or cut off, and is hedged whatever the budget.
// But if the others are silent too, it is more likely this gateway that is behind,
// and hedging every leg would set it back further. A gateway that is merely behind soon reads
// some reply, so if none comes the legs are hedged after all: a whole zone may have stopped.
func (f *flight) chase(ctx context.Context, left int) error {
	now, delay := elapsed(), f.g.peers.hedgeDelay(f.pace.hedge)
	age, hearing := time.Duration(now-f.start), time.Duration(now-f.g.peers.lastReply.Load()) < f.pace.hedge/4
	deaf := !hearing && left > max(fewNodes, len(f.legs)/2)
	if left != f.lastLeft {
		f.lastLeft, f.stalls = left, 0
	} else {
		f.stalls++
	}
	// A slow read that no node has finished may just have much to do.
	stalled := f.stalls >= stalledChecks && (f.pace.lane == quick.lane || left < len(f.legs))
	for i := range f.legs {
		l := &f.legs[i]
		if l.done {
			continue
		}
		silence := time.Duration(now - max(f.start, l.peer.lastReply.Load()))
		if age >= delay && (!deaf || stalled) {
			silent := hearing && silence >= delay || silence >= delay+2*f.pace.hedge
			if !l.hedged && (silent && !f.sharesSlowStore(l, now) || f.g.hedges.spend() && f.hasRelief(l, now)) {
				f.hedge(ctx, i)
			}
			// A quick read that is late shows a long queue. A slow one may just have much to do.
			if !deaf && (silent || age >= 2*delay && f.pace.lane == quick.lane && !f.mayUseStore) {
				l.peer.suspect()
			}
		}
		if f.stranded(l, now) {
			return l.refusal
		}
		// A node sends no notice for a shorter wait, so an earlier one is about some other read.
		if age >= protocol.StoreNoticeEvery && l.peer.awaitsStore(now, age-protocol.StoreNoticeEvery) {
			noteReadAwaitsStore(ctx)
		}
		if l.waiting == 1 && silence > f.pace.patience && !l.peer.awaitsStore(now, f.pace.patience) {
			return failure.Unavailable.Errorf("%s has not answered for %v", l.peer.addr, silence.Round(time.Millisecond))
		}
		f.retryFailedAttempt(ctx, i, now)
	}
	return nil
}

// retryFailedAttempt repeats the attempt at a leg that has failed, if the other attempt seems to be waiting for a
// node that has stopped. The owner that failed may be back long before that node's link breaks.
// A quick read needs no such rule, because it soon runs out of patience and starts again.
func (f *flight) retryFailedAttempt(ctx context.Context, i int, now int64) {
	l := &f.legs[i]
	if !l.retriable || f.pace.lane == quick.lane || !f.otherAttemptIsStuck(l, l.failedDirect, now) {
		return
	}
	l.retriable = false
	if l.failedDirect {
		f.g.metrics.hedges.Inc()
		f.sendLeg(new(codec.Writer), i)
	} else {
		f.hedge(ctx, i)
	}
}

// otherAttemptIsStuck reports whether a leg's remaining attempt depends on a suspected node. That attempt
// is the hedge if the direct call has failed, and otherwise the direct call.
func (f *flight) otherAttemptIsStuck(l *leg, failedDirect bool, now int64) bool {
	if failedDirect {
		return !f.hasRelief(l, now)
	}
	return l.peer.suspected(now)
}

// sharesSlowStore reports whether a leg's node and one of its stand-ins are both waiting for the object
// store. The node is then silent because of the store, and a hedge would only add to the store's load.
// It applies to quick reads alone, which are hedged so early that any queue at the store would double them all.
func (f *flight) sharesSlowStore(l *leg, now int64) bool {
	const lately = 3 * protocol.StoreNoticeEvery
	if f.pace.lane != quick.lane || !l.peer.awaitsStore(now, lately) {
		return false
	}
	shares, _ := cover(l.parts, append(slices.Clip(f.avoid), l.peer), f.thrifty)
	return slices.ContainsFunc(shares, func(s share) bool { return s.peer.awaitsStore(now, lately) })
}

// A node may answer pings at once and still be slow to read, as when its disk is failing. Only a comparison
// on the same work tells that from a costly read, and a hedge is one. So a node whose stand-ins have answered
// in less than half its time is put on probation: its slow reads are hedged as early as quick ones, until it
// answers one in time or ahead of its stand-ins. It is still asked, which is how it shows that it has recovered.

// probationTime bounds the duplicate work, should a healthy node keep losing to stand-ins that split its share.
const probationTime = 30 * time.Second

// noteOvertaken is told that some stand-ins have answered a leg before the node first asked. They
// shared its work, so their time counts once for each of them.
func (f *flight) noteOvertaken(l *leg, standIns int) {
	f.g.checkLink(l.peer)
	now := elapsed()
	if !f.mayUseStore && int64(standIns)*(now-l.hedgedAt) < l.hedgedAt-f.start {
		l.peer.probationEnd.Store(now + int64(probationTime))
	}
}

// noteAnswered is told that the node first asked has answered a leg.
func (f *flight) noteAnswered(l *leg) {
	if f.pace.lane == quick.lane || l.peer.probationEnd.Load() == 0 {
		return
	}
	if l.waiting > 0 || time.Duration(elapsed()-f.start) < f.g.peers.hedgeDelay(quick.hedge) {
		l.peer.probationEnd.Store(0)
	}
}

// earlyHedgeTimer says when to call hedgeEarly. It is nil if there is no need.
func (f *flight) earlyHedgeTimer() <-chan time.Time {
	if f.pace.lane == quick.lane || f.mayUseStore {
		return nil
	}
	for i := range f.legs {
		if f.legs[i].peer.onProbation(f.start) {
			return time.After(f.g.peers.hedgeDelay(quick.hedge))
		}
	}
	return nil
}

// hedgeEarly hedges the unanswered legs of the nodes that are on probation, whatever the budget.
func (f *flight) hedgeEarly(ctx context.Context) {
	for i := range f.legs {
		l := &f.legs[i]
		if !l.done && !l.hedged && l.peer.onProbation(f.start) {
			f.hedge(ctx, i)
		}
	}
}

// isStoreFailure reports whether a query node failed a read for want of the object store.
func isStoreFailure(err error) bool {
	return errors.Is(err, failure.VectorsUnreadable)
}

// errStoreTooSlow ends a read just before its deadline, so that the caller learns why.
var errStoreTooSlow = failure.Unavailable.Errorf("the object store is too slow for this call's timeout: a query node has had to wait for vectors from it")

// maxReplyTime is the most of its timeout that a read gives up, so that errStoreTooSlow reaches the caller in time.
const maxReplyTime = 500 * time.Millisecond

// storeDeadline brings a read's deadline forward once the read has waited for the object store. The read may
// be doing anything when its time runs out, as when the store has only just answered.
type storeDeadline struct {
	at     time.Time
	cancel context.CancelCauseFunc
	timer  atomic.Pointer[time.Timer]
}

type storeDeadlineKey struct{}

// withStoreDeadline returns a context that ends, with errStoreTooSlow as its cause, shortly before
// ctx's deadline, if noteReadAwaitsStore has been called with it. The caller must call stop.
func withStoreDeadline(ctx context.Context) (_ context.Context, stop func()) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return ctx, func() {}
	}
	d := &storeDeadline{at: deadline.Add(-min(time.Until(deadline)/10, maxReplyTime))}
	ctx, d.cancel = context.WithCancelCause(ctx)
	return context.WithValue(ctx, storeDeadlineKey{}, d), func() {
		d.cancel(nil)
		if timer := d.timer.Load(); timer != nil {
			timer.Stop()
		}
	}
}

func noteReadAwaitsStore(ctx context.Context) {
	d, ok := ctx.Value(storeDeadlineKey{}).(*storeDeadline)
	if !ok || d.timer.Load() != nil {
		return
	}
	timer := time.AfterFunc(time.Until(d.at), func() { d.cancel(errStoreTooSlow) })
	if !d.timer.CompareAndSwap(nil, timer) {
		timer.Stop()
	}
}

// restartWithin is how long a slow read may have run and still be given up for an older view.
const restartWithin = 2 * time.Second

// stranded reports whether one owner has refused a leg of a slow read, and the other seems to have stopped. The
// newest view may have had its only loaded copy there. An older view is then a quicker way to an answer than
// waiting for the link to break. A quick read needs no such rule, because its own timeout is short.
func (f *flight) stranded(l *leg, now int64) bool {
	if l.refusal == nil || !f.canRestart || f.pace.lane == quick.lane || time.Duration(now-f.start) > restartWithin {
		return false
	}
	return f.otherAttemptIsStuck(l, l.refusedDirect, now)
}

// hasRelief reports whether a leg's stand-ins are likely to be quicker than it is. When
// both owners of a popular region are behind, hedges would only give each the other's work.
func (f *flight) hasRelief(l *leg, now int64) bool {
	shares, ok := cover(l.parts, append(slices.Clip(f.avoid), l.peer), f.thrifty)
	return ok && !slices.ContainsFunc(shares, func(s share) bool { return s.peer.suspected(now) })
}

// hedge asks the other owners of a leg's parts, and reports whether there are any.
func (f *flight) hedge(ctx context.Context, i int) bool {
	l := &f.legs[i]
	l.hedged, l.hedgedAt = true, elapsed()
	s, parts, inbox, avoid := f.scatter, l.parts, f.inbox, append(slices.Clip(f.avoid), l.peer)
	if _, ok := cover(parts, avoid, s.thrifty); !ok {
		return false
	}
	f.g.metrics.hedges.Inc()
	if l.stopHedge != nil {
		l.stopHedge() // That hedge has failed.
	}
	ctx, l.stopHedge = context.WithCancel(ctx)
	l.waiting++
	go func() {
		result := outcome{leg: i}
		defer func() { inbox.put(result) }()
		defer s.g.Panics.Recover("", "a hedged read", &result.err)
		result.replies, result.err = s.collect(ctx, parts, avoid)
	}()
	return true
}
