package recall

import (
	"math"
	"testing"
)

func TestAuditsCorrectNearSamplesOrReplaceThem(t *testing.T) {
	var c Calibrator
	s := c.Begin(usual, 40_000)
	s.Finish(100, false, 0)
	if !s.NeedsAudit() {
		t.Error("a new kind needs no audit")
	}
	for range auditWindow {
		s.AddAudit(0.04, 0.03)
	}
	for range 10 * reportWindow {
		s.AddNearSample(0.03)
	}
	if got := c.Estimates()[0].Recall; s.NeedsAudit() || math.Abs(got-0.96) > 0.001 {
		t.Errorf("with a small blind spot, NeedsAudit is %v and a recall of 0.96 is estimated at %.3f", s.NeedsAudit(), got)
	}
	s.AddAudit(0.5, 0)
	if !s.NeedsAudit() {
		t.Error("near references are trusted just after one overlooked half of the neighbours")
	}
}
