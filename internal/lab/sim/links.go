package sim

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// pingTimeout is about how long the transport's keepalive takes to give up a silent peer.
const pingTimeout = 1500 * time.Millisecond

// watchLinks does what transport.Network.WatchLinks does, for every stream node and gateway.
func (n *streamNode) watchLinks() {
	n.links = map[transport.Addr]*transport.LinkMeter{}
	for _, peer := range n.processes {
		if peer != n.process && (peer.role == meta.StreamRole || peer.role == meta.GatewayRole) {
			n.links[peer.addr] = new(transport.LinkMeter)
			n.ping(peer, n.elapsed())
		}
	}
}

// ping sends a ping that was due at an elapsed time, and schedules the next once it has ended.
func (n *streamNode) ping(peer *process, due time.Duration) {
	meter, life, ended := n.links[peer.addr], n.life, false
	end := func(answered bool) {
		if ended || n.life != life {
			return
		}
		ended = true
		now := n.elapsed()
		if answered {
			meter.Answered(due, now, true) // A ping that is lost here is never answered.
		}
		next := meter.NextPing(now)
		n.later(next-now, func() { n.ping(peer, min(next, n.elapsed())) })
	}
	n.later(pingTimeout, func() { end(false) })
	n.carryPing(peer, func() { peer.carryPing(n.process, func() { end(true) }) })
}

// carryPing is carry for a ping or its answer, which have a connection to themselves.
func (p *process) carryPing(to *process, deliver func()) {
	l := link{p, to}
	if p.cuts[l] || p.pingRand.Float64() < p.loss {
		return
	}
	hop := time.Duration(p.pingRand.Int64N(int64(p.shape.latency + p.jitter)))
	p.after(hop+p.delays[l]+p.uplink.queueDelay(), func() { to.run(deliver) })
}

// Link implements shard.Links.
func (n *streamNode) Link(peer transport.Addr) transport.Link {
	meter := n.links[peer]
	if meter == nil {
		return transport.Link{}
	}
	return meter.Link(n.elapsed())
}

// Gateways implements shard.Links.
func (n *streamNode) Gateways() (addrs []transport.Addr) {
	for _, g := range n.gateways {
		addrs = append(addrs, g.addr)
	}
	return addrs
}
