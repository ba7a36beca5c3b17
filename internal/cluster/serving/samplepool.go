package serving

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// At 260M rows a gateway takes two or three samples of recall a second. By itself it needs five minutes to settle, and
// meanwhile probes a third more cells. So gateways with their own read replicas, which have no polls to carry
// samples, ask one another for those of a large collection. See journal/search/pooling-samples.md.
const (
	// pooledCells is about 13M rows of 128 dimensions, or 2M of 768. In a smaller collection one gateway's samples come fast enough.
	pooledCells = 50_000
	// A gateway asks up to maxPoolPeers others once in poolEvery, and waits no longer than that for them.
	maxPoolPeers, poolEvery = 8, time.Second
	// maxSampleCalls leaves each of those peers room for several collections.
	maxSampleCalls = 4 * maxPoolPeers
)

// samplePool is a collection's part in that exchange. The zero value has not joined.
type samplePool struct {
	own sampleRelay
	// lacking is the Next of each peer's last answer. It belongs to keepPoolingSamples, and is nil until that has joined the pool.
	lacking map[transport.Addr]uint64
}

// keepPoolingSamples runs on a gateway until ctx ends.
func (h *Host) keepPoolingSamples(ctx context.Context) {
	for wait.Sleep(ctx, poolEvery) == nil {
		for id, c := range *h.open.Load() {
			if c.needsPool() && h.State.Catalog().Allows(compat.Retained) {
				c.poolSamples(ctx, id, poolPeers(h.Meta.Members(), h.Net.Self()))
			}
		}
	}
}

func (c *Collection) needsPool() bool {
	views := c.views()
	return c.remote == nil && len(views) > 0 && views[0].Atlas.Table.Cells()*vector.Breadth(views[0].Schema.Dim) > pooledCells
}

// poolPeers returns the gateways that follow this one in a ring.
func poolPeers(members []meta.Member, self transport.Addr) []transport.Addr {
	var ring []transport.Addr
	for _, m := range members {
		if m.Alive && m.Has(meta.GatewayRole) && m.Addr != self {
			ring = append(ring, m.Addr)
		}
	}
	slices.Sort(ring)
	at, _ := slices.BinarySearch(ring, self)
	return slices.Concat(ring[at:], ring[:at])[:min(len(ring), maxPoolPeers)]
}

// poolSamples offers the gateway's new samples, and learns from those of some peers. One that fails is asked again next time.
func (c *Collection) poolSamples(ctx context.Context, id catalog.ID, peers []transport.Addr) {
	defer c.RecoverPanic("the sampling of recall", nil)
	p := &c.pool
	if p.lacking == nil {
		p.lacking = map[transport.Addr]uint64{}
		c.reader.Calibrator().JoinPool(rand.Uint64() | 1)
	}
	p.own.exchange(replicarpc.Samples{Samples: c.ExportSamples()})

	ctx, cancel := context.WithTimeout(ctx, poolEvery)
	defer cancel()
	answers, errs := make([]protocol.RecallSamples, len(peers)), make([]error, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		ask := protocol.AskRecallSamples{Collection: id, Next: p.lacking[peer]}
		calls.Go(func() { answers[i], errs[i] = protocol.RecallSamplesMethod.Call(ctx, c.host.Net, peer, ask) })
	}
	calls.Wait()
	for i, peer := range peers {
		if errs[i] == nil {
			p.lacking[peer] = answers[i].Next
			c.ImportSamples(answers[i].Samples)
		}
	}
	if len(p.lacking) > 4*maxPoolPeers { // A peer that was only away for a moment must not be counted twice.
		maps.DeleteFunc(p.lacking, func(peer transport.Addr, _ uint64) bool { return !slices.Contains(peers, peer) })
	}
}

// serveRecallSamples handles protocol.RecallSamplesMethod.
func (h *Host) serveRecallSamples(_ context.Context, ask protocol.AskRecallSamples) (protocol.RecallSamples, error) {
	c := (*h.open.Load())[ask.Collection]
	if c == nil {
		return protocol.RecallSamples{}, nil
	}
	return protocol.RecallSamples(c.pool.own.exchange(replicarpc.Samples{Next: ask.Next})), nil
}
