package coordinator

import (
	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/planner"
	"github.com/parcelbright/tidewater/internal/transport"
)

const (
	// leastShare is the fewest rows of a seal, for each query node, that are worth its
	// own requests to the object store. By default that is 66 nodes.
	leastShare = 1500
	// nodesPerCourier are sent about as many bytes as their courier reads.
	nodesPerCourier = 200
)

// couriers are the index nodes that hand out new deltas, if the query nodes are many.
type couriers []transport.Addr

func chooseCouriers(members []meta.Member, policy planner.Policy) couriers {
	var indexers couriers
	hosts := 0
	for _, m := range members {
		if m.Serves(meta.IndexRole) {
			indexers = append(indexers, m.Addr)
		}
		if m.Serves(meta.QueryRole) {
			hosts++
		}
	}
	if hosts*leastShare <= policy.SealRows {
		return nil
	}
	return indexers[max(0, len(indexers)-2-hosts/nodesPerCourier):] // jobs go to the first ones first
}

// of returns a query node's courier and a stand-in. They stay the same, and so does
// the link, until the couriers change.
func (c couriers) of(node transport.Addr) (chosen []transport.Addr) {
	first := int(xxhash.Sum64String(string(node)) >> 33)
	for i := range min(2, len(c)) {
		chosen = append(chosen, c[(first+i)%len(c)])
	}
	return chosen
}
