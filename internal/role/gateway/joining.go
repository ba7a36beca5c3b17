package gateway

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// joinPatience outlasts the election of a new etcd, and the nodes' registration there.
const joinPatience = 10 * time.Second

// awaitStreamNodes gives a starting cluster time to have as many stream nodes as a new log needs.
func (g *Gateway) awaitStreamNodes(ctx context.Context) {
	patience := joinPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2) // so that the caller hears what is missing
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		changed, joined := g.Meta.Changed(), 0
		for _, m := range g.Meta.Members() {
			if m.Has(meta.StreamRole) {
				joined++
			}
		}
		if joined >= g.logReplicas {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
