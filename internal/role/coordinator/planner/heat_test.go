package planner

import (
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// probeRate makes the regions towards one side of the space by far the most searched.
func probeRate(r view.Region) float64 {
	return float64(r.Rows) / 1000 * math.Exp(float64(int8(r.Sketch[4]))/40)
}

// highestShare returns the most that any node has of something, as a multiple of the mean.
func highestShare(v *view.View, of func(view.Region) float64) float64 {
	byNode, total := map[transport.Addr]float64{}, 0.0
	for _, r := range v.Regions {
		total += of(r)
		for _, owner := range r.Owners {
			byNode[owner] += of(r) / float64(len(r.Owners))
		}
	}
	return slices.Max(slices.Collect(maps.Values(byNode))) * float64(len(byNode)) / total
}

// newHeatedCrowd returns 120 like nodes that have been searched for two minutes.
func newHeatedCrowd(t *testing.T, spareMemory int64) *crowd {
	c := newCrowd(t)
	c.spareMemory, c.probes = spareMemory, func(r view.Region) uint64 {
		return uint64(probeRate(*c.view.Region(r.ID)) / float64(len(r.Owners)) * float64(c.now.UnixMilli()-1e12) / 1000)
	}
	c.join(90, 4)
	c.runFor(2 * time.Minute)
	return c
}

func (c *crowd) runFor(d time.Duration) {
	for range d / crowdTick {
		before := len(c.placer.batches)
		c.tick()
		if moves := len(c.placer.batches); !c.placer.nodesChanged && !c.placer.weights.readAt.IsZero() && moves > max(before, len(c.nodes.all)/nodesPerMove) {
			c.t.Fatalf("%d moves are under way, only to level the load", moves)
		}
	}
}

func TestALargeClusterLevelsSearchesAsFarAsMemoryAllows(t *testing.T) {
	t.Parallel()
	rows := func(r view.Region) float64 { return float64(r.Rows) }
	full, roomy := newHeatedCrowd(t, 0), newHeatedCrowd(t, 3<<30)
	t.Logf("searches and rows: %.2f and %.2f without spare memory, and %.2f and %.2f with it", highestShare(full.view, probeRate),
		highestShare(full.view, rows), highestShare(roomy.view, probeRate), highestShare(roomy.view, rows))
	if highestShare(full.view, rows) > 1.3 || highestShare(full.view, probeRate) < 3 {
		t.Error("without spare memory the rows should be level, and the searches not")
	}
	if highestShare(roomy.view, probeRate) > 1.15/maxHeatShare || highestShare(roomy.view, rows) > 1.15/(1-maxHeatShare) {
		t.Error("with spare memory the searches should be nearly level")
	}

	c := roomy
	c.Planner = New(c.now, Config{Collection: c.collection, View: c.view, Policy: DefaultPolicy, Rand: rand.New(rand.NewPCG(3, 4)), Log: slog.New(slog.DiscardHandler)})
	c.SetMembers(c.members)
	clear(c.pending)
	clear(c.lending)
	clear(c.counts)
	c.runFor(time.Minute)
	if moves := c.counts[protocol.KindPreload]; moves > len(c.view.Regions)/50 {
		t.Errorf("a new coordinator moved %d copies", moves)
	}
}
