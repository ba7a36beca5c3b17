package cluster

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// warmEvery is well inside the half minute after which some networks forget a path.
const warmEvery = 8 * time.Second

// WarmLinks greets each query node in turn until ctx ends, so that a call to a new or
// seldom-used one finds its link open. Among hundreds of machines that can take seconds.
func (n Node) WarmLinks(ctx context.Context, lane transport.Lane) {
	for turn := 0; ; turn++ {
		members := n.Meta.Members()
		if turn >= len(members) {
			turn = 0
		}
		if turn < len(members) && members[turn].Serves(meta.QueryRole) {
			n.Net.Send(members[turn].Addr, lane, protocol.KindGreeting, nil)
		}
		if wait.Sleep(ctx, warmEvery/time.Duration(max(len(members), 1))) != nil {
			return
		}
	}
}
