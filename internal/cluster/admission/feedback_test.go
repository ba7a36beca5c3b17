package admission

import (
	"testing"
	"time"
)

func TestReadsThatAreSlowAtAnyPaceDoNotKeepABackfillSlow(t *testing.T) {
	var f latencyFeedback
	began := time.Now()
	for now := began; now.Sub(began) < 5*time.Minute; now = now.Add(5 * time.Millisecond) {
		f.lastBulk = now
		f.observe(now, slowRead)
	}
	if f.share() <= minBulkShare {
		t.Error("the backfill still has its least pace, which has not helped the reads in five minutes")
	}
}

func TestABackfillStaysSlowWhileItsPaceHurtsReads(t *testing.T) {
	slowIf := func(slow bool) time.Duration {
		if slow {
			return slowRead
		}
		return slowRead * 3 / 4
	}
	for name, latency := range map[string]func(read int, share float64) time.Duration{
		"every read is slow, and slower at a higher pace": func(_ int, share float64) time.Duration {
			return slowRead + time.Duration(share*float64(4*slowRead))
		},
		"more reads are slow at a higher pace": func(read int, share float64) time.Duration {
			return slowIf(float64(read%100) < 5+50*share)
		},
		"another cause of slow reads has passed": func(read int, share float64) time.Duration {
			return slowIf(read < 20_000 || read > 21_000 && share > 0.25)
		},
	} {
		var f latencyFeedback
		now, highest := time.Now(), 0.0
		for read := range 120_000 { // ten minutes
			now = now.Add(5 * time.Millisecond)
			f.lastBulk = now
			f.observe(now, latency(read, f.share()))
			if read > 24_000 {
				highest = max(highest, f.share())
			}
		}
		if highest > 1.0/3 {
			t.Errorf("%s: the backfill reached %.2f of the highest rate", name, highest)
		}
	}
}
