package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
)

const (
	// rehearseEvery is the pause between looks for a collection that needs it.
	rehearseEvery = time.Second
	// rehearseAbove is the most cells that are cheap to search blind.
	rehearseAbove = 256
)

// rehearse samples one search for a row of a collection that has too few samples,
// and reports whether there was one. A gateway that first meets its queries at
// peak load then knows their effort already, and need not learn it while swamped.
func (g *Gateway) rehearse(ctx context.Context) bool {
	for _, c := range *g.open.Load() {
		held := c.views()
		if len(held) == 0 {
			continue
		}
		usual := c.gauge(held[0].metric, recall.UsualLimit)
		if cells := held[0].atlas.Table.Cells(); cells <= rehearseAbove || usual.curve.Load().Knows(recall.Rehearsals, cells) {
			continue
		}
		request := read.Request{Metric: held[0].metric, Limit: recall.UsualLimit + 1}
		if request.Vector = c.someVector(ctx, held[0]); request.Vector != nil && c.sample(ctx, usual, request, recall.Default, true) {
			return true
		}
	}
	return false
}

// someVector returns the vector of a sealed row, or nil.
func (c *collection) someVector(ctx context.Context, v *heldView) []float32 {
	request := read.Request{Mode: read.Scan, Limit: 1 + rand.IntN(64), WantVector: true}
	results, err := c.g.scatter(v, request, slow).ask(ctx, []part{v.regions[rand.IntN(len(v.regions))]})
	if err != nil || len(results[0].Hits) == 0 {
		return nil
	}
	return results[0].Hits[len(results[0].Hits)-1].Vector
}
