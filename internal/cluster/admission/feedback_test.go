package admission

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/test/regression"
)

func TestReadsThatAreSlowAtAnyPaceDoNotKeepABackfillSlow(t *testing.T) {
	var f latencyFeedback
	began := time.Now()
	for now := began; now.Sub(began) < 5*time.Minute; now = now.Add(5 * time.Millisecond) {
		f.lastBulk = now
		f.observe(now, slowRead)
	}
	if f.share() <= minBulkShare {
		regression.Fatalf(t, 495, "the backfill still has its least pace, which has not helped the reads in five minutes")
	}
}
