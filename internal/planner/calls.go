package planner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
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
	shunned map[transport.Addr]time.Time // until when
	actions Actions                      // for the next Step to return
}

type openCall struct {
	to   transport.Addr
	done func(reply any, err error)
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
	p.calls.open[c.ID] = openCall{c.To, done}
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

	attempts []CallID // unanswered, oldest first
	next     time.Time
}

func (p *Planner) send(e *errand) {
	rank := func(node transport.Addr) int {
		if p.now.Before(p.calls.shunned[node]) {
			return 1
		}
		return 0
	}
	e.nodes = slices.Clone(e.nodes)
	slices.SortStableFunc(e.nodes, func(a, b transport.Addr) int { return cmp.Compare(rank(a), rank(b)) })
	p.calls.errands = append(p.calls.errands, e)
	p.attempt(e)
}

func (p *Planner) attempt(e *errand) {
	node, request := e.nodes[0], e.request()
	var id CallID
	id = p.call(Call{To: node, Kind: e.kind, Request: request, Timeout: timeoutPatiences * e.patience}, func(reply any, err error) {
		overtaken := slices.Index(e.attempts, id)
		e.attempts = slices.Delete(e.attempts, overtaken, overtaken+1)
		if err == nil {
			if n := p.indexers.known[node]; n != nil && (e.kind == protocol.KindSealJob || e.kind == protocol.KindCompactJob) {
				n.seasoned = true
			}
			for _, slow := range e.attempts[:overtaken] {
				p.shun(p.calls.open[slow].to)
			}
		} else if !errors.Is(err, failure.Overloaded) {
			p.shun(node)
		}
		switch {
		case err != nil && len(e.nodes) > 0:
			p.attempt(e)
		case err == nil || len(e.attempts) == 0:
			p.abandon(e)
			e.done(request, reply, err)
		}
	})
	// Each further node waits longer, in case it is the work that is slow.
	e.nodes, e.attempts = e.nodes[1:], append(e.attempts, id)
	e.next = p.now.Add(e.patience << (len(e.attempts) - 1))
}

func (p *Planner) shun(node transport.Addr) { p.calls.shunned[node] = p.now.Add(shunTime) }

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
	}
}
