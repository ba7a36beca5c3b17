package bench

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

var shortLoad = Load{Rate: 200, K: 10, Duration: 1500 * time.Millisecond, Interval: 500 * time.Millisecond, RecallSamples: 1000, Audit: 10_000, FullReads: 300 * time.Millisecond}

func smallConfig(t *testing.T, metric vector.Metric, planted bugs) Config {
	return Config{
		Target: startFake(t, metric, planted), Collection: "listings",
		Catalogue: Catalogue{Seed: 1, Rows: 300, Dim: 8, Metric: metric},
	}
}

func runOnce(t *testing.T, config Config, load Load) *Report {
	t.Helper()
	b, err := Open(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	report, err := b.Run(t.Context(), load)
	if err != nil {
		t.Fatal(err)
	}
	if err := b.Close(); err != nil {
		t.Fatal(err)
	}
	return report
}

func requireFlawless(t *testing.T, report *Report) {
	t.Helper()
	delete(report.Findings, failedCall)
	if recall := report.Window.Recall; len(report.Findings) > 0 || recall.Mean != 1 || recall.Samples == 0 || verdictOf(report, "durability") != Met {
		t.Errorf("an exact server was faulted:\n%v", report)
	}
}

func verdictOf(report *Report, name string) Verdict {
	return report.Conditions[slices.IndexFunc(report.Conditions, func(c Condition) bool { return c.Name == name })].Verdict
}

func TestExactServerIsFlawless(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		t.Run(metric.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				requireFlawless(t, runOnce(t, smallConfig(t, metric, bugs{}), shortLoad))
			})
		})
	}
}

func TestFailedWritesAreSlowButNotWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := runOnce(t, smallConfig(t, vector.L2, bugs{refusesEvery: 5}), shortLoad)
		if verdictOf(report, "inserts") != Missed || report.Passed {
			t.Errorf("a fifth of the writes failed, yet:\n%v", report)
		}
		requireFlawless(t, report)
	})
}

func TestStateFileCarriesOnWithAChurnedCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := smallConfig(t, vector.L2, bugs{refusesEvery: 7, snapshot: func(hlc.Timestamp) hlc.Timestamp { return 0 }})
		config.StateFile = filepath.Join(t.TempDir(), "state")
		first := runOnce(t, config, shortLoad)
		config.Catalogue.Seed++
		second := runOnce(t, config, shortLoad)
		if second.Catalogue != first.Catalogue || second.Window.LiveRows <= first.Window.LiveRows {
			t.Errorf("%s\ndoes not follow from\n%s", second.Headline(), first.Headline())
		}
		requireFlawless(t, second)
	})
}

func TestALoadedCollectionIsNotDroppedOrSharedByAccident(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := smallConfig(t, vector.L2, bugs{})
		config.StateFile = filepath.Join(t.TempDir(), "state")
		b, err := Open(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer b.Close()
		for suffix, want := range map[string]string{"": "another benchmark", "-mistyped": "--replace"} {
			config := config
			config.StateFile += suffix
			if _, err := Open(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("with the state %q: %v; want %q", config.StateFile, err, want)
			}
		}
	})
}

func TestAStoppedRunStillReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, load, stop := smallConfig(t, vector.L2, bugs{}), shortLoad, make(chan struct{})
		close(stop)
		config.Stop, load.Duration, load.RecallSamples = stop, time.Minute, 1<<20
		report := runOnce(t, config, load)
		if requireFlawless(t, report); !report.Stopped || report.Window.Seconds != 2*load.Interval.Seconds() {
			t.Errorf("it was to stop after one more interval:\n%v", report)
		}
	})
}

func TestSpellsAreRunsOfDisturbedIntervals(t *testing.T) {
	var series []Interval
	for _, ms := range []int32{5, 90, 700, 5, 5, 81} {
		calls := timingsByKind{strongQuery: {Micros: []int32{1000, 1000 * ms}, Counts: []int32{90, 10}}}
		series = append(series, Interval{Seconds: 1, calls: calls, Latencies: latenciesOf(calls)})
	}
	disturbed, calm := spells(series)
	if len(disturbed) != 2 || disturbed[0].Seconds != 2 || disturbed[0].Latencies.Strong.Slow != 20 || calm.Latencies.Queries.Count != 300 {
		t.Errorf("disturbed %+v, calm %+v", disturbed, calm)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	spoil := func(change func([]hit)) bugs {
		return bugs{spoil: func(hits []hit) []hit { change(hits); return hits }}
	}
	for _, test := range []struct {
		name, problem, condition string
		bugs
	}{
		{"delete ignored", deletedRow, "takedowns", bugs{keepsDeleted: true}},
		{"replacement ignored", wrongScore, "answers", bugs{keepsReplaced: true}},
		{"insert lost", missedRow, "freshness", bugs{losesInserts: true}},
		{"write forgotten", lostWrite, "durability", bugs{forgets: 9}},
		{"replacement forgotten", lostWrite, "durability", bugs{keepsReplaced: true}},
		{"row listed twice", duplicateID, "promises", spoil(func(h []hit) { h[1] = h[0] })},
		{"row invented", unknownID, "promises", spoil(func(h []hit) { h[0].id = 1 << 40 })},
		{"rows swapped", unsorted, "answers", spoil(func(h []hit) { h[0], h[1] = h[1], h[0] })},
		{"score off by 2%", wrongScore, "answers", spoil(func(h []hit) { h[0].distance *= 0.98 })},
		{"row short", wrongCount, "answers", bugs{spoil: func(h []hit) []hit { return h[:9] }}},
		{"snapshot early", staleSnapshot, "promises", bugs{snapshot: func(t hlc.Timestamp) hlc.Timestamp { return t - 1 }}},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				load := shortLoad
				if test.problem == missedRow || test.problem == wrongScore {
					// Few answers are checked for these, so a short run has only three or four chances.
					load.Duration *= 4
				}
				report := runOnce(t, smallConfig(t, vector.L2, test.bugs), load)
				if report.Findings[test.problem].Count == 0 || verdictOf(report, test.condition) != Missed || report.Passed {
					t.Errorf("want %q found and %q missed:\n%v", test.problem, test.condition, report)
				}
			})
		})
	}
}

func TestAnIgnoredFilterIsCaught(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, load := smallConfig(t, vector.L2, bugs{ignoresFilters: true}), shortLoad
		config.Catalogue.Attributes, load.Filter = true, Filter{"price", 0.5}
		if report := runOnce(t, config, load); report.Findings[filteredRow].Count == 0 || verdictOf(report, "answers") != Missed {
			t.Errorf("want %q found and the answers missed:\n%v", filteredRow, report)
		}
	})
}

func TestRecallCountsMissedNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skipsTwo := bugs{spoil: func(h []hit) []hit { return slices.Delete(h, 2, 4) }}
		report := runOnce(t, smallConfig(t, vector.L2, skipsTwo), shortLoad)
		// Skipping a row whose write was in flight is no miss, so a little more is fair.
		if recall := report.Window.Recall.Mean; recall < 0.799 || recall > 0.9 || verdictOf(report, "recall") != Missed {
			t.Errorf("two rows in ten were skipped, but recall is %v", recall)
		}
	})
}

func TestScheduleFollowsTheStandardWorkload(t *testing.T) {
	for _, soak := range []bool{false, true} {
		const loaded = 10_000
		b := &Bench{part: Part{Count: 1}, config: Config{Catalogue: Catalogue{Seed: 1, Rows: loaded}}, ledger: newLedger(loaded)}
		load := Load{Rate: 1000, Duration: 30 * time.Second, Soak: soak}
		s := newSchedule(b, load)
		var got [kinds]float64 // queries or rows, for each query offered
		for s.advance() < load.Duration {
			c := s.draw()
			got[c.kind] += float64(max(1, len(c.rows))) / 30_000
			if !c.kind.isQuery() {
				b.ledger.acknowledge(c.write, c.due, 0)
			}
		}
		want := [kinds]float64{0.2, 0.2, 0.6, 2.16, 0.24, 0.6}
		if soak {
			want[deleteCall] = want[insertCall]
		}
		for k := range kinds {
			if got[k] < 0.9*want[k] || got[k] > 1.1*want[k] {
				t.Errorf("soak %v: %.3f %v a query, want %v", soak, got[k], k, want[k])
			}
		}
		if soak && s.oldest < loaded {
			t.Errorf("the soak expired only %d of the first %d listings", s.oldest, loaded)
		}
	}
}

func TestBracketClosesInFromEitherSide(t *testing.T) {
	const capacity = 1000
	for _, rate := range []float64{150, 999, 6000} {
		var b bracket
		steps := 0
		for more := true; more; steps++ {
			rate, more = b.next(rate, rate <= capacity)
		}
		if b.passed > capacity || b.passed < capacity/searchPrecision || steps > maxSearchSteps {
			t.Errorf("settled on %v after %d steps", b.passed, steps)
		}
	}
}

func TestWatermarksNeverRunAhead(t *testing.T) {
	var w watermarks
	w.raise(15*time.Millisecond, 7)
	w.raise(95*time.Millisecond, 9)
	for at, want := range map[time.Duration]hlc.Timestamp{-1000: 0, 14: 0, 20: 7, 94: 7, 100: 9} {
		if got := w.before(at * time.Millisecond); got != want {
			t.Errorf("before %d ms: %d, want %d", at, got, want)
		}
	}
}
