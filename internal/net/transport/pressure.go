package transport

import (
	"math"
	"sync/atomic"
)

// fullPressure is the unit of a pressure, on the wire and in memory.
const fullPressure = 100

// pressure says how scarce processor time is, at this node or at any that it calls. Every delay that gathers
// messages into batches is scaled by it. The peers count because a small packet costs its receiver as much as its sender.
type pressure struct {
	sample func() float64 // see Config.Pressure
	// slack is fullPressure less the pressure, so that a node batches until it knows better.
	slack atomic.Uint64
	// peers is the highest pressure that has been reported since the last pulse tick, and lastPeers that of the tick before.
	peers     atomic.Uint64
	lastPeers uint64
}

// Slack returns 1 if this node and those that it calls have processor time to spare, and down to 0 as any of them runs short.
func (n *Network) Slack() float64 { return float64(n.pressure.slack.Load()) / fullPressure }

// tick is called at every pulse tick. It returns this node's own pressure.
func (p *pressure) tick() (own uint64) {
	if p.sample == nil {
		return 0
	}
	own, peers := uint64(math.Round(fullPressure*p.sample())), p.peers.Swap(0)
	p.slack.Store(fullPressure - min(max(own, peers, p.lastPeers), fullPressure))
	p.lastPeers = peers
	return own
}

// hear takes a peer's report. One that loses a race is made again at the next tick.
func (p *pressure) hear(level uint64) {
	if level > p.peers.Load() {
		p.peers.Store(level)
	}
}

// reportPressure tells the peer of this node's pressure, if there is any and the peer has been sending it urgent work.
func (c *conn) reportPressure(own uint64) {
	if c.requested.Swap(false) && own > 0 && c.lane == Fast {
		c.enqueue(frame{verb: verbPressure, call: own}, nil)
	}
}
