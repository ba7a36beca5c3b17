package serving

import (
	"context"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// maxReaches allows for rival coordinators, each of which asks one thing at a time.
const maxReaches = 4

// reach tells the coordinator whether this node's replicas could follow a lead to a stream node.
func (h *Host) reach(ctx context.Context, node transport.Addr) (none struct{}, err error) {
	_, err = protocol.StandingsMethod.Call(ctx, h.Net, node, none)
	return none, err
}
