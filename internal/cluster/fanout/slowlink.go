package fanout

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A scan or a count may rightly take any time, so it cannot be hedged early, and a late reply does not
// show that its node is slow. A ping does. So after a late reply or a lost hedge the gateway measures
// its link to that node, and passes over the node for as long as the link is slow. No read has to
// find out whether it has recovered.

const (
	// maxLinkChecks bounds the links that are measured at once, each by 20 pings a second or more.
	maxLinkChecks = 16
	// linkCheckTime is how long a link must have been found healthy, or silent, for its measurement to end.
	linkCheckTime = 2 * time.Second
)

// checkLink has the link to p measured, unless it is being measured already, or too many others are waiting.
func (c *Client) checkLink(p *Peer) {
	if p.local || !p.measuring.CompareAndSwap(false, true) {
		return
	}
	select {
	case c.linkChecks <- p:
	default:
		p.measuring.Store(false)
	}
}

// keepCheckingLinks measures the links that checkLink asks for, until ctx ends.
func (c *Client) keepCheckingLinks(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range maxLinkChecks {
		workers.Go(func() {
			for {
				select {
				case p := <-c.linkChecks:
					c.measureLink(ctx, p)
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

func (c *Client) measureLink(ctx context.Context, p *Peer) {
	defer p.measuring.Store(false)
	defer p.slowLink.Store(false)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	timer := time.AfterFunc(linkCheckTime, stop)
	defer timer.Stop()
	c.net.MeasureLink(ctx, p.Addr, pingPause(c.gateways.Load()), func(link transport.Link) {
		// The limit rises with the hedge delay, so a gateway that is itself slow blames nobody. Once a
		// link is slow the limit is halved, because the delay of a lossy one comes and goes.
		limit := c.QueryNodes.hedgeDelay(Interactive.HedgeAfter) / 2
		if p.slowLink.Load() {
			limit /= 2
		}
		if link.Delay-link.Own >= max(optionalDelay, 2*limit) {
			p.noteTooSlow()
		}
		slow := link.Delay >= limit
		p.slowLink.Store(slow)
		if slow {
			timer.Reset(linkCheckTime)
		}
	})
}
