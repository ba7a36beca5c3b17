package transport

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/socket"
)

const (
	// linger is the least time between two small writes, while processors are scarce. An idle connection
	// sends at once; a busy one pays for a system call and two wake-ups per
	// batch, not per message. journal/cluster/transport.md has the measurements.
	linger = time.Millisecond
	// maxLingers is how many times as long a connection waits when each wait gathers several
	// messages, as the heartbeats of many idle shards do. A lone caller in a loop never pays
	// that. Nor does a busy node, whose calls would fill the batches and so delay its barriers.
	maxLingers = 3
	// fullBatch is the size beyond which a larger write is hardly cheaper.
	fullBatch = 64 << 10
	// fullEntry is the same for the Log lane. Such a write is one round of a busy log, so all that follows it closely is that round's grants and outcomes.
	fullEntry = 16 << 10
	// firstReadBuffer is enough for most of a large cluster's connections, which carry one small frame at a time.
	firstReadBuffer = 4 << 10
	// keptBuffer is the largest write buffer worth keeping between writes.
	keptBuffer = 4 << 20
	// keepBufferFor is how long one over fullBatch is kept. A node may have sent one large reply to each of a thousand peers.
	keepBufferFor = 2 * time.Second
	// maxCalls bounds the calls waiting on one connection.
	maxCalls = 1 << 16
)

var lanes = [...]struct {
	name     string
	queue    int // bytes waiting, past which frames are refused; one of any size fits
	patience int // pulse ticks of silence, after which the peer is given up
	burst    int // bytes that may leave at once, before the throttle acts; Fast has none
}{
	Fast: {"fast", 32 << 20, 6, 0},
	Log:  {"log", 64 << 20, 6, 1 << 20},
	Bulk: {"bulk", 256 << 20, 16, throttleStep}, // a break throws away long jobs
	Late: {"late", 128 << 20, 6, throttleStep},

	probe: {"probe", 1 << 10, 6, 0},
	spare: {"spare", 256 << 20, 16, throttleStep},
}

// conn is one connection, at either end. It is never reused once it has broken.
type conn struct {
	route
	network  *Network
	metrics  *laneMetrics
	ctx      context.Context
	close    context.CancelCauseFunc
	wake     wait.Signal   // tells the writer to send the queue
	dialler  hello         // inbound only
	finished chan struct{} // inbound only: closed when no handler can be called again

	wanted   atomic.Bool  // a frame was refused since the last dial
	failing  atomic.Bool  // dials have failed for unreachableAfter
	heard    atomic.Bool  // bytes were read since the last pulse tick
	warm     atomic.Bool  // bytes were read since the last call to Warm
	requests atomic.Int32 // calls and messages that have arrived since the last pulse tick
	sent     atomic.Int32 // likewise, that have been queued
	serving  atomic.Int32 // calls that are in Serve handlers
	owed     atomic.Int32 // calls that have arrived, and have not been answered
	gap      atomic.Int64 // see Space
	pulse    pulse        // belongs to watchAll

	connectedAt, silentSince atomic.Int64 // elapsed times, or zero; see backingOff

	cancellations cancellations // of the peer's calls

	mu        sync.Mutex // guards the rest
	up        bool       // the socket is established
	refusal   error      // if set, what every frame gets
	queue     []byte
	woken     bool     // the writer has been told of queue
	hasCall   bool     // queue holds a call or a reply on the Fast lane
	queued    activity // since the last pulse tick
	lastCall  uint64
	settledAt time.Duration // see settles
	calls     map[uint64]func([]byte, error)
}

func (n *Network) newConn(r route) *conn {
	c := &conn{
		route: r, network: n, metrics: &n.metrics[r.lane],
		wake: wait.NewSignal(), finished: make(chan struct{}), calls: map[uint64]func([]byte, error){},
	}
	c.ctx, c.close = context.WithCancelCause(n.ctx)
	return c
}

// enqueue queues a frame. With done, it makes the frame a call and returns its number.
func (c *conn) enqueue(f frame, done func([]byte, error)) (uint64, error) {
	c.mu.Lock()
	if err := c.admit(f, done != nil); err != nil {
		c.mu.Unlock()
		c.metrics.refused.Inc()
		return 0, err
	}
	if done != nil {
		c.lastCall++
		f.call, c.calls[c.lastCall] = c.lastCall, done
	}
	if f.call != 0 && c.local() {
		c.mu.Unlock()
		f.body = codec.Append(f.body[:0:0], f.body)
		return f.call, c.dispatch(f) // See local.go.
	}
	c.queue = f.appendTo(c.queue)
	c.queued.spoke = true
	if f.verb == verbRequest || f.verb == verbLetter {
		c.queued.asked = true
		c.sent.Add(1)
	}
	held := false
	if c.lane == Fast && f.isCall() {
		held = c.network.coalescer.hold(c, c.hasCall) && len(c.queue) < fullBatch
		c.hasCall = true
		if (f.verb == verbReply || f.verb == verbFail) && c.settles() {
			held = false
		}
	}
	wake := !held && !c.woken
	c.woken = c.woken || wake
	c.mu.Unlock()
	if wake {
		c.wake.Raise()
	}
	return f.call, nil
}

// takeQueue returns the queued frames, and reuses the memory of an earlier batch.
func (c *conn) takeQueue(spent []byte) (batch []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch, c.queue, c.woken, c.hasCall = c.queue, spent[:0], false, false
	return batch
}

func (c *conn) admit(f frame, call bool) error {
	switch {
	case len(f.body)+len(f.tail) > MaxBody:
		return failure.Invalid.Errorf("a message of %d bytes is over the limit of %d", len(f.body), MaxBody)
	case c.refusal != nil:
		c.wanted.Store(true)
		return c.refusal
	case f.verb == verbCancel: // There is at most one for each call that was admitted.
	case f.call != 0 && c.local(): // A local reply is never queued.
	case len(c.queue) >= lanes[c.lane].queue || call && len(c.calls) >= maxCalls:
		return failure.Overloaded.Errorf("the %v lane to %s is full", c.lane, c.peer)
	}
	return nil
}

// take ends a call, and returns its callback unless it had ended already.
func (c *conn) take(call uint64) func([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	done := c.calls[call]
	delete(c.calls, call)
	return done
}

// refuse drops the queue, fails every call, and refuses more until run is called.
func (c *conn) refuse(cause error) {
	refusal := failure.Unavailable.Errorf("cannot reach %s: %w", c.peer, cause)
	c.mu.Lock()
	calls, sent := c.calls, c.up
	c.up, c.refusal, c.queue, c.calls = false, refusal, nil, map[uint64]func([]byte, error){}
	c.woken, c.hasCall = false, false
	c.mu.Unlock()
	if sent {
		refusal = failure.Unavailable.Errorf("call interrupted: lost %s: %w", c.peer, cause)
	}
	for _, done := range calls {
		done(nil, refusal)
	}
}

// run reads and writes until the connection breaks, and returns why it did.
func (c *conn) run(link net.Conn) error {
	c.connectedAt.Store(int64(c.network.elapsed()))
	c.mu.Lock()
	c.up, c.refusal = true, nil
	c.mu.Unlock()
	c.failing.Store(false)
	context.AfterFunc(c.ctx, func() { link.Close() })
	var running sync.WaitGroup
	stream := &faultyStream{socket: link, conn: c, running: &running}
	if c.lane == Fast || c.lane == Log {
		stream.socket = socket.Direct(link)
	}
	var out io.Writer = stream
	if !loopback(link) {
		out = c.network.throttled(stream, c.lane)
	}
	running.Go(func() { c.close(c.writeAll(out)) })
	c.close(c.readAll(stream))
	running.Wait()
	return context.Cause(c.ctx)
}

func (c *conn) writeAll(w io.Writer) error {
	var batch []byte
	var nextWrite time.Time
	var spacing spacer
	var release <-chan time.Time // nil unless a buffer is large
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-release:
			batch, release = nil, nil
			c.releaseQueue()
			continue
		case <-c.wake:
		}
		if left := time.Until(nextWrite); left > 0 {
			time.Sleep(left)
		}
		batch = c.takeQueue(batch)
		if len(batch) == 0 {
			continue
		}
		frames, now := seal(batch), time.Now()
		nextWrite = now.Add(max(c.network.lingerAfter(frames), spacing.wrote(now, time.Duration(c.gap.Load()))))
		if _, err := w.Write(batch); err != nil {
			return err
		}
		c.metrics.wrote(frames, len(batch))
		if len(batch) >= fullBatch || c.lane == Log && len(batch) >= fullEntry {
			nextWrite = time.Time{} // lingering would only cut throughput
		}
		if cap(batch) > keptBuffer {
			batch = nil
		}
		if cap(batch) > fullBatch && release == nil {
			release = time.After(keepBufferFor)
		}
	}
}

// releaseQueue gives up the queue's memory, unless it is in use.
func (c *conn) releaseQueue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		c.queue = nil
	}
}

// lingerAfter returns how long a connection waits after a small write of so many frames.
func (n *Network) lingerAfter(frames int) time.Duration {
	switch {
	case n.flushPeriod() == 0:
		return 0
	case n.coalescer.busy.Load():
		return linger
	}
	return linger * time.Duration(min(1+frames/2, maxLingers))
}

func (c *conn) readAll(r io.Reader) error {
	buffered := bufio.NewReaderSize(hearing{r, &c.heard}, firstReadBuffer)
	for c.ctx.Err() == nil {
		f, err := readFrame(buffered, MaxBody)
		if err != nil {
			return err
		}
		if err := c.dispatch(f); err != nil {
			return err
		}
		if buffered.Size() < fullBatch && len(f.body)+buffered.Buffered() > firstReadBuffer*3/4 {
			buffered = bufio.NewReaderSize(buffered, fullBatch) // It drains the small one, and then reads past it.
		}
	}
	return nil
}

// dispatch acts on a frame that has arrived.
func (c *conn) dispatch(f frame) error {
	switch f.verb {
	case verbRequest:
		c.requests.Add(1)
		c.network.handle(f.kind, Request{From: c.peer, Body: f.body, conn: c, call: f.call})
	case verbLetter, verbScout, verbReceipt:
		c.requests.Add(1)
		return c.steered(f)
	case verbReply, verbFail, verbPong:
		c.finish(f)
	case verbCancel:
		c.cancellations.cancel(f.call)
	case verbPressure:
		c.network.pressure.hear(f.kind, f.call)
	case verbPing:
		c.enqueue(frame{verb: verbPong, call: f.call}, nil)
	default:
		return fmt.Errorf("unexpected frame with verb %d", f.verb)
	}
	return nil
}

func (n *Network) handle(kind Kind, r Request) {
	if r.call != 0 {
		r.conn.owed.Add(1)
	}
	if handler := n.handlers[kind].Load(); handler != nil {
		(*handler)(r)
	} else {
		r.Fail(failure.Unavailable.Errorf("%s does not serve kind %d, or is still starting", n.self, kind))
	}
}

func (c *conn) finish(f frame) {
	c.noteReply(len(f.body))
	switch done := c.take(f.call); {
	case done == nil: // cancelled
	case f.verb == verbFail:
		r := codec.NewReader(f.body)
		done(nil, failure.Code(f.kind).WithReason(failure.Reason(r.Byte()), string(r.Take(r.Len()))))
	default:
		done(f.body, nil)
	}
}
