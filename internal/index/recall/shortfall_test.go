package recall

import (
	"testing"
	"time"
)

func TestABusyClassOfALargeCollectionRegainsItsRecallWithinSeconds(t *testing.T) {
	for _, age := range []int{3000, 200_000} {
		got := meanOverSeeds(t, func(tr *traffic) float64 {
			tr.cells, tr.sampleTakes = 1_000_000, 30*time.Millisecond
			tr.run(age, usual, 0.3, 1)
			tr.run(2000, usual, 0.3, 25)
			recall, _ := tr.run(3000, usual, 0.3, 25)
			return recall
		})
		t.Logf("from 2 to 5 s after a change that followed %d searches, the recall was %.3f", age, got)
		if got < Default {
			t.Fail()
		}
	}
}

func TestABlindSpotThatManyAuditsConfirmIsMadeUpFor(t *testing.T) {
	var usualCells, cells float64
	got := meanOverSeeds(t, func(tr *traffic) float64 {
		tr.cells, tr.auditEvery = 1_000_000, 2*time.Second
		_, before := tr.run(10_000, usual, 0.3, 1)
		tr.unseen = 0.8
		tr.run(100_000, usual, 0.3, 5)
		recall, after := tr.run(100_000, usual, 0.3, 5)
		usualCells, cells = usualCells+before, cells+after
		return recall
	})
	t.Logf("the recall was %.3f, from %.1f times the cells", got, cells/usualCells)
	if got < Default || cells > 4*usualCells {
		t.Fail()
	}
}
