package reader

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
)

// At 260M rows, a second round of a few hundred cells for each node was hedged after 250 ms, as a scan is.
func TestARoundIsQuickIfEachNodesShareIs(t *testing.T) {
	for _, c := range []struct {
		nodes, cells int
		want         bool
	}{{2, quickCells, true}, {2, 2 * quickCells, false}, {16, 2 * quickCells, true}, {64, 2 * quickRoundCells, false}} {
		peers, parts := make([]fanout.Peer, c.nodes), make([]fanout.Part, 64)
		for i := range parts {
			parts[i] = fanout.Part{Owners: []*fanout.Peer{&peers[i%c.nodes], &peers[(i+1)%c.nodes]}, Cells: make([]uint32, c.cells/len(parts))}
		}
		if new(Routes).isQuick(parts) != c.want {
			t.Errorf("%+v: got %t", c, !c.want)
		}
	}
}
