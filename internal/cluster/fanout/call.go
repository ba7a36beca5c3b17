package fanout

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

// Class says how long a kind of read may reasonably take on one node.
type Class struct {
	Lane transport.Lane
	// HedgeAfter is how long to wait before also asking the other owners.
	HedgeAfter time.Duration
	// Timeout is how long to wait for a node that has gone silent and has no
	// backup, before giving up on this view.
	Timeout time.Duration
	// MaxReply is the longest reply. A lane queues eight quick or slow ones,
	// or one bulky one, and breaks if it is given more.
	MaxReply int64
}

// The classes. A quick read, of class Interactive, is hedged at a quarter of the latency target, which leaves its backups
// time to meet it. A slow one may be an exact search of a whole node.
var (
	Interactive = Class{transport.Fast, 20 * time.Millisecond, 400 * time.Millisecond, 4 << 20}
	Scan        = Class{transport.Bulk, 250 * time.Millisecond, 5 * time.Minute, 32 << 20}
	LargeReply  = Class{Scan.Lane, Scan.HedgeAfter, Scan.Timeout, read.MaxBytes}
)

// Caller is the read for which a Call is made. Its methods run on the goroutine that made the call.
type Caller interface {
	// Receive is given the replies so far, to account for their memory. An error ends the call.
	Receive(replies [][]byte) error
	// ReleaseSlot says that the call is only waiting, and should not keep other reads from starting.
	ReleaseSlot()
}

// Call asks one question of many parts.
type Call struct {
	Client *Client
	Kind   transport.Kind
	Keyed  prometheus.Counter // counts the calls of a read by key; nil for any other
	Class  Class
	Encode func(*codec.Writer, []Part)
	Prune  bool   // leaves out the nodes that are not worth a visit, backups too
	Caller Caller // or nil
	// CanRestart says that the read will be tried again, with an older view first, if this fails.
	CanRestart bool
	// MayUseStore says that a node may have to wait for the object store, so that a late reply
	// says nothing about the node.
	MayUseStore bool
	// Assigned is set by Ask, to what was first asked of each node. It lacks any part that was left out.
	Assigned []Assignment
}

// subRequest is the progress of one assignment.
type subRequest struct {
	Assignment
	call    transport.Pending
	waiting int // attempts still out: the call, its backups, or both
	hedged  bool
	// hedgedAt is when its backups were asked.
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
func (sub *subRequest) cancel() {
	if sub.call.Cancel() {
		sub.Peer.inFlight.Add(-1)
	}
}

// outcome ends one attempt at a sub-request, with a node's reply or its backups' replies.
type outcome struct {
	sub     int
	direct  bool
	reply   []byte
	replies [][]byte
	err     error
}

// inbox collects a fan-out's outcomes. It wakes the fan-out only when that may be
// able to finish, or has a failure to act on: a wake-up costs more than a reply.
type inbox struct {
	outcomes chan outcome // with room for the two attempts that a sub-request may have out, so that no sender blocks
	lacking  atomic.Int32 // the fewest outcomes that could finish the fan-out
	wake     wait.Signal
}

func newInbox(subs int) *inbox {
	in := &inbox{outcomes: make(chan outcome, 2*subs), wake: wait.NewSignal()}
	in.lacking.Store(int32(subs))
	return in
}

func (in *inbox) put(o outcome) {
	in.outcomes <- o
	if in.lacking.Add(-1) <= 0 || o.err != nil {
		in.wake.Raise()
	}
}

// ErrNoOwner means that every owner of some part has failed, or that it has none.
var ErrNoOwner = failure.NotServed.Errorf("no replica is left to ask")

// Read returns results that together cover parts.
func (s *Call) Read(ctx context.Context, parts []Part) ([]read.Result, error) {
	return DecodeResults(s.Ask(ctx, parts, nil))
}

// DecodeResults turns the replies of query nodes into results. It passes on an error.
func DecodeResults(replies [][]byte, err error) ([]read.Result, error) {
	results := make([]read.Result, len(replies))
	for i := 0; i < len(replies) && err == nil; i++ {
		err = codec.Unmarshal(replies[i], &results[i])
	}
	return results, err
}

// Ask is Read for replies of any kind, from nodes not in avoid.
func (s *Call) Ask(ctx context.Context, parts []Part, avoid []*Peer) ([][]byte, error) {
	assignments, ok := Assign(parts, avoid, s.Prune)
	if !ok {
		return nil, ErrNoOwner
	}
	if avoid == nil {
		s.Assigned = assignments
	}
	return s.AskAssigned(ctx, assignments, avoid)
}

// AskAssigned asks each node for its assignment, and the other owners, except those in avoid, if it fails.
func (s *Call) AskAssigned(ctx context.Context, assignments []Assignment, avoid []*Peer) ([][]byte, error) {
	if len(assignments) == 0 {
		return nil, nil
	}
	f := fanOut{Call: s, avoid: avoid, start: wait.Elapsed(), inbox: newInbox(len(assignments))}
	if avoid == nil { // Otherwise it is a hedge, which runs on another goroutine.
		f.caller = s.Caller
	}
	defer f.abandon()
	f.send(assignments)
	return f.gather(ctx)
}

// fanOut is one call under way.
type fanOut struct {
	*Call
	caller Caller // on whose goroutine it runs, or nil
	avoid  []*Peer
	start  int64
	subs   []subRequest
	inbox  *inbox

	lastLeft int // sub-requests that were unanswered when checkLate last looked
	stalls   int // looks in a row that have found that unchanged
}

// requestWriters holds the buffers in which calls are encoded. The transport copies what it sends.
var requestWriters = sync.Pool{New: func() any { return new(codec.Writer) }}

// keptRequestBytes is the largest buffer that goes back to requestWriters.
const keptRequestBytes = 64 << 10

func (f *fanOut) send(assignments []Assignment) {
	f.Client.hedges.earn(len(assignments))
	f.Client.metrics.calls.Add(float64(len(assignments)))
	if f.Keyed != nil {
		f.Keyed.Add(float64(len(assignments)))
	}
	f.subs = make([]subRequest, len(assignments))
	w := requestWriters.Get().(*codec.Writer)
	for i, assignment := range assignments {
		f.subs[i].Assignment = assignment
		f.sendSub(w, i)
	}
	if cap(w.Buf) <= keptRequestBytes {
		requestWriters.Put(w)
	}
}

// sendSub calls a sub-request's own node. It encodes the request in w.
func (f *fanOut) sendSub(w *codec.Writer, i int) {
	sub := &f.subs[i]
	client, inbox, peers, start, timed := f.Client, f.inbox, &f.Client.QueryNodes, f.start, f.Class.HedgeAfter == Interactive.HedgeAfter && !f.MayUseStore
	w.Buf = w.Buf[:0]
	f.Encode(w, sub.Parts)
	peer := sub.Peer
	peer.asked(sub.Parts)
	sub.waiting++
	sub.call = f.Client.net.Go(peer.Addr, f.Class.Lane, f.Kind, w.Buf, func(reply []byte, err error) {
		peers.ended(peer, err)
		took := time.Duration(wait.Elapsed() - start)
		if timed && err == nil {
			peers.timed(took)
		}
		if err == nil && took >= 2*peers.hedgeDelay(Interactive.HedgeAfter) {
			client.checkLink(peer)
		}
		inbox.put(outcome{sub: i, direct: true, reply: reply, err: err})
	})
}

func (f *fanOut) gather(ctx context.Context) ([][]byte, error) {
	replies := make([][]byte, 0, len(f.subs)+1)
	ticker := time.NewTicker(f.Class.HedgeAfter)
	defer ticker.Stop()
	early := f.earlyHedgeTimer()
	for left := len(f.subs); ; {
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
			if f.subs[o.sub].done {
				continue
			}
			var err error
			if replies, err = f.settle(ctx, o, replies); err != nil {
				return nil, err
			}
			if f.subs[o.sub].done {
				left--
			}
		}
		if f.caller != nil {
			if err := f.caller.Receive(replies); err != nil {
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
			if f.caller != nil && (f.MayUseStore && f.Keyed != nil || time.Duration(wait.Elapsed()-f.start) > admission.MaxSearchSlotTime) {
				f.caller.ReleaseSlot()
			}
			if err := f.checkLate(ctx, left); err != nil {
				return nil, err
			}
		}
	}
}

// settle adds an attempt's replies, or turns to the backups if it failed. It
// returns an error when the sub-request has nobody left.
func (f *fanOut) settle(ctx context.Context, o outcome, replies [][]byte) ([][]byte, error) {
	sub := &f.subs[o.sub]
	sub.waiting--
	switch {
	case o.err == nil && o.direct:
		f.noteAnswered(sub)
		sub.done = true
		return append(replies, o.reply), nil
	case o.err == nil:
		if sub.waiting > 0 { // The backups have overtaken the node first asked.
			f.noteOvertaken(sub, len(o.replies))
		}
		sub.cancel()
		sub.done = true
		return append(replies, o.replies...), nil
	case callersFault(o.err):
		return nil, o.err
	case f.CanRestart && !sub.hedged && errors.Is(o.err, failure.NotServed) && !f.hasHealthyBackups(sub, wait.Elapsed()):
		// A view is published once each region has one copy, and that may be on a slow node.
		// The view before it is a quicker way to an answer.
		return nil, o.err
	}
	if errors.Is(o.err, failure.NotServed) {
		sub.refusal, sub.refusedDirect = o.err, o.direct
	}
	if IsStoreFailure(o.err) {
		sub.storeFailure = o.err
		noteReadAwaitsStore(ctx)
	}
	if o.direct {
		sub.failedDirect = true
	} else {
		sub.failedHedge = true
	}
	if !sub.hedged && f.hedge(ctx, o.sub) || sub.waiting > 0 {
		sub.retriable = sub.failedDirect != sub.failedHedge && Retryable(o.err) && !IsStoreFailure(o.err)
		return replies, nil
	}
	return nil, cmp.Or(sub.storeFailure, o.err)
}

// callersFault reports whether any other node would have refused too.
func callersFault(err error) bool {
	return errors.Is(err, failure.Invalid) || errors.Is(err, failure.TooLarge)
}

// abandon ends whatever attempts are still out.
func (f *fanOut) abandon() {
	for i := range f.subs {
		sub := &f.subs[i]
		if !sub.done {
			sub.cancel()
		}
		if sub.stopHedge != nil {
			sub.stopHedge()
		}
	}
}
