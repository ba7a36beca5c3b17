package fanout

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A node that fails, lags or falls silent is passed over for as long as it has gone
// without answering, within these bounds. After that real queries try it again, at
// the load score of one hedge delay. Between machines a hiccup of 20 ms is common, and
// half a second's extra load for each would swamp the node's partners.
const leastSuspicion, mostSuspicion = 30 * time.Millisecond, 500 * time.Millisecond

// Peer is what this process has seen of a node that answers reads.
type Peer struct {
	Addr         transport.Addr
	local        bool         // it is a role of this process
	number       atomic.Int32 // see index
	inFlight     atomic.Int32
	lastReply    atomic.Int64
	suspectUntil atomic.Int64
	stopped      atomic.Bool  // it fell silent while others answered, and has not answered since
	surcharge    atomic.Int64 // see price
	storeNotice  atomic.Int64 // when it last said that it was waiting for the object store, or 0
	measuring    atomic.Bool  // its link is being measured, or is about to be
	slowLink     atomic.Bool  // set only while it is
	tooSlowUntil atomic.Int64 // see TooSlow
	probationEnd atomic.Int64 // until when its slow reads are hedged early; see noteOvertaken

	small     atomic.Bool   // it has one core; the rest are kept only if so
	oneOfMany atomic.Bool   // if it is late, so are many others; see noteLateNodes
	work      atomic.Int64  // asked of it since it was last weighed; see callWork
	workRate  atomic.Int64  // asked of it each second, by all the gateways
	gap       time.Duration // between packets to it; for Client.weigh alone
}

var peersNumbered atomic.Int32

// index returns a small number that no other Peer has.
func (p *Peer) index() int {
	if p.number.Load() == 0 {
		p.number.CompareAndSwap(0, peersNumbered.Add(1))
	}
	return int(p.number.Load())
}

// suspected reports whether the node should be passed over.
func (p *Peer) suspected(now int64) bool { return p.lagging(now) || p.slowLink.Load() }

// lagging reports whether the node has just failed a call, or been late with one.
func (p *Peer) lagging(now int64) bool { return now < p.suspectUntil.Load() }

func (p *Peer) onProbation(now int64) bool { return now < p.probationEnd.Load() }

func (p *Peer) suspect(now int64) {
	p.suspectUntil.Store(now + int64(min(max(time.Duration(now-p.lastReply.Load()), leastSuspicion), mostSuspicion)))
}

// Tracker keeps the health of some nodes. It gives each address one Peer, for good. The zero value is ready to use.
type Tracker struct {
	self                    transport.Addr
	byAddr                  sync.Map
	lastReply               atomic.Int64  // from any of them
	extraDelay              atomic.Int64  // added to the time before a hedge; see timed
	usualCall, usualSilence runningMedian // see reprice and noteSilence
	lateness                atomic.Int64  // of the average call; see reprice
}

// maxExtraDelay leaves a hedge half of a quick read's timeout.
const maxExtraDelay = 180 * time.Millisecond

// timed notes how long a quick call took. A gateway that is short of processors reads
// every reply late, and with hundreds of links each looks like a node that has stopped:
// hedges then trebled its work, and it never caught up. So the time before a hedge follows
// four times what the quickest third of the calls take. One slow node cannot move that.
func (ps *Tracker) timed(took time.Duration) {
	leeway := time.Duration(ps.extraDelay.Load()) // a note that loses a race does not matter
	switch delay := Interactive.HedgeAfter + leeway; {
	case took > delay/4:
		ps.extraDelay.Store(int64(min(leeway+delay/64, maxExtraDelay)))
	case leeway > 0:
		ps.extraDelay.Store(int64(max(leeway-delay/32, 0)))
	}
}

// hedgeDelay returns how long a call may now take, in whole multiples of the usual.
func (ps *Tracker) hedgeDelay(usual time.Duration) time.Duration {
	return usual + time.Duration(ps.extraDelay.Load()).Truncate(usual)
}

// ended notes how a call to p ended.
func (ps *Tracker) ended(p *Peer, err error, now int64) {
	switch p.inFlight.Add(-1); {
	case err == nil || errors.Is(err, failure.Overloaded):
		if p.stopped.Load() {
			p.stopped.Store(false)
			p.suspectUntil.Store(0)
		}
		p.lastReply.Store(now)
		ps.lastReply.Store(now)
	case !callersFault(err):
		p.suspect(now)
	}
}

// noteStoreWait handles protocol.KindAwaitingStore.
func (ps *Tracker) noteStoreWait(r transport.Request) {
	ps.of(r.From).storeNotice.Store(wait.Elapsed())
}

// awaitsStore reports whether the node has said, within some time, that it is waiting for the object store.
func (p *Peer) awaitsStore(now int64, within time.Duration) bool {
	notice := p.storeNotice.Load()
	return notice != 0 && time.Duration(now-notice) <= within
}

func (ps *Tracker) Resolve(addrs []transport.Addr) []*Peer {
	resolved := make([]*Peer, len(addrs))
	for i, addr := range addrs {
		resolved[i] = ps.of(addr)
	}
	return resolved
}

func (ps *Tracker) of(addr transport.Addr) *Peer {
	p, ok := ps.byAddr.Load(addr)
	if !ok {
		p, _ = ps.byAddr.LoadOrStore(addr, &Peer{Addr: addr, local: addr == ps.self})
	}
	return p.(*Peer)
}
