package transport

import "github.com/parcelbright/tidewater/internal/base/compat"

// After a short cut, TCP goes on backing off for about as long again. The other lanes have replaced their connections
// by then. The Bulk lane keeps its own, so that the jobs on it survive, and meanwhile sends new calls on a spare one.

// backingOff reports whether a connection has been silent since before the Fast lane last connected to its peer.
func (n *Network) backingOff(c *conn) bool {
	since := c.silentSince.Load()
	if since == 0 {
		return false
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	fast := n.outbound[route{c.peer, Fast}]
	return fast != nil && fast.connectedAt.Load() > since
}

func (n *Network) peersHaveSpareLane() bool { return n.versions.Load().Oldest >= compat.Fenced }
