package sealed

import (
	"testing"
	"time"
)

func TestUpkeepTakesTurnsAndSavesNoneUp(t *testing.T) {
	var turns turns
	now := time.Now()
	for range 2 {
		for ahead := range time.Duration(4) {
			if wait := turns.book(now); wait != ahead*turnEvery {
				t.Errorf("with %d ahead of it, a slice waits %v", int(ahead), wait)
			}
		}
		now = now.Add(time.Minute)
	}
}
