package replicaclient

import (
	"context"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 309. Nothing polls here, so the stopped replica goes on looking fit.
func TestASearchThatMayMoveLeavesItsTicketsReplica(t *testing.T) {
	const stopped, healthy shardclient.Issuer = 1, 3
	net := listen(t)
	client := New(net, fanout.NewClient(net, nil), nil)
	c := client.Open(&catalog.Collection{ID: 1})
	for _, issuer := range []shardclient.Issuer{stopped, healthy} {
		host := listen(t)
		host.Handle(protocol.KindFinish, func(r transport.Request) {
			if issuer == healthy {
				r.Reply(codec.Marshal(&replicarpc.Reply{Body: &replicarpc.Finished{Ticket: shardclient.Ticket{Issuer: healthy, Time: 9}}}))
			}
		})
		peer := client.health.Resolve([]transport.Addr{host.Self()})[0]
		c.hear(&node{Peer: peer}, 0, &replicarpc.Replica{Status: shardclient.Status{Holder: 1, Issuer: issuer, Ready: true}, Views: make([]readreplica.ViewID, 1)})
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reply, err := c.Finish(ctx, &readreplica.Request{At: shardclient.Snapshot{Issuer: stopped, Time: 5}, MayMove: true}, nil)
	if err != nil || reply.At.Issuer != healthy || reply.At.Time != 9 {
		t.Errorf("the search was finished at %+v: %v", reply.At, err)
	}

	pool, blocked := task.NewPool(1), make(chan bool, 1)
	defer pool.Close()
	f := readreplica.Finishing{Request: readreplica.Request{At: shardclient.Snapshot{Issuer: stopped, Time: 5}, MayMove: true}}
	pool.Start(ctx, task.Func(func(batched *task.Task) task.Status {
		status := c.StepFinish(ctx, batched, &f)
		if status == task.Done {
			blocked <- batched.MayBlock()
		}
		return status
	}))
	if <-blocked || f.Err != nil || f.Reply.At.Issuer != healthy {
		t.Errorf("in a batch, it needed a goroutine or was finished at %+v: %v", f.Reply.At, f.Err)
	}
}
