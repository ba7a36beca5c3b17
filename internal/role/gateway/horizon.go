package gateway

import "time"

// Horizon returns how far back the cluster remembers deletes and calls, by the newest catalog that this node has seen.
func (g *Gateway) Horizon() time.Duration { return g.State.Catalog().EffectiveHorizon(time.Now()) }
