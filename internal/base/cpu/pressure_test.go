package cpu

import (
	"math"
	"testing"
	"time"
)

func TestPressureFollowsTheBusierOfProcessAndMachine(t *testing.T) {
	const cores = 4
	var gauge PressureGauge
	now := usage{at: time.Unix(1, 0)}
	for _, c := range []struct {
		name                   string
		process, machine, want float64 // the first two are shares that are busy
	}{
		{"cores to spare", 0.3, 0.5, 0},
		{"a full machine", 0.1, 0.95, 1},
		{"halfway", 0.1, (easyUse + fullUse) / 2, 0.5},
		{"a process at its limit", 0.9, 0.2, 1},
		{"quiet again", 0.1, 0.1, 0},
	} {
		var got float64
		for range 20 {
			now.at = now.at.Add(time.Second)
			now.process += time.Duration(c.process * cores * float64(time.Second))
			now.busy, now.total = now.busy+c.machine, now.total+1
			got = gauge.update(now, cores)
		}
		if math.Abs(got-c.want) > 0.02 {
			t.Errorf("%s: the pressure is %.2f, not %.2f", c.name, got, c.want)
		}
	}
}

func TestStolenTimeIsAShareOfWhatWasWanted(t *testing.T) {
	var gauge PressureGauge
	now := usage{at: time.Unix(1, 0), machineTimes: machineTimes{total: 1}}
	for _, c := range []struct {
		name           string
		wanted, stolen float64 // cores
		samples, want  int
	}{
		{"a quiet host", 1.5, 0.03, 20, 2},
		{"a second into a busy spell", 3, 2.1, 4, 57},
		{"a lighter load on that host", 0.5, 0.35, 20, 70},
		{"an idle machine", 0.001, 0.001, 40, 1},
	} {
		for range c.samples {
			now.at = now.at.Add(time.Second / 4)
			now.total, now.wanted, now.stolen = now.total+1, now.wanted+c.wanted/4, now.stolen+c.stolen/4
			gauge.update(now, 4)
		}
		if got := gauge.Stolen(); got < c.want-1 || got > c.want+1 {
			t.Errorf("%s: %d%% is stolen, not %d", c.name, got, c.want)
		}
	}
}
