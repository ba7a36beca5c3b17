package catalog

import (
	"testing"
	"time"
)

// Bug 293.
func TestARaisedHorizonTakesEffectAsTimePasses(t *testing.T) {
	var c Catalog
	hour := func(n time.Duration) time.Time { return time.Unix(1e9, 0).Add(n * time.Hour) }
	expect := func(at, want time.Duration) {
		t.Helper()
		if got := c.EffectiveHorizon(hour(at)); got != want*time.Hour {
			t.Errorf("at hour %d it is %v, want %d hours", at, got, want)
		}
	}
	c.SetHorizon(time.Hour, hour(0))
	expect(0, 1)
	c.SetHorizon(10*time.Hour, hour(5))
	expect(4, 1)
	expect(7, 3)
	c.SetHorizon(20*time.Hour, hour(7))
	expect(8, 4)
	expect(100, 20)
	c.SetHorizon(2*time.Hour, hour(8))
	expect(8, 2)
}
