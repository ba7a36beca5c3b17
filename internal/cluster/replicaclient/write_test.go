package replicaclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func listen(t *testing.T) *transport.Network {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	return net
}

// The first replica to get the write says that it has lost a leader, and answers only once the second has it too.
func TestAWriteThatEveryReplicaRefusesIsRefused(t *testing.T) {
	var hosts []transport.Addr
	var first atomic.Pointer[transport.Network]
	resent, noteResent := context.WithCancel(t.Context())
	defer noteResent()
	for range 2 {
		net := listen(t)
		hosts = append(hosts, net.Self())
		replicarpc.PollMethod.Serve(net, 8, func(context.Context, replicarpc.Poll) (replicarpc.Polled, error) {
			status := shardclient.Status{Holder: 1, Clocks: []hlc.Timestamp{1}, Ready: true, Connected: first.Load() != net}
			return replicarpc.Polled{Replicas: []replicarpc.Replica{{Collection: 1, Status: status, Views: make([]readreplica.ViewID, 1)}}}, nil
		})
		net.Serve(protocol.KindForwardDelete, 8, func(context.Context, []byte) ([]byte, error) {
			if first.CompareAndSwap(nil, net) {
				<-resent.Done()
			}
			noteResent()
			return codec.Marshal(&replicarpc.Reply{Body: &shardclient.Outcome{Err: failure.Invalid}}), nil
		})
	}
	net := listen(t)
	client := New(net, fanout.NewClient(net, nil), nil)
	go client.Run(t.Context(), func() []transport.Addr { return hosts })
	c := client.Open(&catalog.Collection{ID: 1, Shards: make([]catalog.Shard, 1)})
	c.Start(nil)

	_, _, err := c.Write(t.Context(), shardclient.Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}})
	if resent.Err() == nil || failure.CodeOf(err) != failure.Invalid {
		t.Errorf("the write ended with %v; sent twice: %v", err, resent.Err() != nil)
	}
}
