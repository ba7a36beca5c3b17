package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// maxReaches allows for rival coordinators, each of which asks one thing at a time.
const maxReaches = 4

// reach tells the coordinator whether this gateway could follow a lead to a stream node.
func (g *Gateway) reach(ctx context.Context, node transport.Addr) (none struct{}, err error) {
	_, err = protocol.StandingsMethod.Call(ctx, g.Net, node, none)
	return none, err
}
