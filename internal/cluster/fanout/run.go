package fanout

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Exchange is a Call under way. It drives a machine with the clock and the network.
type Exchange struct {
	machine
	ctx     context.Context
	inbox   inbox
	sent    []*sentCall // by number; any beyond len(calls) are spare
	request codec.Writer

	awaitsStore bool
	heardAt     int64 // when the last outcome that counted arrived
}

// sentCall is what the transport's callback needs to know of a call.
type sentCall struct {
	inbox  *inbox
	client *Client
	number int
	observation
	pending transport.Pending
	done    func([]byte, error) // finish, bound once
}

var exchanges = sync.Pool{New: func() any { return newExchange() }}

func newExchange() *Exchange {
	x := &Exchange{}
	x.effects = x
	return x
}

// recycle keeps an exchange whose calls have all been answered, but nothing that they referred to.
func (x *Exchange) recycle() {
	clear(x.root.subs)
	clear(x.inbox.taken)
	for _, c := range x.sent[:len(x.calls)] {
		c.pending = transport.Pending{}
	}
	clear(x.root.replies)
	x.Call, x.ctx, x.awaitsStore = nil, nil, false
	exchanges.Put(x)
}

// Start asks each node for its assignment, and later the other owners, except those in avoid, if it fails or is late.
// Their replies wake t. The caller steps the exchange until it is done, and must then End it.
func (s *Call) Start(ctx context.Context, t *task.Task, assignments []Assignment, avoid []*Peer) *Exchange {
	x := exchanges.Get().(*Exchange)
	x.ctx = ctx
	x.inbox.open(t, len(assignments))
	x.heardAt = s.Client.now()
	x.begin(x.heardAt, s, assignments, avoid)
	return x
}

// Step implements task.Machine.
func (x *Exchange) Step(t *task.Task) task.Status {
	if err := x.ctx.Err(); err != nil {
		x.abandon(err)
		return task.Done
	}
	x.step(x.Client.now())
	if x.err != nil || x.over() {
		return task.Done
	}
	t.WakeAt(x.deadline())
	return task.Waiting
}

// End cancels any call that is still out, and appends the replies to buf. The exchange must not be used again.
func (x *Exchange) End(buf [][]byte) ([][]byte, error) {
	x.abandon(cmp.Or(x.err, context.Canceled))
	if x.err != nil {
		x.Straggler = x.straggler(x.Client.now())
		return buf, x.err
	}
	x.Straggler = x.straggler(x.heardAt)
	buf = append(buf, x.root.replies...)
	if len(x.hedges) == 0 { // Otherwise the callback of a cancelled call may still be running.
		x.recycle()
	}
	return buf, nil
}

// step gives the machine the replies that have arrived, and then the time.
func (x *Exchange) step(now int64) {
	for _, o := range x.inbox.take() {
		if x.calls[o.number].out {
			x.heardAt = o.at
		}
		x.reply(now, o.number, o.reply, o.err)
	}
	if x.Caller != nil && x.err == nil {
		x.err = x.Caller.Receive(x.root.replies)
	}
	if x.err != nil || now < x.deadline() {
		return
	}
	// A get that is waiting for the store takes no processor, and the node bounds how many wait.
	if x.Caller != nil && (x.MayUseStore && x.Keyed != nil || x.root.age(now) > admission.MaxSearchSlotTime) {
		x.Caller.ReleaseSlot()
	}
	x.tick(now)
}

// keptRequestBytes is the largest buffer that an exchange keeps for encoding its next request.
const keptRequestBytes = 64 << 10

func (x *Exchange) send(number int, to Assignment) {
	if number >= len(x.root.subs) {
		x.inbox.expect(0) // Any one reply may now complete a hedge.
	}
	if number == len(x.sent) {
		c := &sentCall{inbox: &x.inbox, number: number}
		c.done = c.finish
		x.sent = append(x.sent, c)
	}
	c := x.sent[number]
	c.client, c.observation = x.Client, x.observe(to.Peer, x.calls[number].of.start)
	x.request.Buf = x.request.Buf[:0]
	x.Encode(&x.request, to.Parts)
	to.Peer.asked(to.Parts, c.at)
	c.pending = x.Client.send(to.Peer.Addr, x.Class.Lane, x.Kind, x.request.Buf, c.done)
	if (x.Urgent || number >= len(x.root.subs)) && !to.Peer.small.Load() {
		c.pending.Hurry()
	}
	if cap(x.request.Buf) > keptRequestBytes {
		x.request.Buf = nil
	}
}

func (x *Exchange) cancel(number int) {
	if c := x.sent[number]; c.pending.Cancel() {
		c.peer.inFlight.Add(-1)
	}
}

func (x *Exchange) awaitStore() {
	noteReadAwaitsStore(x.ctx)
	if !x.awaitsStore {
		x.awaitsStore = true
		context.AfterFunc(x.ctx, x.inbox.task.Wake) // It may now end before the task's own context.
	}
}

// finish runs on the transport's goroutine. It notes the node's health at once, since other reads go by that.
func (c *sentCall) finish(reply []byte, err error) {
	now := c.client.now()
	c.client.noteOutcome(c.observation, err, now)
	c.inbox.put(outcome{c.number, reply, err, now}).Wake()
}

// observation is what the Client needs to learn from a call.
type observation struct {
	peer   *Peer
	at     int64 // when it was sent
	timed  bool  // its duration says how quick the nodes are
	priced bool  // and how its node compares with the other query nodes
}

func (s *Call) observe(p *Peer, sentAt int64) observation {
	timed := s.Class.HedgeAfter == Interactive.HedgeAfter && !s.MayUseStore
	return observation{p, sentAt, timed, timed && !s.OwnersShareLoad && !p.local}
}

// noteOutcome learns from the end of a call.
func (c *Client) noteOutcome(o observation, err error, now int64) {
	peers, took := &c.QueryNodes, time.Duration(now-o.at)
	if o.timed && err == nil {
		peers.timed(took)
		peers.noteSilence(min(took, time.Duration(now-o.peer.lastReply.Load())))
	}
	if o.priced && err == nil {
		peers.reprice(o.peer, took, now)
	}
	peers.ended(o.peer, err, now)
	if err == nil && took >= 2*peers.hedgeDelay(Interactive.HedgeAfter) {
		c.checkLink(o.peer)
	}
}

// outcome ends one call to a node.
type outcome struct {
	number int
	reply  []byte
	err    error
	at     int64 // when it arrived
}

// inbox collects an exchange's outcomes. It wakes its task only when that may be
// able to finish, or has a failure to act on: a wake-up costs more than a reply.
type inbox struct {
	mu             sync.Mutex // guards the fields below
	task           *task.Task
	arrived, taken []outcome
	lacking        int // the fewest outcomes that could finish the call
}

func (in *inbox) expect(outcomes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lacking = outcomes
}

func (in *inbox) open(t *task.Task, outcomes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.task, in.lacking = t, outcomes
}

// put returns the task if it should be woken, and otherwise nil.
func (in *inbox) put(o outcome) *task.Task {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.arrived = append(in.arrived, o)
	in.lacking--
	if in.lacking > 0 && o.err == nil {
		return nil
	}
	return in.task
}

// take returns the outcomes that have arrived. They are valid until it is called again.
func (in *inbox) take() []outcome {
	in.mu.Lock()
	defer in.mu.Unlock()
	clear(in.taken)
	in.arrived, in.taken = in.taken[:0], in.arrived
	return in.taken
}
