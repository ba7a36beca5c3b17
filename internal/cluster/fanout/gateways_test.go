package fanout

import (
	"fmt"
	"testing"
	"time"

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

func TestManyGatewaysBeginSamplingInTurn(t *testing.T) {
	sampling := func(gateways int, after time.Duration) (n int) {
		for range gateways {
			var c Client
			c.gateways.Store(int64(gateways))
			if c.MaySample(time.Second) || c.MaySample(time.Second+after) {
				n++
			}
		}
		return n
	}
	few, soon, later := sampling(fewGateways, 0), sampling(300, sampleGap), sampling(300, 300*sampleGap)
	if few != fewGateways || soon > 20 || later != 300 {
		t.Errorf("%d of a few begin at once, and of 300 %d begin soon and %d in the end", few, soon, later)
	}
}
