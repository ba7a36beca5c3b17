package gateway

import "time"

// Horizon returns how long the cluster remembers deletes and calls, by the newest catalog that this node has seen.
func (g *Gateway) Horizon() time.Duration { return g.State.Catalog().Horizon() }
