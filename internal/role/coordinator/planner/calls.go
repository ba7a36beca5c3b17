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

// Call is something to do, whose result goes to Done within Timeout.
type Call struct {
	ID CallID
	// To is the node to ask, and Kind says what Request is. If To is empty,
	// Request is a StoreWork.
	To      transport.Addr
	Kind    transport.Kind
	Request any
	Timeout time.Duration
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

// shunTime is how long a node that failed or was slow is asked only as a last
// resort. By then etcd has noticed, if it is dead.
const shunTime = 5 * time.Second

// timeoutPatiences leaves a slow attempt running while three more nodes are tried.
const timeoutPatiences = 10

type calls struct {
	last    CallID
	open    map[CallID]openCall
	errands []*errand
	shunned map[transport.Addr]shunning
	actions Actions // for the next Step to return
}

type openCall struct {
	to    transport.Addr
	kind  transport.Kind
	began time.Time
	done  func(reply any, err error)
}

// Done brings a call's result: its error, or the reply that package protocol
// lists for its kind, by value.
func (p *Planner) Done(now time.Time, id CallID, reply any, err error) {
	if call, ok := p.calls.open[id]; ok {
		delete(p.calls.open, id)
		p.now = now
		call.done(reply, err)
	}
}

func (p *Planner) call(c Call, done func(reply any, err error)) CallID {
	p.calls.last++
	c.ID = p.calls.last
	p.calls.open[c.ID] = openCall{c.To, c.Kind, p.now, done}
	p.calls.actions.Start = append(p.calls.actions.Start, c)
	return c.ID
}

func (p *Planner) cancel(id CallID) {
	if _, ok := p.calls.open[id]; ok {
		delete(p.calls.open, id)
		p.calls.actions.Cancel = append(p.calls.actions.Cancel, id)
	}
}

// errand is a request that any of several nodes can serve. It goes to the next
// node when one fails or is slow, without giving up on the slow one, and ends at
// the first success, or when every node has failed.
type errand struct {
	nodes    []transport.Addr // not yet asked, best first
	kind     transport.Kind
	request  func() any // makes each attempt's, with file names of its own
	patience time.Duration
	done     func(request, reply any, err error)
	// standIns, unless nil, returns the nodes that could take over while the errand holds up the seals, and otherwise none.
	standIns func() []transport.Addr

	attempts     []CallID // unanswered, oldest first
	next         time.Time
	failed       []transport.Addr
	refusedUntil time.Time // a stand-in was too busy, and none is asked before then
	straggled    bool      // it has been hedged early
}

func (p *Planner) send(e *errand) {
	e.nodes = p.byFavour(e.nodes)
	p.calls.errands = append(p.calls.errands, e)
	p.attempt(e)
}

// byFavour returns the nodes in their order, but with the shunned ones last.
func (p *Planner) byFavour(nodes []transport.Addr) []transport.Addr {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b transport.Addr) int { return cmp.Compare(p.disfavour(a), p.disfavour(b)) })
}

// attempt asks the next node.
func (p *Planner) attempt(e *errand) {
	p.attemptOn(e, e.nodes[0], false)
	// Each further node waits longer, in case it is the work that is slow.
	e.next = p.now.Add(e.patience << (len(e.attempts) - 1))
}

// attemptOn asks one node. If the attempt is early, its failure leaves the errand as it was.
func (p *Planner) attemptOn(e *errand, node transport.Addr, early bool) {
	request, untried := e.request(), slices.Contains(e.nodes, node)
	var id CallID
	id = p.call(Call{To: node, Kind: e.kind, Request: request, Timeout: timeoutPatiences * e.patience}, func(reply any, err error) {
		overtaken := slices.Index(e.attempts, id)
		e.attempts = slices.Delete(e.attempts, overtaken, overtaken+1)
		switch {
		case err == nil:
			p.noteWinner(e, node, overtaken)
		case !errors.Is(err, failure.Overloaded):
			p.shun(node, shunTime)
			e.failed = append(e.failed, node)
		default:
			e.refusedUntil = p.now.Add(retryPause)
			if early && untried {
				e.nodes = append(e.nodes, node)
			}
		}
		switch {
		case err != nil && early && len(e.attempts) > 0:
		case err != nil && len(e.nodes) > 0:
			p.attempt(e)
		case err == nil || len(e.attempts) == 0:
			p.abandon(e)
			e.done(request, reply, err)
		}
	})
	e.nodes = slices.DeleteFunc(e.nodes, func(other transport.Addr) bool { return other == node })
	e.attempts, e.straggled = append(e.attempts, id), e.straggled || early
}

// noteWinner learns from a success, which overtook so many of the errand's attempts.
func (p *Planner) noteWinner(e *errand, node transport.Addr, overtaken int) {
	if n := p.indexers.known[node]; n != nil && (e.kind == protocol.KindSealJob || e.kind == protocol.KindCompactJob) {
		n.seasoned = true
	}
	for _, slow := range e.attempts[:overtaken] {
		p.shunOvertaken(p.calls.open[slow])
	}
	// A straggler may win by its head start every time. The next seal tries another node first.
	if e.straggled && overtaken == 0 && len(e.attempts) > 0 && e.kind != protocol.KindCompactJob {
		p.shun(node, shunTime)
	}
}

// abandon ends an errand without calling done.
func (p *Planner) abandon(e *errand) {
	for _, id := range e.attempts {
		p.cancel(id)
	}
	p.calls.errands = slices.DeleteFunc(p.calls.errands, func(other *errand) bool { return other == e })
}

// hedge takes each errand that has run out of patience to another node.
func (p *Planner) hedge() {
	for _, e := range p.calls.errands {
		for len(e.nodes) > 0 && p.due(e.next) {
			p.attempt(e)
		}
		p.hedgeStraggler(e)
	}
}
