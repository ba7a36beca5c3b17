package console

import (
	"math"
	"testing"
	"time"
)

func TestAPointAddsUpWhatEachNodeGained(t *testing.T) {
	reading := func(quick, slow uint64, recall float64) *Vitals {
		return &Vitals{
			Values:     map[string]float64{"search_recall": recall, "coordinator_unsealed_changes:a": 2, "coordinator_unsealed_changes:b": 3},
			Histograms: map[string]histogram{"api_seconds:Search": {{0.01, quick}, {0.02, quick + slow}, {0.02, quick + slow}}},
		}
	}
	var sum interval
	sum.add(between(reading(10, 1000, 0), reading(108, 1000, 0.96), step))
	sum.add(between(&Vitals{}, reading(0, 2, 0), step))
	sum.add(between(reading(7, 7, 0), reading(7, 7, 0.98), step))
	got := sum.point()
	for name, want := range (point{"searches": 20, "search": 15, "recall": 0.96, "unsealed": 5}) {
		if math.Abs(got[name]-want) > 1e-9 {
			t.Errorf("%s is %v, not %v", name, got[name], want)
		}
	}
	if wait, found := got["deleteWait"]; found {
		t.Errorf("with no deletes, their p99 is %v", wait)
	}
}

func TestHistoryIsBoundedAndInOrder(t *testing.T) {
	var h history
	for at := int64(0); at <= 7200; at += 5 {
		h.record(interval{Time: at})
	}
	if all, _ := h.serve(t.Context(), askHistory{}); len(all) != int(time.Hour/step) {
		t.Errorf("%d steps are kept", len(all))
	}
	h.record(interval{Time: 7190, Writes: 1}) // The clock was set back.
	if last, _ := h.serve(t.Context(), askHistory{After: 7185}); len(last) != 1 || last[0].Writes != 1 {
		t.Errorf("the newest steps are %+v", last)
	}
}
