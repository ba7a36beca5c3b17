package gateway

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/wait"
)

// warmEvery is well inside the half minute after which some networks forget a path.
const warmEvery = 8 * time.Second

// warmLinks greets each query node in turn, so that the first search sent to a new one
// does not wait for a connection. Among hundreds of machines that can take seconds.
func (g *Gateway) warmLinks(ctx context.Context) {
	for turn := 0; ; turn++ {
		members := g.Meta.Members()
		if turn >= len(members) {
			turn = 0
		}
		if turn < len(members) && members[turn].Alive && members[turn].Has(cluster.Query) {
			g.Net.Send(members[turn].Addr, transport.Fast, protocol.KindGreeting, nil)
		}
		if wait.Sleep(ctx, warmEvery/time.Duration(max(len(members), 1))) != nil {
			return
		}
	}
}
