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
