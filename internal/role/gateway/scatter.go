package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// pace says how long a kind of read may reasonably take on one node.
type pace struct {
	lane transport.Lane
	// hedge is how long to wait before also asking the other owners.
	hedge time.Duration
	// patience is how long to wait for a node that has gone silent and has no
	// stand-in, before giving up on this view.
	patience time.Duration
	// room is the longest reply. A lane queues requestsAtOnce quick or slow ones,
	// or one bulky one, and breaks if it is given more.
	room int64
}

// A quick read is hedged at a quarter of the latency target, which leaves its stand-ins
// time to meet it. A slow one may be an exact search of a whole node.
var (
	quick = pace{transport.Fast, 20 * time.Millisecond, 400 * time.Millisecond, 4 << 20}
	slow  = pace{transport.Bulk, 250 * time.Millisecond, 5 * time.Minute, 32 << 20}
	bulky = pace{slow.lane, slow.hedge, slow.patience, read.MaxBytes}
)

// scatter asks one question of many parts.
//
// Invariant: each part is counted once. A share is answered either by the node
// first asked or by its stand-ins taken together, never by some of each.
type scatter struct {
	g       *Gateway
	kind    transport.Kind
	keyed   prometheus.Counter // counts the calls of a read by key; nil for any other
	pace    pace
	encode  func(*codec.Writer, []part)
	thrifty bool    // leaves out the nodes that are not worth a visit, stand-ins too
	asker   *search // or nil
	// deadline is the caller's, or zero. A node sheds a read that the object store would make miss it.
	deadline time.Time
	// canRestart says that the read will be tried again, with an older view first, if this fails.
	canRestart bool
	// mayUseStore says that a node may have to wait for the object store, so that a late reply
	// says nothing about the node.
	mayUseStore bool
	// shares is set by ask, to what was first asked of each node. It lacks any part that was left out.
	shares []share
}

// leg is the progress of one share.
type leg struct {
	share
	call    transport.Pending
	waiting int // attempts still out: the call, its stand-ins, or both
	hedged  bool
	// hedgedAt is when its stand-ins were asked.
	hedgedAt  int64
	stopHedge context.CancelFunc // or nil
	// failedDirect and failedHedge say that a call to the node first asked, or a hedge, has failed at some time.
	failedDirect, failedHedge bool
	// retriable says that one attempt has failed for a reason that may pass, and that the other has never failed.
	// If both could be repeated, two owners that are slow to fail would keep the read from trying another view.
	retriable bool
	// storeFailure is the error of an attempt that failed for want of the object store.
	storeFailure error
	// refusal is the error of an attempt whose node lacks the view, and refusedDirect says that it was the node first asked.
	refusal       error
	refusedDirect bool
	done          bool
}

// cancel ends the call to the node first asked, if it is still out.
func (l *leg) cancel() {
	if l.call.Cancel() {
		l.peer.inFlight.Add(-1)
	}
}

// outcome ends one attempt at a leg, with a node's reply or its stand-ins' replies.
type outcome struct {
	leg     int
	direct  bool
	reply   []byte
	replies [][]byte
	err     error
}

// inbox collects a flight's outcomes. It wakes the flight only when that may be
// able to finish, or has a failure to act on: a wake-up costs more than a reply.
type inbox struct {
	outcomes chan outcome // with room for the two attempts that a leg may have out, so that no sender blocks
	lacking  atomic.Int32 // the fewest outcomes that could finish the flight
	wake     wait.Signal
}

func newInbox(legs int) *inbox {
	in := &inbox{outcomes: make(chan outcome, 2*legs), wake: wait.NewSignal()}
	in.lacking.Store(int32(legs))
	return in
}

func (in *inbox) put(o outcome) {
	if in.outcomes <- o; in.lacking.Add(-1) <= 0 || o.err != nil {
		in.wake.Raise()
	}
}

var errNoOwner = failure.NotServed.Errorf("no replica is left to ask")

// ask returns results that together cover parts.
func (s *scatter) ask(ctx context.Context, parts []part) ([]read.Result, error) {
	return decodeResults(s.collect(ctx, parts, nil))
}

func decodeResults(replies [][]byte, err error) ([]read.Result, error) {
	results := make([]read.Result, len(replies))
	for i := 0; i < len(replies) && err == nil; i++ {
		err = codec.Unmarshal(replies[i], &results[i])
	}
	return results, err
}

// collect is ask for replies of any kind, from nodes not in avoid.
func (s *scatter) collect(ctx context.Context, parts []part, avoid []*peer) ([][]byte, error) {
	shares, ok := cover(parts, avoid, s.thrifty)
	if !ok {
		return nil, errNoOwner
	}
	if avoid == nil {
		s.shares = shares
	}
	return s.call(ctx, shares, avoid)
}

// call asks each node for its share, and the other owners, except those in avoid, if it fails.
func (s *scatter) call(ctx context.Context, shares []share, avoid []*peer) ([][]byte, error) {
	if len(shares) == 0 {
		return nil, nil
	}
	f := flight{scatter: s, avoid: avoid, start: elapsed(), inbox: newInbox(len(shares))}
	if avoid == nil { // Otherwise it is a hedge, which runs on another goroutine.
		f.search = s.asker
	}
	defer f.abandon()
	f.send(shares)
	return f.gather(ctx)
}

// flight is one ask under way.
type flight struct {
	*scatter
	search *search // on whose goroutine it runs, or nil
	avoid  []*peer
	start  int64
	legs   []leg
	inbox  *inbox

	lastLeft int // legs that were unanswered when chase last looked
	stalls   int // looks in a row that have found that unchanged
}

// requestWriters holds the buffers in which calls are encoded. The transport copies what it sends.
var requestWriters = sync.Pool{New: func() any { return new(codec.Writer) }}

// keptRequestBytes is the largest buffer that goes back to requestWriters.
const keptRequestBytes = 64 << 10

func (f *flight) send(shares []share) {
	f.g.hedges.earn(len(shares))
	f.g.metrics.calls.Add(float64(len(shares)))
	if f.keyed != nil {
		f.keyed.Add(float64(len(shares)))
	}
	f.legs = make([]leg, len(shares))
	w := requestWriters.Get().(*codec.Writer)
	for i, share := range shares {
		f.legs[i].share = share
		f.sendLeg(w, i)
	}
	if cap(w.Buf) <= keptRequestBytes {
		requestWriters.Put(w)
	}
}

// sendLeg calls a leg's own node. It encodes the request in w.
func (f *flight) sendLeg(w *codec.Writer, i int) {
	l := &f.legs[i]
	g, inbox, peers, start, timed := f.g, f.inbox, &f.g.peers, f.start, f.pace.hedge == quick.hedge && !f.mayUseStore
	w.Buf = w.Buf[:0]
	f.encode(w, l.parts)
	peer := l.peer
	peer.asked(l.parts)
	l.waiting++
	l.call = f.g.Net.Go(peer.addr, f.pace.lane, f.kind, w.Buf, func(reply []byte, err error) {
		peers.ended(peer, err)
		took := time.Duration(elapsed() - start)
		if timed && err == nil {
			peers.timed(took)
		}
		if err == nil && took >= 2*peers.hedgeDelay(quick.hedge) {
			g.checkLink(peer)
		}
		inbox.put(outcome{leg: i, direct: true, reply: reply, err: err})
	})
}

func (f *flight) gather(ctx context.Context) ([][]byte, error) {
	replies := make([][]byte, 0, len(f.legs)+1)
	ticker := time.NewTicker(f.pace.hedge)
	defer ticker.Stop()
	early := f.earlyHedgeTimer()
	for left := len(f.legs); ; {
		late, lateForProbation := false, false
		select {
		case <-f.inbox.wake:
		case <-ticker.C:
			late = true
		case <-early:
			lateForProbation = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		for len(f.inbox.outcomes) > 0 {
			o := <-f.inbox.outcomes
			if f.legs[o.leg].done {
				continue
			}
			var err error
			if replies, err = f.settle(ctx, o, replies); err != nil {
				return nil, err
			}
			if f.legs[o.leg].done {
				left--
			}
		}
		if f.search != nil {
			if err := f.search.receive(replies); err != nil {
				return nil, err
			}
		}
		if left == 0 {
			return replies, nil
		}
		if lateForProbation {
			f.hedgeEarly(ctx)
		}
		if late {
			// A get that is waiting for the store takes no processor, and the node bounds how many wait.
			if f.search != nil && (f.mayUseStore && f.keyed != nil || time.Duration(elapsed()-f.start) > admission.MaxSearchSlotTime) {
				f.search.releaseSlot()
			}
			if err := f.chase(ctx, left); err != nil {
				return nil, err
			}
		}
	}
}

// settle adds an attempt's replies, or turns to the stand-ins if it failed. It
// returns an error when the leg has nobody left.
func (f *flight) settle(ctx context.Context, o outcome, replies [][]byte) ([][]byte, error) {
	l := &f.legs[o.leg]
	l.waiting--
	switch {
	case o.err == nil && o.direct:
		f.noteAnswered(l)
		l.done = true
		return append(replies, o.reply), nil
	case o.err == nil:
		if l.waiting > 0 { // The stand-ins have overtaken the node first asked.
			f.noteOvertaken(l, len(o.replies))
		}
		l.cancel()
		l.done = true
		return append(replies, o.replies...), nil
	case askersFault(o.err):
		return nil, o.err
	case f.canRestart && !l.hedged && errors.Is(o.err, failure.NotServed) && !f.hasRelief(l, elapsed()):
		// A view is published once each region has one copy, and that may be on a slow node.
		// The view before it is a quicker way to an answer.
		return nil, o.err
	}
	if errors.Is(o.err, failure.NotServed) {
		l.refusal, l.refusedDirect = o.err, o.direct
	}
	if isStoreFailure(o.err) {
		l.storeFailure = o.err
		noteReadAwaitsStore(ctx)
	}
	if o.direct {
		l.failedDirect = true
	} else {
		l.failedHedge = true
	}
	if !l.hedged && f.hedge(ctx, o.leg) || l.waiting > 0 {
		l.retriable = l.failedDirect != l.failedHedge && passing(o.err) && !isStoreFailure(o.err)
		return replies, nil
	}
	return nil, cmp.Or(l.storeFailure, o.err)
}

// askersFault reports whether any other node would have refused too.
func askersFault(err error) bool {
	return errors.Is(err, failure.Invalid) || errors.Is(err, failure.TooLarge)
}

// abandon ends whatever attempts are still out.
func (f *flight) abandon() {
	for i := range f.legs {
		l := &f.legs[i]
		if !l.done {
			l.cancel()
		}
		if l.stopHedge != nil {
			l.stopHedge()
		}
	}
}
