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
