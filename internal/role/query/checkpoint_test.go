package query

import (
	"fmt"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// checkpoint adds a checkpoint of most of the regions, and drops every delta that no region needs then.
// A planner would keep a few, so a node that has missed views is stranded far more often here.
func (h *harness) checkpoint(w *world) *world {
	regions := slices.DeleteFunc(slices.Clone(w.Regions), func(r view.Region) bool {
		return w.Checkpointed(&r) == w.Frontier || h.rand.IntN(8) == 0
	})
	if len(regions) == 0 {
		return w
	}
	c, _, err := segment.WriteCheckpoint(h.Context(), h.node.Store, h.file()+view.CheckpointSuffix, w.View, regions)
	h.must(err)
	w.AddCheckpoint(c)
	w.Deltas = w.DeltasAfter(slices.Min(w.AllCheckpointed()))
	return w
}

// changeWithCheckpoints is like change, with checkpoints in place of merges.
func (h *harness) changeWithCheckpoints() *world {
	w := h.draft()
	if h.rand.IntN(3) == 0 {
		h.checkpoint(w)
	}
	for _, change := range []func(*world) *world{h.compact, h.move} {
		if h.rand.IntN(8) == 0 {
			change(w)
		}
	}
	if h.rand.IntN(8) > 0 {
		h.seal(w)
	}
	return w
}

func TestModelWithCheckpoints(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := start(t, seed, []schema.Type{schema.Int64, schema.String}[seed%2], vector.Metric(seed%3))
			h.followModel(50, h.changeWithCheckpoints)
		})
	}
}
