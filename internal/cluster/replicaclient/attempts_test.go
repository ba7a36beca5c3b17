package replicaclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

type counter struct {
	prometheus.Counter
	n atomic.Int64
}

func (c *counter) Inc() { c.n.Add(1) }

// Bug 335. Two replicas take turns at being late with their polls, and only then does the first answer.
func TestACallOutlastsReplicasThatAreEachLateInTurn(t *testing.T) {
	for _, kind := range []transport.Kind{protocol.KindForwardRead, protocol.KindForwardDelete} {
		net := listen(t)
		client := New(net, fanout.NewClient(net, nil), nil)
		var elapsed atomic.Int64
		var failovers counter
		client.failovers = &failovers
		client.now = func() time.Duration { return time.Duration(elapsed.Load()) }
		c := client.Open(&catalog.Collection{ID: 1, Shards: make([]catalog.Shard, 1)})
		var nodes [2]*node
		var requests [2]chan transport.Request
		for i := range nodes {
			host := listen(t)
			requests[i] = make(chan transport.Request, 16)
			host.Handle(kind, func(r transport.Request) { requests[i] <- r })
			nodes[i] = &node{Peer: client.health.Resolve([]transport.Addr{host.Self()})[0]}
			status := shardclient.Status{Holder: 1, Clocks: []hlc.Timestamp{1}, Ready: true, Connected: true}
			c.hear(nodes[i], 0, &replicarpc.Replica{Status: status, Views: make([]readreplica.ViewID, 1)})
		}
		nodes[1].silent.Store(true)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		ended := make(chan error, 1)
		go func() {
			if kind == protocol.KindForwardRead {
				ended <- c.Ask(ctx, transport.Bulk, kind, &replicarpc.None{}, &shardclient.Outcome{})
				return
			}
			_, _, err := c.Write(ctx, shardclient.Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}})
			ended <- err
		}()
		first := <-requests[0]
		if kind == protocol.KindForwardRead {
			elapsed.Store(int64(2 * replicaWait))
		}
		late := 1
		waittest.Until(t, "the call to change replicas several times", func() bool {
			nodes[late].silent.Store(false)
			late = 1 - late
			nodes[late].silent.Store(true)
			c.wakeCalls()
			return failovers.n.Load() > 3 && len(requests[1]) > 0 || len(ended) > 0
		})
		first.Reply(codec.Marshal(&replicarpc.Reply{Body: &shardclient.Outcome{}}))
		if err := <-ended; err != nil || len(requests[0]) > 0 || len(requests[1]) > 1 {
			t.Errorf("a call of kind %v ended with %v, after %d and %d copies", kind, err, 1+len(requests[0]), len(requests[1]))
		}
	}
}
