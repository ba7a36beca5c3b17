package client

import (
	"testing"
	"time"
)

// Bug 262.
func TestOnlyAStepThatSpoilsTheClockIsUndone(t *testing.T) {
	for name, c := range map[string]struct {
		step, before, lag, want time.Duration
		known                   bool
	}{
		"a right clock is set back":      {-30, 0, 29, 30, true},
		"and no gateway answers":         {-30, 0, 0, 30, false},
		"and the gateway's is far ahead": {-30, 0, 3600, 30, true},
		"it is set back again":           {-10, 30, 40, 40, true},
		"it is put right":                {30, 30, 1, 0, true},
		"a fast clock is put right":      {-30, 0, 1, 0, true},
	} {
		if got := correctionAfter(c.step, c.before, c.lag, c.known); got != c.want {
			t.Errorf("%s: the correction is %d, want %d", name, got, c.want)
		}
	}
}
