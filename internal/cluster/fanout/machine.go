package fanout

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// never is a time that does not come. All times here are nanoseconds from any origin, as wait.Elapsed gives them.
const never = math.MaxInt64

// effects is how a machine acts on the world. No method may call back into the machine.
type effects interface {
	// send asks a node for its assignment. The outcome must be given to machine.reply under the same number.
	// Numbers count up from zero.
	send(number int, to Assignment)
	// cancel says that the outcome of a call is no longer wanted.
	cancel(number int)
	// awaitStore says that the read has had to wait for the object store.
	awaitStore()
}

// machine decides whom a Call asks, when it hedges, and when it is over. Its events are replies and the
// passing of time. It has no clock, goroutine or socket, so a simulation can run it as a gateway does.
type machine struct {
	*Call
	effects effects

	root   fanOut
	hedges []*fanOut // every one so far, at any depth
	calls  []nodeCall
	err    error // why the root has failed

	lastAnswered *subRequest // of the root, or nil
}

// nodeCall is one message to one node.
type nodeCall struct {
	of  *fanOut
	sub int
	out bool // it has been neither answered nor cancelled
}

// fanOut covers some parts with one sub-request for each node. The root covers all the parts of a Call.
// A hedge is another fan-out, which covers those of one sub-request with other nodes.
type fanOut struct {
	*machine
	parent    *fanOut // nil for the root
	parentSub int
	avoid     []*Peer
	start     int64
	subs      []subRequest
	replies   [][]byte
	left      int // sub-requests that are not done
	ended     bool

	checkAt int64 // when to call checkLate next
	earlyAt int64 // when to call hedgeEarly

	lastLeft int // sub-requests that were unanswered when checkLate last looked
	stalls   int // looks in a row that have found that unchanged
}

// subRequest is the progress of one assignment.
type subRequest struct {
	Assignment
	call    int     // the number of the latest call to the node first asked
	backups *fanOut // the latest hedge, or nil
	waiting int     // attempts still out: the call, its backups, or both
	hedged  bool
	// hedgedAt is when its backups were asked.
	hedgedAt int64
	// failedDirect and failedHedge say that a call to the node first asked, or a hedge, has failed at some time.
	failedDirect, failedHedge bool
	// retriable says that one attempt has failed for a reason that may pass, and that the other has never failed.
	// If both could be repeated, two owners that are slow to fail would keep the read from trying another view.
	retriable bool
	// storeFailure is the error of an attempt that failed for want of the object store.
	storeFailure error
	// refusal is the error of an attempt whose node lacks the view, and refusedDirect says that it was the node first asked.
	refusal        error
	refusedDirect  bool
	done           bool
	answeredItself bool // the node first asked did, and not its backups
}

// begin starts a call. It reuses the memory of an earlier one.
func (m *machine) begin(now int64, call *Call, assignments []Assignment, avoid []*Peer) {
	m.Call, m.hedges, m.calls, m.err, m.lastAnswered = call, nil, m.calls[:0], nil, nil
	m.root = fanOut{machine: m, avoid: avoid, subs: m.root.subs[:0], replies: m.root.replies[:0]}
	m.root.ask(now, assignments)
}

// over reports whether the call has ended. Its result is then root.replies, unless err is set.
func (m *machine) over() bool { return m.root.ended }

// reply takes the outcome of a call to a node. It ignores that of one which has been cancelled.
func (m *machine) reply(now int64, number int, reply []byte, err error) {
	call := m.calls[number]
	if !call.out {
		return
	}
	m.calls[number].out = false
	f, sub := call.of, &call.of.subs[call.sub]
	sub.waiting--
	if err != nil {
		f.attemptFailed(now, call.sub, true, err)
		return
	}
	f.noteAnswered(sub, now)
	sub.answeredItself = true
	f.replies = append(f.replies, reply)
	if f.parent == nil {
		m.Sources = append(m.Sources, sub.Assignment)
	}
	f.answered(now, sub)
}

// deadline returns when tick is next due.
func (m *machine) deadline() int64 {
	at := min(m.root.checkAt, m.root.earlyAt)
	for _, f := range m.hedges {
		at = min(at, f.checkAt, f.earlyAt)
	}
	return at
}

// tick hedges whatever is late. Every reply that has arrived must have been given to the machine first.
func (m *machine) tick(now int64) {
	m.root.checkDue(now)
	for _, f := range m.hedges {
		f.checkDue(now)
	}
}

// abandon ends the call, unless it is over already.
func (m *machine) abandon(err error) {
	if !m.over() {
		m.err = err
		m.root.end()
	}
}

func (f *fanOut) ask(now int64, assignments []Assignment) {
	f.Client.hedges.earn(len(assignments))
	f.Client.metrics.calls.Add(float64(len(assignments)))
	if f.Keyed != nil {
		f.Keyed.Add(float64(len(assignments)))
	}
	f.start, f.left = now, len(assignments)
	f.subs = slices.Grow(f.subs, len(assignments))[:len(assignments)]
	for i, assignment := range assignments {
		f.subs[i] = subRequest{Assignment: assignment}
		f.callNode(i)
	}
	f.checkAt, f.earlyAt = now+int64(f.Class.HedgeAfter), f.earlyHedgeTime()
	if len(assignments) == 0 {
		f.checkAt = now // No backup was worth a visit, so the next tick completes the hedge.
	}
}

// callNode calls a sub-request's own node.
func (f *fanOut) callNode(i int) {
	sub := &f.subs[i]
	sub.waiting++
	sub.call = len(f.calls)
	f.calls = append(f.calls, nodeCall{of: f, sub: i, out: true})
	f.effects.send(sub.call, sub.Assignment)
}

func (f *fanOut) checkDue(now int64) {
	if f.left == 0 && !f.ended {
		f.complete(now)
	}
	if now >= f.earlyAt {
		f.earlyAt = f.hedgeEarly(now)
	}
	if now >= f.checkAt {
		every := int64(f.Class.HedgeAfter)
		f.checkAt = now + every - (now-f.start)%every
		if err := f.checkLate(now); err != nil {
			f.fail(now, err)
		}
	}
}

// answered completes a sub-request whose replies have been added.
func (f *fanOut) answered(now int64, sub *subRequest) {
	f.cancelAttempts(sub)
	sub.done = true
	f.left--
	if f.parent == nil {
		f.lastAnswered = sub
	}
	if f.left == 0 {
		f.complete(now)
	}
}

// complete ends a fan-out that has all its replies. Those of a hedge answer its parent's sub-request.
func (f *fanOut) complete(now int64) {
	f.end()
	if parent := f.parent; parent != nil {
		hedged := &parent.subs[f.parentSub]
		hedged.waiting--
		if hedged.waiting > 0 { // The backups have overtaken the node first asked.
			parent.noteOvertaken(hedged, len(f.replies), now)
		}
		parent.replies = append(parent.replies, f.replies...)
		if parent.parent == nil {
			f.Sources = append(f.Sources, make([]Assignment, len(f.replies))...)
		}
		parent.answered(now, hedged)
	}
}

// attemptFailed turns to a sub-request's backups. It fails the fan-out if the sub-request has nobody left.
func (f *fanOut) attemptFailed(now int64, i int, direct bool, err error) {
	sub, refused := &f.subs[i], errors.Is(err, failure.NotServed)
	// A view is published once each region has one copy, and that may be on a slow node.
	// The view before it is then a quicker way to an answer.
	if callersFault(err) || f.CanRestart && !sub.hedged && refused && !f.hasHealthyBackups(sub, now) {
		f.fail(now, err)
		return
	}
	if refused {
		sub.refusal, sub.refusedDirect = err, direct
	}
	if IsStoreFailure(err) {
		sub.storeFailure = err
		f.effects.awaitStore()
	}
	if direct {
		sub.failedDirect = true
	} else {
		sub.failedHedge = true
	}
	if !sub.hedged && f.admitFailover(err) && f.hedge(i, now) || sub.waiting > 0 {
		sub.retriable = sub.failedDirect != sub.failedHedge && Retryable(err) && !IsStoreFailure(err)
		return
	}
	f.fail(now, cmp.Or(sub.storeFailure, err))
}

// callersFault reports whether any other node would have refused too.
func callersFault(err error) bool {
	return errors.Is(err, failure.Invalid) || errors.Is(err, failure.TooLarge)
}

// fail ends the fan-out. For a hedge, that is one failed attempt at its parent's sub-request.
func (f *fanOut) fail(now int64, err error) {
	f.end()
	f.replies = nil
	if f.parent == nil {
		f.err = err
		return
	}
	f.parent.subs[f.parentSub].waiting--
	f.parent.attemptFailed(now, f.parentSub, false, err)
}

// end cancels whatever attempts are still out.
func (f *fanOut) end() {
	f.ended, f.checkAt, f.earlyAt = true, never, never
	for i := range f.subs {
		f.cancelAttempts(&f.subs[i])
	}
}

func (f *fanOut) cancelAttempts(sub *subRequest) {
	if call := &f.calls[sub.call]; call.out {
		call.out = false
		f.effects.cancel(sub.call)
	}
	if hedge := sub.backups; hedge != nil && !hedge.ended {
		hedge.end()
		hedge.replies = nil
	}
}

func (f *fanOut) age(now int64) time.Duration { return time.Duration(now - f.start) }
