package fanout

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// runner drives a machine with the clock and the network, on the goroutine of the read. Hedges need no other.
type runner struct {
	machine
	ctx     context.Context
	inbox   inbox
	timer   *time.Timer
	sent    []*sentCall // by number; any beyond len(calls) are spare
	request codec.Writer
}

// sentCall is what the transport's callback needs to know of a call.
type sentCall struct {
	inbox   *inbox
	client  *Client
	number  int
	peer    *Peer
	at      int64
	timed   bool // its duration says how quick the nodes are
	pending transport.Pending
	done    func([]byte, error) // finish, bound once
}

var runners = sync.Pool{New: func() any { return newRunner() }}

func newRunner() *runner {
	r := &runner{inbox: inbox{wake: wait.NewSignal()}, timer: time.NewTimer(0)}
	r.effects = r
	return r
}

// recycle keeps a runner whose calls have all been answered, but nothing that they referred to.
func (r *runner) recycle() {
	clear(r.root.subs)
	clear(r.inbox.taken)
	for _, c := range r.sent[:len(r.calls)] {
		c.pending = transport.Pending{}
	}
	r.Call, r.ctx, r.root.replies = nil, nil, nil
	runners.Put(r)
}

// run makes a call, and waits for its end or that of ctx.
func (r *runner) run(ctx context.Context, call *Call, assignments []Assignment, avoid []*Peer) ([][]byte, error) {
	r.ctx = ctx
	r.inbox.expect(len(assignments))
	now := wait.Elapsed()
	r.begin(now, call, assignments, avoid)
	defer r.abandon(context.Canceled) // in case the caller's methods panic
	r.timer.Reset(time.Duration(r.deadline() - now))
	defer r.timer.Stop()
	for {
		select {
		case <-r.inbox.wake:
		case <-r.timer.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		now = wait.Elapsed()
		r.step(now)
		if r.err != nil {
			return nil, r.err
		}
		if r.over() {
			return r.root.replies, nil
		}
		r.timer.Reset(time.Duration(r.deadline() - now))
	}
}

// step gives the machine the replies that have arrived, and then the time.
func (r *runner) step(now int64) {
	for _, o := range r.inbox.take() {
		r.reply(now, o.number, o.reply, o.err)
	}
	if r.Caller != nil && r.err == nil {
		r.err = r.Caller.Receive(r.root.replies)
	}
	if r.err != nil || now < r.deadline() {
		return
	}
	// A get that is waiting for the store takes no processor, and the node bounds how many wait.
	if r.Caller != nil && (r.MayUseStore && r.Keyed != nil || r.root.age(now) > admission.MaxSearchSlotTime) {
		r.Caller.ReleaseSlot()
	}
	r.tick(now)
}

// keptRequestBytes is the largest buffer that a runner keeps for encoding its next request.
const keptRequestBytes = 64 << 10

func (r *runner) send(number int, to Assignment) {
	if number >= len(r.root.subs) {
		r.inbox.expect(0) // Any one reply may now complete a hedge.
	}
	if number == len(r.sent) {
		c := &sentCall{inbox: &r.inbox, number: number}
		c.done = c.finish
		r.sent = append(r.sent, c)
	}
	c := r.sent[number]
	c.client, c.peer, c.at = r.Client, to.Peer, r.calls[number].of.start
	c.timed = r.Class.HedgeAfter == Interactive.HedgeAfter && !r.MayUseStore
	r.request.Buf = r.request.Buf[:0]
	r.Encode(&r.request, to.Parts)
	to.Peer.asked(to.Parts)
	c.pending = r.Client.net.Go(to.Peer.Addr, r.Class.Lane, r.Kind, r.request.Buf, c.done)
	if cap(r.request.Buf) > keptRequestBytes {
		r.request.Buf = nil
	}
}

func (r *runner) cancel(number int) {
	if c := r.sent[number]; c.pending.Cancel() {
		c.peer.inFlight.Add(-1)
	}
}

func (r *runner) awaitStore() { noteReadAwaitsStore(r.ctx) }

// finish runs on the transport's goroutine. It notes the node's health at once, since other reads go by that.
func (c *sentCall) finish(reply []byte, err error) {
	peers, now := &c.client.QueryNodes, wait.Elapsed()
	peers.ended(c.peer, err, now)
	took := time.Duration(now - c.at)
	if c.timed && err == nil {
		peers.timed(took)
	}
	if err == nil && took >= 2*peers.hedgeDelay(Interactive.HedgeAfter) {
		c.client.checkLink(c.peer)
	}
	c.inbox.put(outcome{c.number, reply, err})
}

// outcome ends one call to a node.
type outcome struct {
	number int
	reply  []byte
	err    error
}

// inbox collects a runner's outcomes. It wakes the runner only when that may be
// able to finish, or has a failure to act on: a wake-up costs more than a reply.
type inbox struct {
	wake wait.Signal

	mu             sync.Mutex // guards the fields below
	arrived, taken []outcome
	lacking        int // the fewest outcomes that could finish the call
}

func (in *inbox) expect(outcomes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lacking = outcomes
}

func (in *inbox) put(o outcome) {
	in.mu.Lock()
	in.arrived = append(in.arrived, o)
	in.lacking--
	wake := in.lacking <= 0 || o.err != nil
	in.mu.Unlock()
	if wake {
		in.wake.Raise()
	}
}

// take returns the outcomes that have arrived. They are valid until it is called again.
func (in *inbox) take() []outcome {
	in.mu.Lock()
	defer in.mu.Unlock()
	clear(in.taken)
	in.arrived, in.taken = in.taken[:0], in.arrived
	return in.taken
}
