package node

import (
	"fmt"
	"net/http"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/protocol"
)

// force has this node's replica of a shard carry on alone, for an operator.
func (n *node) force(w http.ResponseWriter, r *http.Request) {
	p, name := n.parts.Load(), r.PathValue("shard")
	if p == nil || p.stream == nil {
		http.Error(w, n.Name+" is not a running stream node", http.StatusConflict)
		return
	}
	shard, ok := findShard(p.state.Catalog(), name)
	if !ok {
		http.Error(w, fmt.Sprintf("there is no shard %q; their names have the form collection/0", name), http.StatusNotFound)
		return
	}
	forced, err := protocol.Ask[protocol.Forced](r.Context(), p.network, p.network.Self(), protocol.KindForce, protocol.Force{Shard: shard})
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	reply(w, forced)
}

func findShard(c *catalog.Catalog, name string) (catalog.ShardID, bool) {
	for _, collection := range c.Collections {
		for i := range collection.Shards {
			if collection.ShardName(i) == name {
				return catalog.ShardID{Collection: collection.ID, Index: i}, true
			}
		}
	}
	return catalog.ShardID{}, false
}
