package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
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
			if !l.hedged && (silent || f.g.hedges.spend() && f.hasRelief(l, now)) {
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
	}
	return nil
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
	if l.refusedDirect {
		return !f.hasRelief(l, now)
	}
	return l.peer.suspected(now)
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
	l.hedged = true
	s, parts, inbox, avoid := f.scatter, l.parts, f.inbox, append(slices.Clip(f.avoid), l.peer)
	if _, ok := cover(parts, avoid, s.thrifty); !ok {
		return false
	}
	f.g.metrics.hedges.Inc()
	ctx, stop := context.WithCancel(ctx)
	f.stops = append(f.stops, stop)
	l.waiting++
	go func() {
		result := outcome{leg: i}
		defer func() { inbox.put(result) }()
		defer s.g.Panics.Recover("", "a hedged read", &result.err)
		result.replies, result.err = s.collect(ctx, parts, avoid)
	}()
	return true
}
