package shardclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Hub brings the shards' messages to a gateway's Followers.
type Hub struct {
	net       *transport.Network
	followers sync.Map // of catalog.ID to *Follower
}

// NewHub returns a Hub, and registers its handlers. A message that does not
// decode is dropped, as the network might have dropped it.
func NewHub(net *transport.Network) *Hub {
	h := &Hub{net: net}
	net.Handle(protocol.KindFeed, func(r transport.Request) {
		var piece protocol.Feed
		if codec.UnmarshalInPlace(r.Body, &piece) == nil {
			h.deliver(piece.Shard, func(m *Machine, now time.Duration) { m.Replicate(now, &piece) })
		}
	})
	net.Handle(protocol.KindReply, func(r transport.Request) {
		var reply protocol.Reply
		if codec.Unmarshal(r.Body, &reply) == nil {
			h.deliver(reply.Shard, func(m *Machine, now time.Duration) { m.Reply(now, r.From, &reply) })
		}
	})
	net.Handle(protocol.KindVouch, func(r transport.Request) {
		var vouch protocol.Vouch
		if codec.Unmarshal(r.Body, &vouch) == nil {
			h.deliver(vouch.Shard, func(m *Machine, now time.Duration) { m.Vouch(now, r.From, &vouch) })
		}
	})
	net.Handle(protocol.KindElected, func(r transport.Request) {
		var elected protocol.Elected
		if codec.Unmarshal(r.Body, &elected) == nil {
			h.deliver(elected.Shard, func(m *Machine, now time.Duration) { m.Elected(now, r.From, &elected) })
		}
	})
	protocol.MirrorMethod.Serve(net, maxMirrorCalls, h.mirror)
	return h
}

// maxMirrorCalls is more than the shards that one force-recover works on at once.
const maxMirrorCalls = 256

func (h *Hub) mirror(_ context.Context, ask protocol.AskMirror) (protocol.Mirror, error) {
	f, ok := h.followers.Load(ask.Shard.Collection)
	if !ok {
		return protocol.Mirror{}, nil
	}
	return f.(*Follower).Mirror(ask), nil
}

// Followers returns how many collections are being followed.
func (h *Hub) Followers() (n int) {
	for range h.followers.Range {
		n++
	}
	return n
}

func (h *Hub) deliver(shard catalog.ShardID, event func(*Machine, time.Duration)) {
	if f, ok := h.followers.Load(shard.Collection); ok {
		f.(*Follower).post(event)
	}
}

// Open starts to follow a collection's writes above floor. A collection may have
// one Follower at a time. If its Machine panics, the Follower stops for good and passes what
// was recovered to onPanic, which must not call back.
func (h *Hub) Open(c *catalog.Collection, floor hlc.Timestamp, onPanic func(recovered any)) *Follower {
	f := &Follower{
		hub: h, id: c.ID, name: c.Name, onPanic: onPanic, broken: make(chan struct{}), origin: time.Now().Add(-time.Nanosecond),
		machine: NewMachine(c, floor, protocol.Holder(rand.Uint64()), h.net.Steer), wake: never,
	}
	f.clock.read, f.clock.onStep = systemClocks(f.origin), f.machine.Suspended
	f.machine.sendLarge, f.machine.IdleAfter = h.net.SendLarge, protocol.IdleAfter()
	f.timer = time.AfterFunc(never, func() { f.do(func(*Machine, time.Duration) { f.wake = never }) })
	h.followers.Store(c.ID, f)
	f.SetMembers(c.Shards)
	return f
}

// Follower runs a Machine against the real clock and network. It has no goroutine
// of its own: callers, message handlers and a timer take turns. It is safe for
// concurrent use.
type Follower struct {
	hub    *Hub
	id     catalog.ID
	name   string
	origin time.Time
	clock  clock

	mailbox mailbox
	onPanic func(recovered any)
	broken  chan struct{} // closed when the machine has panicked

	mu      sync.Mutex // guards the fields below, except for the machine's methods that are safe for concurrent use
	machine *Machine
	stopped bool // the machine has panicked, and must not run again
	timer   *time.Timer
	wake    time.Duration // when timer fires
}

func (f *Follower) now() time.Duration { return f.clock.now() }

// do gives the machine one event, and then a step.
func (f *Follower) do(event func(*Machine, time.Duration)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return
	}
	defer f.recoverPanic()
	failpoint.Panic("gateway/logs", f.name)
	event(f.machine, f.now())
	f.machine.pacer.SetSlack(f.hub.net.Slack())
	now := f.now() // Later than the event, so that a probe can serve its query.
	if wake := f.machine.Step(now); wake < f.wake {
		f.wake = wake
		f.timer.Reset(wake - now)
	}
}

// recoverPanic keeps a machine that has panicked from answering or acknowledging anything more.
// It does not even give up the leases, since that would run the machine. The shards revoke them,
// as they do those of a gateway that has died.
func (f *Follower) recoverPanic() {
	recovered := recover()
	if recovered == nil {
		return
	}
	f.stopped = true
	f.machine.horizon.Store(nil)
	f.timer.Stop()
	close(f.broken)
	f.onPanic(recovered)
}

// SetMembers says where the catalog now puts the shards.
func (f *Follower) SetMembers(shards []catalog.Shard) {
	f.do(func(m *Machine, _ time.Duration) { m.SetMembers(shards) })
}

// Trim forgets the writes at or below floor, which a published view must hold.
// At full load that takes tens of milliseconds, so it holds up no replication stream or write.
func (f *Follower) Trim(floor hlc.Timestamp) {
	f.do(func(m *Machine, now time.Duration) { m.NoteSealed(now, floor) })
	for _, mirror := range f.Mirrors() {
		mirror.Trim(floor)
	}
}

// Mirror describes what the gateway has seen of a shard.
func (f *Follower) Mirror(ask protocol.AskMirror) (mirror protocol.Mirror) {
	f.do(func(m *Machine, now time.Duration) { mirror = m.Mirror(now, ask) })
	return mirror
}

// Mirrors returns each shard's mirror. One is replaced if its replication stream skips writes.
func (f *Follower) Mirrors() []*growing.Segment {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Mirrors()
}

// Floors returns how far each shard has trimmed its own copy of the writes.
func (f *Follower) Floors() []hlc.Timestamp {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.machine.Floors()
}

// Ready reports whether a bounded query could be answered without a barrier, or needs one only because the collection is idle.
func (f *Follower) Ready() bool {
	if f.Idle() {
		return true
	}
	now := f.now()
	return f.machine.Ready(now) || f.machine.Idle(now)
}

// Epoch returns the highest epoch that the logs have reported. See Machine.Epoch.
func (f *Follower) Epoch() catalog.Epoch { return f.machine.Epoch() }

// Leased reports whether the gateway holds every shard's lease, and so has been told of every
// delete and every epoch that has been acknowledged.
func (f *Follower) Leased() bool {
	_, ok := f.machine.Peek(f.now(), Freshness{Level: Bounded, Bound: DefaultBound})
	return ok
}

// LatelyUnleased is Machine.LatelyUnleased at the present time.
func (f *Follower) LatelyUnleased() bool { return f.machine.LatelyUnleased(f.now()) }

// Stale reports whether there has been a snapshot, and the newest is older than the default bound.
func (f *Follower) Stale() bool {
	s, ok := f.machine.Peek(f.now(), Freshness{Level: Eventually})
	return ok && s.Age > DefaultBound
}

// Peek returns a snapshot for a query that has just arrived, if it need not wait.
func (f *Follower) Peek(want Freshness) (Snapshot, bool) {
	f.machine.idle.noteRead()
	return f.machine.Peek(f.now(), want)
}

// Acquire returns a snapshot for a query that has just arrived.
func (f *Follower) Acquire(ctx context.Context, want Freshness) (Snapshot, error) {
	if s, ok := f.Peek(want); ok {
		return s, nil
	}
	return f.Request(want, nil).Wait(ctx)
}

// Pending is a snapshot that has been requested.
type Pending struct {
	result promise[Snapshot]
	broken <-chan struct{}
}

// NewPending returns a Pending whose result is whatever is passed to done, which also wakes a task that may be nil.
func NewPending(waiting *task.Task) (_ Pending, done func(Snapshot, error)) {
	result := make(promise[Snapshot], 1)
	return Pending{result: result}, func(at Snapshot, err error) {
		result.keep(at, err)
		waiting.Wake()
	}
}

// Request begins to acquire a snapshot, so that the query can do other work meanwhile. The result wakes a task, which may be nil.
func (f *Follower) Request(want Freshness, waiting *task.Task) Pending {
	pending, done := NewPending(waiting)
	pending.broken = f.broken
	f.RequestThen(want, done)
	return pending
}

// RequestThen passes a snapshot to done, on any goroutine and perhaps before it returns. Done must neither
// block nor call the Follower. It is never called if the machine panics.
func (f *Follower) RequestThen(want Freshness, done func(Snapshot, error)) {
	f.post(func(m *Machine, now time.Duration) { m.Acquire(now, want, done) })
}

// Ready reports whether Wait would return at once. A panic of the machine makes that so, but wakes no task.
func (p Pending) Ready() bool {
	select {
	case <-p.broken:
		return true
	default:
		return len(p.result) > 0
	}
}

// Wait returns the snapshot. It may be called once at most.
func (p Pending) Wait(ctx context.Context) (Snapshot, error) {
	select {
	case r := <-p.result:
		return r.value, r.err
	case <-p.broken:
		return Snapshot{}, ErrClosed
	case <-ctx.Done():
		return Snapshot{}, failure.Unavailable.Errorf("waiting for a snapshot: %w", ctx.Err())
	}
}

// Check fails if s has outlived its query's bound. Call it just before replying.
func (f *Follower) Check(s Snapshot) error { return f.machine.Check(f.now(), s) }

// Write applies w. It returns its timestamp, the highest if it spans shards, and the keys
// that its condition skipped.
// Any error but failure.Unknown means that no part of it was applied, or ever will be.
func (f *Follower) Write(ctx context.Context, w Write) (hlc.Timestamp, []schema.Key, error) {
	start := func(m *Machine, now time.Duration, done func(hlc.Timestamp, error)) *Call {
		w.SetAges(f.origin, now)
		return m.Write(now, w, done)
	}
	timer, began, posted := WriteTimerOf(ctx), time.Now(), f.now()
	ended, err := await(ctx, f, start, func(_ *Machine, call *Call, err error) result[*Call] {
		timer.Add(began, call.wait(posted, f.now()))
		return result[*Call]{call, err}
	})
	if err != nil {
		return 0, nil, err
	}
	return timeOf(ended.value.time, ended.err), ended.value.Skipped(), ended.err
}

// timeOf returns the timestamp with which a call ends, given the highest that any of its parts got.
func timeOf(highest hlc.Timestamp, err error) hlc.Timestamp {
	if _, stale := errors.AsType[*StaleError](err); err != nil && !stale {
		return 0
	}
	return highest
}

// SetAges fills in the ages of a write, at an elapsed time that counts from origin, and makes it Strict or Lapsed if it has stalled.
func (w *Write) SetAges(origin time.Time, now time.Duration) {
	w.Retry.Strict = w.Retry.Strict || hasCome(w.Retry.StallsAt, origin.Add(now))
	w.Retry.Lapsed = w.Retry.Lapsed || hasCome(w.Retry.LapsesAt, origin.Add(now))
	if !w.Retry.Earliest.IsZero() {
		w.Age = now - w.Retry.Earliest.Sub(origin)
		// Only the recheck of a delete by filter is guarded from a time that may be yet to come.
		if w.Age == 0 || w.Age < 0 && w.Condition.OrMatches == nil {
			w.Age = 1
		}
	}
	if !w.Retry.ResentSince.IsZero() {
		w.ResentAge = max(now-w.Retry.ResentSince.Sub(origin), 1)
	}
	if w.Retry.Sent != 0 {
		sent := w.Retry.Sent.Time()
		w.SentAge = time.Since(sent)
		if w.SentAge < -protocol.LateMargin {
			// This wall clock may have been set back, so go by what it would read if it had not been.
			w.SentAge = origin.Round(0).Add(now).Sub(sent)
		}
		w.SentAge = max(w.SentAge, 1)
	}
}

// Close fails whatever is waiting and gives up the leases.
func (f *Follower) Close() {
	f.do(func(m *Machine, _ time.Duration) {
		m.Close()
		f.timer.Stop()
	})
	f.hub.followers.CompareAndDelete(f.id, f)
}

// promise carries one result from a callback to the goroutine that waits for it.
type promise[T any] chan result[T]

type result[T any] struct {
	value T
	err   error
}

func (p promise[T]) keep(value T, err error) { p <- result[T]{value, err} }
