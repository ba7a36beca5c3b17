package planner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// CallID identifies a Call within its planner.
type CallID uint64

// Call is something to do, whose result goes to Done. It is given up once it has made no progress for Timeout.
type Call struct {
	ID CallID
	// To is the node to ask, and Kind says what Request is. If To is empty,
	// Request is a StoreWork.
	To      transport.Addr
	Kind    transport.Kind
	Request any
	Timeout time.Duration
	// Attempt, unless empty, is the name under which to ask the node for a protocol.Progress, each AskEvery. See Planner.Progressed.
	Attempt  string
	AskEvery time.Duration
}

// Actions is what one Step decided.
type Actions struct {
	Start  []Call
	Cancel []CallID  // their results are no longer wanted
	Wake   time.Time // when to Step again, if nothing happens before
	// Miscounts is how many compactions have just failed to account for their rows,
	// and how many regions' owners have just been found to differ.
	// Only a bug can cause one, in the index node or in a query node.
	Miscounts int
}

// ejectionTime is how long a node that failed or was slow is asked only as a last
// resort. By then etcd has noticed, if it is dead.
const ejectionTime = 5 * time.Second

// timeoutInHedgeDelays leaves a slow attempt running while three more nodes are tried.
const timeoutInHedgeDelays = 10

// asksInHedgeDelay has an attempt's progress known before its first hedge is due, even if one answer is late.
const asksInHedgeDelay = 3

// dispatcher keeps track of the calls in progress, and hedges those that several nodes could serve.
type dispatcher struct {
	*env
	succeeded func(node transport.Addr, reply any) // is told which node won each hedged call
	slowly    func()                               // is told when a seal's file has been stored, but later than was allowed

	last    CallID
	open    map[CallID]openCall
	hedged  []*hedgedCall
	ejected map[transport.Addr]ejection
	// slowness is how long a seal file took when the store was last seen to be starved, as a multiple of its hedge delay, or 0.
	slowness float64
	actions  Actions // for the next Step to return
}

// takeActions returns the calls that have been started or cancelled since it last ran.
func (d *dispatcher) takeActions() Actions {
	actions := d.actions
	d.actions = Actions{}
	return actions
}

type openCall struct {
	to    transport.Addr
	kind  transport.Kind
	began time.Time
	done  func(reply any, err error)
}

func (d *dispatcher) call(c Call, done func(reply any, err error)) CallID {
	d.last++
	c.ID = d.last
	d.open[c.ID] = openCall{c.To, c.Kind, d.now, done}
	d.actions.Start = append(d.actions.Start, c)
	return c.ID
}

func (d *dispatcher) cancel(id CallID) {
	if _, ok := d.open[id]; ok {
		delete(d.open, id)
		d.actions.Cancel = append(d.actions.Cancel, id)
	}
}

// hedgedCall is a request that any of several nodes can serve. It goes to the next
// node when one fails or is slow, without giving up on the slow one, and ends at
// the first success, or when every node has failed.
type hedgedCall struct {
	nodes      []transport.Addr // not yet asked, best first
	kind       transport.Kind
	request    func() any // makes each attempt's, with file names of its own
	hedgeDelay time.Duration
	done       func(request, reply any, err error)
	// backups, unless nil, returns the nodes that could take over while the hedged call holds up the seals, and otherwise none.
	backups func() []transport.Addr

	attempts     []CallID // unanswered, oldest first
	offer        CallID   // see awaitOffer
	next         time.Time
	failed       []transport.Addr
	refusedUntil time.Time // a backup was too busy, and none is asked before then
	movingUntil  time.Time // some attempt has made progress, and counts as moving until then
	straggled    bool      // it has been hedged early
}

func (d *dispatcher) send(e *hedgedCall) {
	e.nodes = d.ejectedLast(e.nodes)
	d.hedged = append(d.hedged, e)
	d.attempt(e)
}

// ejectedLast returns the nodes in their order, but with the ejected ones last.
func (d *dispatcher) ejectedLast(nodes []transport.Addr) []transport.Addr {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b transport.Addr) int { return cmp.Compare(d.penalty(a), d.penalty(b)) })
}

// attempt asks the next node.
func (d *dispatcher) attempt(e *hedgedCall) {
	d.attemptOn(e, e.nodes[0], false)
	// Each further node waits longer, in case it is the work that is slow.
	e.next = d.now.Add(d.stretched(e, e.hedgeDelay) << (len(e.attempts) - 1))
}

// attemptOn asks one node. If the attempt is early, its failure leaves the hedged call as it was.
func (d *dispatcher) attemptOn(e *hedgedCall, node transport.Addr, early bool) {
	request, untried, began := e.request(), slices.Contains(e.nodes, node), d.now
	var id CallID
	call := Call{
		To: node, Kind: e.kind, Request: request, Timeout: timeoutInHedgeDelays * d.stretched(e, e.hedgeDelay),
		Attempt: protocol.AttemptOf(request), AskEvery: e.hedgeDelay / asksInHedgeDelay,
	}
	id = d.call(call, func(reply any, err error) {
		overtaken := slices.Index(e.attempts, id)
		e.attempts = slices.Delete(e.attempts, overtaken, overtaken+1)
		switch {
		case err == nil:
			d.succeeded(node, reply)
			d.noteWinner(e, node, overtaken)
			d.noteUpload(e, d.now.Sub(began))
		case !errors.Is(err, failure.Overloaded):
			d.eject(node, ejectionTime)
			e.failed = append(e.failed, node)
		default:
			e.refusedUntil = d.now.Add(retryPause)
			if early && untried {
				e.nodes = append(e.nodes, node)
			}
		}
		switch {
		case err != nil && early && len(e.attempts) > 0:
		case err != nil && len(e.nodes) > 0:
			d.attempt(e)
		case err == nil || len(e.attempts) == 0:
			d.abandon(e)
			e.done(request, reply, err)
		}
	})
	e.nodes = slices.DeleteFunc(e.nodes, func(other transport.Addr) bool { return other == node })
	e.attempts, e.straggled = append(e.attempts, id), e.straggled || early
}

// noteWinner learns from a success, which overtook so many of the hedged call's attempts.
func (d *dispatcher) noteWinner(e *hedgedCall, node transport.Addr, overtaken int) {
	for _, slow := range e.attempts[:overtaken] {
		d.ejectOvertaken(d.open[slow])
	}
	// A straggler may win by its head start every time. The next seal tries another node first.
	if e.straggled && overtaken == 0 && len(e.attempts) > 0 && e.kind != protocol.KindCompactJob {
		d.eject(node, ejectionTime)
	}
}

// abandon ends a hedged call without calling done.
func (d *dispatcher) abandon(e *hedgedCall) {
	for _, id := range e.attempts {
		d.cancel(id)
	}
	d.cancel(e.offer)
	d.hedged = slices.DeleteFunc(d.hedged, func(other *hedgedCall) bool { return other == e })
}

// Progressed says that a call has moved more bytes to or from the store. A hedge would only take from its share of the store's bandwidth.
func (p *Planner) Progressed(now time.Time, id CallID) {
	for _, e := range p.calls.hedged {
		if slices.Contains(e.attempts, id) {
			e.movingUntil = now.Add(2 * e.hedgeDelay)
		}
	}
}

// hedge takes each hedged call that has outlasted its delay, and is not moving, to another node.
func (d *dispatcher) hedge() {
	for _, e := range d.hedged {
		for len(e.nodes) > 0 && d.reachedOrWake(e.next) && d.reachedOrWake(e.movingUntil) {
			d.attempt(e)
		}
		d.hedgeStraggler(e)
	}
}
