package serving

import (
	"testing"
	"time"
)

func TestThePortStaysShutWhileAViewIsOpenedButNotForEver(t *testing.T) {
	for _, c := range []struct {
		found, opened bool
		waited        time.Duration
		want          bool
	}{
		{false, false, 0, true},
		{false, false, findViewsWithin, false},
		{true, false, 10 * time.Second, true},
		{true, false, openViewsWithin, false},
		{true, true, 0, false},
	} {
		if got := worthAwaiting(c.found, c.opened, c.waited); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
