package fanout

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Popular queries ask five times the usual of a few nodes. One of several cores bears
// that, and gains by the batching. One of a single core pays 220 to 370 µs for each
// packet, and cannot. So gateways bound the packets that they send it, and make it
// less likely to be chosen as its work grows. journal/cluster/thousand-nodes.md has the trials.

const (
	// packetGap is the time between packets, from all gateways together, that leaves a
	// small node two thirds of its core. No call waits longer than longestGap for that.
	// Both are half as long again for one with twice easyWork, which has little to spare.
	packetGap, longestGap = 800 * time.Microsecond, 10 * time.Millisecond
	// callWork is what a call costs a small node, counted in cells searched, and
	// easyWork is how many of those a second double its load score: about a third of a core.
	callWork, easyWork = 150, 200_000
	// A node's work is weighed this often, and each weighing counts for one part in
	// weighings. At a few dozen calls a second, a shorter memory would be mostly noise.
	weighEvery, weighings = 200 * time.Millisecond, 4
	// Each of many gateways sees only its part of those calls, and needs a longer memory for as many.
	gatewaysPerWeighing = 5
	// So many calls in flight double the load score of a large node, and of a small one.
	longQueue, smallQueue = 128, 8
	// localScore is that of the query node in this process, which is asked without a message.
	localScore = 0.5
)

// loadScore returns what it costs to ask p, as a multiple of an idle node. A little
// chance, from 0 to 1, spreads the reads among equals.
func (p *Peer) loadScore(chance float64, now int64) float64 {
	queue := float64(p.inFlight.Load()) + chance
	if p.local {
		return localScore + queue/longQueue
	}
	if !p.small.Load() {
		return (1 + queue/longQueue) * p.price(now)
	}
	strain := float64(p.workRate.Load()) / easyWork
	return 1 + queue/smallQueue + strain*strain
}

// asked notes a call to p.
func (p *Peer) asked(parts []Part, now int64) {
	p.inFlight.Add(1)
	if p.stopped.Load() { // One call is enough to find out whether it is back.
		p.suspect(now)
	}
	if p.small.Load() {
		work := callWork
		for i := range parts {
			work += len(parts[i].Cells)
		}
		p.work.Add(int64(work))
	}
}

// spareSmallNodes keeps the load scores of small nodes, and the spacing of their links, up to date.
func (c *Client) spareSmallNodes(ctx context.Context, members func() []meta.Member) {
	for last := time.Now(); wait.Sleep(ctx, weighEvery) == nil; {
		now := time.Now()
		c.weigh(members(), now.Sub(last))
		last = now
	}
}

// manyLateFor outlasts the gaps between one gateway's searches, which are all that it has to go by.
const manyLateFor = 3 * time.Second

// noteLateNodes decides whether searches may skip the weak cells of a small node that is late. For a few nodes that
// loses hardly any recall. For many it loses so much that the calibrator calls for more cells, which makes more nodes late.
func (c *Client) noteLateNodes(now int64) {
	late, wasMany := 0, c.manyLateUntil != 0
	for _, p := range c.QueryNodes.byAddr.Range {
		if p.(*Peer).small.Load() && p.(*Peer).lagging(now) {
			late++
		}
	}
	if late > fewNodes {
		c.manyLateUntil = now + int64(manyLateFor)
	} else if now >= c.manyLateUntil {
		c.manyLateUntil = 0
	}
	if many := c.manyLateUntil != 0; many != wasMany {
		for _, p := range c.QueryNodes.byAddr.Range {
			p.(*Peer).oneOfMany.Store(many)
		}
	}
}

// weigh takes in the work of a period. It supposes that the other gateways ask much the same.
func (c *Client) weigh(members []meta.Member, period time.Duration) {
	gateways := 0
	for _, m := range members {
		if m.Serves(meta.GatewayRole) {
			gateways++
		}
	}
	c.gateways.Store(int64(gateways))
	c.noteLateNodes(wait.Elapsed())
	for _, m := range members {
		if !m.Serves(meta.QueryRole) {
			continue
		}
		p, small, gap := c.QueryNodes.of(m.Addr), m.Cores == 1 && m.InCrowd(), time.Duration(0)
		if p.small.Store(small); small {
			rate, old := int64(float64(gateways)*float64(p.work.Swap(0))/period.Seconds()), p.workRate.Load()
			rate = old + (rate-old)/int64(max(weighings, gateways/gatewaysPerWeighing))
			p.workRate.Store(rate)
			if gap = min(time.Duration(gateways)*packetGap, longestGap); rate > 2*easyWork {
				gap += gap / 2
			}
		}
		if gap != p.gap {
			p.gap = gap
			c.net.Space(m.Addr, transport.Fast, gap)
		}
	}
}
