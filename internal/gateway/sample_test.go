package gateway

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
	"github.com/parcelbright/tidewater/internal/vector"
)

func TestEffortIsNotTakenOnTrust(t *testing.T) {
	const cells = 1200
	c := &collection{g: &Gateway{}}
	teach := func(limit, samples int, missed ...float64) {
		g := c.gauge(vector.L2, limit)
		for range samples {
			g.curve.Store(g.tuner.Add(recall.Sample{Cells: cells, Missed: missed}))
		}
	}
	effort := func(metric vector.Metric, limit int) float64 {
		return c.effortFor(&read.Request{Metric: metric, Limit: limit}, recall.Default, cells)
	}
	teach(10, recall.Rehearsals, 0.9, 0.8, 0.7, 0.5, 0.3, 0.1)
	teach(1, recall.Rehearsals/2)
	if one, ten := effort(vector.L2, 1), effort(vector.L2, 10); one < ten {
		t.Errorf("a lucky run of samples lowered the effort for one row to %v, from %v", one, ten)
	}
	if got := effort(vector.IP, 10); got < cells {
		t.Errorf("an idle gateway that has no samples of a metric probes only %v cells", got)
	}
	c.g.gate.inside = searchesAtOnce
	if got := effort(vector.IP, 10); got > cells/4 {
		t.Errorf("a busy one probes %v", got)
	}
}
