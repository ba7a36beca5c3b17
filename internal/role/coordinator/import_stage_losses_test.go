package coordinator

import (
	"testing"
	"time"
)

func TestLossesOnDifferentPartsSlowAStageAndFailItIfNoNodeIsLeft(t *testing.T) {
	a, b := process{"a", 1}, process{"b", 1}
	for name, c := range map[string]struct {
		lost                   []process
		running, nodes, starts int
		after                  time.Duration
		fails                  bool
	}{
		"no loss":                    {running: 2, nodes: 3, starts: 5},
		"a loss, and a task runs":    {lost: []process{a}, running: 2, nodes: 2},
		"a node is left":             {lost: []process{a, b}, nodes: 1, starts: 1, after: lossPatience},
		"the only node is down":      {lost: []process{a}, after: lossPatience},
		"all have just gone":         {lost: []process{a, b}},
		"all have gone, and stay so": {lost: []process{a, b}, after: lossPatience, fails: true},
	} {
		var losses stageLosses
		began := time.Unix(1000, 0)
		for _, p := range c.lost {
			losses.add(p, began)
		}
		if starts, err := losses.mayStart(5, c.running, c.nodes, nil, began.Add(c.after)); starts != c.starts || (err != nil) != c.fails {
			t.Errorf("%s: %d tasks may start, want %d: %v", name, starts, c.starts, err)
		}
	}
}
