package gateway

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestACollectionGetsTheFewestShardsThatItsLeadersLinksAllow(t *testing.T) {
	for _, c := range []struct{ dim, streamNodes, readReplicas, want int }{
		{128, 2, 2, 1}, {128, 3, 2, 1}, {128, 6, 2, 2}, {128, 48, 3, 4}, {128, 600, 6, 4}, {128, 600, 9, 6},
		{8, 48, 3, 4}, {768, 12, 3, 4}, {768, 600, 6, 12}, {4096, 600, 6, 12}, {768, 600, 100, maxShards},
	} {
		if got := defaultShards(&schema.Schema{Dim: c.dim}, c.streamNodes, 3, c.readReplicas); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if got := defaultShards(&schema.Schema{Dim: 128, Attrs: []schema.Field{{Dim: 640}}}, 600, 3, 6); got != 12 {
		t.Errorf("with a further vector, got %d", got)
	}
}
