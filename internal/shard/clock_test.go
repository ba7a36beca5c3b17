package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
)

func TestAnHeirsClockMustAgree(t *testing.T) {
	now := Now{Elapsed: time.Minute, Wall: time.Unix(1.8e9, 0)}
	for skew, want := range map[time.Duration]bool{0: true, maxSkew / 4: true, maxSkew: false, -maxSkew: false} {
		var c clock
		c.sample(now, "b", hlc.At(now.Wall.Add(skew)))
		if c.agrees(now, "b", now.Wall) != want || c.agrees(now, "c", now.Wall) {
			t.Errorf("wrong about a clock that is off by %v, or one never seen", skew)
		}
	}
}
