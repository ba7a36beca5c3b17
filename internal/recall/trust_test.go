package recall

import (
	"math"
	"testing"
)

func TestTooFewSamplesNeverLowerTheEffort(t *testing.T) {
	const cells = 40000
	curve := func(samples int, missed ...float64) (c *Curve) {
		var tuner Tuner
		for range samples {
			c = tuner.Add(Sample{Cells: cells, Missed: missed})
		}
		return c
	}
	hard := curve(Rehearsals, 0.9, 0.8, 0.7, 0.5, 0.3, 0.1)
	usual, blind := hard.Effort(Default, cells), blindEffort(cells)
	for _, c := range []struct {
		name       string
		limit      int
		own, usual *Curve
		idle       bool
		want       float64
	}{
		{"enough samples speak for themselves", 80, curve(trusted), hard, true, 1},
		{"fewer lean on the usual limit's", 80, curve(trusted - 1), hard, true, 2 * usual},
		{"a small limit needs more", 1, curve(settled - 1), hard, true, usual},
		{"until it has settled", 1, curve(settled), hard, true, 1},
		{"a small limit's samples rule out noise", 1, curve(trusted), nil, true, blind},
		{"with none, an idle gateway fears the worst", UsualLimit, nil, nil, true, noiseFactor * blind},
		{"and a busy one cannot afford to", UsualLimit, nil, nil, false, blind},
	} {
		got := Need{Default, c.limit, cells}.Effort(c.own, c.usual, func() bool { return c.idle })
		if math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: the effort is %v, want %v", c.name, got, c.want)
		}
	}
}
