package fanout

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestWeakCellsAreSkippedOnlyWhileFewNodesAreLate(t *testing.T) {
	var c Client
	var parts []Part
	for late := 1; late <= fewNodes+1; late++ {
		p := c.QueryNodes.of(transport.Addr(fmt.Sprint(late)))
		p.small.Store(true)
		p.suspectUntil.Store(2)
		parts = append(parts, Part{Owners: []*Peer{p}, Cells: []uint32{1}, Benefit: 2 * VisitCost})
		c.noteLateNodes(1)
		if asked, _ := assign(parts, nil, true, 1); (len(asked) == late) != (late > fewNodes) {
			t.Errorf("of %d late nodes, %d were asked", late, len(asked))
		}
	}
	c.noteLateNodes(int64(2 * manyLateFor))
	if parts[0].Owners[0].oneOfMany.Load() {
		t.Error("the nodes still count as late")
	}
}
