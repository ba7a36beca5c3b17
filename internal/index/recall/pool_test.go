package recall

import (
	"testing"
	"time"
)

func TestGatewaysLearnFromOneAnothersSamples(t *testing.T) {
	of := Kind{Metric: "L2", Filter: "price < ?", Limit: 8, Target: 0.95}
	gateways := make([]Calibrator, 10*fullSamplers)
	for i := range gateways {
		gateways[i].JoinPool(uint64(i + 1))
	}
	for i := range gateways {
		s := gateways[i].Begin(of, 1000)
		s.Finish(50, false, time.Second)
		if audit := s.NeedsAudit(); audit && i > 2*firstAudits {
			t.Fatalf("gateway %d repeats the first audits", i)
		}
		s.AddAudit(0.01, 0.01)
		samples := gateways[i].Export()
		for j := range gateways {
			gateways[j].Import(samples, time.Second)
		}
	}
	want := gateways[0].kinds[of].pooled.evidence
	for i := range gateways {
		c := &gateways[i]
		if got := c.kinds[of].pooled.evidence; got != want || got.samples < 0.9*float64(len(gateways)) || len(c.kinds[of].classes) != 1 {
			t.Fatalf("gateway %d has the evidence %+v, and the first has %+v", i, got, want)
		}
		if busy, later := c.Slowdown(time.Minute), c.Slowdown(time.Hour); busy != 10 || later != 1 {
			t.Fatalf("gateway %d rests %v times as long, and %v once the others have stopped", i, busy, later)
		}
	}
}

// A gateway's blends miss less the more cautious it is, so what they miss means something else to one that is not.
func TestAGatewayThatJoinsAPoolLateBecomesAsCautiousAsTheRest(t *testing.T) {
	const needed = 3
	of := Kind{Limit: 8, Target: 0.95}
	var settled, late Calibrator
	settled.JoinPool(1)
	late.JoinPool(2)
	for i := range 2000 {
		s := settled.Begin(of, 1000)
		s.Finish(50, false, time.Second)
		s.blend, s.sort = true, blendSort(i)%blendSorts
		s.AddSample(needed * blendBudget * 0.05 / s.kind.blends.caution())
		if samples := settled.Export(); i >= 1500 {
			late.Import(samples, time.Second)
		}
	}
	if want, got := settled.kinds[of].blends.caution(), late.kinds[of].blends.caution(); want < 0.9*needed || got < 0.9*want || got > 1.3*want {
		t.Errorf("the cautions are %.2f and, in the late gateway, %.2f", want, got)
	}
}
