package cluster

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// A link is idle for at most twice warmEvery, which is well inside the half minute after which some networks forget a path.
	warmEvery = 8 * time.Second
	// warmTurns spreads the pings over that time.
	warmTurns = 16
)

// WarmLinks pings the query nodes that have been idle, until ctx ends, so that a call to a new or
// seldom-used one finds its link open. Among hundreds of machines that can take seconds.
func (n Node) WarmLinks(ctx context.Context, lane transport.Lane) {
	for turn := 0; ; turn = (turn + 1) % warmTurns {
		members := n.Meta.Members()
		for i := turn; i < len(members); i += warmTurns {
			if members[i].Serves(meta.QueryRole) || members[i].Serves(meta.TextRole) {
				n.Net.Warm(members[i].Addr, lane)
			}
		}
		if wait.Sleep(ctx, warmEvery/warmTurns) != nil {
			return
		}
	}
}
