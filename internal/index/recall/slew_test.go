package recall

import (
	"testing"
	"time"
)

// Bug 342.
func TestAFewBadSamplesDoNotMultiplyTheCellsOfAYoungBusyClass(t *testing.T) {
	tr := newTraffic()
	tr.cells, tr.sampleTakes = 1_000_000, 100*time.Millisecond
	tr.run(2000, usual, 0.3, 1)
	_, before := tr.run(1000, usual, 0.3, 1)
	tr.lost = 0.8
	tr.run(800, usual, 0.3, 1)
	tr.lost = 0
	_, after := tr.run(5000, usual, 0.3, 1)
	t.Logf("searches probed %.0f cells before the bad samples, and %.0f after them", before, after)
	if after > 2.5*before {
		t.Fail()
	}
}

func TestABusyClassOfALargeCollectionStillFollowsALastingChange(t *testing.T) {
	tr := newTraffic()
	tr.cells = 1_000_000
	tr.run(3000, usual, 0.3, 1)
	tr.run(40_000, usual, 0.3, 20)
	if got, _ := tr.run(10_000, usual, 0.3, 20); got < Default {
		t.Errorf("after 40 s the recall is still %.3f", got)
	}
}

// Bug 342. Audits of a large collection are scarce, so near samples go on while the blind spot is in doubt.
func TestOneUnluckyAuditDoesNotMultiplyTheCells(t *testing.T) {
	run := func(unseen float64) (cells, estimate float64) {
		tr := newTraffic()
		tr.cells = 1_000_000
		s := tr.Begin(usual, tr.cells)
		s.Finish(0, false, 0)
		for range firstAudits {
			s.AddAudit(0, 0)
		}
		s.AddAudit(unseen, 0)
		tr.run(200_000, usual, 0.3, 1)
		truth, cells := tr.run(20_000, usual, 0.3, 1)
		return cells, tr.Estimates()[0].Recall - truth
	}
	lucky, _ := run(0)
	unlucky, bias := run(0.3)
	t.Logf("%.0f cells with no blind spot, and %.0f with one, which the metric shows as %.3f", lucky, unlucky, -bias)
	if unlucky > 1.5*lucky || bias > -0.02 {
		t.Fail()
	}
}
