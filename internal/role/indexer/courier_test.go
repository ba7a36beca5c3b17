package indexer

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestACourierMakesRoomForANewDelta(t *testing.T) {
	var c courier
	now := time.Unix(1e9, 0)
	hold := func(file string) *held { return c.hold(view.Delta{File: file, Bytes: maxHeld / 2}, now) }
	a, b := hold("a"), hold("b")
	hold("a")
	if fresh := hold("c"); hold("c") != fresh || hold("a") != a || hold("b") == b {
		t.Error("it should have let go of b, and only b")
	}
	if c.expire(now.Add(2 * holdFor)); len(c.held) > 0 {
		t.Errorf("it still holds %d deltas", len(c.held))
	}
}
