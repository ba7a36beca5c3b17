package transport

import (
	"math"
	"sync/atomic"
	"time"
)

// fullPressure is the unit of a pressure, on the wire and in memory.
const fullPressure = 100

// pressure says how scarce processor time is, at this node or at any that it calls. Every delay that gathers
// messages into batches is scaled by it. The peers count because a small packet costs its receiver as much as its sender.
// It is full, too, while clients have latency to spare: see openLoop.
type pressure struct {
	sample func() float64 // see Config.Pressure
	// slack is fullPressure less the pressure, so that a node batches until it knows better.
	slack atomic.Uint64
	// ownSlack is slack without the peers' pressures.
	ownSlack atomic.Uint64
	own      atomic.Uint64 // this node's alone
	// peers is the highest pressure that has been reported since the last pulse tick, and lastPeers that of the tick before.
	peers     atomic.Uint64
	lastPeers uint64

	clients openLoop
	// asked has a bit for each batchAsk that has arrived since the last pulse tick, and lastAsked for the tick before.
	asked     atomic.Uint32
	lastAsked uint32
	sparing   atomic.Bool // the clients of this node, or of those that call it, have latency to spare
}

// Slack returns 1 if this node and those that it calls have processor time to spare, and down to 0 as any of them runs short.
// It is also 0 while clients have latency to spare.
func (n *Network) Slack() float64 { return float64(n.pressure.slack.Load()) / fullPressure }

// OwnSlack is Slack without regard to other nodes' processors.
func (n *Network) OwnSlack() float64 { return float64(n.pressure.ownSlack.Load()) / fullPressure }

// Saturated reports whether this node's own processors have no time to spare.
func (n *Network) Saturated() bool { return n.pressure.own.Load() >= fullPressure }

// tick is called at every pulse tick. It returns this node's own pressure.
func (p *pressure) tick() (own uint64) {
	if p.sample == nil {
		return 0
	}
	own, peers := uint64(math.Round(fullPressure*p.sample())), p.peers.Swap(0)
	level := min(max(own, peers, p.lastPeers), fullPressure)
	alone := min(own, fullPressure)
	if p.sparing.Load() {
		level, alone = fullPressure, fullPressure
	}
	p.ownSlack.Store(fullPressure - alone)
	p.slack.Store(fullPressure - level)
	p.own.Store(own)
	p.lastPeers = peers
	return own
}

// weighClients is called before tick. It returns what to ask of the nodes that this one calls, or 0.
func (p *pressure) weighClients(now time.Duration) batchAsk {
	p.clients.tick(now)
	latest := p.asked.Swap(0)
	asked := latest | p.lastAsked
	p.lastAsked = latest
	// A node with clients of its own ignores its peers, or their verdicts would spoil its trials.
	p.sparing.Store(p.clients.batches() || asked != 0 && !p.clients.judging())
	switch {
	case p.clients.asksPeers():
		return askedByGateway
	case asked&(1<<askedByGateway) != 0 && !p.clients.judging():
		return askedByRelay
	}
	return 0
}

// hear takes a peer's report. One that loses a race is made again at the next tick.
func (p *pressure) hear(ask batchAsk, level uint64) {
	if ask != 0 {
		p.asked.Or(1 << ask)
	} else if level > p.peers.Load() {
		p.peers.Store(level)
	}
}

// A report is a packet of its own, and hundreds of peers that each send a call now and then would double a busy node's packets.
// They have nothing to batch either. So of those that have sent under batchableRequests in a tick, only sparseReports get one.
const batchableRequests, sparseReports = 25, 16

// reportPressures calls reportPressure on the connections, which are in random order, that are to have a report.
func reportPressures(conns []*conn, own uint64) {
	sparse := 0
	for _, c := range conns {
		if requests := c.requests.Load(); c.lane == Fast && 0 < requests && requests < batchableRequests {
			sparse++
			if sparse > sparseReports {
				c.requests.Store(0)
			}
		}
		c.reportPressure(own)
	}
}

// reportPressure tells the peer of this node's pressure, if there is any and the peer has been sending it urgent work.
func (c *conn) reportPressure(own uint64) {
	if c.requests.Swap(0) > 0 && own > 0 && c.lane == Fast {
		c.enqueue(frame{verb: verbPressure, call: own}, nil)
	}
}
